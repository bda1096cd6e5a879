package io.willow.exec.scan;

import io.willow.columnar.Batch;
import io.willow.columnar.DataType;
import io.willow.exec.RuntimeFilter;
import io.willow.format.ColumnStatistics;
import io.willow.format.ScanFilter;
import io.willow.format.StatisticsPruner;
import io.willow.plan.expression.Expression;
import io.willow.plan.expression.Infallibility;
import io.willow.plan.function.ScalarFunction;
import io.willow.plan.node.PlanNode;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Adds the runtime filters of joins to a scan's filter. Their ranges prune row groups. They test
 * rows before the other columns are decoded, the most selective first, but only while few rows
 * pass, because the joins test them again. They cannot fail, so their order changes no result.
 */
final class ScanRuntimeFilters implements ScanFilter {
  private static final double MAX_PASSING_SHARE = 0.5;

  /** The number of rows of each row group after which a filter is judged. */
  private static final int TRIAL_ROW_COUNT = 2048;

  /** A filter of several columns decodes and hashes them all, so it goes last. */
  private static final Comparator<MeasuredFilter> FILTER_ORDER =
      Comparator.<MeasuredFilter, Boolean>comparing(filter -> filter.keyColumns.length > 1)
          .thenComparingDouble(filter -> filter.passingShare);

  private final ScanFilter inner;
  private final boolean mayPrune;
  private final List<MeasuredFilter> filters = new ArrayList<>();
  private final List<Expression> rangeConjuncts = new ArrayList<>();
  private long finishedTrialCount;

  ScanRuntimeFilters(ScanFilter inner, PlanNode.Scan scan) {
    this.inner = inner;
    mayPrune = scan.filters().stream().allMatch(Infallibility::isInfallible);
  }

  void addFilter(RuntimeFilter filter) {
    filters.add(new MeasuredFilter(filter));
    if (mayPrune) {
      for (RuntimeFilter.KeyRange range : filter.ranges()) {
        int column = filter.columns().get(range.keyIndex());
        addBound(column, ScalarFunction.GREATER_THAN_OR_EQUAL, range.minimum());
        addBound(column, ScalarFunction.LESS_THAN_OR_EQUAL, range.maximum());
      }
    }
  }

  private void addBound(int column, ScalarFunction comparison, Expression.Literal bound) {
    Expression key = new Expression.ColumnReference(column, bound.type());
    rangeConjuncts.add(new Expression.Call(comparison, List.of(key, bound), DataType.BOOLEAN));
  }

  @Override
  public ScanFilter.@Nullable Residual bindStatistics(List<ColumnStatistics> statistics) {
    ScanFilter.Residual residual = inner.bindStatistics(statistics);
    if (residual == null || filters.isEmpty()) {
      return residual;
    }
    if (!StatisticsPruner.mayMatch(rangeConjuncts, statistics)) {
      return null;
    }
    filters.forEach(MeasuredFilter::startTrial);
    return new ScanFilter.Residual(new AdaptiveSteps(residual.steps().get()));
  }

  private final class AdaptiveSteps implements Supplier<List<Step>> {
    private final List<Step> innerSteps;
    private List<Step> steps = List.of();
    private long orderedTrialCount = -1;

    AdaptiveSteps(List<Step> innerSteps) {
      this.innerSteps = innerSteps;
    }

    @Override
    public List<Step> get() {
      if (orderedTrialCount != finishedTrialCount) {
        orderedTrialCount = finishedTrialCount;
        filters.sort(FILTER_ORDER);
        List<Step> ordered = new ArrayList<>(innerSteps);
        for (MeasuredFilter filter : filters) {
          if (filter.testedRowCount < TRIAL_ROW_COUNT || filter.passingShare <= MAX_PASSING_SHARE) {
            ordered.add(filter.step);
          }
        }
        steps = ordered.equals(steps) ? steps : ordered;
      }
      return steps;
    }
  }

  private final class MeasuredFilter {
    private final RuntimeFilter filter;
    private final int[] keyColumns;
    private final Step step;
    private long testedRowCount;
    private long passedRowCount;
    private long nextTrialEnd;

    /** The result of the last trial. An untried filter goes first, so that its trial is short. */
    private double passingShare;

    MeasuredFilter(RuntimeFilter filter) {
      this.filter = filter;
      keyColumns = filter.columns().stream().mapToInt(Integer::intValue).toArray();
      BitSet columns = new BitSet();
      filter.columns().forEach(columns::set);
      step = new Step(columns, this::selectRows, true, this::recordRows);
    }

    void startTrial() {
      testedRowCount = 0;
      passedRowCount = 0;
      nextTrialEnd = TRIAL_ROW_COUNT;
    }

    private Batch selectRows(Batch batch) {
      Batch passed = filter.selector().apply(batch.project(keyColumns));
      return batch.withSelection(passed.selection(), passed.rowCount());
    }

    private void recordRows(int testedCount, int passedCount) {
      testedRowCount += testedCount;
      passedRowCount += passedCount;
      if (testedRowCount >= nextTrialEnd) {
        // Clustered keys make the first rows unrepresentative, so an active filter is judged again.
        nextTrialEnd = 4 * testedRowCount;
        passingShare = (double) passedRowCount / (double) testedRowCount;
        finishedTrialCount++;
      }
    }
  }
}
