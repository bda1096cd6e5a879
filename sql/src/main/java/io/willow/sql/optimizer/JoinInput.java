package io.willow.sql.optimizer;

import static io.willow.sql.logical.Expressions.readsOnly;

import io.willow.columnar.DataType;
import io.willow.plan.Expression;
import io.willow.plan.Expression.Call;
import io.willow.plan.Expression.ColumnReference;
import io.willow.plan.Expression.Literal;
import io.willow.plan.JoinType;
import io.willow.plan.ScalarFunction;
import io.willow.sql.logical.Expressions;
import io.willow.sql.logical.Relation;
import io.willow.sql.logical.Relation.Join;
import java.util.List;
import java.util.Set;

/** The left or the right input of a join, so that a rewrite is written once for both. */
public record JoinInput(Join join, boolean isLeft) {
  private static final Set<ScalarFunction> INFALLIBLE_FUNCTIONS =
      Set.of(
          ScalarFunction.AND,
          ScalarFunction.OR,
          ScalarFunction.NOT,
          ScalarFunction.CASE,
          ScalarFunction.IF,
          ScalarFunction.COALESCE,
          ScalarFunction.IN,
          ScalarFunction.IS_NULL,
          ScalarFunction.IS_NOT_NULL,
          ScalarFunction.LENGTH,
          ScalarFunction.OCTET_LENGTH,
          ScalarFunction.STARTS_WITH,
          ScalarFunction.ENDS_WITH,
          ScalarFunction.CONTAINS);

  static List<JoinInput> listInputs(Join join) {
    return List.of(new JoinInput(join, true), new JoinInput(join, false));
  }

  public Relation getRelation() {
    return isLeft ? join.left() : join.right();
  }

  JoinInput getOpposite() {
    return new JoinInput(join, !isLeft);
  }

  /** Returns the join with {@code replacement} as this input. */
  Join replaceRelation(Relation replacement) {
    return new Join(
        join.type(),
        isLeft ? replacement : join.left(),
        isLeft ? join.right() : replacement,
        join.conjuncts(),
        join.mark());
  }

  boolean isNullPadded() {
    return join.type() == JoinType.FULL_OUTER || (join.type() == JoinType.PROBE_OUTER && !isLeft);
  }

  /** Returns whether rows of this input that have no match do not affect the result. */
  public boolean discardsUnmatchedRows() {
    return switch (join.type()) {
      case INNER, PROBE_SEMI -> true;
      case FULL_OUTER -> false;
      default -> !isLeft;
    };
  }

  /**
   * Returns whether evaluating {@code expression} on this input gives the same result as above the
   * join. It must not fail, because it then sees rows that the join discards.
   */
  boolean canEvaluate(Expression expression) {
    List<ColumnReference> columns = getRelation().columns();
    return readsOnly(expression, columns)
        && isInfallible(expression)
        && (!isNullPadded() || Predicates.propagatesNulls(expression, columns));
  }

  private static boolean isInfallible(Expression expression) {
    if (!(expression
        instanceof Call(ScalarFunction function, List<Expression> arguments, DataType type))) {
      return true;
    }
    return arguments.stream().allMatch(JoinInput::isInfallible)
        && switch (function) {
          // Below the maximum precision, a decimal result type has room for every result.
          case ADD, SUBTRACT, MULTIPLY ->
              type.isDecimal() && type.precision() < DataType.MAX_DECIMAL_PRECISION;
          case LIKE ->
              arguments.size() == 2
                  && arguments.getLast() instanceof Literal(String pattern, _)
                  && !pattern.contains("\\");
          default ->
              INFALLIBLE_FUNCTIONS.contains(function) || Expressions.COMPARISONS.contains(function);
        };
  }
}
