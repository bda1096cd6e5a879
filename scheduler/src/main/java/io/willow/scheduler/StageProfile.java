package io.willow.scheduler;

/** Totals over finished tasks of a stage. They predict other tasks in proportion to input size. */
public record StageProfile(
    int taskCount,
    long inputBytes,
    long cpuNanos,
    long maxCpuNanos,
    long totalPeakBytes,
    long maxPeakBytes) {
  public static final StageProfile EMPTY = new StageProfile(0, 0, 0, 0, 0, 0);

  /** The assumed cost of a stage of which no task has ever finished. */
  public static final int DEFAULT_NANOS_PER_BYTE = 4;

  /** The fixed cost of a task, expressed as input size. */
  private static final long TASK_OVERHEAD_BYTES = 256 << 10;

  public StageProfile addTask(long taskInputBytes, TaskDemand observed) {
    return new StageProfile(
        taskCount + 1,
        inputBytes + taskInputBytes + TASK_OVERHEAD_BYTES,
        cpuNanos + observed.cpuNanos(),
        Math.max(maxCpuNanos, observed.cpuNanos()),
        totalPeakBytes + observed.peakBytes(),
        Math.max(maxPeakBytes, observed.peakBytes()));
  }

  public TaskDemand predictDemand(long taskInputBytes) {
    return new TaskDemand(
        scaleNanos(cpuNanos, taskInputBytes),
        taskCount == 0 ? 0 : scaleTotal(totalPeakBytes, taskInputBytes));
  }

  /** Returns a task's share of {@code totalNanos}, a time that the profiled tasks took together. */
  public long scaleNanos(long totalNanos, long taskInputBytes) {
    return taskCount == 0
        ? DEFAULT_NANOS_PER_BYTE * (taskInputBytes + TASK_OVERHEAD_BYTES)
        : Math.max(1, scaleTotal(totalNanos, taskInputBytes));
  }

  private long scaleTotal(long total, long taskInputBytes) {
    return (long) ((double) total * (taskInputBytes + TASK_OVERHEAD_BYTES) / inputBytes);
  }
}
