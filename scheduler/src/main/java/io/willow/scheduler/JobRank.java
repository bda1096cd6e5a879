package io.willow.scheduler;

import io.willow.memory.TaskSpec;

/**
 * A job's virtual submission time; lower runs first. Priority and size move it by a bounded amount,
 * so a waiting job eventually precedes every newer one.
 *
 * @param runMillis the submission time, adjusted by the priority; equal for all jobs of a run
 * @param millis {@code runMillis}, adjusted by the job's size or by its start time
 */
public record JobRank(long runMillis, long millis, boolean isInteractive) {
  /** Someone is waiting at a terminal for single statements, so they precede default runs. */
  public static final int INTERACTIVE_PRIORITY = 10;

  private static final long MILLIS_PER_PRIORITY = 600_000;

  /** Keeps the adjustment for size below the five minutes at which a worker preempts a task. */
  private static final long MILLIS_PER_DOUBLING = 5_000;

  /** The size by which a large run's jobs rank, so that they overtake no job of an earlier run. */
  private static final double LARGE_RUN_CPU_MILLIS = 1e9;

  /** Keeps jobs that start within seconds of each other from preempting each other. */
  private static final double WAIT_UNIT_MILLIS = 10_000;

  private static final int SKEWED_TASK_FACTOR = 2;

  /**
   * Returns the rank of a task on its worker. A skewed task precedes the other tasks of its run,
   * since its stage lasts as long as it does.
   */
  public long getTaskRank(long inputBytes, long meanInputBytes) {
    return inputBytes > SKEWED_TASK_FACTOR * meanInputBytes ? runMillis : millis;
  }

  /**
   * Returns what is subtracted from the ranks of a stage's tasks. A small stage of an interactive
   * statement precedes all others, also those of an earlier statement, until it turns out long.
   */
  public long getBoost(int taskCount, int coreCount) {
    return isInteractive && taskCount <= coreCount ? TaskSpec.RANK_BOOST : 0;
  }

  public JobRank moveToStartOfRun() {
    return new JobRank(runMillis, runMillis, isInteractive);
  }

  public JobRank subtractBoost(long boost) {
    return new JobRank(runMillis - boost, millis - boost, isInteractive);
  }

  /**
   * Returns the rank of a job that starts {@code waitMillis} after its submission, in a run of
   * {@code runJobCount} jobs. A large run keeps the order in which its jobs start: by size, its
   * large jobs would wait for all small ones, and then end last.
   */
  public static JobRank ofStartedJob(
      long submittedAtMillis,
      int priority,
      WorkEstimate work,
      long waitMillis,
      int runJobCount,
      ClusterCapacity capacity) {
    return AdmissionQueue.isLargeRun(runJobCount, capacity)
        ? create(
            submittedAtMillis,
            priority,
            LARGE_RUN_CPU_MILLIS * (1 + Math.max(0, waitMillis) / WAIT_UNIT_MILLIS))
        : of(submittedAtMillis, priority, work);
  }

  public static JobRank of(long submittedAtMillis, int priority, WorkEstimate work) {
    return create(submittedAtMillis, priority, work.cpuNanos() / 1e6);
  }

  private static JobRank create(long submittedAtMillis, int priority, double cpuMillis) {
    long runMillis = submittedAtMillis - priority * MILLIS_PER_PRIORITY;
    double doublings = Math.log1p(cpuMillis) / Math.log(2);
    return new JobRank(
        runMillis,
        runMillis + (long) (doublings * MILLIS_PER_DOUBLING),
        priority >= INTERACTIVE_PRIORITY);
  }
}
