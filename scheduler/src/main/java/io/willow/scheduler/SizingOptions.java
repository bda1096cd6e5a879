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
  private static final long MIN_TASK_OUTPUT_BYTES = 16 << 20;

  /** {@code inputBytes} of shuffle output are in the pools when the stage's first tasks run. */
  public StageSizing createSizing(ClusterCapacity capacity, long inputBytes) {
    long poolBytes = capacity.poolBytes() * poolPercent / 100;
    if (packing.contains(Packing.SIZE)) {
      poolBytes = Math.max(poolBytes / MIN_POOL_DIVISOR, poolBytes - 2 * inputBytes);
    }
    return new StageSizing(
        new ClusterCapacity(capacity.workerCount(), capacity.coreCount(), poolBytes), maxTaskBytes);
  }

  /** A task's output can be freed or trimmed only when the task has ended. */
  public long getMaxTaskOutputBytes(ClusterCapacity capacity) {
    return packing.contains(Packing.SIZE)
        ? Math.max(
            MIN_TASK_OUTPUT_BYTES, capacity.poolBytes() / capacity.coreCount() / MIN_POOL_DIVISOR)
        : Long.MAX_VALUE;
  }
}
