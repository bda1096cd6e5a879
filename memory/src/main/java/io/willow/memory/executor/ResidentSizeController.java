package io.willow.memory.executor;

import io.willow.memory.ProcessLimit;

/**
 * Computes the pool size that the JVM's overhead leaves. The size falls at once and rises slowly,
 * because each change costs page faults. A state machine without threads or a clock.
 */
final class ResidentSizeController {
  private static final long STEP_BYTES = 2 << 20;
  private static final long GROWTH_DELAY_NANOS = 1_000_000_000;

  private final ProcessLimit limit;
  private final long maxPoolBytes;
  private long poolBytes;
  private long windowStartNanos;
  private long windowLowestBytes;

  ResidentSizeController(ProcessLimit limit, long maxPoolBytes, long nowNanos) {
    this.limit = limit;
    this.maxPoolBytes = maxPoolBytes;
    this.poolBytes = maxPoolBytes;
    this.windowStartNanos = nowNanos;
    this.windowLowestBytes = maxPoolBytes;
  }

  /** Returns the pool size, given that {@code overheadBytes} outside the pool are resident. */
  long updatePoolBytes(long overheadBytes, long nowNanos) {
    long availableBytes = (limit.limitBytes() - limit.slackBytes() - overheadBytes) & -STEP_BYTES;
    windowLowestBytes = Math.clamp(availableBytes, 0, windowLowestBytes);
    if (windowLowestBytes < poolBytes || nowNanos - windowStartNanos >= GROWTH_DELAY_NANOS) {
      poolBytes = windowLowestBytes;
      windowStartNanos = nowNanos;
      windowLowestBytes = maxPoolBytes;
    }
    return poolBytes;
  }
}
