package io.willow.coordinator.catalog;

import io.willow.spi.ExternalCatalog;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Finds out whether the default catalog has the name of one of Willow's own tables. The jobs on
 * that table need nothing else from the catalog, so they do not wait for one that is down.
 * Thread-safe.
 */
final class DefaultCatalogProbe {
  private static final long TIMEOUT_SECONDS = 3;

  /** The lookups that have exceeded the timeout and are still running. */
  private final AtomicInteger overdueCount = new AtomicInteger();

  /** Returns false if {@code catalog} fails, or this or an earlier lookup is overdue. */
  boolean hasEntry(ExternalCatalog catalog, String name) {
    if (overdueCount.get() > 0) {
      return false;
    }
    CompletableFuture<Boolean> lookup =
        CompletableFuture.supplyAsync(
            () -> catalog.hasUnloadedEntry(name), Thread::startVirtualThread);
    try {
      if (lookup.copy().completeOnTimeout(null, TIMEOUT_SECONDS, TimeUnit.SECONDS).join()
          instanceof Boolean exists) {
        return exists;
      }
    } catch (CompletionException e) {
      if (e.getCause() instanceof UncheckedIOException) {
        return false;
      }
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
    overdueCount.incrementAndGet();
    var _ = lookup.whenComplete((_, _) -> overdueCount.decrementAndGet());
    return false;
  }
}
