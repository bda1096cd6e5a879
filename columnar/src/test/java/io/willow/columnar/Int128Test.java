package io.willow.columnar;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.Random;
import org.junit.jupiter.api.Test;

/**
 * Compares 128-bit arithmetic with {@link BigInteger}, favoring values near powers of two and ten.
 */
class Int128Test {
  private static final int TRIAL_COUNT = 30_000;

  private final Random random = new Random(1);

  private BigInteger nextInteger(int maxBitCount) {
    int bitCount = random.nextInt(maxBitCount + 1);
    BigInteger magnitude =
        switch (random.nextInt(4)) {
          case 0 -> BigInteger.ONE.shiftLeft(bitCount).subtract(BigInteger.ONE);
          case 1 -> BigInteger.TEN.pow(bitCount * 3 / 10).shiftRight(random.nextInt(2));
          default -> new BigInteger(bitCount, random);
        };
    return switch (random.nextInt(4)) {
      case 0 -> magnitude.negate();
      case 1 -> magnitude.not();
      default -> magnitude;
    };
  }

  private static Int128 toInt128(BigInteger value) {
    Int128 result = new Int128();
    assertThat(result.trySet(value)).isTrue();
    return result;
  }

  private static void assertExactOrOverflow(boolean fits, Int128 actual, BigInteger expected) {
    if (fits) {
      assertThat(actual.toBigInteger()).isEqualTo(expected);
    } else {
      assertThat(expected.abs().bitLength()).isGreaterThan(127);
    }
  }

  @Test
  void addsAndMultipliesExactlyOrReportsOverflow() {
    for (int trial = 0; trial < TRIAL_COUNT; trial++) {
      BigInteger left = nextInteger(127);
      Int128 addend = toInt128(nextInteger(127));
      Int128 sum = toInt128(left);
      assertExactOrOverflow(
          sum.tryAdd(addend.high(), addend.low()), sum, left.add(addend.toBigInteger()));
      BigInteger factor = nextInteger(63);
      Int128 product = toInt128(left);
      assertExactOrOverflow(
          product.tryMultiply(factor.longValue()), product, left.multiply(factor));
    }
  }

  @Test
  void dividesWithTruncationAndWithRounding() {
    for (int trial = 0; trial < TRIAL_COUNT; trial++) {
      BigInteger dividend = nextInteger(126);
      BigInteger divisor = nextInteger(63);
      if (divisor.signum() != 0) {
        Int128 quotient = toInt128(dividend);
        assertThat(quotient.divide(divisor.longValue()))
            .isEqualTo(dividend.remainder(divisor).longValue());
        assertThat(quotient.toBigInteger()).isEqualTo(dividend.divide(divisor));
        Int128 rounded = toInt128(dividend);
        rounded.divideRounded(divisor.longValue());
        assertThat(rounded.toBigInteger())
            .isEqualTo(
                new BigDecimal(dividend)
                    .divide(new BigDecimal(divisor), RoundingMode.HALF_UP)
                    .toBigInteger());
      }
    }
  }

  @Test
  void rescalesAndChecksPrecision() {
    for (int trial = 0; trial < TRIAL_COUNT; trial++) {
      BigInteger unscaled = nextInteger(126);
      Int128 value = toInt128(unscaled);
      int precision = random.nextInt(1, 39);
      assertThat(Decimals.fitsPrecision(value, precision))
          .isEqualTo(new BigDecimal(unscaled).precision() <= precision);
      assertThat(Decimals.toDouble(value, precision))
          .isEqualTo(new BigDecimal(unscaled, precision).doubleValue());
      int exponent = random.nextInt(-45, 40);
      BigInteger expected =
          new BigDecimal(unscaled, -exponent).setScale(0, RoundingMode.HALF_UP).toBigInteger();
      assertExactOrOverflow(Decimals.tryRescale(value, exponent), value, expected);
    }
  }
}
