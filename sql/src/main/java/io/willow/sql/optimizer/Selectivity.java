package io.willow.sql.optimizer;

import static io.willow.sql.logical.Expressions.findColumns;

import io.willow.columnar.Values;
import io.willow.plan.expression.Expression;
import io.willow.plan.expression.Expression.Call;
import io.willow.plan.expression.Expression.ColumnReference;
import io.willow.plan.expression.Expression.Literal;
import io.willow.plan.file.ColumnProfile;
import io.willow.plan.function.ScalarFunction;
import io.willow.sql.logical.Expressions;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Estimates the fraction of rows that predicates keep, assuming uniform and independent columns.
 */
record Selectivity(RelationEstimate input) {
  static final double DEFAULT = 0.4;
  private static final double PATTERN_MATCH = 0.1;

  /** Statistics are approximate, so no predicate is trusted to reject every row. */
  private static final double MIN_NULL_FRACTION = 0.05;

  /** A count, a rank or a part of a string usually has far fewer values than it could. */
  private static final double MAX_COMPUTED_VALUE_COUNT = 20;

  /** The part of a column's value range between two relative positions from 0 to 1. */
  private record Range(double low, double high) {
    Range intersect(Range other) {
      return new Range(Math.max(low, other.low), Math.min(high, other.high));
    }
  }

  double estimateConjunction(List<Expression> conjuncts) {
    double selectivity = 1;
    // Conditions on the same columns often imply each other, as a view's and its reader's do.
    Map<Set<ColumnReference>, Double> selectivities = new LinkedHashMap<>();
    Map<Expression, Range> ranges = new LinkedHashMap<>();
    for (Expression conjunct : conjuncts) {
      if (conjunct instanceof Call call && findRange(call) instanceof Range range) {
        ranges.merge(call.arguments().getFirst(), range, Range::intersect);
      } else {
        selectivities.merge(findColumns(conjunct), estimatePredicate(conjunct), Math::min);
      }
    }
    for (double fraction : selectivities.values()) {
      selectivity *= fraction;
    }
    for (Map.Entry<Expression, Range> entry : ranges.entrySet()) {
      double width = Math.max(0, entry.getValue().high - entry.getValue().low);
      selectivity *= Math.min(1, width + estimateEquality(entry.getKey()));
    }
    return selectivity;
  }

  private double estimatePredicate(Expression predicate) {
    if (!(predicate instanceof Call(ScalarFunction function, List<Expression> arguments, _))) {
      return predicate instanceof Literal ? (predicate.equals(Expressions.TRUE) ? 1 : 0) : DEFAULT;
    }
    return switch (function) {
      case AND -> estimateConjunction(arguments);
      case OR ->
          1
              - arguments.stream()
                  .mapToDouble(this::estimatePredicate)
                  .reduce(1, (rejected, kept) -> rejected * (1 - kept));
      case NOT -> Math.max(PATTERN_MATCH, 1 - estimatePredicate(arguments.getFirst()));
      case EQUAL, IS_NOT_DISTINCT_FROM ->
          Math.min(estimateEquality(arguments.getFirst()), estimateEquality(arguments.getLast()));
      case NOT_EQUAL -> Math.max(DEFAULT, 1 - estimateEquality(arguments.getFirst()));
      case IN -> Math.min(1, (arguments.size() - 1) * estimateEquality(arguments.getFirst()));
      case IS_NULL -> Math.max(MIN_NULL_FRACTION, getDomain(arguments.getFirst()).nullFraction());
      case IS_NOT_NULL -> 1 - getDomain(arguments.getFirst()).nullFraction();
      case LIKE -> PATTERN_MATCH;
      default -> DEFAULT;
    };
  }

  private double estimateEquality(Expression operand) {
    ColumnEstimate column = input.estimateExpression(operand);
    return 1
        / (column.isComputed()
            ? Math.min(MAX_COMPUTED_VALUE_COUNT, column.distinctCount())
            : column.distinctCount());
  }

  private ColumnProfile getDomain(Expression operand) {
    return input.estimateExpression(operand).domain();
  }

  private @Nullable Range findRange(Call call) {
    if (!Expressions.COMPARISONS.contains(call.function())
        || !(call.arguments().getLast() instanceof Literal literal)) {
      return null;
    }
    ColumnProfile domain = getDomain(call.arguments().getFirst());
    double position =
        Math.clamp((toNumber(literal) - domain.min()) / (domain.max() - domain.min()), 0, 1);
    return Double.isNaN(position)
        ? null
        : switch (call.function()) {
          case LESS_THAN, LESS_THAN_OR_EQUAL -> new Range(0, position);
          case GREATER_THAN, GREATER_THAN_OR_EQUAL -> new Range(position, 1);
          default -> null;
        };
  }

  private static double toNumber(Literal literal) {
    return switch (literal.value()) {
      case Number number -> number.doubleValue();
      case LocalDate date -> (double) date.toEpochDay();
      case LocalDateTime time -> (double) Values.toEpochMicros(time);
      case null, default -> Double.NaN;
    };
  }
}
