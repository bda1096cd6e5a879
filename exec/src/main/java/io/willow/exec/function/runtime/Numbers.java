package io.willow.exec.function.runtime;

import io.willow.columnar.DataType;
import io.willow.columnar.Decimals;
import io.willow.columnar.Int128;
import io.willow.columnar.PhysicalType;
import io.willow.columnar.TypeKind;
import io.willow.memory.NativeMemory;
import io.willow.plan.expression.EvaluationMode;

/** Reads and writes numbers whose width is known only at run time. */
public final class Numbers {
  private Numbers() {}

  /** Returns the largest value of an integer {@code type}; its complement is the smallest. */
  public static long getMaxInteger(DataType type) {
    TypeKind kind = type.kind();
    if (kind == TypeKind.INTEGER || kind == TypeKind.DATE || kind == TypeKind.INTERVAL_YEAR_MONTH) {
      return Integer.MAX_VALUE;
    }
    if (kind == TypeKind.SMALLINT) {
      return Short.MAX_VALUE;
    }
    return kind == TypeKind.TINYINT ? Byte.MAX_VALUE : Long.MAX_VALUE;
  }

  /** Reads a BOOLEAN, INT32 or INT64 value. */
  public static long readInteger(PhysicalType type, long address) {
    if (type == PhysicalType.INT64) {
      return NativeMemory.getLong(address);
    }
    return type == PhysicalType.INT32
        ? NativeMemory.getInt(address)
        : NativeMemory.getByte(address);
  }

  /**
   * Stores an integer, date or timestamp. If it is out of range, returns false and leaves {@code
   * address} unchanged, which may still hold the view of the parsed string.
   */
  public static boolean tryWriteInteger(DataType type, long address, long value) {
    long max = getMaxInteger(type);
    if (value > max || value < ~max) {
      return false;
    }
    if (max == Long.MAX_VALUE) {
      NativeMemory.putLong(address, value);
    } else {
      NativeMemory.putInt(address, (int) value);
    }
    return true;
  }

  /** Stores the low bits of {@code value} that an integer {@code type} has. */
  public static void writeWrapped(DataType type, long address, long value) {
    int droppedBitCount = Long.numberOfLeadingZeros(getMaxInteger(type)) - 1;
    tryWriteInteger(type, address, value << droppedBitCount >> droppedBitCount);
  }

  /** Stores an integer or unscaled decimal result, which may overflow as the mode says. */
  public static void setExactResult(
      Invocation call, Int128 value, EvaluationMode.ErrorMode errorMode) {
    DataType type = call.getResultType();
    if (tryWriteExact(type, call.getResultAddress(), value)) {
      return;
    }
    if (errorMode != EvaluationMode.ErrorMode.LEGACY || !type.isInteger()) {
      throw RowException.overflow(call.getRow(), type);
    }
    writeWrapped(type, call.getResultAddress(), value.low());
  }

  /** Reads an integer or an unscaled decimal into {@code target}. */
  public static void readExact(PhysicalType type, long address, Int128 target) {
    if (type == PhysicalType.INT128) {
      target.load(address);
    } else {
      target.set(readInteger(type, address));
    }
  }

  /** Stores an integer or an unscaled decimal; returns false if it is out of range. */
  public static boolean tryWriteExact(DataType type, long address, Int128 value) {
    return type.isDecimal()
        ? Decimals.tryStore(type, address, value)
        : value.fitsInLong() && tryWriteInteger(type, address, value.low());
  }

  /** Divides by 10^{@code digitCount}, truncating; returns whether the remainder is nonzero. */
  public static boolean dropDigits(Int128 value, int digitCount) {
    boolean inexact = false;
    int maxStep = DataType.MAX_SHORT_DECIMAL_PRECISION;
    for (int remaining = digitCount; remaining > 0; remaining -= maxStep) {
      inexact |= value.divide(Decimals.getPowerOfTen(Math.min(remaining, maxStep))) != 0;
    }
    return inexact;
  }

  public static double readFloatingPoint(DataType type, long address) {
    return type.kind() == TypeKind.FLOAT
        ? NativeMemory.getFloat(address)
        : NativeMemory.getDouble(address);
  }

  public static void writeFloatingPoint(DataType type, long address, double value) {
    if (type.kind() == TypeKind.FLOAT) {
      NativeMemory.putFloat(address, (float) value);
    } else {
      NativeMemory.putDouble(address, value);
    }
  }
}
