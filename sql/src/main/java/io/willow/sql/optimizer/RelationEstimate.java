package io.willow.sql.optimizer;

import static io.willow.sql.logical.Expressions.findColumns;

import io.willow.columnar.DataType;
import io.willow.columnar.IntervalField;
import io.willow.plan.expression.EvaluationMode;
import io.willow.plan.expression.Expression;
import io.willow.plan.expression.Expression.Call;
import io.willow.plan.expression.Expression.ColumnReference;
import io.willow.plan.expression.Expression.Literal;
import io.willow.plan.file.ColumnProfile;
import io.willow.plan.function.ScalarFunction;
import io.willow.sql.logical.Lists;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;

/** A relation's row count and, computed on demand because tables may be wide, its columns. */
final class RelationEstimate {
  /** Keeps the estimates of many stacked cross joins finite. */
  private static final double MAX_ROW_COUNT = 1e100;

  private final double rowCount;
  private final Function<ColumnReference, Optional<ColumnEstimate>> columnSource;
  private final Map<ColumnReference, Optional<ColumnEstimate>> columns = new HashMap<>();

  RelationEstimate(
      double rowCount, Function<ColumnReference, Optional<ColumnEstimate>> columnSource) {
    this.rowCount = Math.clamp(rowCount, 1, MAX_ROW_COUNT);
    this.columnSource = columnSource;
  }

  double getRowCount() {
    return rowCount;
  }

  RelationEstimate withRowCount(double newRowCount) {
    return new RelationEstimate(newRowCount, this::findColumn);
  }

  Optional<ColumnEstimate> findColumn(ColumnReference column) {
    return columns.computeIfAbsent(
        column,
        _ -> columnSource.apply(column).map(estimate -> estimate.limitDistinctCount(rowCount)));
  }

  /** A function has at most as many values as its arguments have combinations. */
  ColumnEstimate estimateExpression(Expression expression) {
    return switch (expression) {
      case ColumnReference column ->
          findColumn(column).orElseGet(() -> ColumnEstimate.createUnknown(rowCount, rowCount));
      case Call call
          when call.function() == ScalarFunction.CAST
              && call.type().isNumeric()
              && !call.type().equals(DataType.TINYINT) ->
          estimateExpression(call.arguments().getFirst());
      default -> {
        Set<ColumnReference> arguments = findColumns(expression);
        double maxValueCount = estimateMaxValueCount(expression);
        double distinctCount = Math.min(maxValueCount, estimateDistinctCount(arguments));
        double meanBytes =
            arguments.stream()
                .mapToDouble(column -> estimateExpression(column).domain().meanBytes())
                .sum();
        double domainSize =
            arguments.stream()
                .mapToDouble(column -> estimateExpression(column).getDomainSize())
                .reduce(1, (first, second) -> first * second);
        yield ColumnEstimate.createComputed(
                new ColumnProfile(
                    Math.min(maxValueCount, domainSize), 0, Double.NaN, Double.NaN, meanBytes),
                rowCount)
            .limitDistinctCount(distinctCount);
      }
    };
  }

  /** Bounds the values of the functions that most often make grouping keys coarser. */
  private double estimateMaxValueCount(Expression expression) {
    if (expression.type().equals(DataType.BOOLEAN)) {
      return 2;
    }
    if (expression instanceof Call && expression.type().equals(DataType.TINYINT)) {
      return 1 << Byte.SIZE;
    }
    if (!(expression instanceof Call call) || call.arguments().isEmpty()) {
      return 1;
    }
    return switch (call.function()) {
      case MODULO, PMOD ->
          call.type().isInteger()
                  && call.arguments().getLast() instanceof Literal(Number divisor, _)
              ? Math.max(1, Math.abs(divisor.doubleValue()))
              : Double.POSITIVE_INFINITY;
      case QUARTER -> 4;
      case DAY_OF_WEEK, WEEKDAY -> 7;
      case MONTH -> 12;
      case HOUR -> 24;
      case DAY, YEAR -> 31;
      case CONFIGURED -> estimateExpression(EvaluationMode.decodeCall(call).call()).distinctCount();
      case CAST, TO_DATE, REINTERPRET -> {
        ColumnEstimate argument = estimateExpression(call.arguments().getFirst());
        double dayCount =
            (argument.domain().max() - argument.domain().min())
                / (double) IntervalField.DAY.getLength();
        yield call.type().equals(DataType.DATE)
                && call.arguments().getFirst().type().isTimestamp()
                && dayCount >= 0
            ? 1 + dayCount
            : argument.distinctCount();
      }
      default -> Double.POSITIVE_INFINITY;
    };
  }

  /** Columns of one source have no more combinations than it has rows; sources are independent. */
  double estimateDistinctCount(Collection<? extends Expression> keys) {
    Map<Double, Double> countsBySource = new TreeMap<>();
    for (ColumnEstimate key : Lists.map(keys, this::estimateExpression)) {
      countsBySource.merge(
          key.sourceRowCount(),
          key.distinctCount(),
          (first, second) -> Math.min(key.sourceRowCount(), first * second));
    }
    return Math.min(
        rowCount, countsBySource.values().stream().reduce(1.0, (first, second) -> first * second));
  }
}
