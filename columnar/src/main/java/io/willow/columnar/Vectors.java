package io.willow.columnar;

import io.willow.memory.NativeMemory;
import io.willow.memory.Scratch;

/**
 * Reorders and decodes vectors. Results may alias their inputs, and string views keep referring to
 * the input's bytes. A {@code rows} parameter is the address of at most {@link Batch#MAX_ROWS}
 * 32-bit row numbers in any order, or {@link Selection#ALL}.
 */
public final class Vectors {
  private Vectors() {}

  /** Returns an array (never 0) whose element {@code i} is the value index of {@code rows[i]}. */
  public static long valueIndexes(Vector vector, long rows, int count, Scratch scratch) {
    return switch (vector.encoding()) {
      case FLAT -> Selection.toArray(rows);
      case CONSTANT -> Selection.ZEROS;
      case DICTIONARY -> {
        if (rows == Selection.ALL) {
          yield vector.indices();
        }
        long indexes = scratch.allocate(4L * count);
        CopyKernels.gather(PhysicalType.INT32, vector.indices(), rows, count, indexes);
        yield indexes;
      }
    };
  }

  /** Returns an array (never 0) of the value indexes of the selected rows of {@code batch}. */
  public static long valueIndexes(Vector vector, Batch batch, Scratch scratch) {
    return valueIndexes(vector, batch.selection(), batch.rowCount(), scratch);
  }

  /** Returns a flat vector whose row {@code i} is row {@code rows[i]} of {@code vector}. */
  public static Vector gather(Vector vector, long rows, int count, Scratch scratch) {
    if (vector.isFlat() && rows == Selection.ALL) {
      return vector;
    }
    long values = Vector.allocate(vector.type(), count, scratch).values();
    long validity = vector.mayHaveNulls() ? scratch.allocate(Validity.byteSize(count)) : 0;
    long mark = scratch.mark();
    long indexes = valueIndexes(vector, rows, count, scratch);
    CopyKernels.gather(vector.physicalType(), vector.values(), indexes, count, values);
    boolean hasNulls = validity != 0 && gatherValidity(vector.validity(), indexes, count, validity);
    scratch.release(mark);
    return Vector.flat(vector.type(), values, hasNulls ? validity : 0);
  }

  /** Sets bit {@code i} of {@code target} to bit {@code indexes[i]}; returns whether any is 0. */
  public static boolean gatherValidity(long source, long indexes, int count, long target) {
    long anyNulls = 0;
    for (int start = 0; start < count; start += 64) {
      long nulls = gatherNullBits(source, indexes + 4L * start, Math.min(64, count - start));
      NativeMemory.putLong(target + (start >>> 3), ~nulls);
      anyNulls |= nulls;
    }
    return anyNulls != 0;
  }

  private static long gatherNullBits(long source, long indexes, int count) {
    long nulls = 0;
    for (int i = 0; i < count; i++) {
      nulls |= (Validity.getBit(source, Selection.get(indexes, i)) ^ 1L) << i;
    }
    return nulls;
  }

  /** Like {@link #gather}, but a constant or dictionary vector keeps its encoding and identity. */
  public static Vector take(Vector vector, long rows, int count, Scratch scratch) {
    return switch (vector.encoding()) {
      case FLAT -> gather(vector, rows, count, scratch);
      case CONSTANT -> vector;
      case DICTIONARY -> vector.withIndices(valueIndexes(vector, rows, count, scratch));
    };
  }

  /** Returns a flat vector whose row {@code i} is the {@code i}-th selected row. */
  public static Vector flatten(Vector vector, Batch batch, Scratch scratch) {
    return gather(vector, batch.selection(), batch.rowCount(), scratch);
  }

  /** Returns the same rows as flat vectors without a selection. */
  public static Batch flatten(Batch batch, Scratch scratch) {
    Vector[] columns = batch.columns();
    for (int index = 0; index < columns.length; index++) {
      columns[index] = flatten(columns[index], batch, scratch);
    }
    return new Batch(columns, batch.rowCount());
  }

  /** Returns the same rows without a selection, keeping each vector's encoding. */
  public static Batch compact(Batch batch, Scratch scratch) {
    if (!batch.hasSelection()) {
      return batch;
    }
    Vector[] columns = batch.columns();
    for (int index = 0; index < columns.length; index++) {
      columns[index] = take(columns[index], batch.selection(), batch.rowCount(), scratch);
    }
    return new Batch(columns, batch.rowCount());
  }

  /** Narrows the selection of {@code batch} to the rows in which {@code vector} is not NULL. */
  public static Batch selectNonNull(Vector vector, Batch batch, Scratch scratch) {
    if (!vector.mayHaveNulls()) {
      return batch;
    }
    if (vector.isConstant()) {
      return vector.isNull(0) ? batch.slice(0, 0) : batch;
    }
    if (vector.isFlat() && !batch.hasSelection()) {
      return BitmapSelection.selectSetBits(vector.validity(), batch, scratch);
    }
    int count = batch.rowCount();
    long selected = scratch.allocate(4L * count);
    long indexes = valueIndexes(vector, batch, scratch);
    long rows = Selection.toArray(batch.selection());
    int selectedCount = selectValidRows(vector.validity(), indexes, rows, count, selected);
    return selectedCount == count ? batch : batch.withSelection(selected, selectedCount);
  }

  private static int selectValidRows(
      long validity, long indexes, long rows, int count, long selected) {
    int selectedCount = 0;
    for (int i = 0; i < count; i++) {
      Selection.set(selected, selectedCount, Selection.get(rows, i));
      selectedCount += Validity.getBit(validity, Selection.get(indexes, i));
    }
    return selectedCount;
  }

  /**
   * Narrows the selection of {@code batch} to the rows in which {@code vector} is {@code expected}.
   */
  public static Batch selectBoolean(Vector vector, boolean expected, Batch batch, Scratch scratch) {
    int count = batch.rowCount();
    if (vector.isConstant()) {
      return !vector.isNull(0) && vector.getBoolean(0) == expected ? batch : batch.slice(0, 0);
    }
    if (vector.isFlat() && !batch.hasSelection()) {
      long bitmap = BitmapSelection.packBooleans(vector.values(), count, expected, scratch);
      return BitmapSelection.selectSetBits(
          Validity.intersect(bitmap, vector.validity(), count, scratch), batch, scratch);
    }
    long selected = scratch.allocate(4L * count);
    long indexes = valueIndexes(vector, batch, scratch);
    long rows = Selection.toArray(batch.selection());
    int selectedCount =
        selectFlaggedRows(vector.values(), expected ? 0 : 1, indexes, rows, count, selected);
    return selectNonNull(
        vector,
        selectedCount == count ? batch : batch.withSelection(selected, selectedCount),
        scratch);
  }

  private static int selectFlaggedRows(
      long flags, int inversion, long indexes, long rows, int count, long selected) {
    int selectedCount = 0;
    for (int i = 0; i < count; i++) {
      Selection.set(selected, selectedCount, Selection.get(rows, i));
      // The byte of a NULL is undefined.
      selectedCount += (NativeMemory.getByte(flags + Selection.get(indexes, i)) ^ inversion) & 1;
    }
    return selectedCount;
  }
}
