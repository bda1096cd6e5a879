package io.willow.exec.function;

import io.willow.columnar.DataType;
import io.willow.plan.ScalarFunction;
import java.util.List;

/** A function with its argument types after implicit casts, and its result type. */
public record BoundCall(
    ScalarFunction function, List<DataType> argumentTypes, DataType resultType) {
  DataType getArgumentType(int index) {
    return argumentTypes.get(index);
  }
}
