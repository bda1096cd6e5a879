package io.willow.sql.logical;

import static io.willow.sql.logical.Expressions.createLong;

import io.willow.columnar.DataType;
import io.willow.plan.expression.Expression;
import io.willow.plan.expression.Expression.ColumnReference;
import io.willow.plan.function.AggregateFunction;
import io.willow.sql.logical.Relation.Aggregate;
import io.willow.sql.logical.Relation.Project;
import io.willow.sql.logical.Relation.Window;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.stream.Stream;

/**
 * Ranks the values of each percentile by windows below the aggregation. Windows sort and spill, so
 * the aggregate keeps only the values at the requested ranks instead of the whole group.
 */
public final class PercentileRewriter {
  private final ColumnAllocator allocator;
  private final Aggregate aggregate;
  private final SequencedMap<ColumnReference, Measure> percentiles = new LinkedHashMap<>();
  private final SequencedMap<ColumnReference, Measure> others = new LinkedHashMap<>();
  private final Map<ColumnReference, Expression> constants = new LinkedHashMap<>();

  /** By the count of a percentile's values, how many of them each row of a histogram stands for. */
  private final Map<Measure, ColumnReference> weights = new LinkedHashMap<>();

  /**
   * By the count of a percentile's values, the columns of the last rank, the count and the weight.
   */
  private final Map<Measure, List<ColumnReference>> rankings = new HashMap<>();

  private Relation input;

  public PercentileRewriter(ColumnAllocator allocator, Aggregate aggregate) {
    this.allocator = allocator;
    this.aggregate = aggregate;
    this.input = aggregate.input();
    aggregate
        .measures()
        .forEach(
            (output, measure) ->
                (isPercentile(measure) ? percentiles : others).put(output, measure));
  }

  public static boolean isPercentile(Measure measure) {
    return switch (measure.function()) {
      case MEDIAN, PERCENTILE, PERCENTILE_APPROX -> true;
      default -> false;
    };
  }

  /** Requires that no measure is DISTINCT. */
  public Relation rankRows() {
    return aggregateRanked(others);
  }

  public boolean allowsHistogram() {
    return MeasureSplit.canSplit(others.values());
  }

  public List<ColumnReference> listHistogramKeys() {
    return Stream.concat(
            aggregate.keys().stream(),
            percentiles.values().stream().flatMap(this::streamVariableColumns))
        .distinct()
        .toList();
  }

  private Stream<ColumnReference> streamVariableColumns(Measure percentile) {
    return Stream.concat(
        countValues(percentile).streamColumns(),
        percentile.arguments().stream()
            .skip(1)
            .limit(1)
            .filter(
                fraction ->
                    Expressions.inlineConstant(aggregate.input(), fraction).equals(fraction)));
  }

  /**
   * Like {@link #rankRows}, but counts equal values first, so that only distinct ones are sorted.
   */
  public Relation rankHistogram() {
    MeasureSplit split = MeasureSplit.create(others, allocator);
    percentiles
        .values()
        .forEach(
            measure ->
                weights.computeIfAbsent(
                    countValues(measure), _ -> allocator.createColumn(DataType.BIGINT)));
    weights.forEach((count, weight) -> split.lower().put(weight, count));
    // Grouping turns -0.0 into 0.0, so a floating-point value is taken from a row of its group.
    Map<ColumnReference, ColumnReference> minimums = new LinkedHashMap<>();
    percentiles.values().stream()
        .map(percentile -> percentile.arguments().getFirst())
        .filter(value -> value.type().isFloatingPoint() && !aggregate.keys().contains(value))
        .forEach(value -> minimums.computeIfAbsent(value, allocator::createCopy));
    minimums.forEach(
        (value, minimum) ->
            split.lower().put(minimum, Measure.create(AggregateFunction.MIN, value)));
    input = split.aggregateParts(input, listHistogramKeys());
    percentiles.replaceAll(
        (_, measure) -> measure.mapColumns(column -> minimums.getOrDefault(column, column)));
    Map.copyOf(weights)
        .forEach(
            (count, weight) ->
                weights.put(
                    count.mapColumns(column -> minimums.getOrDefault(column, column)), weight));
    return Project.create(
        aggregateRanked(split.upper()),
        Lists.concat(aggregate.keys(), percentiles.keySet()),
        split.results());
  }

  private Relation aggregateRanked(Map<ColumnReference, Measure> otherMeasures) {
    SequencedMap<ColumnReference, Measure> measures = new LinkedHashMap<>(otherMeasures);
    percentiles.forEach((output, measure) -> measures.put(output, toRanked(measure)));
    return new Aggregate(Project.appendColumns(input, constants), aggregate.keys(), measures);
  }

  public static Measure countValues(Measure percentile) {
    return Measure.create(AggregateFunction.COUNT, percentile.arguments().getFirst())
        .withFilter(percentile.filter());
  }

  private Measure toRanked(Measure measure) {
    return createRanked(
            measure,
            allocator.assignColumn(getFraction(measure, aggregate.input()), constants),
            rankings.computeIfAbsent(countValues(measure), this::addWindows))
        .withFilter(measure.filter());
  }

  /** Returns the fraction argument, as a literal if {@code input} makes it a constant. */
  public static Expression getFraction(Measure percentile, Relation input) {
    return percentile.function() == AggregateFunction.MEDIAN
        ? new Expression.Literal(0.5, DataType.DOUBLE)
        : Expressions.inlineConstant(input, percentile.arguments().get(1));
  }

  /** {@code ranking} has the columns of the last rank, the group's count and the weight. */
  public static Measure createRanked(
      Measure percentile, ColumnReference fraction, List<ColumnReference> ranking) {
    return new Measure(
        percentile.function() == AggregateFunction.PERCENTILE_APPROX
            ? AggregateFunction.RANKED_PERCENTILE_APPROX
            : AggregateFunction.RANKED_PERCENTILE,
        Lists.concat(List.of(percentile.arguments().getFirst(), fraction), ranking),
        null,
        false,
        List.of());
  }

  /** The rows that {@code count} counts sort first, so their row numbers are their ranks. */
  private List<ColumnReference> addWindows(Measure count) {
    List<SortKey> order = new ArrayList<>();
    if (count.filter() != null) {
      order.add(new SortKey(count.filter(), /* descending= */ true, /* nullsFirst= */ false));
    }
    order.add(
        new SortKey(
            count.arguments().getFirst(), /* descending= */ false, /* nullsFirst= */ false));
    ColumnReference rank = allocator.createColumn(DataType.BIGINT);
    ColumnReference valueCount = allocator.createColumn(DataType.BIGINT);
    ColumnReference weight = weights.get(count);
    Measure total = weight == null ? count : Measure.create(AggregateFunction.SUM, weight);
    input =
        weight == null
            ? Window.createRowNumber(input, aggregate.keys(), order, rank)
            : Window.createRunningSum(input, aggregate.keys(), order, weight, rank);
    input = Window.createPartitionAggregate(input, aggregate.keys(), order, total, valueCount);
    return List.of(
        rank,
        valueCount,
        weight == null ? allocator.assignColumn(createLong(1), constants) : weight);
  }
}
