package io.willow.spi;

import io.willow.columnar.Field;
import io.willow.columnar.Schema;
import io.willow.plan.expression.Expression;
import io.willow.plan.function.ScalarFunction;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * The part of a table that a scan needs.
 *
 * @param filters conjuncts over {@code columns}; the scan applies them again
 * @param partitionFilter false if no row with these partition values, as in {@link ScanSplit}, can
 *     match. It accepts the values of any subset of the partition columns
 * @param fileFilter false for the location of a file that is not read
 * @param targetSplitBytes the decoded size up to which adjacent row groups share a split
 */
public record ScanRequest(
    Schema columns,
    List<Expression> filters,
    Predicate<Map<String, String>> partitionFilter,
    Predicate<String> fileFilter,
    long targetSplitBytes) {
  public static final Predicate<String> ALL_FILES = _ -> true;

  /** Returns whether a filter accepts only listed constants as values of {@code column}. */
  public boolean hasEqualityFilter(Field column) {
    Expression reference =
        new Expression.ColumnReference(columns.indexOf(column.name()), column.type());
    return filters.stream()
        .anyMatch(
            filter ->
                filter instanceof Expression.Call call
                    && (call.function() == ScalarFunction.EQUAL
                        || call.function() == ScalarFunction.IN)
                    && call.arguments().stream()
                        .filter(argument -> !(argument instanceof Expression.Literal))
                        .toList()
                        .equals(List.of(reference)));
  }
}
