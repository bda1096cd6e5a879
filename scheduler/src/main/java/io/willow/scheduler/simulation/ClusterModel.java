package io.willow.scheduler.simulation;

import io.willow.memory.MemoryPolicy;

/** The simulated machines and their policy. The network is not modelled. */
public record ClusterModel(
    int workerCount,
    int cores,
    int taskSlots,
    long poolBytes,
    long diskBytesPerSecond,
    MemoryPolicy policy,
    Prediction prediction) {
  /** What placement and admission know about a task. */
  public enum Prediction {
    NONE,
    PROFILES,
    PERFECT
  }

  public ClusterModel {
    if (workerCount < 1
        || cores < 1
        || taskSlots < 1
        || poolBytes < TaskModel.MINIMUM_BYTES
        || diskBytesPerSecond < 1) {
      throw new IllegalArgumentException(
          "workers=%d, cores=%d, taskSlots=%d, poolBytes=%d and diskBytesPerSecond=%d must be positive"
              .formatted(workerCount, cores, taskSlots, poolBytes, diskBytesPerSecond));
    }
  }
}
