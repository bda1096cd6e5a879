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

  /**
   * Returns an integer that never decreases as the value at {@code address} grows. It tells all
   * values apart, except for strings beyond 8 bytes and 128-bit integers beyond 64 bits.
   */
  public static long toOrderedLong(PhysicalType type, long address) {
    return switch (type) {
      case BOOLEAN -> NativeMemory.getByte(address);
      case INT32 -> NativeMemory.getInt(address);
      case INT64 -> NativeMemory.getLong(address);
      case FLOAT -> normalizeDouble(NativeMemory.getFloat(address));
      case DOUBLE -> normalizeDouble(NativeMemory.getDouble(address));
      case INT128 -> {
        long low = NativeMemory.getLong(address);
        long high = NativeMemory.getLong(address + Long.BYTES);
        yield high == low >> 63 ? low : Long.MAX_VALUE ^ (high >> 63);
      }
      case VIEW -> readPrefix(StringView.dataAddress(address), StringView.length(address));
    };
  }

  /** Returns the first 8 bytes of a string, padded with zeros, as an integer of the same order. */
  private static long readPrefix(long data, int length) {
    long word = 0;
    for (int index = 0; index < Math.min(length, Long.BYTES); index++) {
      word |= (NativeMemory.getByte(data + index) & 0xFFL) << (56 - 8 * index);
    }
    return word ^ Long.MIN_VALUE;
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
