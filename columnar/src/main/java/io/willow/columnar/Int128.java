package io.willow.columnar;

import io.willow.memory.NativeMemory;
import java.math.BigInteger;
import java.nio.ByteBuffer;

/**
 * A mutable signed 128-bit integer. A kernel keeps one as a register, so that decimal arithmetic
 * allocates nothing per row. Methods named {@code try...} return false on overflow and leave the
 * value undefined.
 */
public final class Int128 {
  private long high;
  private long low;

  public long high() {
    return high;
  }

  public long low() {
    return low;
  }

  public void set(long newHigh, long newLow) {
    high = newHigh;
    low = newLow;
  }

  public void set(long value) {
    set(value >> 63, value);
  }

  public boolean trySet(BigInteger value) {
    set(value.shiftRight(64).longValue(), value.longValue());
    return value.bitLength() < 128;
  }

  public void load(long address) {
    set(NativeMemory.getLong(address + 8), NativeMemory.getLong(address));
  }

  public void store(long address) {
    NativeMemory.putLong(address, low);
    NativeMemory.putLong(address + 8, high);
  }

  public boolean fitsInLong() {
    return high == low >> 63;
  }

  public boolean isZero() {
    return (high | low) == 0;
  }

  public boolean isNegative() {
    return high < 0;
  }

  public void negate() {
    set(low == 0 ? -high : ~high, -low);
  }

  public boolean tryAdd(long otherHigh, long otherLow) {
    long sumLow = low + otherLow;
    long sumHigh = high + otherHigh + getCarry(low, otherLow);
    boolean fits = ((high ^ sumHigh) & (otherHigh ^ sumHigh)) >= 0;
    set(sumHigh, sumLow);
    return fits;
  }

  /** Returns the carry, 0 or 1, out of the unsigned sum of two words. */
  public static long getCarry(long left, long right) {
    return ((left & right) | ((left | right) & ~(left + right))) >>> 63;
  }

  public boolean tryMultiply(long factor) {
    if (fitsInLong()) {
      set(Math.multiplyHigh(low, factor), low * factor);
      return true;
    }
    boolean negative = removeSign() != (factor < 0);
    long magnitude = factor < 0 ? -factor : factor;
    long carry = Math.unsignedMultiplyHigh(low, magnitude);
    long upper = high * magnitude;
    boolean fits =
        Math.unsignedMultiplyHigh(high, magnitude) == 0 && (upper | carry | (upper + carry)) >= 0;
    set(upper + carry, low * magnitude);
    if (negative) {
      negate();
    }
    return fits;
  }

  /** Divides by a nonzero {@code divisor}, rounding half away from zero. */
  public void divideRounded(long divisor) {
    boolean negative = isNegative() != (divisor < 0);
    long remainder = Math.abs(divide(divisor));
    if (Long.compareUnsigned(2 * remainder, divisor < 0 ? -divisor : divisor) >= 0) {
      long step = negative ? -1 : 1;
      set(high + (step >> 63) + getCarry(low, step), low + step);
    }
  }

  /** Divides by a nonzero {@code divisor}, truncating; returns the remainder like {@code %}. */
  public long divide(long divisor) {
    boolean negative = removeSign();
    long magnitude = divisor < 0 ? -divisor : divisor;
    long dividendLow = low;
    if (high == 0) {
      low = Long.divideUnsigned(low, magnitude);
    } else {
      long quotientHigh = Long.divideUnsigned(high, magnitude);
      set(quotientHigh, divideWide(high - quotientHigh * magnitude, low, magnitude));
    }
    long remainder = dividendLow - low * magnitude;
    if (negative != (divisor < 0)) {
      negate();
    }
    return negative ? -remainder : remainder;
  }

  /** Unsigned long division in base 2^32 (Knuth's algorithm D), given {@code upper < divisor}. */
  private static long divideWide(long upper, long lower, long divisor) {
    int shift = Long.numberOfLeadingZeros(divisor);
    long normalized = divisor << shift;
    long remainder = shift == 0 ? upper : (upper << shift) | (lower >>> -shift);
    long firstDigit = (lower << shift) >>> 32;
    long firstQuotient = divideDigit(remainder, firstDigit, normalized);
    remainder = ((remainder << 32) | firstDigit) - firstQuotient * normalized;
    return (firstQuotient << 32)
        | divideDigit(remainder, (lower << shift) & 0xFFFFFFFFL, normalized);
  }

  private static long divideDigit(long remainder, long digit, long divisor) {
    long divisorHigh = divisor >>> 32;
    long divisorLow = divisor & 0xFFFFFFFFL;
    long estimate = Long.divideUnsigned(remainder, divisorHigh);
    long rest = remainder - estimate * divisorHigh;
    // The estimate is at most 2 too large, because the divisor's top bit is set.
    while (rest >>> 32 == 0
        && (estimate >>> 32 != 0
            || Long.compareUnsigned(estimate * divisorLow, (rest << 32) | digit) > 0)) {
      estimate--;
      rest += divisorHigh;
    }
    return estimate;
  }

  /** Replaces the value by its magnitude and returns whether it was negative. */
  public boolean removeSign() {
    boolean negative = isNegative();
    if (negative) {
      negate();
    }
    return negative;
  }

  public static int compare(long leftHigh, long leftLow, long rightHigh, long rightLow) {
    return leftHigh == rightHigh
        ? Long.compareUnsigned(leftLow, rightLow)
        : Long.compare(leftHigh, rightHigh);
  }

  /** Compares the integers at two addresses. */
  public static int compare(long leftAddress, long rightAddress) {
    return compare(
        NativeMemory.getLong(leftAddress + 8), NativeMemory.getLong(leftAddress),
        NativeMemory.getLong(rightAddress + 8), NativeMemory.getLong(rightAddress));
  }

  public BigInteger toBigInteger() {
    return fitsInLong()
        ? BigInteger.valueOf(low)
        : new BigInteger(ByteBuffer.allocate(16).putLong(high).putLong(low).array());
  }

  @Override
  public String toString() {
    return toBigInteger().toString();
  }
}
