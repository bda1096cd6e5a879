package io.willow.columnar.row;

import io.willow.columnar.Batch;
import io.willow.columnar.StringView;
import io.willow.columnar.Validity;
import io.willow.columnar.Vector;
import io.willow.memory.NativeMemory;
import io.willow.memory.Scratch;

/**
 * Converts the {@code count} rows whose addresses are in the int64 array {@code rows} to flat
 * vectors. Strings are not copied, so the vectors are valid only while the rows stay pinned.
 */
public final class RowGather {
  private RowGather() {}

  /**
   * Reads all columns of one validity word's rows at a time, which stay in the L1 cache and TLB.
   */
  public static Batch gatherBatch(RowLayout layout, long rows, int count, Scratch scratch) {
    int columnCount = layout.getColumnCount();
    long[] values = new long[columnCount];
    long[] validities = new long[columnCount];
    for (int column = 0; column < columnCount; column++) {
      values[column] = scratch.allocate((long) count * layout.getPhysicalType(column).byteWidth());
    }
    for (int start = 0; start < count; start += Long.SIZE) {
      long wordRows = LongArrays.slice(rows, start);
      int wordRowCount = Math.min(Long.SIZE, count - start);
      int nullBits = 0;
      for (int column = 0; column < columnCount; column++) {
        int nullByteOffset = layout.getNullByteOffset(column);
        if ((column & 7) == 0) {
          nullBits = unionBytes(wordRows, wordRowCount, nullByteOffset);
        }
        long target = values[column] + (long) start * layout.getPhysicalType(column).byteWidth();
        gatherValues(layout, column, wordRows, wordRowCount, target);
        if (((nullBits >>> (column & 7)) & 1) != 0) {
          if (validities[column] == 0) {
            validities[column] = Validity.allocateAllValid(count, scratch);
          }
          long nulls = getNullWord(wordRows, wordRowCount, nullByteOffset, column & 7);
          NativeMemory.putLong(validities[column] + (start >>> 3), ~nulls);
        }
      }
    }
    Vector[] vectors = new Vector[columnCount];
    for (int column = 0; column < columnCount; column++) {
      vectors[column] =
          Vector.flat(layout.getTypes().get(column), values[column], validities[column]);
    }
    return new Batch(vectors, count);
  }

  public static Vector gatherColumn(
      RowLayout layout, int column, long rows, int count, Scratch scratch) {
    Vector values = gatherNonNullColumn(layout, column, rows, count, scratch);
    long validity = scratch.allocate(Validity.byteSize(count));
    int nullByteOffset = layout.getNullByteOffset(column);
    long anyNulls = 0;
    for (int start = 0; start < count; start += Long.SIZE) {
      int wordRows = Math.min(Long.SIZE, count - start);
      long nulls = getNullWord(LongArrays.slice(rows, start), wordRows, nullByteOffset, column & 7);
      NativeMemory.putLong(validity + (start >>> 3), ~nulls);
      anyNulls |= nulls;
    }
    return anyNulls == 0 ? values : Vector.flat(values.type(), values.values(), validity);
  }

  /** Like {@link #gatherColumn}, but saves a pass if the caller knows that no value is NULL. */
  public static Vector gatherNonNullColumn(
      RowLayout layout, int column, long rows, int count, Scratch scratch) {
    long values = scratch.allocate((long) count * layout.getPhysicalType(column).byteWidth());
    gatherValues(layout, column, rows, count, values);
    return Vector.flat(layout.getTypes().get(column), values, 0);
  }

  /** Returns the row count at which a gathered batch fills a producer's share of the scratch. */
  public static int getMaxBatchRows(RowLayout layout, Scratch scratch) {
    long rowBytes = Long.BYTES;
    for (int column = 0; column < layout.getColumnCount(); column++) {
      rowBytes += layout.getPhysicalType(column).byteWidth();
    }
    return Math.clamp(scratch.capacityBytes() / 8 / rowBytes, 1, Batch.MAX_ROWS);
  }

  private static void gatherValues(
      RowLayout layout, int column, long rows, int count, long values) {
    int offset = layout.getValueOffset(column);
    switch (layout.getPhysicalType(column)) {
      case BOOLEAN -> getBytes(rows, count, offset, values);
      case INT32, FLOAT -> getInts(rows, count, offset, values);
      case INT64, DOUBLE -> getLongs(rows, count, offset, values);
      case INT128 -> getLongPairs(rows, count, offset, values);
      case VIEW -> getViews(rows, count, offset, values);
    }
  }

  private static int unionBytes(long rows, int count, int offset) {
    int union = 0;
    for (int index = 0; index < count; index++) {
      union |= NativeMemory.getByte(LongArrays.get(rows, index) + offset);
    }
    return union;
  }

  private static long getNullWord(long rows, int count, int offset, int nullBit) {
    long word = 0;
    for (int index = count - 1; index >= 0; index--) {
      word =
          2 * word + ((NativeMemory.getByte(LongArrays.get(rows, index) + offset) >>> nullBit) & 1);
    }
    return word;
  }

  private static void getBytes(long rows, int count, int offset, long values) {
    for (int index = 0; index < count; index++) {
      NativeMemory.putByte(
          values + index, NativeMemory.getByte(LongArrays.get(rows, index) + offset));
    }
  }

  private static void getInts(long rows, int count, int offset, long values) {
    for (int index = 0; index < count; index++) {
      int value = NativeMemory.getInt(LongArrays.get(rows, index) + offset);
      NativeMemory.putInt(values + 4L * index, value);
    }
  }

  private static void getLongs(long rows, int count, int offset, long values) {
    for (int index = 0; index < count; index++) {
      LongArrays.set(values, index, NativeMemory.getLong(LongArrays.get(rows, index) + offset));
    }
  }

  private static void getLongPairs(long rows, int count, int offset, long values) {
    for (int index = 0; index < count; index++) {
      long value = LongArrays.get(rows, index) + offset;
      NativeMemory.putLong(values + 16L * index, NativeMemory.getLong(value));
      NativeMemory.putLong(values + 16L * index + 8, NativeMemory.getLong(value + 8));
    }
  }

  private static void getViews(long rows, int count, int offset, long views) {
    for (int index = 0; index < count; index++) {
      long row = LongArrays.get(rows, index);
      int start = NativeMemory.getInt(row + offset);
      int end = NativeMemory.getInt(row + offset + Integer.BYTES);
      StringView.setFromPool(views + (long) StringView.BYTES * index, row + start, end - start);
    }
  }
}
