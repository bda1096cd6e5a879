package io.willow.sql.physical;

import io.willow.plan.Expression.ColumnReference;
import io.willow.plan.PlanNode;
import io.willow.sql.logical.Relation;
import io.willow.sql.optimizer.Estimator;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Plans a key filter as a Bloom filter that one task builds and broadcasts. */
record KeyFilterPlanner(FragmentPlanner planner, Relation.KeyFilter filter) {
  /** Generous, because the key count is an estimate. */
  private static final int BITS_PER_KEY = 32;

  private static final int MIN_WORD_COUNT = 1 << 13;
  private static final int MAX_WORD_COUNT = 1 << 18;

  Fragment planFilter(Set<ColumnReference> required) {
    Estimator estimator = planner.estimator();
    double keyCount = estimator.estimateDistinctCount(filter.source(), List.of(filter.sourceKey()));
    int wordCount =
        Integer.highestOneBit(
            Math.clamp(
                (long) (keyCount * BITS_PER_KEY / Long.SIZE), MIN_WORD_COUNT, MAX_WORD_COUNT));
    Fragment keys = planner.planRelation(filter.source(), Set.of(filter.sourceKey()));
    Fragment gathered =
        planner
            .stages()
            .gatherRows(
                estimator.estimateRows(filter.source()) > 2 * keyCount
                    ? keys.addPartialDistinct()
                    : keys);
    PlanNode words =
        planner.stages().broadcastRows(new PlanNode.BloomBuild(gathered.node(), wordCount));
    Fragment input =
        planner.planRelation(
            filter.input(), FragmentPlanner.addColumns(required, Stream.of(filter.key())));
    return input.withNode(
        new PlanNode.BloomFilter(
            input.node(), input.columns().indexOf(filter.key()), words, wordCount),
        input.order());
  }
}
