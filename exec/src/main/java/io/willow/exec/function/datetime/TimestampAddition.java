package io.willow.exec.function.datetime;

import io.willow.columnar.Batch;
import io.willow.columnar.DataType;
import io.willow.columnar.StringView;
import io.willow.columnar.Values;
import io.willow.columnar.Vector;
import io.willow.columnar.ZoneConverter;
import io.willow.exec.function.numeric.PrimitiveArithmetic;
import io.willow.exec.function.runtime.BoundCall;
import io.willow.exec.function.runtime.Dates;
import io.willow.exec.function.runtime.Kernel;
import io.willow.memory.Scratch;
import io.willow.plan.function.ScalarFunction;

/**
 * Adds a count of a unit to a timestamp. A constant duration takes the loop of integer addition.
 */
public final class TimestampAddition implements Kernel {
  private final Kernel integerAddition;
  private final Kernel calendarAddition;
  private final boolean hasFixedOffset;

  public TimestampAddition(BoundCall bound) {
    ZoneConverter zone = bound.createZone(bound.resultType());
    hasFixedOffset = zone.hasFixedOffset();
    integerAddition = new PrimitiveArithmetic(ScalarFunction.ADD, bound.errorMode());
    calendarAddition =
        DateFunctions.withParsed(
                0,
                DateUnit::parse,
                (call, unit) -> unit.add(call.getLong(2), call.getLong(1), zone))
            .applyErrorMode(bound);
  }

  @Override
  public void apply(Batch arguments, Vector result, Scratch scratch) {
    long micros =
        arguments.rowCount() == 0
            ? 0
            : findConstantMicros(arguments.column(0), arguments.column(1));
    if (micros == 0 || (!hasFixedOffset && micros / Dates.MICROS_PER_DAY != 0)) {
      calendarAddition.apply(arguments, result, scratch);
    } else {
      Vector[] operands = {arguments.column(2), Values.constant(DataType.BIGINT, micros, scratch)};
      integerAddition.apply(arguments.withColumns(operands), result, scratch);
    }
  }

  /** Returns 0 if the duration varies or overflows. */
  private static long findConstantMicros(Vector unit, Vector count) {
    if (!unit.isConstant() || !count.isConstant()) {
      return 0;
    }
    long unitMicros = DateUnit.findFixedMicros(StringView.toString(unit.valueAddress(0)));
    long micros = unitMicros * count.getLong(0);
    return Math.multiplyHigh(unitMicros, count.getLong(0)) == micros >> 63 ? micros : 0;
  }
}
