package io.willow.sql.optimizer;

import io.willow.plan.expression.Expression.ColumnReference;
import io.willow.sql.logical.ColumnAllocator;
import io.willow.sql.logical.DistinctCounts;
import io.willow.sql.logical.DistinctRewriter;
import io.willow.sql.logical.Lists;
import io.willow.sql.logical.Measure;
import io.willow.sql.logical.MeasureUnpivoter;
import io.willow.sql.logical.PercentileRewriter;
import io.willow.sql.logical.Relation;
import io.willow.sql.logical.Relation.Aggregate;
import io.willow.sql.logical.SeparateAggregates;
import java.util.List;

/**
 * Expresses the pivots, DISTINCT measures and percentiles of the optimized {@code input} by plain
 * operators.
 */
record AggregateExpander(ColumnAllocator allocator, Estimator estimator, Relation input) {
  private static final double MIN_ROWS_PER_HISTOGRAM_ENTRY = 3;

  /** This many groups of at most this size spread evenly over tasks, unless a key is hot. */
  private static final double MIN_SPREAD_GROUPS = 10_000;

  private static final double MAX_ROWS_PER_SPREAD_GROUP = 1000;

  /** A map task hardly combines the rows of values that are this rare in their group. */
  private static final double MAX_ROWS_PER_RARE_VALUE = 10;

  private static final double MIN_ROWS_FOR_SEPARATE_PASS = 1_000_000;

  Relation expandMeasures(Relation relation) {
    if (isInput(relation)) {
      return input;
    }
    if (relation instanceof Aggregate aggregate) {
      if (isInput(aggregate.input())
          && PivotRewriter.tryRewrite(aggregate, allocator, estimator)
              instanceof Relation pivoted) {
        return expandMeasures(pivoted);
      }
      if (isInput(aggregate.input())
          && aggregate.measures().values().stream().anyMatch(PercentileRewriter::isPercentile)
          && isCheapToRepeat()
          && new PercentileSelector(allocator, estimator, aggregate).trySelect()
              instanceof Relation selected) {
        return expandMeasures(selected);
      }
      if (MeasureUnpivoter.tryUnpivot(aggregate, allocator, this::isCheapToRepeat)
          instanceof Relation unpivoted) {
        return expandMeasures(unpivoted);
      }
      if (aggregate.measures().values().stream().anyMatch(Measure::distinct)) {
        return expandMeasures(rewriteDistinct(aggregate));
      }
    }
    Relation expanded = relation.mapInputs(this::expandMeasures);
    return expanded instanceof Aggregate aggregate
            && aggregate.measures().values().stream().anyMatch(PercentileRewriter::isPercentile)
        ? rankPercentiles(aggregate)
        : expanded;
  }

  private Relation rewriteDistinct(Aggregate aggregate) {
    double rowCount = estimator.estimateRows(aggregate.input());
    double groupCount = estimator.estimateDistinctCount(aggregate.input(), aggregate.keys());
    if (groupCount >= Math.max(MIN_SPREAD_GROUPS, rowCount / MAX_ROWS_PER_SPREAD_GROUP)
        && DistinctCounts.canUseFunction(aggregate)) {
      return DistinctCounts.useFunction(aggregate, allocator);
    }
    if (rowCount >= Math.max(MIN_ROWS_FOR_SEPARATE_PASS, MAX_ROWS_PER_SPREAD_GROUP * groupCount)
        && isCheapToRepeat()
        && hasStatesPerRareValue(aggregate, rowCount)) {
      return SeparateAggregates.aggregateSeparately(aggregate, Measure::distinct, allocator);
    }
    return new DistinctRewriter(allocator, isCheapToRepeat()).expandDistinct(aggregate);
  }

  /** Returns whether several plain states would be stored and shuffled with nearly every row. */
  private boolean hasStatesPerRareValue(Aggregate aggregate, double rowCount) {
    List<Measure> distinct = Lists.filter(aggregate.measures().values(), Measure::distinct);
    List<Measure> plain = Lists.filter(aggregate.measures().values(), Measure::isCombinable);
    List<ColumnReference> lowerKeys =
        Lists.concat(aggregate.keys(), distinct.getFirst().arguments());
    return plain.size() > 1
        && plain.size() + distinct.size() == aggregate.measures().size()
        && MAX_ROWS_PER_RARE_VALUE * estimator.estimateDistinctCount(aggregate.input(), lowerKeys)
            >= rowCount;
  }

  private Relation rankPercentiles(Aggregate aggregate) {
    PercentileRewriter rewriter = new PercentileRewriter(allocator, aggregate);
    return rewriter.allowsHistogram()
            && estimator.estimateRows(aggregate.input())
                >= MIN_ROWS_PER_HISTOGRAM_ENTRY
                    * estimator.estimateDistinctCount(
                        aggregate.input(), rewriter.listHistogramKeys())
        ? rewriter.rankHistogram()
        : rewriter.rankRows();
  }

  /** Each repetition of a columnar scan decodes only its own arguments and the shared keys. */
  private boolean isCheapToRepeat() {
    return RepeatableInputs.isScanWithLookups(input, estimator)
        && estimator.estimateScannedRows(input)
            <= RepeatableInputs.SCANNED_ROWS_PER_AGGREGATED_ROW * estimator.estimateRows(input);
  }

  @SuppressWarnings("ReferenceEquality") // Comparing whole subplans would be quadratic.
  private boolean isInput(Relation relation) {
    return relation == input;
  }
}
