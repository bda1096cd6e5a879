package io.willow.memory.pool;

/**
 * Orders the resident frames that no pin and no I/O operation uses. Cached data is evicted first,
 * then frames that have a disk copy. Recently pinned and prefetched frames are protected: they are
 * evicted only as a last resort. Guarded by the pool's lock.
 */
final class EvictionQueues {
  /** A prefetched page that nobody pins for this long loses its protection. */
  private static final long PREFETCH_TIMEOUT_NANOS = 500_000_000;

  /** The operation that used a frame last. */
  enum LastUse {
    PIN,
    READ,
    WRITE
  }

  private final long maxProtectedBytes;
  private final FrameQueue discardableFrames = new FrameQueue();
  private final FrameQueue cleanFrames = new FrameQueue();
  private final FrameQueue dirtyFrames = new FrameQueue();
  private final FrameQueue prefetchedFrames = new FrameQueue();

  /** Clean frames that were pinned lately, such as the current page of each run in a merge. */
  private final FrameQueue recentFrames = new FrameQueue();

  /** {@code maxProtectedBytes} limits the recent and the prefetched frames separately. */
  EvictionQueues(long maxProtectedBytes) {
    this.maxProtectedBytes = maxProtectedBytes;
  }

  void addFrame(Frame frame, LastUse lastUse) {
    selectQueue(frame.page, lastUse).addLast(frame);
  }

  private FrameQueue selectQueue(PoolPage page, LastUse lastUse) {
    if (page.discardable) {
      return discardableFrames;
    }
    if (!page.isOnDisk()) {
      return dirtyFrames;
    }
    return switch (lastUse) {
      case PIN -> recentFrames;
      case READ -> prefetchedFrames;
      case WRITE -> cleanFrames;
    };
  }

  /** Returns the frames that need a write, least recently unpinned first. */
  FrameQueue getDirtyFrames() {
    return dirtyFrames;
  }

  /** Returns the size of the frames that are neither dirty nor protected. */
  long getEvictableBytes() {
    return discardableFrames.getTotalBytes() + cleanFrames.getTotalBytes();
  }

  Frame getFirstEvictableFrame() {
    return (discardableFrames.isEmpty() ? cleanFrames : discardableFrames).getFirst();
  }

  boolean hasProtectedFrames() {
    return !recentFrames.isEmpty() || !prefetchedFrames.isEmpty();
  }

  Frame getFirstProtectedFrame() {
    return (recentFrames.isEmpty() ? prefetchedFrames : recentFrames).getFirst();
  }

  /** Returns the size of the frames whose content is still needed, which excludes cached data. */
  long getRetainedBytes() {
    return cleanFrames.getTotalBytes()
        + dirtyFrames.getTotalBytes()
        + recentFrames.getTotalBytes()
        + prefetchedFrames.getTotalBytes();
  }

  int getCachedFrameCount() {
    return discardableFrames.getFrameCount();
  }

  boolean canPrefetch(long bytes) {
    return prefetchedFrames.getTotalBytes() + bytes <= maxProtectedBytes;
  }

  /** Treats a queued clean frame as prefetched, so that it is not evicted before its pin. */
  void protectFrame(Frame frame, long nowNanos) {
    if (cleanFrames.equals(frame.queue) || recentFrames.equals(frame.queue)) {
      frame.prefetchNanos = nowNanos;
      frame.moveTo(prefetchedFrames);
    }
  }

  void expirePrefetches(long nowNanos) {
    while (!prefetchedFrames.isEmpty()
        && nowNanos - prefetchedFrames.getFirst().prefetchNanos > PREFETCH_TIMEOUT_NANOS) {
      prefetchedFrames.getFirst().moveTo(cleanFrames);
    }
  }

  /** Until {@code shortfallBytes} more are evictable, recent frames get as much as dirty ones. */
  void ageRecentFrames(long shortfallBytes) {
    long retainedBytes =
        Math.min(
            maxProtectedBytes,
            Math.max(dirtyFrames.getTotalBytes(), recentFrames.getTotalBytes() - shortfallBytes));
    while (recentFrames.getTotalBytes() > retainedBytes) {
      recentFrames.getFirst().moveTo(cleanFrames);
    }
  }
}
