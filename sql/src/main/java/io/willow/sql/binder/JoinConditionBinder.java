package io.willow.sql.binder;

import static io.willow.sql.logical.Expressions.splitConjuncts;

import io.willow.plan.expression.Expression;
import io.willow.plan.node.JoinType;
import io.willow.sql.logical.Decorrelator;
import io.willow.sql.logical.Relation;
import io.willow.sql.logical.Relation.Filter;
import io.willow.sql.logical.Relation.Join;
import io.willow.sql.syntax.ExpressionNode;
import io.willow.sql.syntax.ExpressionNode.Subquery;
import io.willow.sql.syntax.Node;
import io.willow.sql.syntax.Operator;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Binds the ON clause of a join whose inputs have {@code columns}. */
record JoinConditionBinder(List<NamedColumn> columns, Environment environment) {
  Relation createJoin(
      JoinType type,
      List<Relation> inputs,
      List<Expression> boundConjuncts,
      @Nullable ExpressionNode condition) {
    List<Expression> conjuncts = new ArrayList<>(boundConjuncts);
    if (type == JoinType.INNER) {
      ExpressionBinder binder =
          createBinder(new Join(type, inputs.getFirst(), inputs.getLast(), List.of()));
      if (condition != null) {
        conjuncts.addAll(splitConjuncts(binder.bindPredicate(condition)));
      }
      return new Filter(binder.getRelation(), conjuncts);
    }
    List<Relation> sides = new ArrayList<>(inputs);
    if (condition != null) {
      Relation pairs = new Join(JoinType.INNER, inputs.getFirst(), inputs.getLast(), List.of());
      ExpressionBinder binder = createBinder(pairs);
      streamSubqueries(condition)
          .forEach(subquery -> binder.setBoundValue(subquery, bindOverOneInput(subquery, sides)));
      conjuncts.addAll(splitConjuncts(binder.bindPredicate(condition)));
      if (!binder.getRelation().equals(pairs)) {
        throw Errors.createUnsupported(
            "A random function in the ON clause of an outer, semi or anti join");
      }
    }
    return new Join(type, sides.getFirst(), sides.getLast(), conjuncts);
  }

  /** Replaces one of {@code sides} by a relation that also computes {@code subquery}. */
  private Expression bindOverOneInput(ExpressionNode subquery, List<Relation> sides) {
    for (int index = 1; index >= 0; index--) {
      ExpressionBinder binder = createBinder(sides.get(index));
      Expression value = binder.assignColumn(binder.bindExpression(subquery));
      if (new Decorrelator(environment.allocator(), sides.get(1 - index))
          .findOuterColumns(binder.getRelation())
          .isEmpty()) {
        sides.set(index, binder.getRelation());
        return value;
      }
    }
    throw Errors.createUnsupported(
        "A subquery that reads both inputs of an outer, semi or anti join");
  }

  private ExpressionBinder createBinder(Relation relation) {
    return new ExpressionBinder(new BoundQuery(relation, columns), environment);
  }

  /** NOT IN is not the negation of IN, so it is bound as a whole. */
  private static Stream<ExpressionNode> streamSubqueries(Node node) {
    if (node instanceof ExpressionNode.Operation test
        && (test.operator() == Operator.IS_NULL || test.operator() == Operator.IS_NOT_NULL)
        && Operators.containsMembership(test.operands().getFirst())) {
      throw Errors.createUnsupported("IS NULL on an IN subquery in the condition of an outer join");
    }
    return node instanceof Subquery
            || (node instanceof ExpressionNode.Operation not
                && not.operator() == Operator.NOT
                && Operators.containsMembership(not))
        ? Stream.of((ExpressionNode) node)
        : node.listChildren().stream().flatMap(JoinConditionBinder::streamSubqueries);
  }
}
