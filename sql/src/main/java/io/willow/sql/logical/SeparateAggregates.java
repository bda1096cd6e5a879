package io.willow.sql.logical;

import io.willow.plan.expression.Expression;
import io.willow.plan.expression.Expression.ColumnReference;
import io.willow.plan.function.AggregateFunction;
import io.willow.sql.logical.Relation.Aggregate;
import io.willow.sql.logical.Relation.Project;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Function;

/** Computes the measures of one aggregation by several, each of which reads the input again. */
public final class SeparateAggregates {
  private SeparateAggregates() {}

  /** Aggregates once for each class of measures, and merges the results. */
  public static Relation aggregateSeparately(
      Aggregate aggregate, Function<Measure, Object> classifier, ColumnAllocator allocator) {
    SequencedMap<ColumnReference, Measure> mergers = new LinkedHashMap<>();
    Map<Object, SequencedMap<ColumnReference, Measure>> partsByClass = new LinkedHashMap<>();
    List<ColumnReference> parts = new ArrayList<>();
    aggregate
        .measures()
        .forEach(
            (output, measure) -> {
              ColumnReference part = allocator.createColumn(output.type());
              parts.add(part);
              partsByClass
                  .computeIfAbsent(classifier.apply(measure), _ -> new LinkedHashMap<>())
                  .put(part, measure);
              // One row of each group has the part, so its minimum is that value.
              mergers.put(output, Measure.create(AggregateFunction.MIN, part));
            });
    List<Relation> branches = new ArrayList<>();
    for (SequencedMap<ColumnReference, Measure> own : partsByClass.values()) {
      Map<ColumnReference, Expression> padded = new LinkedHashMap<>();
      parts.forEach(
          part -> padded.put(part, Expressions.keepColumnIf(own.containsKey(part), part)));
      branches.add(
          Project.create(
              new Aggregate(aggregate.input(), aggregate.keys(), own), aggregate.keys(), padded));
    }
    return new Aggregate(
        new Relation.Union(branches, Lists.concat(aggregate.keys(), parts)),
        aggregate.keys(),
        mergers);
  }
}
