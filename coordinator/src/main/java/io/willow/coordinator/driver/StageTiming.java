package io.willow.coordinator.driver;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.function.ToLongFunction;

/** Durations that follow from the dependencies between a job's stages. */
final class StageTiming {
  private StageTiming() {}

  /** Returns the largest sum of {@code stageNanos} along a chain of producers and consumers. */
  static long computeCriticalPathNanos(
      Collection<StageExecution> stages, ToLongFunction<StageExecution> stageNanos) {
    Map<StageExecution, Long> pathNanos = new HashMap<>();
    return stages.stream()
        .mapToLong(stage -> computePathNanos(stage, stageNanos, pathNanos))
        .max()
        .orElse(0);
  }

  private static long computePathNanos(
      StageExecution stage,
      ToLongFunction<StageExecution> stageNanos,
      Map<StageExecution, Long> pathNanos) {
    Long nanos = pathNanos.get(stage);
    if (nanos == null) {
      nanos =
          stageNanos.applyAsLong(stage)
              + stage.producers.stream()
                  .mapToLong(producer -> computePathNanos(producer, stageNanos, pathNanos))
                  .max()
                  .orElse(0);
      pathNanos.put(stage, nanos);
    }
    return nanos;
  }
}
