package io.willow.exec.accumulator;

import java.math.BigInteger;

/** The exact number {@code mantissa * 2^exponent}. */
record BinaryFraction(BigInteger mantissa, int exponent) {
  BinaryFraction multiply(BinaryFraction other) {
    return new BinaryFraction(mantissa.multiply(other.mantissa), exponent + other.exponent);
  }

  BinaryFraction multiply(long factor) {
    return new BinaryFraction(mantissa.multiply(BigInteger.valueOf(factor)), exponent);
  }

  BinaryFraction subtract(BinaryFraction other) {
    int common = Math.min(exponent, other.exponent);
    BigInteger subtrahend = other.mantissa.shiftLeft(other.exponent - common);
    return new BinaryFraction(mantissa.shiftLeft(exponent - common).subtract(subtrahend), common);
  }

  /** Returns this number divided by {@code divisor}, within two units in the last place. */
  double divide(double divisor) {
    int excessBits = Math.max(0, mantissa.bitLength() - 128);
    return Math.scalb(
        mantissa.shiftRight(excessBits).doubleValue() / divisor, exponent + excessBits);
  }
}
