package io.willow.columnar;

import static io.willow.columnar.DataType.MAX_DECIMAL_PRECISION;
import static io.willow.columnar.DataType.MAX_SHORT_DECIMAL_PRECISION;

import io.willow.memory.NativeMemory;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;

/** Operations on unscaled decimal values. Rounding is half away from zero. */
public final class Decimals {
  private static final long[] POWER_HIGH = new long[MAX_DECIMAL_PRECISION + 1];
  private static final long[] POWER_LOW = new long[MAX_DECIMAL_PRECISION + 1];

  static {
    for (int exponent = 0; exponent <= MAX_DECIMAL_PRECISION; exponent++) {
      BigInteger power = BigInteger.TEN.pow(exponent);
      POWER_HIGH[exponent] = power.shiftRight(64).longValue();
      POWER_LOW[exponent] = power.longValue();
    }
  }

  private Decimals() {}

  /** Returns 10 to the power of {@code exponent}, which is 0 to 18. */
  public static long getPowerOfTen(int exponent) {
    return POWER_LOW[exponent];
  }

  /** Returns whether {@code value} has at most {@code precision} digits. */
  public static boolean fitsPrecision(Int128 value, int precision) {
    long high = POWER_HIGH[precision];
    long low = POWER_LOW[precision];
    // No power of ten in range has a zero low word, so its negation is (~high, -low).
    return value.isNegative()
        ? Int128.compare(value.high(), value.low(), ~high, -low) > 0
        : Int128.compare(value.high(), value.low(), high, low) < 0;
  }

  /** Multiplies by 10^{@code exponent}, rounding if it is negative; returns false on overflow. */
  public static boolean tryRescale(Int128 value, int exponent) {
    int remaining = Math.abs(exponent);
    while (remaining > 0) {
      int step = Math.min(remaining, MAX_SHORT_DECIMAL_PRECISION);
      remaining -= step;
      if (exponent > 0) {
        if (!value.tryMultiply(POWER_LOW[step])) {
          return false;
        }
      } else if (remaining > 0) {
        // Only the most significant dropped digit decides the rounding.
        value.divide(POWER_LOW[step]);
      } else {
        value.divideRounded(POWER_LOW[step]);
      }
    }
    return true;
  }

  /** Returns the double nearest to {@code value} / 10^{@code scale}. */
  public static double toDouble(Int128 value, int scale) {
    long low = value.low();
    if (value.fitsInLong()
        && low > -(1L << 53)
        && low < 1L << 53
        && scale <= MAX_SHORT_DECIMAL_PRECISION) {
      // Both operands are exact, so the quotient is correctly rounded.
      return (double) low / (double) POWER_LOW[scale];
    }
    return new BigDecimal(value.toBigInteger(), scale).doubleValue();
  }

  /** Reads the value of the decimal {@code type} at {@code address}. */
  public static BigDecimal read(DataType type, long address) {
    if (type.physicalType() == PhysicalType.INT64) {
      return BigDecimal.valueOf(NativeMemory.getLong(address), type.scale());
    }
    Int128 value = new Int128();
    value.load(address);
    return new BigDecimal(value.toBigInteger(), type.scale());
  }

  /** Rounds {@code value} to {@code type} and stores it; returns false if it does not fit. */
  public static boolean tryWrite(DataType type, long address, BigDecimal value) {
    // Extreme exponents are decided first, because rescaling takes time proportional to them.
    long integerDigits =
        value.signum() == 0 ? Long.MIN_VALUE : (long) value.precision() - value.scale();
    if (integerDigits > MAX_DECIMAL_PRECISION) {
      return false;
    }
    BigDecimal bounded = integerDigits < -MAX_DECIMAL_PRECISION ? BigDecimal.ZERO : value;
    Int128 unscaled = new Int128();
    return unscaled.trySet(bounded.setScale(type.scale(), RoundingMode.HALF_UP).unscaledValue())
        && tryStore(type, address, unscaled);
  }

  /** Stores an unscaled value of {@code type}; returns false if it has too many digits. */
  public static boolean tryStore(DataType type, long address, Int128 unscaled) {
    if (!fitsPrecision(unscaled, type.precision())) {
      return false;
    }
    if (type.precision() <= MAX_SHORT_DECIMAL_PRECISION) {
      NativeMemory.putLong(address, unscaled.low());
    } else {
      unscaled.store(address);
    }
    return true;
  }
}
