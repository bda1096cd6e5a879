package io.willow.api;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Statistics of one stage. The ratio of the maximum to the mean task time shows skew.
 *
 * @param plan the stage's operator tree as text
 * @param peakTaskBytes what the largest task needs to avoid spilling, which can exceed its worker
 * @param usage null in a report of release 0.1.0
 * @param activity null in a report of an earlier release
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
    Map<String, Integer> waitReasons,
    @Nullable StageActivity activity) {
  /** Returns these statistics plus what only the clock and the workers of unfinished tasks know. */
  public StageStatus withLiveState(
      Map<String, Integer> reasons,
      @Nullable StageActivity newActivity,
      StageActivity.TaskUsage running,
      double maxRunningCpuSeconds) {
    // A running task counts for the skew once it is the longest.
    boolean hasStraggler = finishedTaskCount > 0 && maxRunningCpuSeconds > maxTaskSeconds;
    return new StageStatus(
        id,
        plan,
        inputStageIds,
        taskCount,
        runningTaskCount,
        finishedTaskCount,
        outputRows,
        outputBytes,
        cpuSeconds + running.cpuSeconds(),
        hasStraggler
            ? (meanTaskSeconds * finishedTaskCount + maxRunningCpuSeconds) / (finishedTaskCount + 1)
            : meanTaskSeconds,
        hasStraggler ? maxRunningCpuSeconds : maxTaskSeconds,
        Math.max(maxTaskCpuSeconds, maxRunningCpuSeconds),
        peakTaskBytes,
        meanPeakTaskBytes,
        meanPredictionErrorBytes,
        spilledBytes + running.spilledBytes(),
        pauseCount,
        usage,
        reasons,
        newActivity);
  }

  /** Returns the statistics and the plan as {@code job show} and EXPLAIN ANALYZE print them. */
  public String formatText() {
    StringBuilder text =
        new StringBuilder(
            String.format(
                Locale.ROOT,
                "Stage %d: %d/%d tasks finished, %d running; output %,d rows, %,d bytes%n  CPU %.2f"
                    + " s; task time mean %.2f s, max %.2f s; peak need of a task %,d bytes; spilled %,d"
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
    if (activity != null) {
      text.append(String.format(Locale.ROOT, "  Elapsed %.2f s%n", activity.elapsedSeconds()));
      StageActivity.FrequentKey key = activity.hotKey();
      if (key != null) {
        text.append(
            String.format(
                Locale.ROOT,
                "  Hot key of the output: %s, in about %.0f%% of the rows%n",
                key.text(),
                100 * key.rowFraction()));
      }
      StageActivity.RunningTask task = activity.slowestTask();
      if (task != null) {
        text.append(
            String.format(
                Locale.ROOT,
                "  Slowest running task: %d on %s for %.1f s; input %,d bytes, mean %,d%n",
                task.index(),
                task.workerId(),
                task.seconds(),
                task.inputBytes(),
                task.meanInputBytes()));
      }
    }
    waitReasons.forEach(
        (reason, count) -> text.append("  " + count + " tasks wait: " + reason + "\n"));
    return text.append(plan.indent(2).stripTrailing()).toString();
  }
}
