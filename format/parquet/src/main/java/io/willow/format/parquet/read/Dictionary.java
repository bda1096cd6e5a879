package io.willow.format.parquet.read;

import io.willow.columnar.Batch;
import io.willow.columnar.CopyKernels;
import io.willow.columnar.DataType;
import io.willow.columnar.PhysicalType;
import io.willow.columnar.Selection;
import io.willow.columnar.Validity;
import io.willow.columnar.Vector;
import io.willow.columnar.row.LongArrays;
import io.willow.format.buffer.Buffer;
import io.willow.format.column.ColumnReader;
import io.willow.format.column.NullExpander;
import io.willow.format.column.PagedDictionary;
import io.willow.memory.NativeMemory;
import io.willow.memory.Scratch;
import java.util.function.IntToLongFunction;

/** The dictionary of a column chunk as a vector, followed by one entry for NULL. */
final class Dictionary {
  private final Vector entries;
  private final int size;
  private final long id = Vector.newDictionaryId();

  /**
   * Decodes {@code size} entries into {@code buffer}.
   *
   * @param decoder returns the address of the given number of further entries
   */
  Dictionary(DataType type, int size, IntToLongFunction decoder, Buffer buffer, Scratch scratch) {
    this.size = size;
    long width = type.physicalType().byteWidth();
    long validityBytes = Validity.byteSize(size + 1);
    long values = buffer.ensureCapacity((size + 1L) * width + validityBytes);
    for (int done = 0; done < size; done += ColumnReader.STEP_VALUES) {
      int count = Math.min(ColumnReader.STEP_VALUES, size - done);
      long mark = scratch.mark();
      NativeMemory.copy(decoder.applyAsLong(count), values + done * width, count * width);
      scratch.release(mark);
    }
    NativeMemory.fill(values + size * width, width, (byte) 0);
    long validity = values + (size + 1L) * width;
    NativeMemory.fill(validity, validityBytes, (byte) -1);
    Validity.setNull(validity, size);
    entries = Vector.flat(type, values, validity);
  }

  int getSize() {
    return size;
  }

  Vector getEntries() {
    return entries;
  }

  /**
   * Decodes {@code rowCount} rows. Strings stay dictionary-encoded; numbers are gathered, because
   * operators are faster on flat ones.
   *
   * @param validity the rows' bitmap, with {@code valueCount} bits set; 0 if no row is NULL
   */
  Vector decodeRows(RleDecoder runs, int rowCount, long validity, int valueCount, Scratch scratch) {
    int repeatedIndex = validity == 0 ? runs.peekRepeatedValue(rowCount) : -1;
    if (repeatedIndex >= 0 && repeatedIndex < size) {
      runs.skip(rowCount);
      return Vector.constant(entries.type(), entries.valueAddress(repeatedIndex));
    }
    return expandRows(readIndices(runs, valueCount, scratch), rowCount, validity, scratch);
  }

  private long readIndices(RleDecoder runs, int valueCount, Scratch scratch) {
    long indices = runs.readInts(valueCount, scratch);
    PagedDictionary.checkIndices(indices, valueCount, size);
    return indices;
  }

  /** Like {@link #decodeRows}, but returns only the rows that pass {@code filter}. */
  Batch decodeMatching(
      RleDecoder runs,
      int rowCount,
      long validity,
      int valueCount,
      DictionaryFilter filter,
      Scratch scratch) {
    long stored = readIndices(runs, valueCount, scratch);
    Batch rows = filter.selectRows(stored, valueCount, validity, rowCount, scratch);
    boolean needsNoCopy = validity == 0 && entries.physicalType() == PhysicalType.VIEW;
    return rows.withColumns(
        SelectedValues.isSparse(rows, rowCount) && !needsNoCopy
            ? scatterRows(
                stored,
                rowCount,
                validity,
                SelectedValues.locate(rows, validity, rowCount, scratch),
                scratch)
            : expandRows(stored, rowCount, validity, scratch));
  }

  /** {@code stored} has the index of each row that is not NULL. */
  private Vector expandRows(long stored, int rowCount, long validity, Scratch scratch) {
    long indices =
        validity == 0 ? stored : NullExpander.expandInts(stored, validity, rowCount, size, scratch);
    if (entries.physicalType() == PhysicalType.VIEW) {
      return createStringVector(indices, validity);
    }
    long values = Vector.allocate(entries.type(), rowCount, scratch).values();
    CopyKernels.gather(entries.physicalType(), entries.values(), indices, rowCount, values);
    return Vector.flat(entries.type(), values, validity);
  }

  /** Like {@link #decodeRows}, but defines only {@code selected} and the rows that are NULL. */
  Vector decodeSelected(
      RleDecoder runs,
      int rowCount,
      long validity,
      int valueCount,
      SelectedValues selected,
      Scratch scratch) {
    long stored =
        runs.readSelectedInts(valueCount, selected.positions(), selected.count(), scratch);
    return scatterRows(stored, rowCount, validity, selected, scratch);
  }

  private Vector scatterRows(
      long stored, int rowCount, long validity, SelectedValues selected, Scratch scratch) {
    int width = entries.physicalType().byteWidth();
    if (width == Integer.BYTES || width == Long.BYTES) {
      long values = Vector.allocate(entries.type(), rowCount, scratch).values();
      int count =
          width == Integer.BYTES
              ? scatterInts(entries.values(), size, stored, selected, values)
              : scatterLongs(entries.values(), size, stored, selected, values);
      if (count == selected.count()) {
        return Vector.flat(entries.type(), values, validity);
      }
    }
    long indices = selected.gatherValues(stored, Integer.BYTES, scratch);
    PagedDictionary.checkIndices(indices, selected.count(), size);
    if (entries.physicalType() != PhysicalType.VIEW) {
      long values =
          selected.scatterValues(
              entries.physicalType(), entries.values(), indices, rowCount, scratch);
      return Vector.flat(entries.type(), values, validity);
    }
    long rowIndices = scratch.allocate(4L * rowCount);
    if (validity != 0) {
      Selection.fill(rowIndices, rowCount, size);
    }
    CopyKernels.scatter(
        PhysicalType.INT32,
        indices,
        Selection.IDENTITY,
        selected.count(),
        rowIndices,
        selected.rows());
    return createStringVector(rowIndices, validity);
  }

  /** Looks up the selected rows in one pass. Stops at an invalid index, and returns the count. */
  private static int scatterInts(
      long entries, int size, long stored, SelectedValues selected, long target) {
    long positions = selected.positions();
    long rows = selected.rows();
    int count = selected.count();
    for (int i = 0; i < count; i++) {
      int index = Selection.get(stored, Selection.get(positions, i));
      if (Integer.compareUnsigned(index, size) >= 0) {
        return i;
      }
      Selection.set(target, Selection.get(rows, i), Selection.get(entries, index));
    }
    return count;
  }

  private static int scatterLongs(
      long entries, int size, long stored, SelectedValues selected, long target) {
    long positions = selected.positions();
    long rows = selected.rows();
    int count = selected.count();
    for (int i = 0; i < count; i++) {
      int index = Selection.get(stored, Selection.get(positions, i));
      if (Integer.compareUnsigned(index, size) >= 0) {
        return i;
      }
      LongArrays.set(target, Selection.get(rows, i), LongArrays.get(entries, index));
    }
    return count;
  }

  private Vector createStringVector(long indices, long validity) {
    Vector vector = Vector.dictionary(entries, size + 1, id, indices);
    return validity == 0 ? vector.withoutNulls() : vector;
  }
}
