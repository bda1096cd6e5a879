package io.willow.sql.physical;

import io.willow.plan.expression.AggregateCall;
import io.willow.plan.expression.Expression;
import io.willow.plan.expression.Expression.ColumnReference;
import io.willow.plan.function.AggregateFunction;
import io.willow.plan.node.PlanNode;
import io.willow.sql.logical.Lists;
import io.willow.sql.logical.Measure;
import io.willow.sql.logical.Relation;
import io.willow.sql.optimizer.Estimator;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Plans a key filter as a broadcast Bloom filter. Each source task builds a part, and the parts are
 * combined by word, so no task reads all keys if their count was underestimated.
 */
record KeyFilterPlanner(FragmentPlanner planner, Relation.KeyFilter filter) {
  /** Generous, because the key count is an estimate. */
  private static final int BITS_PER_KEY = 32;

  private static final int MIN_WORD_COUNT = 1 << 13;
  private static final int MAX_WORD_COUNT = 1 << 18;

  /** A source of this size has so few tasks that every reader can combine their small parts. */
  private static final double MAX_UNCOMBINED_SCANNED_ROWS = 100_000_000;

  Fragment planFilter(Set<ColumnReference> required, List<? extends Expression> preferredKeys) {
    Estimator estimator = planner.estimator();
    double keyCount = estimator.estimateDistinctCount(filter.source(), List.of(filter.sourceKey()));
    Fragment keys = planner.planRelation(filter.source(), Set.of(filter.sourceKey()));
    return addFilter(
        planner,
        planner.planRelation(
            filter.input(),
            FragmentPlanner.addColumns(required, Stream.of(filter.key())),
            preferredKeys),
        List.of(filter.key()),
        keys,
        keyCount,
        estimator.estimateScannedRows(filter.source()));
  }

  /**
   * Filters {@code input} by the rows of {@code source}, whose columns correspond to {@code keys}.
   */
  static Fragment addFilter(
      FragmentPlanner planner,
      Fragment input,
      List<ColumnReference> keys,
      Fragment source,
      double keyCount,
      double scannedRowCount) {
    int wordCount =
        Integer.highestOneBit(
            Math.clamp(
                (long) (keyCount * BITS_PER_KEY / Long.SIZE), MIN_WORD_COUNT, MAX_WORD_COUNT));
    PlanNode parts = new PlanNode.BloomBuild(source.node(), wordCount);
    boolean hasFewParts =
        source.distribution().isSingle()
            || (wordCount == MIN_WORD_COUNT && scannedRowCount <= MAX_UNCOMBINED_SCANNED_ROWS);
    PlanNode words =
        planner.stages().broadcastRows(hasFewParts ? parts : combineParts(planner, parts));
    return input.withNode(
        new PlanNode.BloomFilter(input.node(), input.getIndexes(keys), words, wordCount),
        input.order());
  }

  private static PlanNode combineParts(FragmentPlanner planner, PlanNode parts) {
    List<ColumnReference> columns = Lists.map(parts.types(), planner.allocator()::createColumn);
    Fragment partitioned =
        planner
            .stages()
            .partitionRows(
                new Fragment(parts, columns, Distribution.SPLITS), columns.subList(0, 1));
    AggregateCall union =
        Measure.create(AggregateFunction.BIT_OR, columns.getLast()).toCall(columns);
    return new PlanNode.Aggregate(
        partitioned.node(), List.of(0), List.of(union), PlanNode.Aggregate.Step.SINGLE);
  }
}
