package io.willow.memory.pool;

/**
 * Orders the resident frames that no pin and no I/O operation uses. Cached data is evicted first,
 * then frames that have a disk copy. Recently pinned, prefetched and read-ahead frames are
 * protected: they are evicted only as a last resort. Guarded by the pool's lock.
 */
final class EvictionQueues {
  /** A prefetched page that nobody pins for this long loses its protection. */
  private static final long PREFETCH_TIMEOUT_NANOS = 500_000_000;

  /** A page that was read ahead waits for the readers of all earlier partitions in its range. */
  private static final long READ_AHEAD_TIMEOUT_NANOS = 60_000_000_000L;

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
  private final FrameQueue readAheadFrames = new FrameQueue();

  /** Clean frames that were pinned lately, such as the current page of each run in a merge. */
  private final FrameQueue recentFrames = new FrameQueue();

  /** {@code maxProtectedBytes} limits the recent and the prefetched frames separately. */
  EvictionQueues(long maxProtectedBytes) {
    this.maxProtectedBytes = maxProtectedBytes;
  }

  void addFrame(Frame frame, LastUse lastUse) {
    selectQueue(frame, lastUse).addLast(frame);
  }

  private FrameQueue selectQueue(Frame frame, LastUse lastUse) {
    PoolPage page = frame.page;
    if (page.discardable) {
      return discardableFrames;
    }
    if (!page.isOnDisk()) {
      return dirtyFrames;
    }
    return switch (lastUse) {
      case PIN -> recentFrames;
      case READ -> frame.isReadAhead ? readAheadFrames : prefetchedFrames;
      case WRITE -> cleanFrames;
    };
  }

  /** Returns the frames that need a write, least recently unpinned first. */
  FrameQueue getDirtyFrames() {
    return dirtyFrames;
  }

  FrameQueue getDiscardableFrames() {
    return discardableFrames;
  }

  /** Returns the size of the frames that are neither dirty nor protected. */
  long getEvictableBytes() {
    return discardableFrames.getTotalBytes() + cleanFrames.getTotalBytes();
  }

  Frame getFirstEvictableFrame() {
    return (discardableFrames.isEmpty() ? cleanFrames : discardableFrames).getFirst();
  }

  boolean hasProtectedFrames() {
    return !recentFrames.isEmpty() || !prefetchedFrames.isEmpty() || !readAheadFrames.isEmpty();
  }

  Frame getFirstProtectedFrame() {
    if (!recentFrames.isEmpty()) {
      return recentFrames.getFirst();
    }
    return (readAheadFrames.isEmpty() ? prefetchedFrames : readAheadFrames).getFirst();
  }

  /** Returns the size of the frames whose content is still needed, which excludes cached data. */
  long getRetainedBytes() {
    return cleanFrames.getTotalBytes()
        + dirtyFrames.getTotalBytes()
        + recentFrames.getTotalBytes()
        + prefetchedFrames.getTotalBytes()
        + readAheadFrames.getTotalBytes();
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

  /**
   * Makes a dirty frame the next to be written, and a recently pinned one the next to be evicted.
   */
  void moveToFront(Frame frame) {
    if (dirtyFrames.equals(frame.queue) || recentFrames.equals(frame.queue)) {
      FrameQueue target = dirtyFrames.equals(frame.queue) ? dirtyFrames : cleanFrames;
      frame.leaveQueue();
      target.addFirst(frame);
    }
  }

  long getReadAheadBytes() {
    return readAheadFrames.getTotalBytes();
  }

  /** Keeps a resident frame of a read-ahead range, or delays its write if it is dirty. */
  void protectReadAheadFrame(Frame frame, long nowNanos) {
    if (cleanFrames.equals(frame.queue)) {
      frame.prefetchNanos = nowNanos;
      frame.moveTo(readAheadFrames);
    } else if (dirtyFrames.equals(frame.queue)) {
      frame.moveTo(dirtyFrames);
    }
  }

  void expirePrefetches(long nowNanos) {
    expireFrames(prefetchedFrames, nowNanos - PREFETCH_TIMEOUT_NANOS);
    expireFrames(readAheadFrames, nowNanos - READ_AHEAD_TIMEOUT_NANOS);
  }

  private void expireFrames(FrameQueue frames, long limitNanos) {
    while (!frames.isEmpty() && frames.getFirst().prefetchNanos - limitNanos < 0) {
      frames.getFirst().moveTo(cleanFrames);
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
