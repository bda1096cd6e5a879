package io.willow.exec.function.runtime;

import io.willow.columnar.DataType;
import io.willow.columnar.TypeKind;
import io.willow.columnar.ZoneConverter;
import io.willow.plan.expression.EvaluationMode;
import io.willow.plan.expression.EvaluationMode.ErrorMode;
import io.willow.plan.function.ScalarFunction;
import java.util.List;

/** A function with its argument types after implicit casts, its result type and its mode. */
public record BoundCall(
    ScalarFunction function,
    List<DataType> argumentTypes,
    DataType resultType,
    EvaluationMode mode) {
  public DataType getArgumentType(int index) {
    return argumentTypes.get(index);
  }

  public ErrorMode errorMode() {
    return function == ScalarFunction.TRY_CAST ? ErrorMode.TRY : mode.errorMode();
  }

  public ZoneConverter createZone() {
    return new ZoneConverter(mode.timeZone());
  }

  /** Returns the zone in which values of {@code type} have their local time. */
  public ZoneConverter createZone(DataType type) {
    return new ZoneConverter(
        type.kind() == TypeKind.TIMESTAMP ? mode.timeZone() : EvaluationMode.UTC);
  }

  /** Returns whether the values of {@code type} differ from their local time. */
  public boolean isZoned(DataType type) {
    return type.kind() == TypeKind.TIMESTAMP && !mode.timeZone().equals(EvaluationMode.UTC);
  }
}
