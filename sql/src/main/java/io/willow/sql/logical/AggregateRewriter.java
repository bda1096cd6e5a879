package io.willow.sql.logical;

import static java.util.Objects.requireNonNullElse;

import io.willow.columnar.DataType;
import io.willow.plan.AggregateFunction;
import io.willow.plan.Expression;
import io.willow.plan.Expression.ColumnReference;
import io.willow.plan.Expression.Literal;
import io.willow.plan.ScalarFunction;
import io.willow.sql.logical.Relation.Aggregate;
import io.willow.sql.logical.Relation.Project;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Expresses grouping sets and DISTINCT aggregates through expansion and plain aggregation. */
public record AggregateRewriter(ColumnAllocator allocator) {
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
                  Lists.map(aggregate.keys(), key -> keepIf(set.contains(key), key)),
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
            column -> padding.put(column, keepIf(column.equals(outputKeys.getLast()), column)));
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
                .map(Measure::arguments)
                .distinct()
                .toList());
    if (copies.isEmpty()) {
      return aggregate;
    }
    Map<ColumnReference, Measure> uncombinable = new LinkedHashMap<>(aggregate.measures());
    uncombinable.values().removeIf(measure -> measure.distinct() || measure.isCombinable());
    if (!uncombinable.isEmpty()) {
      if (MeasureSplit.canSplit(uncombinable.values()) && !isCheapToRepeat(aggregate.input())) {
        return expandWithCombinableParts(aggregate, MeasureSplit.create(uncombinable, allocator));
      }
      copies.addFirst(List.of());
    }
    if (copies.size() > 1 && isCheapToRepeat(aggregate.input())) {
      return aggregateSeparately(aggregate, copies);
    }
    Map<ColumnReference, ColumnReference> distinctColumns = new LinkedHashMap<>();
    copies.forEach(
        copy ->
            copy.forEach(
                column ->
                    distinctColumns.computeIfAbsent(
                        column, _ -> allocator.createColumn(column.type()))));
    ColumnReference copyIndex = allocator.createColumn(DataType.INTEGER);
    Map<ColumnReference, Expression> lowerFilters = new LinkedHashMap<>();
    Map<ColumnReference, Expression> upperFilters = new LinkedHashMap<>();
    SequencedMap<ColumnReference, Measure> lowerMeasures = new LinkedHashMap<>();
    SequencedMap<ColumnReference, Measure> upperMeasures = new LinkedHashMap<>();
    Map<ColumnReference, Expression> results = new LinkedHashMap<>();
    aggregate
        .measures()
        .forEach(
            (output, measure) -> {
              int index = findCopy(measure, copies);
              Expression isOwnCopy =
                  copies.size() == 1
                      ? null
                      : Expressions.createCall(
                          ScalarFunction.EQUAL, copyIndex, Expressions.createInteger(index));
              Measure upper;
              if (measure.distinct()) {
                ColumnReference anyPasses = null;
                if (measure.filter() instanceof ColumnReference filter) {
                  anyPasses = allocator.createColumn(DataType.BOOLEAN);
                  lowerMeasures.put(anyPasses, Measure.create(AggregateFunction.BOOL_OR, filter));
                }
                upper =
                    new Measure(
                        measure.function(),
                        Lists.map(measure.arguments(), distinctColumns::get),
                        createFilter(isOwnCopy, anyPasses, upperFilters),
                        false,
                        measure.orderings());
              } else {
                ColumnReference partial = allocator.createColumn(output.type());
                lowerMeasures.put(
                    partial,
                    measure.withFilter(createFilter(isOwnCopy, measure.filter(), lowerFilters)));
                AggregateFunction combiner =
                    measure.isCombinable() ? measure.getCombiner() : AggregateFunction.MIN;
                upper =
                    new Measure(
                        combiner,
                        List.of(partial),
                        createFilter(isOwnCopy, null, upperFilters),
                        false,
                        List.of());
              }
              ColumnReference result = allocator.createColumn(upper.getType());
              upperMeasures.put(result, upper);
              results.put(
                  output,
                  measure.restoreEmptyResult(Expressions.createCast(result, output.type())));
            });
    List<ColumnReference> inputColumns = aggregate.input().columns();
    List<ColumnReference> addedColumns = Lists.concat(distinctColumns.values(), List.of(copyIndex));
    List<List<Expression>> projections = new ArrayList<>();
    for (List<ColumnReference> copy : copies) {
      projections.add(
          Lists.concat(
              Lists.<Expression>concat(
                  inputColumns,
                  Lists.map(
                      distinctColumns.keySet(), column -> keepIf(copy.contains(column), column))),
              List.of(Expressions.createInteger(projections.size()))));
    }
    Relation expanded =
        new Relation.Expand(
            aggregate.input(), Lists.concat(inputColumns, addedColumns), projections);
    Relation lower =
        new Aggregate(
            Project.appendColumns(expanded, lowerFilters),
            Lists.concat(
                aggregate.keys(), copies.size() == 1 ? distinctColumns.values() : addedColumns),
            lowerMeasures);
    return Project.create(
        new Aggregate(Project.appendColumns(lower, upperFilters), aggregate.keys(), upperMeasures),
        aggregate.keys(),
        results);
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

  private static int findCopy(Measure measure, List<List<ColumnReference>> copies) {
    return measure.distinct() ? copies.indexOf(measure.arguments()) : 0;
  }

  /** Each repetition of a columnar scan decodes only its own arguments and the shared keys. */
  private static boolean isCheapToRepeat(Relation input) {
    return switch (input) {
      case Relation.Scan _ -> true;
      case Project _, Relation.Filter _ -> isCheapToRepeat(input.inputs().getFirst());
      default -> false;
    };
  }

  /**
   * Aggregates the input once per copy, and merges the results. Unlike expanded rows, each copy's
   * rows have neither the keys nor the states of the other copies.
   */
  private Relation aggregateSeparately(Aggregate aggregate, List<List<ColumnReference>> copies) {
    SequencedMap<ColumnReference, Measure> merged = new LinkedHashMap<>();
    SequencedMap<ColumnReference, Measure> parts = new LinkedHashMap<>();
    aggregate
        .measures()
        .forEach(
            (output, measure) -> {
              ColumnReference part = allocator.createColumn(output.type());
              parts.put(part, measure);
              merged.put(output, Measure.create(AggregateFunction.MIN, part));
            });
    List<Relation> branches = new ArrayList<>();
    List<SequencedMap<ColumnReference, Measure>> partsByCopy =
        Lists.map(copies, _ -> new LinkedHashMap<>());
    parts.forEach((part, measure) -> partsByCopy.get(findCopy(measure, copies)).put(part, measure));
    for (SequencedMap<ColumnReference, Measure> own : partsByCopy) {
      Map<ColumnReference, Expression> padded = new LinkedHashMap<>();
      parts.keySet().forEach(part -> padded.put(part, keepIf(own.containsKey(part), part)));
      branches.add(
          Project.create(
              expandDistinct(new Aggregate(aggregate.input(), aggregate.keys(), own)),
              aggregate.keys(),
              padded));
    }
    return new Aggregate(
        new Relation.Union(branches, Lists.concat(aggregate.keys(), parts.keySet())),
        aggregate.keys(),
        merged);
  }

  private @Nullable ColumnReference createFilter(
      @Nullable Expression first,
      @Nullable Expression second,
      Map<ColumnReference, Expression> assignments) {
    List<Expression> conjuncts = Stream.of(first, second).filter(Objects::nonNull).toList();
    return conjuncts.isEmpty()
        ? null
        : allocator.assignColumn(Expressions.createConjunction(conjuncts), assignments);
  }

  private static Expression keepIf(boolean keep, ColumnReference column) {
    return keep ? column : new Literal(null, column.type());
  }
}
