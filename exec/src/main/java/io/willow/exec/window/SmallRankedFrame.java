package io.willow.exec.window;

import static io.willow.memory.NativeMemory.getLong;

import io.willow.columnar.row.LongArrays;
import io.willow.columnar.row.RowBufferReader;
import io.willow.columnar.row.SpillableRowBuffer;
import io.willow.memory.NativeMemory;

/** Keeps the keys of a frame of at most {@link #MAX_ROWS} in a sorted array. */
final class SmallRankedFrame extends RankedFrame {
  static final int MAX_ROWS = 1024;

  private final long sortedKeys;
  private final RowBufferReader startReader;
  private final RowBufferReader endReader;

  /** A row of {@code keys} is a key, and then a word that is negative if the row has no key. */
  SmallRankedFrame(WindowStorage storage, SpillableRowBuffer keys) {
    super(storage);
    this.sortedKeys = storage.createBuffer().allocate(MAX_ROWS * Long.BYTES);
    this.startReader = storage.openReader(keys);
    this.endReader = storage.openReader(keys);
  }

  @Override
  void addRow(long row, boolean isAtEnd) {
    long entry = (isAtEnd ? endReader : startReader).getRow(row);
    if (getLong(entry + Long.BYTES) >= 0) {
      long key = getLong(entry);
      int index = countKeysUpTo(key);
      NativeMemory.copy(
          sortedKeys + 8L * index, sortedKeys + 8L * (index + 1), 8L * (keyCount++ - index));
      LongArrays.set(sortedKeys, index, key);
    }
  }

  @Override
  void removeRow(long row, boolean isAtEnd) {
    long entry = (isAtEnd ? endReader : startReader).getRow(row);
    if (getLong(entry + Long.BYTES) >= 0) {
      int next = countKeysUpTo(getLong(entry));
      NativeMemory.copy(
          sortedKeys + 8L * next, sortedKeys + 8L * (next - 1), 8L * (keyCount-- - next));
    }
  }

  @Override
  void clear() {
    keyCount = 0;
  }

  @Override
  long selectKey(long rank) {
    return LongArrays.get(sortedKeys, (int) rank);
  }

  /** A binary search whose only branch is the loop's. */
  private int countKeysUpTo(long key) {
    int base = 0;
    for (int length = (int) keyCount + 1; length > 1; length -= length / 2) {
      long probe = LongArrays.get(sortedKeys, base + length / 2 - 1);
      long difference = key - probe;
      long isLess = (difference ^ ((key ^ probe) & (difference ^ key))) >> 63;
      base += (length / 2) & ~(int) isLess;
    }
    return base;
  }
}
