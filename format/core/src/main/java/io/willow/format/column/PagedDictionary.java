package io.willow.format.column;

import io.willow.columnar.Selection;
import io.willow.columnar.StringView;
import io.willow.format.MalformedDataException;
import io.willow.format.buffer.Buffer;
import io.willow.format.buffer.PagedBytes;
import io.willow.memory.Loops;
import io.willow.memory.NativeMemory;
import io.willow.memory.Scratch;
import java.util.function.LongUnaryOperator;

/**
 * A dictionary of byte arrays in spillable pages: the offsets of the entries, then their bytes.
 *
 * <p>No format bounds a dictionary, and pyarrow checks its own limit only after each batch of
 * values. So a column of large values can have a dictionary that exceeds the pool.
 */
public final class PagedDictionary {
  private static final int STEP_BYTES = 256 << 10;

  private final PagedBytes storage;
  private final Buffer values;
  private final int size;
  private final long offsetsStart;
  private long maxEntryBytes = 1;

  private int entryCount;

  /**
   * Starts {@code size} entries at the end of {@code storage}. Decoded rows go to {@code values}.
   */
  public PagedDictionary(int size, PagedBytes storage, Buffer values) {
    this.storage = storage;
    this.values = values;
    this.size = size;
    offsetsStart = storage.extend((size + 1L) * Long.BYTES);
    writeOffset(0);
  }

  /** Appends the next entry, which {@code source} yields in pieces of a requested length. */
  public void addEntry(long bytes, LongUnaryOperator source) {
    for (long remainingBytes = bytes; remainingBytes > 0; ) {
      long count = Math.min(remainingBytes, STEP_BYTES);
      storage.append(source.applyAsLong(count), count);
      remainingBytes -= count;
    }
    maxEntryBytes = Math.max(maxEntryBytes, bytes);
    writeOffset(++entryCount);
  }

  private void writeOffset(long index) {
    long address = values.ensureCapacity(Long.BYTES);
    NativeMemory.putLong(address, storage.getLength());
    storage.write(offsetsStart + index * Long.BYTES, address, Long.BYTES);
  }

  /** Returns how many entries one {@link #copyEntries} may ask for, from 1 to {@code maxCount}. */
  public int limitCount(int maxCount) {
    return Math.clamp(STEP_BYTES / maxEntryBytes, 1, maxCount);
  }

  /** Throws unless all {@code count} ints at {@code indices} are from 0 to {@code size - 1}. */
  public static void checkIndices(long indices, int count, int size) {
    int maxIndex = size - 1;
    int signs = 0;
    for (int position = 0, end = Loops.boundCount(count); position < end; position++) {
      int index = NativeMemory.getInt(indices + 4L * position);
      signs |= index | (maxIndex - index);
    }
    if (signs < 0) {
      throw new MalformedDataException("an index is outside a dictionary of " + size + " entries");
    }
  }

  /** Returns the address of views of the selected entries, which are valid until the next call. */
  public long copyEntries(long indices, int count, Scratch scratch) {
    checkIndices(indices, count, size);
    long views = scratch.allocate((long) count * StringView.BYTES);
    long range = scratch.allocate(2 * Long.BYTES);
    long target = values.ensureCapacity(count * maxEntryBytes);
    for (int position = 0; position < count; position++) {
      long index = Selection.get(indices, position);
      storage.read(offsetsStart + index * Long.BYTES, range, 2 * Long.BYTES);
      long start = NativeMemory.getLong(range);
      int length = (int) (NativeMemory.getLong(range + Long.BYTES) - start);
      storage.read(start, target, length);
      StringView.set(views + (long) position * StringView.BYTES, target, length);
      target += length;
    }
    return views;
  }
}
