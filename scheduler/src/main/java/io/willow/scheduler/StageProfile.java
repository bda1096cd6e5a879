package io.willow.scheduler;

import io.willow.memory.MemoryCurve;
import io.willow.memory.TaskDemand;

/** Totals over finished tasks of a stage. They predict other tasks in proportion to input size. */
public record StageProfile(
    int taskCount,
    long inputBytes,
    long cpuNanos,
    long maxCpuNanos,
    long totalPeakBytes,
    long maxPeakBytes,
    MemoryCurve totalMemory,
    GrantSensitivity sensitivity,
    long outputBytes) {
  public static final StageProfile EMPTY =
      new StageProfile(0, 0, 0, 0, 0, 0, MemoryCurve.ZERO, GrantSensitivity.UNKNOWN, 0);

  /** The assumed cost of a stage of which no task has ever finished. */
  public static final int DEFAULT_NANOS_PER_BYTE = 4;

  /** The fixed cost of a task, expressed as input size. */
  private static final long TASK_OVERHEAD_BYTES = 256 << 10;

  public StageProfile addTask(TaskObservation task) {
    long taskBytes = task.inputBytes() + TASK_OVERHEAD_BYTES;
    long peakBytes = task.memory().getPeakBytes();
    return new StageProfile(
        taskCount + 1,
        inputBytes + taskBytes,
        cpuNanos + task.cpuNanos(),
        Math.max(maxCpuNanos, task.cpuNanos()),
        totalPeakBytes + peakBytes,
        Math.max(maxPeakBytes, peakBytes),
        MemoryCurve.ofPhases(phase -> totalMemory.getBytes(phase) + task.memory().getBytes(phase)),
        sensitivity.addTask(taskBytes, task.activeNanos(), task.wasShort()),
        outputBytes + task.outputBytes());
  }

  TaskDemand predictDemand(long taskInputBytes) {
    return new TaskDemand(
        scaleNanos(cpuNanos, taskInputBytes),
        totalMemory.scaleToPeak(scaleTotal(totalPeakBytes, taskInputBytes)),
        sensitivity.predictSlowdown(),
        scaleTotal(outputBytes, taskInputBytes));
  }

  /** Returns a task's share of {@code totalNanos}, a time that the profiled tasks took together. */
  public long scaleNanos(long totalNanos, long taskInputBytes) {
    return taskCount == 0
        ? DEFAULT_NANOS_PER_BYTE * (taskInputBytes + TASK_OVERHEAD_BYTES)
        : Math.max(1, scaleTotal(totalNanos, taskInputBytes));
  }

  private long scaleTotal(long total, long taskInputBytes) {
    return (long)
        ((double) total * (taskInputBytes + TASK_OVERHEAD_BYTES) / Math.max(1, inputBytes));
  }
}
