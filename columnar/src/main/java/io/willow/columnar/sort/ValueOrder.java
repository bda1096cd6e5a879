package io.willow.columnar.sort;

import io.willow.columnar.PhysicalType;
import io.willow.columnar.StringView;
import io.willow.memory.NativeMemory;

/** The SQL order of non-null values: -0.0 equals 0.0, and all NaNs are equal and greatest. */
public final class ValueOrder {
  private ValueOrder() {}

  /** Returns an integer whose signed order is the SQL order of {@code value}. */
  public static long normalizeDouble(double value) {
    long bits = Double.doubleToLongBits(value + 0.0);
    return bits ^ ((bits >> 63) >>> 1);
  }

  /** Compares the values at two addresses; for VIEW, the addresses are those of views. */
  public static int compare(PhysicalType type, long left, long right) {
    return switch (type) {
      case BOOLEAN -> NativeMemory.getByte(left) - NativeMemory.getByte(right);
      case INT32 -> Integer.compare(NativeMemory.getInt(left), NativeMemory.getInt(right));
      case INT64 -> Long.compare(NativeMemory.getLong(left), NativeMemory.getLong(right));
      case INT128 -> compareInt128(left, right);
      case FLOAT -> compareFloats(left, right);
      case DOUBLE -> compareDoubles(left, right);
      case VIEW -> StringView.compare(left, right);
    };
  }

  static int compareFloats(long left, long right) {
    return Float.compare(NativeMemory.getFloat(left) + 0.0f, NativeMemory.getFloat(right) + 0.0f);
  }

  static int compareDoubles(long left, long right) {
    return Double.compare(NativeMemory.getDouble(left) + 0.0, NativeMemory.getDouble(right) + 0.0);
  }

  private static int compareInt128(long left, long right) {
    int result = Long.compare(NativeMemory.getLong(left + 8), NativeMemory.getLong(right + 8));
    return result != 0
        ? result
        : Long.compareUnsigned(NativeMemory.getLong(left), NativeMemory.getLong(right));
  }
}
