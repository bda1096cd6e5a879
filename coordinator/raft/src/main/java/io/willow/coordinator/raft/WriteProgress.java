package io.willow.coordinator.raft;

/**
 * Detects a stored term or index that stays behind the one in memory. It counts checks, which are
 * {@link RaftNode#CHECK_INTERVAL} apart, so a pause of the process is no stall.
 */
final class WriteProgress {
  private long lastStoredValue;
  private long waitNanos;

  void recordCheck(long storedValue, long currentValue) {
    boolean isWaiting = storedValue == lastStoredValue && storedValue < currentValue;
    lastStoredValue = storedValue;
    waitNanos = isWaiting ? waitNanos + RaftNode.CHECK_INTERVAL.toNanos() : 0;
  }

  boolean isStalled() {
    return waitNanos >= FollowerProgress.STALL_TIMEOUT_NANOS;
  }
}
