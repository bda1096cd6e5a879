package io.willow.exec.accumulator;

import io.willow.columnar.DataType;
import io.willow.columnar.Decimals;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import java.math.BigDecimal;
import java.math.RoundingMode;

/** A SUM whose unrounded state can also be divided by a count. */
interface SumAccumulator extends Accumulator {
  /** Stores the sum in the non-empty {@code state}, divided by {@code count}, at {@code target}. */
  void writeMean(long state, long count, long target);

  /** Stores {@code sum / count} as a value of the decimal type {@code resultType}. */
  static void writeDecimalMean(BigDecimal sum, long count, DataType resultType, long target) {
    BigDecimal mean =
        sum.divide(BigDecimal.valueOf(count), resultType.scale(), RoundingMode.HALF_UP);
    if (!Decimals.tryWrite(resultType, target, mean)) {
      throw createOverflowError("AVG", resultType);
    }
  }

  static WillowException createOverflowError(String function, DataType resultType) {
    return new WillowException(
        ErrorCode.ARITHMETIC_OVERFLOW,
        "Arithmetic overflow: the result of " + function + " does not fit in " + resultType);
  }
}
