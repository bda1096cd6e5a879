package io.willow.sql.optimizer;

import static io.willow.sql.logical.Expressions.readsOnly;

import io.willow.plan.expression.Expression;
import io.willow.plan.expression.Expression.ColumnReference;
import io.willow.plan.expression.Infallibility;
import io.willow.plan.node.JoinType;
import io.willow.sql.logical.Equality;
import io.willow.sql.logical.Relation;
import io.willow.sql.logical.Relation.Join;
import java.util.List;

/** The left or the right input of a join, so that a rewrite is written once for both. */
public record JoinInput(Join join, boolean isLeft) {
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
        && Infallibility.isInfallible(expression)
        && (!isNullPadded() || Predicates.propagatesNulls(expression, columns));
  }

  /** Returns the columns of this input that the join equates with the opposite input. */
  public List<ColumnReference> listKeyColumns() {
    List<ColumnReference> columns = getRelation().columns();
    return join.conjuncts().stream()
        .flatMap(conjunct -> Equality.match(conjunct, columns).stream())
        .map(Equality::left)
        .filter(ColumnReference.class::isInstance)
        .map(ColumnReference.class::cast)
        .distinct()
        .toList();
  }
}
