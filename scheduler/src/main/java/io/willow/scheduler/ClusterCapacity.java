package io.willow.scheduler;

import io.willow.memory.PageCache;

/** The total resources of the workers that accept tasks. */
public record ClusterCapacity(int workerCount, int coreCount, long poolBytes) {
  /** The smallest share of a job on a busy cluster. */
  public static final int MIN_JOB_CORES = 16;

  private static final int MANY_WORKERS = 8;
  private static final int MIN_JOB_CORES_ON_MANY_WORKERS = 4;

  /** Jobs do not all have runnable tasks at once, so each plans for a multiple of its share. */
  private static final int OVERSUBSCRIPTION = 4;

  /** The sum of many jobs' task counts varies less. */
  private static final int SATURATED_OVERSUBSCRIPTION = 2;

  /**
   * Returns the capacity for which one of {@code runningJobCount} jobs sizes its stages. On a busy
   * cluster that gives fewer, larger tasks, and a shuffle's transfers grow with their square.
   */
  public ClusterCapacity getJobShare(int runningJobCount) {
    return getJobShare(runningJobCount, MIN_JOB_CORES);
  }

  private ClusterCapacity getJobShare(int runningJobCount, int minCoreCount) {
    return getCoreShare(
        Math.max(minCoreCount, coreCount * OVERSUBSCRIPTION / Math.max(1, runningJobCount)));
  }

  /**
   * Like {@link #getJobShare}, for the number of a stage's tasks. Among many workers it may be
   * smaller, because nearly every task loads its plan and fetches its input on another worker. See
   * journal/placement.md.
   */
  public ClusterCapacity getTaskShare(int runningJobCount) {
    return getJobShare(
        runningJobCount, hasManyWorkers() ? MIN_JOB_CORES_ON_MANY_WORKERS : MIN_JOB_CORES);
  }

  /**
   * Returns whether {@code runningJobCount} jobs keep many workers busy with under four tasks each.
   * More tasks would only add fetches, partial aggregates and files.
   */
  public boolean isSaturatedBy(int runningJobCount) {
    return workerCount >= MANY_WORKERS && SATURATED_OVERSUBSCRIPTION * runningJobCount > coreCount;
  }

  /** Replaces {@link #getTaskShare} while {@link #isSaturatedBy} holds. */
  public ClusterCapacity getSaturatedShare(int runningJobCount) {
    return getCoreShare(Math.max(1, coreCount * SATURATED_OVERSUBSCRIPTION / runningJobCount));
  }

  boolean hasManyWorkers() {
    return workerCount >= MANY_WORKERS;
  }

  /** Returns about {@code fraction} of this capacity, and at least one core. */
  public ClusterCapacity scaleBy(double fraction) {
    return getCoreShare((int) Math.ceil(fraction * coreCount));
  }

  private ClusterCapacity getCoreShare(int shareCores) {
    return shareCores >= coreCount
        ? this
        : new ClusterCapacity(
            Math.ceilDiv(workerCount * shareCores, coreCount),
            shareCores,
            poolBytes / coreCount * shareCores);
  }

  /** Returns whether there are several workers, and their mean pool is large enough to cache. */
  public boolean hasSeveralPageCaches() {
    return workerCount > 1 && poolBytes >= PageCache.MIN_POOL_BYTES * workerCount;
  }
}
