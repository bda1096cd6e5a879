package io.willow.scheduler.simulation;

import io.willow.scheduler.AdaptiveSlicing;

/** What a stage read from an earlier stage of its job. Sizes are decoded sizes. */
public sealed interface ExchangeModel {
  int stageIndex();

  long bytes();

  /** A table that the tasks of a worker share. It keeps its size at any scale, as the plan does. */
  record Broadcast(int stageIndex, long bytes) implements ExchangeModel {}

  /** Partial results that one task combines. Their size does not grow with the data. */
  record Gather(int stageIndex, long bytes) implements ExchangeModel {}

  /** Partitions of equal size, except that one also has {@code hotKeyBytes} of the total. */
  record Shuffle(
      int stageIndex, long bytes, long hotKeyBytes, AdaptiveSlicing.Divisibility divisibility)
      implements ExchangeModel {}
}
