package io.willow.coordinator.driver.stage;

import io.willow.api.StageActivity;
import io.willow.api.StageStatus;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** When the stages of a job started and ended, and the progress that follows from that. */
public final class StageTiming {
  /** A prediction alone never shows a stage as complete. */
  private static final double MAX_PREDICTED_FRACTION = 0.95;

  private final Map<StageExecution, Long> startMillis = new HashMap<>();
  private final Map<StageExecution, Long> endMillis = new HashMap<>();

  /** Call after each event that can start or complete a stage. */
  public void recordTransitions(Collection<StageExecution> stages, long nowMillis) {
    for (StageExecution stage : stages) {
      if (stage.hasLayout()) {
        startMillis.putIfAbsent(stage, nowMillis);
      }
      if (stage.isComplete()) {
        endMillis.putIfAbsent(stage, nowMillis);
      }
    }
  }

  /** Weights each stage by its predicted CPU time. */
  public double computeFraction(Collection<StageExecution> stages, long nowMillis) {
    double doneNanos = 0;
    double totalNanos = 0;
    for (StageExecution stage : stages) {
      double cpuNanos = Math.max(1, stage.getPredictedWork().cpuNanos());
      totalNanos += cpuNanos;
      if (endMillis.containsKey(stage)) {
        doneNanos += cpuNanos;
      } else if (stage.hasLayout()) {
        double inputFraction =
            stage.statistics.inputBytes
                / Math.max(
                    1.0,
                    stage.getMeanInputBytes() * (double) stage.getLayout().shape().tasks().size());
        // A stage of few long tasks advances although none of them has ended.
        doneNanos +=
            Math.min(
                MAX_PREDICTED_FRACTION * cpuNanos,
                Math.max(inputFraction * cpuNanos, (double) getRunningNanos(stage, nowMillis)));
      }
    }
    return doneNanos / Math.max(1, totalNanos);
  }

  public double predictRemainingPathSeconds(Collection<StageExecution> stages, long nowMillis) {
    return computeCriticalPathNanos(
            stages,
            stage ->
                endMillis.containsKey(stage)
                    ? 0
                    : stage.getPredictedWork().criticalPathNanos()
                        - getRunningNanos(stage, nowMillis))
        / 1e9;
  }

  /** Returns for how much of its predicted time the stage's longest task may have run. */
  private long getRunningNanos(StageExecution stage, long nowMillis) {
    if (stage.getTasks().isEmpty() || stage.getPendingTaskCount() == stage.getTasks().size()) {
      return 0;
    }
    return Math.min(
        stage.getPredictedWork().criticalPathNanos(),
        TimeUnit.MILLISECONDS.toNanos(getElapsedMillis(stage, nowMillis)));
  }

  private long getElapsedMillis(StageExecution stage, long nowMillis) {
    return endMillis.getOrDefault(stage, nowMillis) - startMillis.getOrDefault(stage, nowMillis);
  }

  /** {@code pendingReason} says why tasks have not started, and is null once the job has ended. */
  public StageStatus getStatus(
      StageExecution stage, long nowMillis, @Nullable String pendingReason) {
    StageActivity.RunningTask slowest = null;
    for (Task task : stage.getRunningTasks()) {
      for (Task.Attempt attempt : task.attempts) {
        double seconds = (nowMillis - attempt.startedAtMillis()) / 1e3;
        if (slowest == null || seconds > slowest.seconds()) {
          slowest =
              new StageActivity.RunningTask(
                  task.index,
                  attempt.worker().getId(),
                  seconds,
                  task.slice.inputBytes(),
                  stage.getMeanInputBytes(),
                  null);
        }
      }
    }
    return stage.getStatus(
        new StageActivity(
            getElapsedMillis(stage, nowMillis) / 1e3, slowest, stage.statistics.findHotKey()),
        pendingReason);
  }

  /** Returns the largest sum of {@code stageNanos} along a chain of producers and consumers. */
  public static long computeCriticalPathNanos(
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
