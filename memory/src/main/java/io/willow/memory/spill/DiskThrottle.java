package io.willow.memory.spill;

import java.util.Comparator;
import java.util.List;

/**
 * Models a disk with one head, for benchmarks. An operation takes its transfer time, plus a seek
 * unless it continues the previous one in the same direction. It counts reads even without limits.
 * Thread-safe.
 */
final class DiskThrottle {
  private static final long NANOS_PER_SECOND = 1_000_000_000;

  private final long bytesPerSecond;
  private final long seekNanos;

  private long busyUntilNanos;
  private long headOffset = -1;
  private boolean isReading;
  private long readCount;

  /** A rate of 0 means no limit. */
  DiskThrottle(long bytesPerSecond, long operationsPerSecond, long nowNanos) {
    this.bytesPerSecond = bytesPerSecond;
    seekNanos = operationsPerSecond == 0 ? 0 : NANOS_PER_SECOND / operationsPerSecond;
    busyUntilNanos = nowNanos;
  }

  /** Returns when a write that is submitted at {@code nowNanos} ends. */
  synchronized long scheduleWrite(Extent extent, long nowNanos) {
    scheduleOperation(extent, false, nowNanos);
    return busyUntilNanos;
  }

  /** Returns when a batch of reads ends. Like a disk's queue, it serves them in offset order. */
  synchronized long scheduleReads(List<Extent> extents, long nowNanos) {
    extents.stream()
        .sorted(Comparator.comparingLong(Extent::offset))
        .forEachOrdered(extent -> scheduleOperation(extent, true, nowNanos));
    return busyUntilNanos;
  }

  private void scheduleOperation(Extent extent, boolean isRead, long nowNanos) {
    busyUntilNanos = Math.max(busyUntilNanos, nowNanos);
    if (extent.offset() != headOffset || isRead != isReading) {
      busyUntilNanos += seekNanos;
      readCount += isRead ? 1 : 0;
    }
    busyUntilNanos += bytesPerSecond == 0 ? 0 : extent.bytes() * NANOS_PER_SECOND / bytesPerSecond;
    headOffset = extent.offset() + extent.bytes();
    isReading = isRead;
  }

  /** Returns the number of reads that needed a seek. */
  synchronized long getReadCount() {
    return readCount;
  }
}
