package io.willow.format.orc.read;

import static java.util.Objects.requireNonNull;

import io.willow.columnar.DataType;
import io.willow.columnar.StringView;
import io.willow.columnar.Validity;
import io.willow.columnar.Vector;
import io.willow.columnar.row.LongArrays;
import io.willow.format.MalformedDataException;
import io.willow.format.ScanContext;
import io.willow.format.buffer.BufferAllocator;
import io.willow.format.buffer.PagedBytes;
import io.willow.format.column.ColumnReader;
import io.willow.format.column.PagedDictionary;
import io.willow.format.orc.stream.IntegerDecoder;
import io.willow.format.orc.stream.OrcStream;
import io.willow.format.orc.stream.Positions;
import io.willow.memory.NativeMemory;
import io.willow.memory.Scratch;
import io.willow.memory.TaskContext;
import org.jspecify.annotations.Nullable;

/**
 * Strings that are stored as indices into the stripe's dictionary, which is loaded on first use.
 */
final class DictionaryValues implements ValueReader {
  /** The streams of a dictionary with {@code size} entries. */
  record Source(
      DataType type, int size, OrcStream data, IntegerDecoder lengths, boolean isPadded) {}

  private final Source source;
  private final IntegerDecoder indices;
  private final BufferAllocator allocator;
  private final @Nullable PagedBytes storage;
  private final TaskContext task;
  private final int maxBytes;
  private final long id = Vector.newDictionaryId();
  private @Nullable Vector entries;
  private @Nullable PagedDictionary pagedEntries;
  private long maxEntryBytes = 1;

  /** {@code storage} takes the dictionary if {@code allocator} has no memory for it. */
  DictionaryValues(
      Source source,
      IntegerDecoder indices,
      BufferAllocator allocator,
      @Nullable PagedBytes storage,
      TaskContext task,
      int maxBytes) {
    this.source = source;
    this.indices = indices;
    this.allocator = allocator;
    this.storage = storage;
    this.task = task;
    this.maxBytes = maxBytes;
  }

  @Override
  public int prepare(int maxCount) {
    if (entries == null && pagedEntries == null) {
      loadDictionary();
    }
    int count =
        maxBytes == Integer.MAX_VALUE
            ? maxCount
            : Math.clamp(maxBytes / maxEntryBytes, 1, maxCount);
    return pagedEntries == null ? count : pagedEntries.limitCount(count);
  }

  private void loadDictionary() {
    int size = source.size;
    long dataBytes = 0;
    long emptyCount = 0;
    for (long done = 0;
        done < size && emptyCount <= ColumnReader.STEP_VALUES;
        done += ColumnReader.STEP_VALUES) {
      int count = (int) Math.min(ColumnReader.STEP_VALUES, size - done);
      long lengths = source.lengths.take(count);
      for (int index = 0; index < count; index++) {
        long length = StringValues.checkLength(LongArrays.get(lengths, index));
        maxEntryBytes = Math.max(maxEntryBytes, length);
        dataBytes += length;
        emptyCount += length == 0 ? 1 : 0;
      }
    }
    // Only one entry can be empty, so the data bounds the size.
    if (size <= 0 || emptyCount > ColumnReader.STEP_VALUES) {
      throw new MalformedDataException(
          "a dictionary has the invalid size " + Integer.toUnsignedString(size));
    }
    source.data.checkRemaining(dataBytes);
    source.lengths.release();
    long viewBytes = (size + 1L) * StringView.BYTES;
    long totalBytes = viewBytes + Validity.byteSize(size + 1) + dataBytes;
    if (storage != null && !allocator.canAllocate(totalBytes)) {
      pagedEntries = loadPagedEntries(storage);
    } else {
      entries = loadEntries(allocator.newBuffer().ensureCapacity(totalBytes), viewBytes, dataBytes);
    }
    source.lengths.release();
    source.data.release();
  }

  /** Fills the memory at {@code views} with the views, their bitmap and the bytes. */
  private Vector loadEntries(long views, long viewBytes, long dataBytes) {
    int size = source.size;
    long validity = views + viewBytes;
    long position = validity + Validity.byteSize(size + 1);
    NativeMemory.fill(validity - StringView.BYTES, StringView.BYTES, (byte) 0);
    NativeMemory.fill(validity, position - validity, (byte) -1);
    Validity.setNull(validity, size);
    for (long done = 0; done < dataBytes; ) {
      source.data.peek(1);
      long count = Math.min(dataBytes - done, source.data.getBufferedBytes());
      source.data.readFully(position + done, count);
      done += count;
      ScanContext.offerSafePoint(task);
    }
    for (int done = 0; done < size; done += ColumnReader.STEP_VALUES) {
      int count = Math.min(ColumnReader.STEP_VALUES, size - done);
      position =
          StringValues.setViews(
              position,
              source.lengths.take(count),
              count,
              source.isPadded,
              views + (long) StringView.BYTES * done);
    }
    return Vector.flat(source.type, views, validity);
  }

  private PagedDictionary loadPagedEntries(PagedBytes pages) {
    PagedDictionary dictionary = new PagedDictionary(source.size, pages, allocator.newBuffer());
    for (int index = 0; index < source.size; index++) {
      dictionary.addEntry(NativeMemory.getLong(source.lengths.take(1)), source.data::take);
      ScanContext.offerSafePoint(task);
    }
    return dictionary;
  }

  @Override
  public Vector read(int count, Scratch scratch) {
    long entryIndices = FixedWidthValues.narrowLongs(indices.take(count), count, scratch);
    if (pagedEntries == null) {
      PagedDictionary.checkIndices(entryIndices, count, source.size);
      return Vector.dictionary(requireNonNull(entries), source.size + 1, id, entryIndices)
          .withoutNulls();
    }
    Vector vector =
        Vector.flat(source.type, pagedEntries.copyEntries(entryIndices, count, scratch), 0);
    for (int index = 0; source.isPadded && index < count; index++) {
      long view = vector.valueAddress(index);
      long data = StringView.dataAddress(view);
      StringView.set(view, data, StringValues.trimLength(data, StringView.length(view)));
    }
    return vector;
  }

  @Override
  public void seek(Positions positions, long rowGroup) {
    indices.seek(positions);
  }
}
