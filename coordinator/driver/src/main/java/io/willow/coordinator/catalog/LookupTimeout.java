package io.willow.coordinator.catalog;

import io.willow.coordinator.runtime.ThreadEventLoop;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Ends the wait for a catalog that a statement does not use, once no lookup in it has ended for the
 * duration of the timeout. Thread-safe.
 */
final class LookupTimeout {
  private final Duration timeout;
  private final AtomicLong progressCount = new AtomicLong();

  /** The value of {@link #progressCount} at the latest timeout. */
  private volatile long stalledCount = -1;

  LookupTimeout(Duration timeout) {
    this.timeout = timeout;
  }

  /**
   * Returns null after a timeout, and at once until there is progress. The lookup keeps running.
   */
  <T> @Nullable T tryLookup(Supplier<T> lookup) {
    if (progressCount.get() == stalledCount) {
      return null;
    }
    CompletableFuture<T> running =
        CompletableFuture.supplyAsync(lookup, Thread::startVirtualThread)
            .whenComplete((_, _) -> progressCount.incrementAndGet());
    while (true) {
      long count = progressCount.get();
      T result =
          ThreadEventLoop.joinUnwrapped(
              running.copy().completeOnTimeout(null, timeout.toMillis(), TimeUnit.MILLISECONDS));
      if (result != null) {
        return result;
      }
      if (progressCount.get() == count) {
        stalledCount = count;
        return null;
      }
    }
  }
}
