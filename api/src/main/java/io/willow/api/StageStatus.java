package io.willow.api;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Statistics of one stage. The ratio of the maximum to the mean task time shows skew.
 *
 * @param plan the stage's operator tree as text
 * @param usage null in a report of release 0.1.0
 * @param waitReasons the number of queued or paused tasks by reason
 */
public record StageStatus(
    int id,
    String plan,
    List<Integer> inputStageIds,
    int taskCount,
    int runningTaskCount,
    int finishedTaskCount,
    long outputRows,
    long outputBytes,
    double cpuSeconds,
    double meanTaskSeconds,
    double maxTaskSeconds,
    double maxTaskCpuSeconds,
    long peakTaskBytes,
    long meanPeakTaskBytes,
    long meanPredictionErrorBytes,
    long spilledBytes,
    long pauseCount,
    @Nullable StageUsage usage,
    Map<String, Integer> waitReasons) {
  public StageStatus withWaitReasons(Map<String, Integer> reasons) {
    return new StageStatus(
        id,
        plan,
        inputStageIds,
        taskCount,
        runningTaskCount,
        finishedTaskCount,
        outputRows,
        outputBytes,
        cpuSeconds,
        meanTaskSeconds,
        maxTaskSeconds,
        maxTaskCpuSeconds,
        peakTaskBytes,
        meanPeakTaskBytes,
        meanPredictionErrorBytes,
        spilledBytes,
        pauseCount,
        usage,
        reasons);
  }

  /** Returns the statistics and the plan as {@code job show} and EXPLAIN ANALYZE print them. */
  public String formatText() {
    StringBuilder text =
        new StringBuilder(
            String.format(
                Locale.ROOT,
                "Stage %d: %d/%d tasks finished, %d running; output %,d rows, %,d bytes%n  CPU %.2f"
                    + " s; task time mean %.2f s, max %.2f s; task peak %,d bytes; spilled %,d"
                    + " bytes; %d pauses%n",
                id,
                finishedTaskCount,
                taskCount,
                runningTaskCount,
                outputRows,
                outputBytes,
                cpuSeconds,
                meanTaskSeconds,
                maxTaskSeconds,
                peakTaskBytes,
                spilledBytes,
                pauseCount));
    waitReasons.forEach(
        (reason, count) -> text.append("  " + count + " tasks wait: " + reason + "\n"));
    return text.append(plan.indent(2).stripTrailing()).toString();
  }
}
