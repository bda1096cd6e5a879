package io.willow.exec.accumulator;

import static io.willow.memory.NativeMemory.getByte;
import static io.willow.memory.NativeMemory.getDouble;
import static io.willow.memory.NativeMemory.getFloat;
import static io.willow.memory.NativeMemory.getInt;
import static io.willow.memory.NativeMemory.getLong;
import static io.willow.memory.NativeMemory.putByte;
import static io.willow.memory.NativeMemory.putDouble;
import static io.willow.memory.NativeMemory.putInt;
import static io.willow.memory.NativeMemory.putLong;

import io.willow.columnar.Batch;
import io.willow.columnar.DataType;
import io.willow.columnar.PhysicalType;
import io.willow.columnar.StringView;
import io.willow.columnar.Vector;
import io.willow.columnar.Vectors;
import io.willow.memory.NativeMemory;
import io.willow.memory.Scratch;

/**
 * Selects argument rows and converts them to dense arrays, so that one kernel serves every encoding
 * and type.
 */
public final class Arguments {
  private Arguments() {}

  /** Narrows the selection to the rows in which no column is NULL. */
  static Batch selectNonNull(Batch batch, Scratch scratch) {
    Batch selected = batch;
    for (int column = 0; column < batch.columnCount(); column++) {
      selected = Vectors.selectNonNull(batch.column(column), selected, scratch);
    }
    return selected;
  }

  /** Returns the values of the selected rows, in their own physical type. */
  static long toArray(Batch batch, int column, Scratch scratch) {
    return Vectors.flatten(batch.column(column).withoutNulls(), batch, scratch).values();
  }

  /** Returns the selected rows of a BOOLEAN, INT32 or INT64 column as 64-bit integers. */
  public static long toLongs(Batch batch, int column, Scratch scratch) {
    PhysicalType type = batch.column(column).physicalType();
    long values = toArray(batch, column, scratch);
    if (type == PhysicalType.INT64) {
      return values;
    }
    long longs = scratch.allocate(8L * batch.rowCount());
    if (type == PhysicalType.BOOLEAN) {
      widenBytes(values, batch.rowCount(), longs);
    } else {
      widenInts(values, batch.rowCount(), longs);
    }
    return longs;
  }

  /**
   * Returns the selected rows of a column of at most 64 bits as integers of the same order. NaN is
   * greatest, and -0.0 is below 0.0 unless {@code mergesZeros}.
   */
  public static long toOrderedLongs(Batch batch, int column, boolean mergesZeros, Scratch scratch) {
    if (!batch.column(column).type().isFloatingPoint()) {
      return toLongs(batch, column, scratch);
    }
    long doubles = toDoubles(batch, column, scratch);
    int count = batch.rowCount();
    long keys = scratch.allocate(8L * count);
    double zero = mergesZeros ? 0.0 : -0.0;
    for (int i = 0; i < count; i++) {
      putLong(
          keys + 8L * i, flipNegative(Double.doubleToLongBits(getDouble(doubles + 8L * i) + zero)));
    }
    return keys;
  }

  /** The inverse of {@link #toOrderedLongs} for one row of the flat vector {@code target}. */
  public static void storeOrderedLong(Vector target, int row, long key) {
    switch (target.physicalType()) {
      case DOUBLE -> putLong(target.valueAddress(row), flipNegative(key));
      case FLOAT -> NativeMemory.putFloat(target.valueAddress(row), (float) toDouble(key));
      default -> storeLong(target, row, key);
    }
  }

  /** Returns the floating-point value of a result of {@link #toOrderedLongs}. */
  public static double toDouble(long key) {
    return Double.longBitsToDouble(flipNegative(key));
  }

  private static long flipNegative(long bits) {
    return bits ^ ((bits >> 63) >>> 1);
  }

  /** Returns the selected rows of a FLOAT or DOUBLE column as doubles. */
  static long toDoubles(Batch batch, int column, Scratch scratch) {
    long values = toArray(batch, column, scratch);
    if (batch.column(column).physicalType() == PhysicalType.DOUBLE) {
      return values;
    }
    int count = batch.rowCount();
    long doubles = scratch.allocate(8L * count);
    for (int i = 0; i < count; i++) {
      putDouble(doubles + 8L * i, getFloat(values + 4L * i));
    }
    return doubles;
  }

  /** Returns a BINARY vector of each row's arguments as doubles; empty if one of them is NULL. */
  static Vector packDoubles(Batch arguments, Scratch scratch) {
    long views = scratch.allocateZeroed((long) StringView.BYTES * arguments.rowLimit());
    Batch batch = selectNonNull(arguments, scratch);
    int rowBytes = Double.BYTES * batch.columnCount();
    long packed = scratch.allocate((long) rowBytes * batch.rowCount());
    for (int column = 0; column < batch.columnCount(); column++) {
      interleave(
          toDoubles(batch, column, scratch), batch.rowCount(), packed + 8L * column, rowBytes);
    }
    for (int i = 0; i < batch.rowCount(); i++) {
      StringView.set(
          views + (long) StringView.BYTES * batch.rowAt(i), packed + (long) rowBytes * i, rowBytes);
    }
    return Vector.flat(DataType.BINARY, views, 0);
  }

  private static void interleave(long words, int count, long target, int stride) {
    for (int i = 0; i < count; i++) {
      putLong(target + (long) stride * i, getLong(words + 8L * i));
    }
  }

  /** The inverse of {@link #toLongs} for one row of the flat vector {@code target}. */
  static void storeLong(Vector target, int row, long value) {
    switch (target.physicalType()) {
      case BOOLEAN -> putByte(target.values() + row, (byte) value);
      case INT32 -> putInt(target.values() + 4L * row, (int) value);
      default -> putLong(target.values() + 8L * row, value);
    }
  }

  private static void widenBytes(long values, int count, long longs) {
    for (int i = 0; i < count; i++) {
      putLong(longs + 8L * i, getByte(values + i));
    }
  }

  private static void widenInts(long values, int count, long longs) {
    for (int i = 0; i < count; i++) {
      putLong(longs + 8L * i, getInt(values + 4L * i));
    }
  }
}
