package io.willow.sql.optimizer;

import static io.willow.sql.logical.Expressions.createConjunction;
import static io.willow.sql.logical.Expressions.findColumns;
import static io.willow.sql.logical.Expressions.readsOnly;

import io.willow.plan.expression.Expression;
import io.willow.plan.expression.Expression.Call;
import io.willow.plan.expression.Expression.ColumnReference;
import io.willow.plan.function.ScalarFunction;
import io.willow.plan.node.JoinType;
import io.willow.sql.logical.Lists;
import io.willow.sql.logical.Relation;
import io.willow.sql.logical.Relation.Filter;
import io.willow.sql.logical.Relation.Join;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;

/**
 * Simplifies outer, semi, anti and mark joins by the predicates above them, pushes those into their
 * inputs, and positions the joins among inner joins.
 */
record OuterJoinOptimizer(Optimizer optimizer) {
  /** A semi or anti join removes rows, so it may go below a join that reduces them this much. */
  private static final int MAX_FILTERING_JOIN_ROW_RATIO = 2;

  /** Returns the join with the simplest type that gives the same rows under {@code predicates}. */
  static Join simplifyType(Join join, List<Expression> predicates) {
    Expression predicate = createConjunction(predicates);
    if (join.type() == JoinType.FULL_OUTER) {
      for (List<Relation> inputs : List.of(join.inputs(), join.inputs().reversed())) {
        if (Predicates.rejectsNulls(predicate, inputs.getFirst().columns())) {
          return simplifyType(
              new Join(JoinType.PROBE_OUTER, inputs.getFirst(), inputs.getLast(), join.conjuncts()),
              predicates);
        }
      }
    }
    return join.type() == JoinType.PROBE_OUTER
            && Predicates.rejectsNulls(predicate, join.right().columns())
        ? new Join(JoinType.INNER, join.left(), join.right(), join.conjuncts())
        : join;
  }

  /** Optimizes a join that preserves or filters its left input, filtered by {@code predicates}. */
  Relation optimizeJoin(Join join, List<Expression> predicates) {
    for (Expression predicate : predicates) {
      if (selectsUnmatchedRows(predicate, join)) {
        return optimizer.pushPredicates(
            convertToAntiJoin(join), Lists.filter(predicates, other -> !other.equals(predicate)));
      }
    }
    List<ColumnReference> leftColumns = join.left().columns();
    Predicate<Expression> readsLeft = conjunct -> readsOnly(conjunct, leftColumns);
    List<Expression> leftPredicates = Lists.filter(predicates, readsLeft);
    return Filter.create(
        attachRightInput(
            join, optimizer.pushPredicates(join.left(), leftPredicates), leftPredicates),
        Lists.filter(predicates, readsLeft.negate()));
  }

  /**
   * Joins the optimized {@code left}, whose rows satisfy {@code facts}, with the right input of
   * {@code join}. {@code left} may have more columns than the join's own left input.
   */
  Relation attachRightInput(Join join, Relation left, List<Expression> facts) {
    List<ColumnReference> rightColumns = join.right().columns();
    Predicate<Expression> readsRight = conjunct -> readsOnly(conjunct, rightColumns);
    List<Expression> conditions = Predicates.factorConjuncts(join.conjuncts());
    Relation right =
        optimizer.pushPredicates(
            join.right(),
            Lists.filter(
                Lists.concat(conditions, Predicates.inferComparisons(facts, conditions)),
                readsRight));
    return pushBelowInnerJoins(
        new Join(
            join.type(), left, right, Lists.filter(conditions, readsRight.negate()), join.mark()));
  }

  /** Moves the join below the inner joins that would give it more rows. */
  private Relation pushBelowInnerJoins(Join join) {
    if (join.type() != JoinType.MARK
        && join.left() instanceof Join inner
        && inner.type() == JoinType.INNER) {
      Estimator estimator = optimizer.estimator();
      double maxRowCount =
          estimator.estimateRows(inner)
              * (join.type() == JoinType.PROBE_OUTER ? 0.5 : MAX_FILTERING_JOIN_ROW_RATIO);
      for (List<Relation> inputs : List.of(inner.inputs(), inner.inputs().reversed())) {
        if (Collections.disjoint(findColumns(join.streamExpressions()), inputs.getLast().columns())
            && estimator.estimateRows(inputs.getFirst()) <= maxRowCount) {
          return new Join(
              JoinType.INNER,
              pushBelowInnerJoins(
                  new Join(join.type(), inputs.getFirst(), join.right(), join.conjuncts())),
              inputs.getLast(),
              inner.conjuncts());
        }
      }
    }
    return join;
  }

  /** Recognizes {@code LEFT JOIN r ON l.key = r.key WHERE r.key IS NULL}. */
  private static boolean selectsUnmatchedRows(Expression predicate, Join join) {
    return join.type() == JoinType.PROBE_OUTER
        && predicate instanceof Call call
        && call.function() == ScalarFunction.IS_NULL
        && call.arguments().getFirst() instanceof ColumnReference column
        && join.right().columns().contains(column)
        && Predicates.rejectsNulls(createConjunction(join.conjuncts()), List.of(column));
  }

  private static Relation convertToAntiJoin(Join join) {
    return RedundancyRemover.appendNulls(
        new Join(JoinType.PROBE_ANTI, join.left(), join.right(), join.conjuncts()),
        join.right().columns());
  }
}
