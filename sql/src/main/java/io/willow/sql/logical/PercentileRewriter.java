package io.willow.sql.logical;

import io.willow.columnar.DataType;
import io.willow.plan.AggregateFunction;
import io.willow.plan.Expression;
import io.willow.plan.Expression.ColumnReference;
import io.willow.sql.logical.Relation.Aggregate;
import io.willow.sql.logical.Relation.Project;
import io.willow.sql.logical.Relation.Window;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;

/**
 * Ranks the values of each percentile by windows below the aggregation. Windows sort and spill, so
 * the aggregate keeps only the values at the requested ranks instead of the whole group.
 */
public final class PercentileRewriter {
  private final ColumnAllocator allocator;
  private final Aggregate aggregate;
  private final Map<ColumnReference, Expression> fractions = new LinkedHashMap<>();

  /** By value column and filter column, the columns of the rank and the count. */
  private final Map<Measure, List<ColumnReference>> rankings = new HashMap<>();

  private Relation input;

  public PercentileRewriter(ColumnAllocator allocator, Aggregate aggregate) {
    this.allocator = allocator;
    this.aggregate = aggregate;
    this.input = aggregate.input();
  }

  public static boolean isPercentile(Measure measure) {
    return switch (measure.function()) {
      case MEDIAN, PERCENTILE, PERCENTILE_APPROX -> true;
      default -> false;
    };
  }

  /** Requires that no measure is DISTINCT. */
  public Relation rankValues() {
    SequencedMap<ColumnReference, Measure> measures = new LinkedHashMap<>(aggregate.measures());
    measures.replaceAll((_, measure) -> isPercentile(measure) ? toRanked(measure) : measure);
    return new Aggregate(Project.appendColumns(input, fractions), aggregate.keys(), measures);
  }

  private Measure toRanked(Measure measure) {
    ColumnReference value = measure.arguments().getFirst();
    ColumnReference fraction =
        measure.function() == AggregateFunction.MEDIAN
            ? allocator.assignColumn(new Expression.Literal(0.5, DataType.DOUBLE), fractions)
            : measure.arguments().get(1);
    Measure count =
        new Measure(AggregateFunction.COUNT, List.of(value), measure.filter(), false, List.of());
    return new Measure(
        measure.function() == AggregateFunction.PERCENTILE_APPROX
            ? AggregateFunction.RANKED_PERCENTILE_APPROX
            : AggregateFunction.RANKED_PERCENTILE,
        Lists.concat(List.of(value, fraction), rankings.computeIfAbsent(count, this::addWindows)),
        measure.filter(),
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
    input = Window.createRowNumber(input, aggregate.keys(), order, rank);
    input = Window.createPartitionAggregate(input, aggregate.keys(), order, count, valueCount);
    return List.of(rank, valueCount);
  }
}
