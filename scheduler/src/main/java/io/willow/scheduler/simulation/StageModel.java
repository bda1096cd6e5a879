package io.willow.scheduler.simulation;

import io.willow.memory.TaskDemand;
import java.util.List;

/**
 * What a stage needed in a measured run.
 *
 * @param inputIndexes the earlier stages of the job that it reads
 */
public record StageModel(
    List<Integer> inputIndexes,
    int taskCount,
    TaskDemand meanTask,
    TaskDemand largestTask,
    long outputBytes) {
  /** Returns the stage over {@code factor} times the data: more tasks of the same sizes. */
  public StageModel scaleData(double factor) {
    return new StageModel(
        inputIndexes,
        taskCount == 1 ? 1 : (int) Math.ceil(taskCount * factor),
        meanTask,
        largestTask,
        (long) (outputBytes * factor));
  }

  /** Task 0 is the largest, and the others share the rest of the stage's total equally. */
  TaskDemand getDemand(int taskIndex) {
    return taskIndex == 0
        ? largestTask
        : new TaskDemand(
            computeRemainder(meanTask.cpuNanos(), largestTask.cpuNanos()),
            computeRemainder(meanTask.getPeakBytes(), largestTask.getPeakBytes()));
  }

  private long computeRemainder(long mean, long largest) {
    return Math.max(1, (mean * taskCount - largest) / (taskCount - 1));
  }
}
