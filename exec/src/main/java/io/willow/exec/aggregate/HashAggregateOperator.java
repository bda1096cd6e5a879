package io.willow.exec.aggregate;

import io.willow.columnar.Batch;
import io.willow.columnar.DataType;
import io.willow.columnar.sort.KeyChanges;
import io.willow.columnar.sort.SortColumn;
import io.willow.exec.BatchSink;
import io.willow.exec.Operator;
import io.willow.exec.OperatorContext;
import io.willow.exec.RuntimeFilter;
import io.willow.exec.hash.HashMemory;
import io.willow.memory.Reservation;
import io.willow.plan.expression.AggregateCall;
import io.willow.plan.expression.Expression;
import io.willow.plan.node.PlanNode;
import io.willow.plan.sizing.HashMinimums;
import java.util.List;

/**
 * Hash aggregation. A partial aggregation passes whatever does not fit to the next operator. The
 * other steps spill it.
 */
public final class HashAggregateOperator implements Operator {
  private final Operator input;
  private final Aggregation aggregation;
  private final OperatorContext context;
  private final HashMinimums minimums;
  private final int inputColumnCount;

  /** Keys by which the input is clustered. */
  private final int[] clusterColumns;

  private final GroupFilters groupFilters = new GroupFilters();
  private boolean keepsAllGroups;

  public HashAggregateOperator(OperatorContext context, Operator input, PlanNode.Aggregate node) {
    this.input = input;
    this.aggregation = Aggregation.of(node);
    this.context = context;
    this.inputColumnCount = node.input().types().size();
    List<Integer> clustered = findClusterColumns(node.input());
    this.clusterColumns =
        node.keys().containsAll(clustered)
            ? clustered.stream().mapToInt(Integer::intValue).toArray()
            : new int[0];
    this.minimums = new HashMinimums(context.getPageBytes(), context.maxRowBytes());
  }

  /** Makes a partial step pass on no more rows than a single step would spill. */
  public void keepAllGroups() {
    keepsAllGroups = true;
  }

  /** A filter of keys removes whole groups. Only a final result can fail, by an overflow. */
  @Override
  public void addRuntimeFilter(RuntimeFilter filter) {
    List<Integer> keyColumns = aggregation.keyColumns();
    if (filter.columns().stream().anyMatch(column -> column >= keyColumns.size())) {
      return;
    }
    if (aggregation.isPartial() || aggregation.calls().isEmpty()) {
      filter.forwardTo(input, keyColumns);
    }
    // The input of a final step is a shuffle, which applies no filter.
    if (aggregation.isInputIntermediate()
        && aggregation.calls().stream().allMatch(GroupFilters::isInfallible)) {
      groupFilters.addFilter(filter, keyColumns);
    }
  }

  @Override
  public void produce(BatchSink sink) {
    if (aggregation.isPartial()) {
      if (hasDistinctCounts()) {
        int[] columns = aggregation.listRegroupedColumns();
        producePartial(
            aggregation.groupByDistinctArguments(), batch -> sink.push(batch.project(columns)));
      } else {
        producePartial(aggregation, sink);
      }
      return;
    }
    try (HashMemory memory = HashMemory.open("aggregation", context)) {
      try (Aggregator aggregator =
          hasDistinctCounts()
              ? new DistinctCountAggregator(aggregation, inputColumnCount, memory, sink)
              : new SpillingAggregator(aggregation, 0, memory, sink)) {
        if (clusterColumns.length == 0) {
          input.offerRowMemory(memory.reader());
          aggregator.expectRows(input.estimateRowCount());
        }
        input.produce(batch -> addFilteredRows(aggregator, batch));
        aggregator.emitResults();
      }
    }
  }

  private boolean hasDistinctCounts() {
    return aggregation.calls().stream().anyMatch(AggregateCall::isDistinctCount);
  }

  private void producePartial(Aggregation partial, BatchSink sink) {
    long minimumBytes = minimums.getAggregationBytes(aggregation.step());
    try (Reservation reservation =
            context.task().newReservation("partial aggregation", minimumBytes);
        Combiner combiner = new Combiner(partial, reservation, sink, context)) {
      reservation.setRevocable(combiner);
      if (keepsAllGroups) {
        combiner.keepAllGroups();
      }
      input.produce(combiner::add);
      combiner.flush();
    }
  }

  private void addFilteredRows(Aggregator aggregator, Batch batch) {
    long mark = context.getScratch().mark();
    Batch rows = groupFilters.selectRows(batch);
    if (rows.rowCount() > 0) {
      addRows(aggregator, rows);
    }
    context.getScratch().release(mark);
  }

  /** With clustered input, emits at the end of a cluster, so that the table stays in the cache. */
  private void addRows(Aggregator aggregator, Batch batch) {
    int boundary =
        clusterColumns.length > 0 && aggregator.hasOutgrownCache() ? findLastCluster(batch) : 0;
    if (boundary > 0) {
      aggregator.add(batch.slice(0, boundary));
      aggregator.emitResults();
    }
    aggregator.add(batch.slice(boundary, batch.rowCount() - boundary));
  }

  /** Returns the position of the last row that starts a cluster, or 0. */
  private int findLastCluster(Batch batch) {
    long mark = context.getScratch().mark();
    long changes = KeyChanges.findChanges(batch.project(clusterColumns), context.getScratch());
    int start = Math.max(0, KeyChanges.findLast(changes, batch.rowCount()));
    context.getScratch().release(mark);
    return start;
  }

  /**
   * Returns columns of {@code node} whose equal values are in consecutive rows, if there are any.
   */
  private static List<Integer> findClusterColumns(PlanNode node) {
    return switch (node) {
      case PlanNode.Window window -> window.partitionKeys();
      // Equal floating-point values, such as -0.0 and 0.0, need not be adjacent in every sort.
      case PlanNode.Sort sort ->
          sort.keys().stream()
              .map(SortColumn::column)
              .takeWhile(
                  column -> !sort.types().get(column).containsType(DataType::isFloatingPoint))
              .toList();
      case PlanNode.Filter filter -> findClusterColumns(filter.input());
      case PlanNode.Project project -> {
        List<DataType> types = project.input().types();
        List<Integer> columns =
            findClusterColumns(project.input()).stream()
                .map(
                    column ->
                        project
                            .expressions()
                            .indexOf(new Expression.ColumnReference(column, types.get(column))))
                .toList();
        yield columns.contains(-1) ? List.of() : columns;
      }
      default -> List.of();
    };
  }
}
