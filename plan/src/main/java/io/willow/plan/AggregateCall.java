package io.willow.plan;

import io.willow.columnar.DataType;
import java.util.List;

/**
 * One aggregate over input columns. Constant arguments, such as a separator, are columns too.
 *
 * @param filterColumn the BOOLEAN column that a row must have true, or {@link #NO_FILTER}
 * @param orderings for COLLECT_LIST, STRING_AGG, FIRST and LAST, the directions of the ORDER BY
 *     keys, which are the last arguments
 */
public record AggregateCall(
    AggregateFunction function,
    List<Expression.ColumnReference> arguments,
    int filterColumn,
    List<Ordering> orderings) {
  public static final int NO_FILTER = -1;

  /** The direction of one ORDER BY key. */
  public record Ordering(boolean descending, boolean nullsFirst) {}

  public AggregateCall(
      AggregateFunction function, List<Expression.ColumnReference> arguments, int filterColumn) {
    this(function, arguments, filterColumn, List.of());
  }

  public List<DataType> getArgumentTypes() {
    return arguments.stream().map(Expression::type).toList();
  }

  public DataType type() {
    return function.getResultType(getArgumentTypes());
  }

  public List<DataType> getIntermediateTypes() {
    return orderings.isEmpty()
        ? function.getIntermediateTypes(getArgumentTypes())
        : List.of(DataType.BINARY);
  }
}
