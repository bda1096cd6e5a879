package io.willow.format;

import io.willow.columnar.DataType;
import io.willow.columnar.Decimals;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.Int128;
import io.willow.columnar.PhysicalType;
import io.willow.columnar.WillowException;
import io.willow.memory.NativeMemory;
import org.jspecify.annotations.Nullable;

/** Conversions of single stored values that several formats need. */
public final class ValueConversions {
  /** Converts the value at one address to that at another. Not thread-safe. */
  @FunctionalInterface
  public interface ValueStep {
    void convertValue(long source, long target);
  }

  private ValueConversions() {}

  public static long convertMillis(long millis) {
    if (millis > Long.MAX_VALUE / 1000 || millis < Long.MIN_VALUE / 1000) {
      throw new MalformedDataException("the timestamp " + millis + " ms is out of range");
    }
    return millis * 1000;
  }

  /** Converts a decimal in two's complement to one of {@code width} bytes. */
  public static void convertBigEndian(long source, int length, long target, int width) {
    long low = length > 0 && NativeMemory.getByte(source) < 0 ? -1 : 0;
    long high = low;
    for (int index = 0; index < length; index++) {
      high = (high << 8) | (low >>> 56);
      low = (low << 8) | (NativeMemory.getByte(source + index) & 0xFF);
    }
    if (width == Long.BYTES) {
      NativeMemory.putLong(target, low);
    } else {
      putInt128(target, high, low);
    }
  }

  public static void putInt128(long target, long high, long low) {
    NativeMemory.putLong(target, low);
    NativeMemory.putLong(target + Long.BYTES, high);
  }

  /** Returns null if both types, which {@link TypeMerger#canReadAs} allows, have one layout. */
  public static @Nullable ValueStep selectWideningStep(DataType fileType, DataType tableType) {
    PhysicalType physicalType = fileType.physicalType();
    if (physicalType == tableType.physicalType() && fileType.scale() == tableType.scale()) {
      return null;
    }
    if (physicalType == PhysicalType.FLOAT) {
      return (source, target) -> NativeMemory.putDouble(target, NativeMemory.getFloat(source));
    }
    if (tableType.isFloatingPoint()) {
      return (source, target) -> {
        long integer = readInteger(physicalType, source);
        double widened = (double) integer;
        if ((long) widened != integer || integer == Long.MAX_VALUE) {
          throw new WillowException(
              ErrorCode.SCHEMA_MISMATCH,
              "A file has the BIGINT %d in a DOUBLE column, which would round it. Give the column one type in all files"
                  .formatted(integer));
        }
        NativeMemory.putDouble(target, widened);
      };
    }
    if (tableType.isInteger()) {
      return (source, target) -> NativeMemory.putLong(target, NativeMemory.getInt(source));
    }
    Int128 value = new Int128();
    return (source, target) -> {
      long low = readInteger(physicalType, source);
      long high =
          physicalType == PhysicalType.INT128
              ? NativeMemory.getLong(source + Long.BYTES)
              : low >> 63;
      value.set(high, low);
      if (!Decimals.tryRescale(value, tableType.scale() - fileType.scale())
          || !Decimals.tryStore(tableType, target, value)) {
        throw new MalformedDataException("a value exceeds its type " + fileType);
      }
    };
  }

  private static long readInteger(PhysicalType type, long source) {
    return type == PhysicalType.INT32 ? NativeMemory.getInt(source) : NativeMemory.getLong(source);
  }
}
