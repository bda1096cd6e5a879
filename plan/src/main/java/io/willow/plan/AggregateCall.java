package io.willow.plan;

import io.willow.columnar.DataType;
import java.util.List;

/**
 * One aggregate over input columns. Constant arguments, such as a separator, are columns too.
 *
 * @param filterColumn the BOOLEAN column that a row must have true, or {@link #NO_FILTER}
 */
public record AggregateCall(
    AggregateFunction function, List<Expression.ColumnReference> arguments, int filterColumn) {
  public static final int NO_FILTER = -1;

  public List<DataType> getArgumentTypes() {
    return arguments.stream().map(Expression::type).toList();
  }

  public DataType type() {
    return function.getResultType(getArgumentTypes());
  }

  public List<DataType> getIntermediateTypes() {
    return function.getIntermediateTypes(getArgumentTypes());
  }
}
