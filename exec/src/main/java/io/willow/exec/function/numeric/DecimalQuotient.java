package io.willow.exec.function.numeric;

import io.willow.columnar.DataType;
import io.willow.columnar.Decimals;
import io.willow.exec.function.runtime.Invocation;
import io.willow.exec.function.runtime.RowException;
import io.willow.exec.function.runtime.RowFunction;
import java.math.BigDecimal;
import java.math.RoundingMode;

/** The operator DIV on decimals. As in Spark, a quotient beyond BIGINT keeps its low bits. */
public final class DecimalQuotient implements RowFunction {
  @Override
  public void compute(Invocation call) {
    BigDecimal divisor = Decimals.read(call.getType(1), call.getAddress(1));
    if (divisor.signum() == 0) {
      throw RowException.newDivisionByZero(call.getRow());
    }
    BigDecimal quotient =
        Decimals.read(call.getType(0), call.getAddress(0)).divide(divisor, 0, RoundingMode.DOWN);
    if (quotient.precision() > DataType.MAX_DECIMAL_PRECISION) {
      throw RowException.overflow(call.getRow(), call.getResultType());
    }
    call.setInteger(quotient.longValue());
  }
}
