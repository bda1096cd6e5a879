package io.willow.scheduler;

import io.willow.memory.TaskDemand;

/** Compares the speed of a stage's tasks that had a full grant with that of the others. */
public record GrantSensitivity(Sample fullGrant, Sample shortGrant) {
  public static final GrantSensitivity UNKNOWN = new GrantSensitivity(Sample.EMPTY, Sample.EMPTY);

  /** The default slowdown weighs as much as this many tasks in each sample. */
  private static final double PRIOR_TASK_COUNT = 2;

  private static final double MIN_SLOWDOWN = 0.1;
  private static final double MAX_SLOWDOWN = 2;

  /** Totals over some tasks. */
  public record Sample(int taskCount, long inputBytes, long activeNanos) {
    static final Sample EMPTY = new Sample(0, 0, 0);

    Sample add(Sample other) {
      return new Sample(
          taskCount + other.taskCount,
          inputBytes + other.inputBytes,
          activeNanos + other.activeNanos);
    }

    double getNanosPerByte() {
      return (activeNanos + 1.0) / inputBytes;
    }
  }

  GrantSensitivity addTask(long inputBytes, long activeNanos, boolean wasShort) {
    Sample task = new Sample(1, inputBytes, activeNanos);
    return wasShort
        ? new GrantSensitivity(fullGrant, shortGrant.add(task))
        : new GrantSensitivity(fullGrant.add(task), shortGrant);
  }

  /** Returns the extra time of a task that is short of memory, as a fraction of its time. */
  double predictSlowdown() {
    int taskCount = Math.min(fullGrant.taskCount, shortGrant.taskCount);
    if (taskCount == 0) {
      return TaskDemand.DEFAULT_SPILL_SLOWDOWN;
    }
    double observed =
        Math.clamp(
            shortGrant.getNanosPerByte() / fullGrant.getNanosPerByte() - 1,
            MIN_SLOWDOWN,
            MAX_SLOWDOWN);
    return (observed * taskCount + TaskDemand.DEFAULT_SPILL_SLOWDOWN * PRIOR_TASK_COUNT)
        / (taskCount + PRIOR_TASK_COUNT);
  }
}
