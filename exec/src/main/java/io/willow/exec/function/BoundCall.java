package io.willow.exec.function;

import io.willow.columnar.DataType;
import io.willow.columnar.TypeKind;
import io.willow.columnar.ZoneConverter;
import io.willow.plan.EvaluationMode;
import io.willow.plan.EvaluationMode.ErrorMode;
import io.willow.plan.ScalarFunction;
import java.util.List;

/** A function with its argument types after implicit casts, its result type and its mode. */
public record BoundCall(
    ScalarFunction function,
    List<DataType> argumentTypes,
    DataType resultType,
    EvaluationMode mode) {
  DataType getArgumentType(int index) {
    return argumentTypes.get(index);
  }

  ErrorMode errorMode() {
    return function == ScalarFunction.TRY_CAST ? ErrorMode.TRY : mode.errorMode();
  }

  ZoneConverter createZone() {
    return new ZoneConverter(mode.timeZone());
  }

  /** Returns the zone in which values of {@code type} have their local time. */
  ZoneConverter createZone(DataType type) {
    return new ZoneConverter(
        type.kind() == TypeKind.TIMESTAMP ? mode.timeZone() : EvaluationMode.UTC);
  }

  /** Returns whether the values of {@code type} differ from their local time. */
  boolean isZoned(DataType type) {
    return type.kind() == TypeKind.TIMESTAMP && !mode.timeZone().equals(EvaluationMode.UTC);
  }
}
