package io.willow.coordinator.membership;

/** The times of the first and the latest report that a host's run queue is long. */
record OverloadPeriod(long firstMillis, long lastMillis) {
  private static final long TTL_MILLIS = 30_000;
  private static final long MAX_BURST_MILLIS = 3_000;

  OverloadPeriod extendTo(OverloadPeriod later) {
    return new OverloadPeriod(firstMillis, later.lastMillis);
  }

  boolean isExpired(long nowMillis) {
    return nowMillis - lastMillis > TTL_MILLIS;
  }

  /** Any host has bursts, as when a run starts. See journal/fault-testing.md. */
  boolean isPastBurst(long nowMillis) {
    return lastMillis - firstMillis < MAX_BURST_MILLIS && nowMillis - lastMillis > MAX_BURST_MILLIS;
  }
}
