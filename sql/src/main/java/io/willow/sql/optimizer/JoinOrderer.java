package io.willow.sql.optimizer;

import static io.willow.sql.logical.Expressions.createCall;
import static io.willow.sql.logical.Expressions.readsOnly;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.plan.Expression;
import io.willow.plan.Expression.ColumnReference;
import io.willow.plan.JoinType;
import io.willow.plan.ScalarFunction;
import io.willow.sql.logical.Lists;
import io.willow.sql.logical.Relation;
import io.willow.sql.logical.Relation.Filter;
import io.willow.sql.logical.Relation.Join;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Flattens a tree of inner joins, pushes its conditions into the inputs, and joins them anew. */
final class JoinOrderer {
  /** The greedy search takes cubic time. */
  private static final int MAX_INPUT_COUNT = 128;

  private final Optimizer optimizer;

  private final List<Relation> inputs = new ArrayList<>();
  private final List<Expression> conditions = new ArrayList<>();

  JoinOrderer(Optimizer optimizer) {
    this.optimizer = optimizer;
  }

  Relation orderJoins(Join root, List<Expression> predicates) {
    collectInputs(root);
    if (inputs.size() > MAX_INPUT_COUNT) {
      throw new WillowException(
          ErrorCode.LIMIT_EXCEEDED,
          "A join has " + inputs.size() + " tables; the limit is " + MAX_INPUT_COUNT);
    }
    conditions.addAll(predicates);
    conditions.addAll(Predicates.inferComparisons(conditions, conditions));
    List<Set<ColumnReference>> equivalences =
        Predicates.findEquivalences(conditions).values().stream().distinct().toList();
    conditions.removeIf(Predicates::isColumnEquality);
    inputs.replaceAll(
        input ->
            optimizer.pushPredicates(input, takeInputPredicates(input.columns(), equivalences)));
    return new JoinEnumerator(optimizer.estimator(), inputs, equivalences, conditions)
        .findCheapestTree();
  }

  private void collectInputs(Relation relation) {
    if (relation instanceof Filter
        || (relation instanceof Join join && join.type() == JoinType.INNER)) {
      relation.inputs().forEach(this::collectInputs);
      conditions.addAll(
          Predicates.factorConjuncts(List.copyOf(relation.streamExpressions().toList())));
    } else {
      inputs.add(relation);
    }
  }

  /** Removes and returns the conditions on one input, together with those implied for it. */
  private List<Expression> takeInputPredicates(
      List<ColumnReference> columns, List<Set<ColumnReference>> equivalences) {
    List<Expression> predicates =
        new ArrayList<>(Lists.filter(conditions, condition -> readsOnly(condition, columns)));
    conditions.removeAll(predicates);
    conditions.forEach(
        condition ->
            Predicates.weakenDisjunction(
                    condition,
                    term -> Predicates.isLiteralComparison(term) && readsOnly(term, columns))
                .ifPresent(predicates::add));
    for (Set<ColumnReference> equivalence : equivalences) {
      List<ColumnReference> members = Lists.filter(equivalence, columns::contains);
      members.stream()
          .skip(1)
          .forEach(
              member ->
                  predicates.add(createCall(ScalarFunction.EQUAL, members.getFirst(), member)));
    }
    return predicates;
  }
}
