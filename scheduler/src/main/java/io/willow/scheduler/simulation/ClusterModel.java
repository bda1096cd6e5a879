package io.willow.scheduler.simulation;

import io.willow.memory.MemoryPolicy;
import io.willow.scheduler.ClusterCapacity;
import java.util.stream.LongStream;

/**
 * The simulated workers and their policy. Sizes and bandwidths are per worker.
 *
 * @param grantableBytes the part of the pool that tasks and their output can use
 * @param inputBytesPerSecond the rate at which a worker can read table files
 */
public record ClusterModel(
    int workerCount,
    int cores,
    int taskSlots,
    long poolBytes,
    long grantableBytes,
    long diskBytesPerSecond,
    long inputBytesPerSecond,
    long networkBytesPerSecond,
    MemoryPolicy policy,
    Prediction prediction,
    CostModel costs) {
  /** What placement and admission know about a task. */
  public enum Prediction {
    NONE,
    PROFILES,
    PERFECT
  }

  public ClusterModel {
    if (LongStream.of(
            workerCount,
            cores,
            taskSlots,
            diskBytesPerSecond,
            inputBytesPerSecond,
            networkBytesPerSecond)
        .anyMatch(value -> value < 1)) {
      throw new IllegalArgumentException(
          "workers=%d, cores=%d, taskSlots=%d and the bandwidths disk=%d, input=%d and network=%d must be positive"
              .formatted(
                  workerCount,
                  cores,
                  taskSlots,
                  diskBytesPerSecond,
                  inputBytesPerSecond,
                  networkBytesPerSecond));
    }
  }

  ClusterCapacity getCapacity() {
    return new ClusterCapacity(workerCount, workerCount * cores, workerCount * poolBytes);
  }
}
