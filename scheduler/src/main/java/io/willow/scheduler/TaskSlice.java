package io.willow.scheduler;

import java.util.List;

/** The part of a stage's input that one task reads. Broadcast inputs are always read whole. */
public sealed interface TaskSlice {
  /** Returns the decoded size of the slice: estimated for splits, exact for partitions. */
  long inputBytes();

  default TaskSlice withInputBytes(long bytes) {
    return switch (this) {
      case Splits splits -> new Splits(splits.first, splits.end, bytes);
      case Partitions partitions -> new Partitions(partitions.first, partitions.end, bytes);
      case Maps maps ->
          new Maps(
              maps.firstPartition,
              maps.endPartition,
              maps.exchangeIndex,
              maps.firstMap,
              maps.endMap,
              maps.broadcastsOthers,
              bytes);
    };
  }

  static long getMeanInputBytes(List<TaskSlice> slices) {
    return (long) slices.stream().mapToLong(TaskSlice::inputBytes).average().orElse(0);
  }

  /** The range {@code [first, end)} of the concatenated groups of splits of the stage's scans. */
  record Splits(int first, int end, long inputBytes) implements TaskSlice {}

  /** The partitions {@code [first, end)} of each of the stage's partitioned exchanges. */
  record Partitions(int first, int end, long inputBytes) implements TaskSlice {}

  /**
   * Like {@link Partitions}, but of one exchange only the map tasks {@code [firstMap, endMap)}.
   * With {@code broadcastsOthers}, the tasks of a worker share one copy of every other exchange.
   */
  record Maps(
      int firstPartition,
      int endPartition,
      int exchangeIndex,
      int firstMap,
      int endMap,
      boolean broadcastsOthers,
      long inputBytes)
      implements TaskSlice {}
}
