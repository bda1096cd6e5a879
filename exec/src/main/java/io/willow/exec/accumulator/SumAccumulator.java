package io.willow.exec.accumulator;

import io.willow.columnar.DataType;
import io.willow.columnar.Decimals;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.Validity;
import io.willow.columnar.Vector;
import io.willow.columnar.WillowException;
import io.willow.plan.function.AggregateFunction;
import java.math.BigDecimal;
import java.math.RoundingMode;

/** A SUM whose unrounded state can also be divided by a count. */
interface SumAccumulator extends Accumulator {
  /**
   * Stores the sum in the non-empty {@code state}, divided by {@code count}, at {@code target};
   * returns false on overflow.
   */
  boolean tryWriteMean(long state, long count, long target);

  /** Stores {@code sum / count} as a value of the decimal type {@code resultType}. */
  static boolean tryWriteDecimalMean(BigDecimal sum, long count, DataType resultType, long target) {
    BigDecimal mean =
        sum.divide(BigDecimal.valueOf(count), resultType.scale(), RoundingMode.HALF_UP);
    return Decimals.tryWrite(resultType, target, mean);
  }

  /** Handles a {@code row} of {@code result} that holds only the low bits of its value. */
  static void handleOverflow(AggregateFunction function, Vector result, int row) {
    switch (function) {
      case WRAPPING_SUM -> {}
      case TRY_SUM, TRY_AVG -> Validity.setNull(result.validity(), row);
      default ->
          throw new WillowException(
              ErrorCode.ARITHMETIC_OVERFLOW,
              "Arithmetic overflow: the result of "
                  + function
                  + " does not fit in "
                  + result.type());
    }
  }
}
