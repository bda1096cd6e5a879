package io.willow.scheduler;

/**
 * An operator's overrides of {@link StageSizing}.
 *
 * @param maxTaskBytes the most input of any task
 * @param poolPercent the part of the real pool for which reducers are sized
 */
public record SizingOptions(long maxTaskBytes, long poolPercent) {
  public static final SizingOptions DEFAULT = new SizingOptions(Long.MAX_VALUE, 100);

  public StageSizing createSizing(ClusterCapacity capacity) {
    return new StageSizing(
        new ClusterCapacity(
            capacity.workerCount(), capacity.coreCount(), capacity.poolBytes() * poolPercent / 100),
        maxTaskBytes);
  }
}
