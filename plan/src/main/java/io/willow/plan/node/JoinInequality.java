package io.willow.plan.node;

import static java.util.Objects.requireNonNull;

import io.willow.columnar.DataType;
import io.willow.columnar.PhysicalType;
import io.willow.plan.expression.Expression;
import io.willow.plan.expression.Expression.Call;
import io.willow.plan.expression.Expression.ColumnReference;
import io.willow.plan.expression.Expression.Literal;
import io.willow.plan.expression.Infallibility;
import io.willow.plan.function.ScalarFunction;
import io.willow.plan.function.TypeCoercion;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/**
 * A conjunct of a join's residual that compares a value of the probe row with one of the build row.
 *
 * @param probeValue an expression over the probe columns
 * @param buildValue an expression over the build columns, which count from 0
 */
public record JoinInequality(
    Expression probeValue, Expression buildValue, boolean isBuildLess, boolean isStrict) {
  /** A join of wider rows has few of them, and no room for the pages of an index. */
  private static final long MAX_INDEXED_ROW_BYTES = 1 << 20;

  /**
   * Returns the one or two inequalities by which an index can narrow the join's pairs, or none. One
   * inequality keeps half of all pairs, so it helps only a join that stops at the first match.
   */
  public static List<JoinInequality> findIndexable(PlanNode.Join join, long maxRowBytes) {
    if (join.residual() == null || maxRowBytes > MAX_INDEXED_ROW_BYTES) {
      return List.of();
    }
    int probeColumnCount = join.probe().types().size();
    List<JoinInequality> all =
        streamConjuncts(join.residual())
            .flatMap(conjunct -> match(conjunct, probeColumnCount))
            .toList();
    for (JoinInequality first : all) {
      for (JoinInequality second : all) {
        if (first.isBuildLess
            && !second.isBuildLess
            && (first.probeValue.equals(second.probeValue)
                || first.buildValue.equals(second.buildValue))) {
          return List.of(first, second);
        }
      }
    }
    return all.size() == 1 && join.joinType().emitsPairs()
        ? List.of()
        : all.stream().limit(2).toList();
  }

  /**
   * Moves the indexable inequalities before the first other conjunct that can fail. That conjunct
   * then sees the same pairs whether or not a task builds the index.
   */
  public static PlanNode.Join orderResidual(PlanNode.Join join) {
    List<JoinInequality> indexable = findIndexable(join, MAX_INDEXED_ROW_BYTES);
    if (indexable.isEmpty()) {
      return join;
    }
    List<Expression> conjuncts = new ArrayList<>();
    List<Expression> deferred = new ArrayList<>();
    for (Expression conjunct : streamConjuncts(requireNonNull(join.residual())).toList()) {
      boolean isIndexable =
          match(conjunct, join.probe().types().size()).anyMatch(indexable::contains);
      (isIndexable || (deferred.isEmpty() && Infallibility.isInfallible(conjunct))
              ? conjuncts
              : deferred)
          .add(conjunct);
    }
    conjuncts.addAll(deferred);
    return deferred.isEmpty()
        ? join
        : new PlanNode.Join(
            join.joinType(),
            join.probe(),
            join.build(),
            join.probeKeys(),
            join.buildKeys(),
            join.nullSafeKeys(),
            new Call(ScalarFunction.AND, conjuncts, DataType.BOOLEAN),
            join.outputColumns());
  }

  private static Stream<Expression> streamConjuncts(Expression expression) {
    return expression instanceof Call call && call.function() == ScalarFunction.AND
        ? call.arguments().stream().flatMap(JoinInequality::streamConjuncts)
        : Stream.of(expression);
  }

  private static Stream<JoinInequality> match(Expression conjunct, int probeColumnCount) {
    if (!(conjunct instanceof Call call)) {
      return Stream.empty();
    }
    List<Expression> ascending =
        switch (call.function()) {
          case LESS_THAN, LESS_THAN_OR_EQUAL -> call.arguments();
          case GREATER_THAN, GREATER_THAN_OR_EQUAL -> call.arguments().reversed();
          default -> List.of();
        };
    boolean isStrict =
        call.function() == ScalarFunction.LESS_THAN
            || call.function() == ScalarFunction.GREATER_THAN;
    for (int build = 0; build < ascending.size(); build++) {
      Expression probeValue = ascending.get(1 - build);
      Expression buildValue = ascending.get(build);
      if (isArithmetic(probeValue, column -> column < probeColumnCount)
          && isArithmetic(buildValue, column -> column >= probeColumnCount)) {
        return Stream.of(
            new JoinInequality(
                probeValue,
                buildValue.mapColumns(column -> column - probeColumnCount),
                build == 0,
                isStrict));
      }
    }
    return Stream.empty();
  }

  /** The index evaluates a value for rows without a match too, so it must not fail on bad data. */
  private static boolean isArithmetic(Expression expression, IntPredicate isReadable) {
    return switch (expression) {
      case Literal _ -> true;
      case ColumnReference column -> isReadable.test(column.index());
      case Call call ->
          call.arguments().stream().allMatch(argument -> isArithmetic(argument, isReadable))
              && switch (call.function()) {
                case ADD, SUBTRACT, MULTIPLY, NEGATE, ABS, LEAST, GREATEST, COALESCE, GET_FIELD ->
                    true;
                case DATE_ADD, DATE_SUB, ADD_MONTHS, TIMESTAMP_ADD, UNIX_MICROS, UNIX_DATE -> true;
                case DIVIDE, MODULO -> call.arguments().getLast() instanceof Literal;
                case CAST -> {
                  DataType source = call.arguments().getFirst().type();
                  yield source.physicalType() != PhysicalType.VIEW
                      && (!source.isNumeric()
                          || TypeCoercion.findCommonType(source, call.type())
                              .equals(Optional.of(call.type())));
                }
                default -> false;
              };
    };
  }
}
