package io.willow.format;

import static io.willow.format.ColumnStatistics.compareBounds;

import io.willow.columnar.DataType;
import io.willow.plan.expression.Expression;
import io.willow.plan.expression.Expression.Call;
import io.willow.plan.expression.Expression.ColumnReference;
import io.willow.plan.expression.Expression.Literal;
import io.willow.plan.function.ScalarFunction;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates predicates on column statistics, in three-valued logic.
 *
 * <p>Only predicates that cannot fail are analyzed, and a scan applies those first. Otherwise the
 * occurrence of an error would depend on how rows happen to be divided into row groups.
 */
public final class StatisticsPruner {
  /** The values that a predicate may have. */
  private record Outcomes(boolean mayBeTrue, boolean mayBeFalse, boolean mayBeNull) {
    static final Outcomes ANY = new Outcomes(true, true, true);
    static final Outcomes TRUE = new Outcomes(true, false, false);

    Outcomes not() {
      return new Outcomes(/* mayBeTrue= */ mayBeFalse, /* mayBeFalse= */ mayBeTrue, mayBeNull);
    }

    Outcomes and(Outcomes other) {
      return new Outcomes(
          mayBeTrue && other.mayBeTrue,
          mayBeFalse || other.mayBeFalse,
          (mayBeNull && (other.mayBeTrue || other.mayBeNull)) || (other.mayBeNull && mayBeTrue));
    }

    Outcomes or(Outcomes other) {
      return not().and(other.not()).not();
    }
  }

  private final List<ColumnStatistics> columns;

  private StatisticsPruner(List<ColumnStatistics> columns) {
    this.columns = columns;
  }

  /** Returns false if no row with the statistics {@code columns} satisfies all conjuncts. */
  public static boolean mayMatch(List<Expression> conjuncts, List<ColumnStatistics> columns) {
    StatisticsPruner pruner = new StatisticsPruner(columns);
    for (Expression conjunct : conjuncts) {
      if (isAnalyzable(conjunct) && !pruner.evaluate(conjunct).mayBeTrue) {
        return false;
      }
    }
    return true;
  }

  /** Returns whether every row with the statistics {@code columns} satisfies {@code conjunct}. */
  public static boolean isProven(Expression conjunct, List<ColumnStatistics> columns) {
    return isAnalyzable(conjunct)
        && new StatisticsPruner(columns).evaluate(conjunct).equals(Outcomes.TRUE);
  }

  /** Returns whether {@code expression} consists of comparisons and logic, and so cannot fail. */
  public static boolean isAnalyzable(Expression expression) {
    if (!(expression instanceof Call call)) {
      return true;
    }
    boolean isInfallible =
        switch (call.function()) {
          case AND, OR, NOT, IS_NULL, IS_NOT_NULL, IN, EQUAL, NOT_EQUAL -> true;
          case LESS_THAN, LESS_THAN_OR_EQUAL, GREATER_THAN, GREATER_THAN_OR_EQUAL -> true;
          case CAST -> isMonotonicCast(call.arguments().getFirst().type(), call.type());
          default -> false;
        };
    for (Expression argument : call.arguments()) {
      isInfallible = isInfallible && isAnalyzable(argument);
    }
    return isInfallible;
  }

  private static boolean isMonotonicCast(DataType source, DataType target) {
    return target.equals(TypeMerger.mergeTypes(source, target))
        || (source.equals(DataType.DATE) && target.isTimestamp())
        || (source.isTimestamp() && target.isTimestamp());
  }

  private Outcomes evaluate(Expression predicate) {
    if (!(predicate instanceof Call(ScalarFunction function, List<Expression> arguments, _))) {
      return compareEqual(getRange(predicate), ColumnStatistics.ofConstant(true));
    }
    ColumnStatistics left = getRange(arguments.getFirst());
    ColumnStatistics right = getRange(arguments.getLast());
    return switch (function) {
      case AND -> arguments.stream().map(this::evaluate).reduce(Outcomes.TRUE, Outcomes::and);
      case OR -> arguments.stream().map(this::evaluate).reduce(Outcomes.TRUE.not(), Outcomes::or);
      case NOT -> evaluate(arguments.getFirst()).not();
      case IS_NULL -> new Outcomes(left.mayHaveNulls(), left.mayHaveValues(), false);
      case IS_NOT_NULL -> new Outcomes(left.mayHaveValues(), left.mayHaveNulls(), false);
      case EQUAL -> compareEqual(left, right);
      case NOT_EQUAL -> compareEqual(left, right).not();
      case LESS_THAN -> compareLess(left, right);
      case GREATER_THAN -> compareLess(/* left= */ right, /* right= */ left);
      case LESS_THAN_OR_EQUAL -> compareLess(/* left= */ right, /* right= */ left).not();
      case GREATER_THAN_OR_EQUAL -> compareLess(left, right).not();
      case IN ->
          arguments.stream()
              .skip(1)
              .map(candidate -> compareEqual(left, getRange(candidate)))
              .reduce(Outcomes.TRUE.not(), Outcomes::or);
      default -> Outcomes.ANY;
    };
  }

  private ColumnStatistics getRange(Expression expression) {
    return switch (expression) {
      case ColumnReference reference -> columns.get(reference.index());
      case Literal(Number value, DataType type) when type.equals(DataType.FLOAT) ->
          ColumnStatistics.ofConstant(value.floatValue());
      case Literal(Number value, DataType type) when type.equals(DataType.DOUBLE) ->
          ColumnStatistics.ofConstant(value.doubleValue());
      case Literal literal -> ColumnStatistics.ofConstant(literal.value());
      case Call call when call.function() == ScalarFunction.CAST -> {
        ColumnStatistics range = getRange(call.arguments().getFirst());
        yield new ColumnStatistics(
            castBound(range.min(), call),
            castBound(range.max(), call),
            range.mayHaveNulls(),
            range.mayHaveValues());
      }
      case Call _ -> ColumnStatistics.UNKNOWN;
    };
  }

  private static @Nullable Object castBound(@Nullable Object bound, Call cast) {
    if (bound instanceof Number number && cast.type().isFloatingPoint()) {
      return number.doubleValue();
    }
    boolean isDateToTimestamp =
        cast.type().isTimestamp() && cast.arguments().getFirst().type().equals(DataType.DATE);
    return isDateToTimestamp && bound instanceof Long days ? TimeUnit.DAYS.toMicros(days) : bound;
  }

  private static Outcomes compareEqual(ColumnStatistics first, ColumnStatistics second) {
    return compareLess(first, second).or(compareLess(second, first)).not();
  }

  private static Outcomes compareLess(ColumnStatistics left, ColumnStatistics right) {
    boolean hasValues = left.mayHaveValues() && right.mayHaveValues();
    return new Outcomes(
        hasValues
            && (left.min() == null
                || right.max() == null
                || compareBounds(left.min(), right.max()) < 0),
        hasValues
            && (left.max() == null
                || right.min() == null
                || compareBounds(left.max(), right.min()) >= 0),
        left.mayHaveNulls() || right.mayHaveNulls());
  }
}
