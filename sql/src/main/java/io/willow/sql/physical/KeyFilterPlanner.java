package io.willow.sql.physical;

import io.willow.columnar.DataType;
import io.willow.plan.AggregateCall;
import io.willow.plan.AggregateFunction;
import io.willow.plan.Expression.ColumnReference;
import io.willow.plan.PlanNode;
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

  Fragment planFilter(Set<ColumnReference> required) {
    Estimator estimator = planner.estimator();
    double keyCount = estimator.estimateDistinctCount(filter.source(), List.of(filter.sourceKey()));
    Fragment keys = planner.planRelation(filter.source(), Set.of(filter.sourceKey()));
    return addFilter(
        planner,
        planner.planRelation(
            filter.input(), FragmentPlanner.addColumns(required, Stream.of(filter.key()))),
        List.of(filter.key()),
        keys,
        keyCount);
  }

  /**
   * Filters {@code input} by the rows of {@code source}, whose columns correspond to {@code keys}.
   */
  static Fragment addFilter(
      FragmentPlanner planner,
      Fragment input,
      List<ColumnReference> keys,
      Fragment source,
      double keyCount) {
    int wordCount =
        Integer.highestOneBit(
            Math.clamp(
                (long) (keyCount * BITS_PER_KEY / Long.SIZE), MIN_WORD_COUNT, MAX_WORD_COUNT));
    List<ColumnReference> wordColumns =
        List.of(
            planner.allocator().createColumn(DataType.BIGINT),
            planner.allocator().createColumn(DataType.BIGINT));
    Fragment partialWords =
        planner
            .stages()
            .partitionRows(
                new Fragment(
                    new PlanNode.BloomBuild(source.node(), wordCount),
                    wordColumns,
                    Distribution.SPLITS),
                wordColumns.subList(0, 1));
    AggregateCall union =
        Measure.create(AggregateFunction.BIT_OR, wordColumns.getLast()).toCall(wordColumns);
    PlanNode words =
        planner
            .stages()
            .broadcastRows(
                new PlanNode.Aggregate(
                    partialWords.node(),
                    List.of(0),
                    List.of(union),
                    PlanNode.Aggregate.Step.SINGLE));
    return input.withNode(
        new PlanNode.BloomFilter(input.node(), input.getIndexes(keys), words, wordCount),
        input.order());
  }
}
