package io.willow.sql.physical;

import static io.willow.sql.logical.Expressions.findColumns;

import io.willow.columnar.PhysicalType;
import io.willow.columnar.sort.SortColumn;
import io.willow.plan.Expression;
import io.willow.plan.Expression.ColumnReference;
import io.willow.plan.PlanNode;
import io.willow.plan.Stage;
import io.willow.plan.StageOutput;
import io.willow.sql.logical.ColumnAllocator;
import io.willow.sql.logical.Lists;
import io.willow.sql.logical.Relation;
import io.willow.sql.logical.Relation.Filter;
import io.willow.sql.logical.Relation.Join;
import io.willow.sql.logical.Relation.Project;
import io.willow.sql.logical.SortKey;
import io.willow.sql.optimizer.Estimator;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Turns an optimized query into stages, adding its final order and its output. */
public final class PhysicalPlanner {
  /** Below this size, sampling and range partitioning cost more than a sort in one task. */
  private static final long MAX_SINGLE_SORT_BYTES = 8L << 20;

  private static final int MAX_RANGE_KEYS = 8;
  private static final int MIN_SAMPLE_COLUMNS = 3;
  private static final double MAX_SAMPLED_ROW_COUNT_CHANGE = 0.3;

  private final StageBuilder stages = new StageBuilder();
  private final FragmentPlanner planner;
  private final Relation relation;

  private PhysicalPlanner(
      Relation relation,
      ColumnAllocator allocator,
      Estimator estimator,
      TieBreakColumns tieBreaks) {
    this.planner = new FragmentPlanner(allocator, estimator, stages, tieBreaks, false);
    this.relation = relation;
  }

  /** Sends {@code values}, which are expressions over the relation, to {@code output} in order. */
  public static List<Stage> planStages(
      Relation relation,
      List<Expression> values,
      List<SortKey> order,
      StageOutput output,
      ColumnAllocator allocator,
      Estimator estimator) {
    TieBreakColumns tieBreaks = new TieBreakColumns();
    List<Stage> stages;
    // Each further pass has more tie-break columns, of which there are finitely many.
    do {
      stages =
          new PhysicalPlanner(relation, allocator, estimator, tieBreaks)
              .planOutput(values, order, output);
    } while (!tieBreaks.finishPass());
    return stages;
  }

  private List<Stage> planOutput(List<Expression> values, List<SortKey> order, StageOutput output) {
    Set<ColumnReference> required =
        findColumns(Stream.concat(values.stream(), order.stream().map(SortKey::column)));
    Fragment fragment =
        relation instanceof Relation.Limit limit
            ? planner.planLimit(
                limit, required, limit.keys().isEmpty() && output instanceof StageOutput.Result)
            : planner.planRelation(relation, required);
    if (!order.isEmpty()) {
      fragment = fragment.orderColumnsById();
      boolean isSmall =
          fragment.distribution().isSingle()
              || planner.estimator().estimateBytes(relation, fragment.columns())
                  <= MAX_SINGLE_SORT_BYTES;
      fragment =
          (isSmall ? stages.gatherRows(fragment) : partitionByRange(fragment, order))
              .addSort(order);
    }
    return stages.finishPlan(
        fragment.addProjection(
            Lists.map(values, value -> planner.allocator().createColumn(value.type())), values),
        output);
  }

  private Fragment partitionByRange(Fragment fragment, List<SortKey> order) {
    List<SortKey> keys = order.stream().limit(MAX_RANGE_KEYS).toList();
    // The sample holds distinct rows, so further columns give frequent keys their weight.
    Set<ColumnReference> sampleColumns = findColumns(keys.stream().map(SortKey::column));
    // A scan is cheap to sample separately; any other input is materialized and read twice.
    Relation scan = findSampledScan(relation, sampleColumns);
    for (ColumnReference column :
        Lists.filter(fragment.columns(), (scan == null ? relation : scan).columns()::contains)) {
      if (sampleColumns.size() < MIN_SAMPLE_COLUMNS
          && column.type().physicalType() != PhysicalType.VIEW) {
        sampleColumns.add(column);
      }
    }
    Fragment source =
        scan != null ? fragment : stages.partitionRows(fragment, List.copyOf(sampleColumns));
    Fragment sample =
        scan != null
            ? new FragmentPlanner(
                    planner.allocator(), planner.estimator(), stages, planner.tieBreaks(), true)
                .planRelation(scan, sampleColumns)
            : source.retainColumns(sampleColumns);
    List<SortColumn> sampleKeys = sample.getSortColumns(keys);
    Fragment gathered =
        stages.gatherRows(
            sample.withNode(new PlanNode.KeySample(sample.node(), sampleKeys, true), List.of()));
    PlanNode.Exchange bounds =
        stages.broadcastRows(new PlanNode.KeySample(gathered.node(), sampleKeys, false));
    return stages.exchangeRows(
        source,
        new StageOutput.Range(source.getSortColumns(keys), bounds),
        Distribution.PARTITIONS);
  }

  /**
   * Returns a scan pipeline in which {@code keys} are distributed about as in {@code node}, if
   * there is one. Poor bounds only unbalance the partitions.
   */
  private @Nullable Relation findSampledScan(Relation node, Set<ColumnReference> keys) {
    if (isScanPipeline(node)) {
      return node;
    }
    if (node instanceof Project || node instanceof Relation.Window || node instanceof Join) {
      for (Relation input : node.inputs()) {
        double rowRatio =
            planner.estimator().estimateRows(node) / planner.estimator().estimateRows(input);
        if (input.columns().containsAll(keys)
            && Math.abs(rowRatio - 1) <= MAX_SAMPLED_ROW_COUNT_CHANGE) {
          return findSampledScan(input, keys);
        }
      }
    }
    return null;
  }

  private static boolean isScanPipeline(Relation relation) {
    return relation instanceof Relation.Scan
        || ((relation instanceof Filter || relation instanceof Project)
            && isScanPipeline(relation.inputs().getFirst()));
  }
}
