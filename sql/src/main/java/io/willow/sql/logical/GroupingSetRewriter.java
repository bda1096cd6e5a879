package io.willow.sql.logical;

import io.willow.plan.Expression;
import io.willow.plan.Expression.ColumnReference;
import io.willow.plan.Expression.Literal;
import io.willow.sql.logical.Relation.Aggregate;
import io.willow.sql.logical.Relation.Project;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Expresses grouping sets through expansion and plain aggregation. */
public record GroupingSetRewriter(ColumnAllocator allocator) {
  /** With this many sets, expanding groups instead of rows is worth a further aggregation. */
  private static final int MIN_SETS_TO_AGGREGATE_FIRST = 3;

  /**
   * Aggregates once per set, each a subset of the aggregate's keys.
   *
   * @param outputKeys a column for each key, NULL where a set lacks it, and then the set's index
   */
  public Relation expandGroupingSets(
      Aggregate aggregate, List<List<ColumnReference>> sets, List<ColumnReference> outputKeys) {
    if (sets.size() < MIN_SETS_TO_AGGREGATE_FIRST
        || aggregate.keys().isEmpty()
        || !MeasureSplit.canSplit(aggregate.measures().values())) {
      return aggregateCopies(aggregate, sets, outputKeys);
    }
    MeasureSplit split = MeasureSplit.create(aggregate.measures(), allocator);
    Relation finestGroups = split.aggregateParts(aggregate.input(), aggregate.keys());
    return Project.create(
        aggregateCopies(
            new Aggregate(finestGroups, aggregate.keys(), split.upper()), sets, outputKeys),
        outputKeys,
        split.results());
  }

  private Relation aggregateCopies(
      Aggregate aggregate, List<List<ColumnReference>> sets, List<ColumnReference> outputKeys) {
    Set<ColumnReference> arguments =
        Expressions.findColumns(
            aggregate.measures().values().stream().flatMap(Measure::streamColumns));
    List<List<Expression>> projections = new ArrayList<>();

    for (List<ColumnReference> set : sets) {
      Literal index = Expressions.createInteger(projections.size());
      projections.add(
          Lists.concat(
              Lists.concat(
                  Lists.map(
                      aggregate.keys(), key -> Expressions.keepColumnIf(set.contains(key), key)),
                  List.of(index)),
              arguments));
    }
    Relation expanded =
        new Relation.Expand(aggregate.input(), Lists.concat(outputKeys, arguments), projections);
    return new Aggregate(expanded, outputKeys, aggregate.measures());
  }
}
