package io.willow.sql.logical;

import io.willow.plan.expression.Expression;
import io.willow.plan.expression.Expression.ColumnReference;
import io.willow.sql.logical.Relation.Aggregate;
import io.willow.sql.logical.Relation.Project;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;

/**
 * Expresses DISTINCT aggregates through expansion and plain aggregation.
 *
 * @param repeatsInput whether computing the input again costs less than copying its rows
 */
public record DistinctRewriter(ColumnAllocator allocator, boolean repeatsInput) {
  /**
   * Removes DISTINCT from the measures. Each distinct argument list gets its own copy of every row,
   * and a lower aggregation removes the duplicates. Plain measures are computed there too: on the
   * first copy if their results can be combined, and else on a further copy without arguments.
   */
  public Relation expandDistinct(Aggregate original) {
    Aggregate aggregate = ConditionalDistincts.shareArguments(original, allocator);
    Collection<Measure> measures = aggregate.measures().values();
    List<List<ColumnReference>> copies =
        new ArrayList<>(
            measures.stream()
                .filter(Measure::distinct)
                .map(DistinctRewriter::listDistinctColumns)
                .distinct()
                .toList());
    if (copies.isEmpty()) {
      return aggregate;
    }
    Map<ColumnReference, Measure> uncombinable = new LinkedHashMap<>(aggregate.measures());
    uncombinable.values().removeIf(measure -> measure.distinct() || measure.isCombinable());
    if (!uncombinable.isEmpty()) {
      if (MeasureSplit.canSplit(uncombinable.values()) && !repeatsInput) {
        return expandWithCombinableParts(aggregate, MeasureSplit.create(uncombinable, allocator));
      }
      copies.addFirst(List.of());
    }
    if (copies.size() > 1 && repeatsInput) {
      // Unlike expanded rows, each copy's rows have neither the keys nor the states of the others.
      return SeparateAggregates.aggregateSeparately(
          aggregate, measure -> findCopy(measure, copies), allocator);
    }
    return new DistinctExpansion(aggregate, copies, allocator).createRelation();
  }

  /** Replaces averages and wide sums by their parts, which need no copy of their own. */
  private Relation expandWithCombinableParts(Aggregate aggregate, MeasureSplit split) {
    SequencedMap<ColumnReference, Measure> measures = new LinkedHashMap<>(aggregate.measures());
    measures.keySet().removeAll(split.results().keySet());
    measures.putAll(split.lower());
    Relation parts =
        expandDistinct(
            new Aggregate(
                Project.appendColumns(aggregate.input(), split.casts()),
                aggregate.keys(),
                measures));
    // Each group has one row of parts, so combining them only widens their types.
    Map<ColumnReference, Expression> totals = new LinkedHashMap<>();
    split
        .upper()
        .forEach(
            (total, combiner) ->
                totals.put(
                    total, Expressions.createCast(combiner.arguments().getFirst(), total.type())));
    Map<ColumnReference, Expression> results = new LinkedHashMap<>();
    aggregate
        .measures()
        .keySet()
        .forEach(output -> results.put(output, split.results().getOrDefault(output, output)));
    return Project.create(Project.appendColumns(parts, totals), aggregate.keys(), results);
  }

  static int findCopy(Measure measure, List<List<ColumnReference>> copies) {
    return measure.distinct() ? copies.indexOf(listDistinctColumns(measure)) : 0;
  }

  /** The ORDER BY of a DISTINCT measure repeats its argument. */
  private static List<ColumnReference> listDistinctColumns(Measure measure) {
    return measure.arguments().stream().distinct().toList();
  }
}
