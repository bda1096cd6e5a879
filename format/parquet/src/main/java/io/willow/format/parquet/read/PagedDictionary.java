package io.willow.format.parquet.read;

import io.willow.columnar.Selection;
import io.willow.columnar.StringView;
import io.willow.format.buffer.Buffer;
import io.willow.format.buffer.ByteWindow;
import io.willow.format.buffer.PagedBytes;
import io.willow.memory.NativeMemory;
import io.willow.memory.Scratch;

/**
 * A dictionary of byte arrays in spillable pages: the offsets of the entries, then their bytes.
 *
 * <p>The format does not bound a dictionary, and pyarrow checks its own limit only after each batch
 * of values. So a column of large values can have a dictionary that exceeds the pool.
 */
final class PagedDictionary {
  private final PagedBytes storage;
  private final Buffer values;
  private final int size;
  private final long offsetsStart;
  private long maxEntryBytes = 1;

  /** Appends the entries of {@code page} to {@code storage}. Decoded rows go to {@code values}. */
  PagedDictionary(ByteWindow page, int size, PagedBytes storage, Buffer values) {
    this.storage = storage;
    this.values = values;
    this.size = size;
    offsetsStart = storage.extend((size + 1L) * Long.BYTES);
    writeOffset(0);
    for (int index = 1; index <= size; index++) {
      long remainingBytes = Integer.toUnsignedLong(page.readInt());
      maxEntryBytes = Math.max(maxEntryBytes, remainingBytes);
      while (remainingBytes > 0) {
        long bytes = Math.min(remainingBytes, PageReader.WINDOW_BYTES);
        storage.append(page.take(bytes), bytes);
        remainingBytes -= bytes;
      }
      writeOffset(index);
    }
  }

  private void writeOffset(long index) {
    long address = values.ensureCapacity(Long.BYTES);
    NativeMemory.putLong(address, storage.getLength());
    storage.write(offsetsStart + index * Long.BYTES, address, Long.BYTES);
  }

  /** Returns a decoder that copies the entries that {@code runs} selects. */
  ValueDecoder newDecoder(RleDecoder runs) {
    return new ValueDecoder() {
      @Override
      public int prepare(int maxCount) {
        return Math.clamp(PageReader.WINDOW_BYTES / maxEntryBytes, 1, maxCount);
      }

      @Override
      public long decode(int count, Scratch scratch) {
        return copyEntries(runs.readInts(count, scratch), count, scratch);
      }
    };
  }

  private long copyEntries(long indices, int count, Scratch scratch) {
    Dictionary.checkIndices(indices, count, size);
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
