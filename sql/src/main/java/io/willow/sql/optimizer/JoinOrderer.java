package io.willow.sql.optimizer;

import static io.willow.sql.logical.Expressions.createCall;
import static io.willow.sql.logical.Expressions.findColumns;
import static io.willow.sql.logical.Expressions.readsOnly;

import io.willow.plan.Expression;
import io.willow.plan.Expression.ColumnReference;
import io.willow.plan.JoinType;
import io.willow.plan.ScalarFunction;
import io.willow.sql.logical.Equality;
import io.willow.sql.logical.Lists;
import io.willow.sql.logical.Relation;
import io.willow.sql.logical.Relation.Filter;
import io.willow.sql.logical.Relation.Join;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** Orders a tree of inner joins greedily: always the connected pair with the smallest result. */
final class JoinOrderer {
  private final Optimizer optimizer;
  private final Estimator estimator;
  private final List<Relation> inputs = new ArrayList<>();
  private final List<Expression> conditions = new ArrayList<>();

  private record Candidate(
      int leftIndex, int rightIndex, Join join, boolean isNestedLoop, double rowCount) {}

  JoinOrderer(Optimizer optimizer) {
    this.optimizer = optimizer;
    this.estimator = optimizer.estimator();
  }

  Relation orderJoins(Join root, List<Expression> predicates) {
    collectInputs(root);
    conditions.addAll(predicates);
    conditions.addAll(Predicates.inferComparisons(conditions, conditions));
    List<Set<ColumnReference>> equivalences =
        Predicates.findEquivalences(conditions).values().stream().distinct().toList();
    conditions.removeIf(Predicates::isColumnEquality);
    inputs.replaceAll(
        input ->
            optimizer.pushPredicates(input, takeInputPredicates(input.columns(), equivalences)));
    equivalences.forEach(columns -> estimator.recordEquivalence(columns, inputs));
    while (inputs.size() > 1) {
      List<Set<ColumnReference>> columns = Lists.map(inputs, input -> Set.copyOf(input.columns()));
      Candidate best =
          IntStream.range(1, inputs.size())
              .boxed()
              .flatMap(
                  right ->
                      IntStream.range(0, right)
                          .mapToObj(left -> createCandidate(left, right, columns, equivalences)))
              .min(
                  Comparator.comparing(Candidate::isNestedLoop)
                      .thenComparingDouble(Candidate::rowCount))
              .orElseThrow();
      conditions.removeAll(best.join.conjuncts());
      inputs.set(best.leftIndex, best.join);
      inputs.remove(best.rightIndex);
    }
    return inputs.getFirst();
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

  private Candidate createCandidate(
      int leftIndex,
      int rightIndex,
      List<Set<ColumnReference>> columns,
      List<Set<ColumnReference>> equivalences) {
    Set<ColumnReference> left = columns.get(leftIndex);
    Set<ColumnReference> right = columns.get(rightIndex);
    List<Expression> conjuncts = new ArrayList<>();
    for (Set<ColumnReference> equivalence : equivalences) {
      equivalence.stream()
          .filter(left::contains)
          .findFirst()
          .ifPresent(
              leftKey ->
                  equivalence.stream()
                      .filter(right::contains)
                      .findFirst()
                      .ifPresent(
                          rightKey ->
                              conjuncts.add(createCall(ScalarFunction.EQUAL, leftKey, rightKey))));
    }
    conjuncts.addAll(
        Lists.filter(
            conditions,
            condition ->
                findColumns(condition).stream()
                    .allMatch(column -> left.contains(column) || right.contains(column))));
    Join join = new Join(JoinType.INNER, inputs.get(leftIndex), inputs.get(rightIndex), conjuncts);
    boolean hasSingleRowInput =
        join.inputs().stream().anyMatch(input -> estimator.estimateRows(input) <= 1);
    boolean isNestedLoop =
        conjuncts.stream()
            .noneMatch(conjunct -> hasSingleRowInput || Equality.match(conjunct, left).isPresent());
    return new Candidate(
        leftIndex, rightIndex, join, isNestedLoop, estimator.estimateJoinRows(join));
  }
}
