package io.willow.plan;

import io.willow.columnar.DataType;
import java.util.List;
import java.util.Locale;

/** The aggregate functions, with their SQL names and types. */
public enum AggregateFunction {
  COUNT,
  MIN,
  MAX;

  /** Returns the lower-case names under which SQL calls this function. */
  public List<String> sqlNames() {
    return List.of(name().toLowerCase(Locale.ROOT));
  }

  /** Returns the types to which the planner casts the arguments, or throws WillowException. */
  public List<DataType> getParameterTypes(List<DataType> argumentTypes) {
    return argumentTypes;
  }

  public DataType getResultType(List<DataType> parameterTypes) {
    return this == COUNT ? DataType.BIGINT : parameterTypes.getFirst();
  }

  public List<DataType> getIntermediateTypes(List<DataType> parameterTypes) {
    return List.of(getResultType(parameterTypes));
  }
}
