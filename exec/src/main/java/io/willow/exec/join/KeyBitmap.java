package io.willow.exec.join;

import static io.willow.memory.NativeMemory.getInt;
import static io.willow.memory.NativeMemory.getLong;

import io.willow.columnar.Batch;
import io.willow.columnar.PhysicalType;
import io.willow.columnar.Selection;
import io.willow.columnar.Vector;
import io.willow.columnar.Vectors;
import io.willow.columnar.row.LongArrays;
import io.willow.exec.accumulator.Arguments;
import io.willow.memory.Scratch;

/**
 * The exact set of a table's integer keys, as one bit for each of the {@code keyCount} integers
 * from {@code minKey} on. One more bit, which is always 0, stands for all other integers.
 */
record KeyBitmap(long words, long minKey, long keyCount) {
  static long getBytes(long keyCount) {
    return Long.BYTES * (keyCount / Long.SIZE + 1);
  }

  /** Adds the {@code count} elements of the int64 array {@code keys}, which are in the range. */
  void addKeys(long keys, int count) {
    for (int i = 0; i < count; i++) {
      long distance = LongArrays.get(keys, i) - minKey;
      int word = (int) (distance >>> 6);
      LongArrays.set(words, word, LongArrays.get(words, word) | (1L << distance));
    }
  }

  /** Narrows {@code keys} to the rows whose key is in the set. A NULL may be kept or removed. */
  Batch selectRows(Batch keys, Scratch scratch) {
    Vector key = keys.column(0);
    int count = keys.rowCount();
    long rows = Selection.toArray(keys.selection());
    long selected = scratch.allocate(4L * count);
    long mark = scratch.mark();
    int selectedCount;
    if (key.physicalType() != PhysicalType.INT32) {
      selectedCount = selectLongs(Arguments.toLongs(keys, 0, scratch), rows, count, selected);
    } else if (key.isFlat() && !keys.hasSelection()) {
      selectedCount = selectDenseInts(key.values(), count, selected);
    } else {
      long indexes = Vectors.valueIndexes(key, keys, scratch);
      selectedCount = selectInts(key.values(), indexes, rows, count, selected);
    }
    scratch.release(mark);
    return selectedCount == count ? keys : keys.withSelection(selected, selectedCount);
  }

  private int selectDenseInts(long values, int count, long selected) {
    long bitmap = words;
    int start = Math.toIntExact(minKey);
    long size = keyCount;
    int selectedCount = 0;
    for (int i = 0; i < count; i++) {
      Selection.set(selected, selectedCount, i);
      selectedCount += getBit(bitmap, clampIntDistance(getInt(values + 4L * i), start, size));
    }
    return selectedCount;
  }

  private int selectInts(long values, long indexes, long rows, int count, long selected) {
    long bitmap = words;
    int start = Math.toIntExact(minKey);
    long size = keyCount;
    int selectedCount = 0;
    for (int i = 0; i < count; i++) {
      int key = getInt(values + 4L * Selection.get(indexes, i));
      Selection.set(selected, selectedCount, Selection.get(rows, i));
      selectedCount += getBit(bitmap, clampIntDistance(key, start, size));
    }
    return selectedCount;
  }

  private int selectLongs(long values, long rows, int count, long selected) {
    long bitmap = words;
    long start = minKey;
    long size = keyCount;
    int selectedCount = 0;
    for (int i = 0; i < count; i++) {
      Selection.set(selected, selectedCount, Selection.get(rows, i));
      selectedCount += getBit(bitmap, clampDistance(getLong(values + 8L * i) - start, size));
    }
    return selectedCount;
  }

  private static int getBit(long bitmap, long index) {
    return (int) (getLong(bitmap + 8 * (index >>> 6)) >>> index) & 1;
  }

  /** Returns {@code distance} if it is in {@code [0, size)}, and else {@code size}. No branch. */
  static long clampDistance(long distance, long size) {
    return Math.min(distance ^ Long.MIN_VALUE, size ^ Long.MIN_VALUE) ^ Long.MIN_VALUE;
  }

  /** Like {@link #clampDistance} of {@code key - start}, for a range of 32-bit integers. */
  static long clampIntDistance(int key, int start, long size) {
    return Math.min(Integer.toUnsignedLong(key - start), size);
  }
}
