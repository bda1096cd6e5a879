package io.willow.coordinator.membership;

/**
 * An adaptive timeout for one worker. An overloaded worker answers late before it answers very
 * late, so the timeout follows the longest recent gap between its messages.
 */
final class HeartbeatMonitor {
  static final long MAX_TIMEOUT_MILLIS = 15_000;
  static final long MIN_TIMEOUT_MILLIS = 2_500;
  private static final long LATE_GAP_MILLIS = 1_400;
  private static final double GAP_MULTIPLIER = 2.5;
  private static final double GAP_DECAY_MILLIS = 30_000;

  private long lastMessageMillis;
  private double longestGapMillis;

  HeartbeatMonitor(long nowMillis) {
    lastMessageMillis = nowMillis;
  }

  void recordMessage(long nowMillis) {
    double gapMillis = (double) Math.max(0, getSilenceMillis(nowMillis));
    longestGapMillis =
        Math.max(
            Math.min(gapMillis, MAX_TIMEOUT_MILLIS / GAP_MULTIPLIER),
            longestGapMillis * Math.exp(-gapMillis / GAP_DECAY_MILLIS));
    restartTimeout(nowMillis);
  }

  /** Excludes the announced delay of the next heartbeat from the silence. */
  void expectDelay(long nowMillis, long delayMillis) {
    lastMessageMillis = nowMillis + delayMillis;
  }

  /** Keeps the rest of an announced delay, because other messages do not advance the heartbeat. */
  void restartTimeout(long nowMillis) {
    lastMessageMillis = Math.max(lastMessageMillis, nowMillis);
  }

  long getSilenceMillis(long nowMillis) {
    return nowMillis - lastMessageMillis;
  }

  /** Returns whether the worker was recently late and then answered, as a dead one never does. */
  boolean wasRecentlyLate() {
    return longestGapMillis > LATE_GAP_MILLIS;
  }

  boolean isOverdue(long nowMillis) {
    return getSilenceMillis(nowMillis)
        > Math.max(MIN_TIMEOUT_MILLIS, (long) (GAP_MULTIPLIER * longestGapMillis));
  }
}
