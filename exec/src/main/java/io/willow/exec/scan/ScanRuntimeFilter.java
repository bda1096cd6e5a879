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
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Adds a join's runtime filter to a scan's filter. Its ranges prune row groups. Its rows are tested
 * before the other columns are decoded, but only while few pass, because the join tests them again.
 */
final class ScanRuntimeFilter implements ScanFilter {
  private static final double MAX_PASSING_SHARE = 0.25;

  /** The number of rows of each row group after which the filter is judged. */
  private static final int TRIAL_ROW_COUNT = 4096;

  private final ScanFilter inner;
  private final RuntimeFilter filter;
  private final int[] keyColumns;
  private final List<Expression> rangeConjuncts = new ArrayList<>();
  private long testedRowCount;
  private long passedRowCount;

  ScanRuntimeFilter(ScanFilter inner, RuntimeFilter filter, PlanNode.Scan scan) {
    this.inner = inner;
    this.filter = filter;
    this.keyColumns = filter.columns().stream().mapToInt(Integer::intValue).toArray();
    if (scan.filters().stream().allMatch(Infallibility::isInfallible)) {
      for (RuntimeFilter.KeyRange range : filter.ranges()) {
        addBound(range.keyIndex(), ScalarFunction.GREATER_THAN_OR_EQUAL, range.minimum());
        addBound(range.keyIndex(), ScalarFunction.LESS_THAN_OR_EQUAL, range.maximum());
      }
    }
  }

  private void addBound(int keyIndex, ScalarFunction comparison, Expression.Literal bound) {
    Expression key = new Expression.ColumnReference(keyColumns[keyIndex], bound.type());
    rangeConjuncts.add(new Expression.Call(comparison, List.of(key, bound), DataType.BOOLEAN));
  }

  @Override
  public ScanFilter.@Nullable Residual bindStatistics(List<ColumnStatistics> statistics) {
    ScanFilter.Residual residual = inner.bindStatistics(statistics);
    if (residual == null || !StatisticsPruner.mayMatch(rangeConjuncts, statistics)) {
      return null;
    }
    testedRowCount = 0;
    passedRowCount = 0;
    BitSet columns = (BitSet) residual.columns().clone();
    filter.columns().forEach(columns::set);
    return new ScanFilter.Residual(columns, batch -> selectRows(residual.selector().apply(batch)));
  }

  private Batch selectRows(Batch batch) {
    if (batch.rowCount() == 0
        || (testedRowCount >= TRIAL_ROW_COUNT
            && (double) passedRowCount > MAX_PASSING_SHARE * (double) testedRowCount)) {
      return batch;
    }
    Batch passed = filter.selector().apply(batch.project(keyColumns));
    testedRowCount += batch.rowCount();
    passedRowCount += passed.rowCount();
    return batch.withSelection(passed.selection(), passed.rowCount());
  }
}
