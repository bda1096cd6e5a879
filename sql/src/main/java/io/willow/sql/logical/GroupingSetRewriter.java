package io.willow.sql.logical;

import io.willow.columnar.DataType;
import io.willow.plan.expression.Expression;
import io.willow.plan.expression.Expression.ColumnReference;
import io.willow.plan.expression.Expression.Literal;
import io.willow.sql.logical.Relation.Aggregate;
import io.willow.sql.logical.Relation.Project;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Expresses grouping sets through expansion and plain aggregation.
 *
 * @param hasTotalOfNoRows whether an empty set gives a row for an empty input, as in standard SQL
 */
public record GroupingSetRewriter(ColumnAllocator allocator, boolean hasTotalOfNoRows) {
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
    Aggregate groups = new Aggregate(expanded, outputKeys, aggregate.measures());
    List<List<Literal>> totalIndexes =
        IntStream.range(0, sets.size())
            .filter(index -> hasTotalOfNoRows && sets.get(index).isEmpty())
            .mapToObj(index -> List.of(Expressions.createInteger(index)))
            .toList();
    return totalIndexes.isEmpty() ? groups : addEmptyGroups(groups, totalIndexes);
  }

  /** Creates the group of each of {@code setIndexes} with a row that every measure filters out. */
  private Aggregate addEmptyGroups(Aggregate groups, List<List<Literal>> setIndexes) {
    ColumnReference setIndex = groups.keys().getLast();
    ColumnReference isInputRow = allocator.createColumn(DataType.BOOLEAN);
    Relation inputRows =
        Project.appendColumns(groups.input(), Map.of(isInputRow, Expressions.TRUE));
    SequencedMap<ColumnReference, Expression> padding = new LinkedHashMap<>();
    inputRows
        .columns()
        .forEach(
            column ->
                padding.put(column, Expressions.keepColumnIf(column.equals(setIndex), column)));
    SequencedMap<ColumnReference, Measure> measures = new LinkedHashMap<>(groups.measures());
    measures.replaceAll(
        (_, measure) ->
            measure.withFilter(Objects.requireNonNullElse(measure.filter(), isInputRow)));
    Relation paddingRows = new Project(new Relation.Values(List.of(setIndex), setIndexes), padding);
    return new Aggregate(
        new Relation.Union(List.of(inputRows, paddingRows), inputRows.columns()),
        groups.keys(),
        measures);
  }
}
