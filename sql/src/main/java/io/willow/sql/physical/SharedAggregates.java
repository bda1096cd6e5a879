package io.willow.sql.physical;

import io.willow.sql.logical.Lists;
import io.willow.sql.logical.Relation;
import io.willow.sql.logical.Relation.Aggregate;
import io.willow.sql.optimizer.SubplanIndex;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Gives all copies of one aggregation the same measures and the same partitioning. Their stages are
 * then equal and run once.
 */
final class SharedAggregates {
  /**
   * What the readers of an aggregation need, as indexes into its measures and its keys.
   *
   * @param keyIndexes the keys by which every reader can use a partitioning
   */
  record Demand(Set<Integer> measureIndexes, List<Integer> keyIndexes) {
    Demand merge(Demand other) {
      return new Demand(
          Set.copyOf(Lists.union(measureIndexes, other.measureIndexes)),
          Lists.filter(keyIndexes, other.keyIndexes::contains));
    }
  }

  private final SubplanIndex subplans;
  private final Map<Integer, Demand> demands = new HashMap<>();
  private final Set<Integer> plannedIds = new HashSet<>();
  private boolean isInconsistent;

  SharedAggregates(Relation root) {
    this.subplans = new SubplanIndex(root);
  }

  /** Records one reader's demand, and returns that of all known readers. */
  Demand addDemand(Aggregate aggregate, Demand demand) {
    Integer id = subplans.findId(aggregate);
    if (id == null) {
      return demand;
    }
    Demand previous = demands.get(id);
    Demand merged = demands.merge(id, demand, Demand::merge);
    if (!plannedIds.add(id)) {
      isInconsistent |= !merged.equals(previous);
    }
    return merged;
  }

  /** Ends a planning pass, and returns whether all copies were planned alike in it. */
  boolean finishPass() {
    boolean isConsistent = !isInconsistent;
    isInconsistent = false;
    plannedIds.clear();
    return isConsistent;
  }
}
