package io.willow.scheduler;

/**
 * Orders jobs for admission and their tasks for cores. A rank is a virtual submission time, and
 * lower runs first. Priority and critical path move it earlier by a bounded amount, so a waiting
 * job eventually precedes every newer one.
 */
public final class JobRank {
  private static final long MILLIS_PER_PRIORITY = 600_000;
  private static final long MILLIS_PER_DOUBLING = 1_000;

  private JobRank() {}

  /** {@code criticalPathBytes} is the work of the job and of its longest chain of dependents. */
  public static long computeRank(long submittedAtMillis, int priority, long criticalPathBytes) {
    double doublings = Math.log1p((double) criticalPathBytes) / Math.log(2);
    return submittedAtMillis
        - priority * MILLIS_PER_PRIORITY
        - (long) (doublings * MILLIS_PER_DOUBLING);
  }
}
