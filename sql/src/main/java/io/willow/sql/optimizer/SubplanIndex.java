package io.willow.sql.optimizer;

import io.willow.columnar.DataType;
import io.willow.plan.expression.Expression;
import io.willow.sql.logical.Expressions;
import io.willow.sql.logical.Lists;
import io.willow.sql.logical.Measure;
import io.willow.sql.logical.Relation;
import io.willow.sql.logical.Relation.Aggregate;
import io.willow.sql.logical.Relation.Join;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Numbers subplans by their structure, so that the copies of a CTE, view or subquery have one
 * number. It ignores details such as sort directions, so it may only guide choices between plans.
 */
public final class SubplanIndex {
  private record Structure(
      Class<?> type,
      Object detail,
      List<Integer> inputIds,
      List<Expression> expressions,
      int columnCount) {}

  private final IdentityHashMap<Relation, Integer> idsByRelation = new IdentityHashMap<>();
  private final Map<Structure, Integer> idsByStructure = new HashMap<>();

  /**
   * Describing a subplan is costly, and most aggregations differ in their types from all others.
   */
  private final Map<List<DataType>, Integer> aggregateCountsByTypes = new HashMap<>();

  public SubplanIndex(Relation root) {
    countAggregates(root);
  }

  private void countAggregates(Relation relation) {
    if (relation instanceof Aggregate aggregate) {
      aggregateCountsByTypes.merge(listTypes(aggregate), 1, Integer::sum);
    }
    relation.inputs().forEach(this::countAggregates);
  }

  private static List<DataType> listTypes(Aggregate aggregate) {
    return Lists.map(aggregate.columns(), Expression::type);
  }

  /** Returns the number of {@code aggregate}, or null if it certainly has no copy. */
  public @Nullable Integer findId(Aggregate aggregate) {
    return aggregateCountsByTypes.getOrDefault(listTypes(aggregate), 0) > 1
        ? getId(aggregate)
        : null;
  }

  private int getId(Relation relation) {
    Integer id = idsByRelation.get(relation);
    if (id == null) {
      id = idsByStructure.computeIfAbsent(describeStructure(relation), _ -> idsByStructure.size());
      idsByRelation.put(relation, id);
    }
    return id;
  }

  private Structure describeStructure(Relation relation) {
    Object detail =
        switch (relation) {
          case Relation.Scan scan -> scan.name();
          case Relation.Values values -> values.rows();
          case Join join -> join.type();
          case Aggregate aggregate -> Lists.map(aggregate.measures().values(), Measure::function);
          default -> "";
        };
    return new Structure(
        relation.getClass(),
        detail,
        Lists.map(relation.inputs(), this::getId),
        Expressions.resolveIndexes(
            relation.streamExpressions().toList(),
            relation.inputs().stream().flatMap(input -> input.columns().stream()).toList()),
        relation.columns().size());
  }

  /** Returns the ids of the aggregations that occur more than once in {@code root}. */
  Set<Integer> findRepeatedAggregates(Relation root) {
    Set<Integer> repeated = new HashSet<>();
    collectAggregates(root, new HashSet<>(), repeated);
    return repeated;
  }

  private void collectAggregates(Relation relation, Set<Integer> seen, Set<Integer> repeated) {
    if (relation instanceof Aggregate aggregate
        && findId(aggregate) instanceof Integer id
        && !seen.add(id)) {
      repeated.add(id);
    } else {
      relation.inputs().forEach(input -> collectAggregates(input, seen, repeated));
    }
  }
}
