package io.willow.scheduler;

import java.util.Set;

/**
 * An operator's overrides of {@link StageSizing} and of the memory plan.
 *
 * @param maxTaskBytes the most input of any task
 * @param poolPercent the part of the real pool for which reducers are sized
 */
public record SizingOptions(long maxTaskBytes, long poolPercent, Set<Packing> packing) {
  public static final SizingOptions DEFAULT =
      new SizingOptions(Long.MAX_VALUE, 100, Set.of(Packing.values()));

  private static final int MIN_POOL_DIVISOR = 4;
  private static final double FOOTPRINT_WEIGHT = 0.9;
  private static final double MAX_TASK_CPU_NANOS = 10e9;
  private static final long MIN_TASK_OUTPUT_BYTES = 16 << 20;

  /**
   * Returns the input size above which a reader starts last. Its state would otherwise send the
   * input of the other readers through a slow disk, which takes longer than the reader itself.
   */
  public long getDeferredTaskBytes(ShuffleBudget budget) {
    return packing.contains(Packing.SIZE) && budget.hasSlowDisks()
        ? budget.capacity().poolBytes() / budget.capacity().workerCount() / 3
        : Long.MAX_VALUE;
  }

  /**
   * Returns the sizing of a stage from the predictions for all of its tasks.
   *
   * @param footprintBytes the shuffle data that is in the pools while its tasks run
   */
  public StageSizing createSizing(
      ShuffleBudget budget, long footprintBytes, long inputBytes, long cpuNanos, long outputBytes) {
    ClusterCapacity capacity = budget.capacity();
    long poolBytes = capacity.poolBytes() * poolPercent / 100;
    double minTaskCount = Math.max(1, cpuNanos / MAX_TASK_CPU_NANOS);
    if (packing.contains(Packing.SIZE)) {
      // A task's output can be freed or trimmed only when the task has ended.
      double maxOutputBytes =
          Math.max(
              MIN_TASK_OUTPUT_BYTES,
              capacity.poolBytes() / capacity.coreCount() / MIN_POOL_DIVISOR);
      minTaskCount = Math.max(minTaskCount, outputBytes / maxOutputBytes);
      // Each further task costs about 10 ms, which only a slow disk repays. Other jobs fill the
      // budget.
      if (budget.hasSlowDisks()) {
        poolBytes =
            Math.max(
                poolBytes / MIN_POOL_DIVISOR,
                poolBytes
                    - (long)
                        (Math.max(footprintBytes, budget.getBudgetBytes()) * FOOTPRINT_WEIGHT));
      }
    }
    return new StageSizing(
            new ClusterCapacity(capacity.workerCount(), capacity.coreCount(), poolBytes),
            maxTaskBytes)
        .withMaxScanTaskBytes(
            minTaskCount > 1 ? (long) (inputBytes / minTaskCount) : Long.MAX_VALUE);
  }
}
