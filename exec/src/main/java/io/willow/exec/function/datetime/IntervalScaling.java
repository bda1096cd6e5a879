package io.willow.exec.function.datetime;

import io.willow.columnar.DataType;
import io.willow.columnar.Decimals;
import io.willow.exec.function.runtime.BoundCall;
import io.willow.exec.function.runtime.Invocation;
import io.willow.exec.function.runtime.Numbers;
import io.willow.exec.function.runtime.RowException;
import io.willow.exec.function.runtime.RowFunction;
import io.willow.plan.function.ScalarFunction;
import java.math.BigDecimal;
import java.math.RoundingMode;

/** Multiplies or divides an interval by a number, rounding half away from zero. */
public record IntervalScaling(BoundCall bound) implements RowFunction {
  @Override
  public void compute(Invocation call) {
    long amount = call.getLong(0);
    DataType type = call.getType(1);
    boolean divides = bound.function() == ScalarFunction.DIVIDE;
    BigDecimal result;
    if (type.isFloatingPoint()) {
      double factor = Numbers.readFloatingPoint(type, call.getAddress(1));
      checkDivisor(divides && factor == 0, call);
      result = new BigDecimal(divides ? (double) amount / factor : (double) amount * factor);
    } else if (type.isInteger() && !divides) {
      call.setInteger(Math.multiplyExact(amount, call.getLong(1)));
      return;
    } else {
      BigDecimal factor =
          type.isDecimal()
              ? Decimals.read(type, call.getAddress(1))
              : BigDecimal.valueOf(call.getLong(1));
      checkDivisor(divides && factor.signum() == 0, call);
      result =
          divides
              ? BigDecimal.valueOf(amount).divide(factor, 0, RoundingMode.HALF_UP)
              : BigDecimal.valueOf(amount).multiply(factor);
    }
    call.setInteger(result.setScale(0, RoundingMode.HALF_UP).longValueExact());
  }

  private static void checkDivisor(boolean isZero, Invocation call) {
    if (isZero) {
      throw RowException.newDivisionByZero(call.getRow());
    }
  }
}
