package io.willow.memory.executor;

import io.willow.memory.arbiter.Account;
import java.util.concurrent.atomic.AtomicLong;

/** Records both latencies of each revocation of one account, once each. Thread-safe. */
final class RevocationTimer {
  private final ExecutorServices services;
  private final Account account;

  // The start times of the last revocations that were recorded.
  private final AtomicLong lastSeenStartNanos = new AtomicLong(-1);
  private final AtomicLong lastServedStartNanos = new AtomicLong(-1);

  RevocationTimer(ExecutorServices services, Account account) {
    this.services = services;
    this.account = account;
    // Otherwise the slowest revocations would be missing from the percentiles.
    account.setRevocationTimeoutListener(this::recordResponse);
  }

  void recordSafePoint() {
    recordOnce(lastSeenStartNanos, services.safePointLatency());
  }

  /** Records a release or a timeout, and returns whether it is the revocation's first. */
  boolean recordResponse() {
    recordSafePoint();
    return recordOnce(lastServedStartNanos, services.firstFreedLatency());
  }

  private boolean recordOnce(AtomicLong lastStartNanos, LatencyHistogram histogram) {
    long startNanos = account.getRevocationStartNanos();
    if (lastStartNanos.getAndSet(startNanos) == startNanos) {
      return false;
    }
    histogram.record(services.schedulerLock().getNowNanos() - startNanos);
    return true;
  }
}
