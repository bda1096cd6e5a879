package io.willow.sql.logical;

import static java.util.Objects.requireNonNullElse;

import io.willow.columnar.DataType;
import io.willow.plan.Expression;
import io.willow.plan.Expression.ColumnReference;
import io.willow.plan.Expression.Literal;
import io.willow.sql.logical.Relation.Aggregate;
import io.willow.sql.logical.Relation.Project;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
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
    List<List<Literal>> emptySetIndexes = new ArrayList<>();
    for (List<ColumnReference> set : sets) {
      Literal index = Expressions.createInteger(projections.size());
      projections.add(
          Lists.concat(
              Lists.concat(
                  Lists.map(
                      aggregate.keys(), key -> Expressions.keepColumnIf(set.contains(key), key)),
                  List.of(index)),
              arguments));
      if (set.isEmpty()) {
        emptySetIndexes.add(List.of(index));
      }
    }
    Relation expanded =
        new Relation.Expand(aggregate.input(), Lists.concat(outputKeys, arguments), projections);
    if (emptySetIndexes.isEmpty()) {
      return new Aggregate(expanded, outputKeys, aggregate.measures());
    }
    // An empty set has a row even if the input is empty. A padding row that every measure filters
    // out creates its group.
    ColumnReference isInputRow = allocator.createColumn(DataType.BOOLEAN);
    Relation inputRows = Project.appendColumns(expanded, Map.of(isInputRow, Expressions.TRUE));
    SequencedMap<ColumnReference, Expression> padding = new LinkedHashMap<>();
    inputRows
        .columns()
        .forEach(
            column ->
                padding.put(
                    column, Expressions.keepColumnIf(column.equals(outputKeys.getLast()), column)));
    SequencedMap<ColumnReference, Measure> measures = new LinkedHashMap<>();
    aggregate
        .measures()
        .forEach(
            (output, measure) ->
                measures.put(
                    output, measure.withFilter(requireNonNullElse(measure.filter(), isInputRow))));
    return new Aggregate(
        new Relation.Union(
            List.of(
                inputRows,
                new Project(
                    new Relation.Values(List.of(outputKeys.getLast()), emptySetIndexes), padding)),
            inputRows.columns()),
        outputKeys,
        measures);
  }
}
