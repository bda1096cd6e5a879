package io.willow.coordinator.service;

import io.willow.coordinator.runtime.ThreadEventLoop;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Lets requests share a report on many jobs, so that its cost does not grow with the clients. It is
 * kept for a time in proportion to its jobs, and a report on few jobs is always new. Thread-safe.
 */
final class SharedResults<K, V> {
  private static final int REPORTED_JOBS_PER_MILLISECOND = 4;

  private final ConcurrentMap<K, CompletableFuture<V>> results = new ConcurrentHashMap<>();
  private final int minSharedJobCount;

  SharedResults(int minSharedJobCount) {
    this.minSharedJobCount = minSharedJobCount;
  }

  V getResult(K key, int jobCount, Supplier<V> loader) {
    if (jobCount < minSharedJobCount) {
      return loader.get();
    }
    CompletableFuture<V> result = new CompletableFuture<>();
    if (results.putIfAbsent(key, result) instanceof CompletableFuture<V> shared) {
      return ThreadEventLoop.joinUnwrapped(shared);
    }
    try {
      V value = loader.get();
      result.complete(value);
      CompletableFuture.delayedExecutor(
              jobCount / REPORTED_JOBS_PER_MILLISECOND, TimeUnit.MILLISECONDS, Runnable::run)
          .execute(() -> results.remove(key));
      return value;
    } catch (RuntimeException | Error e) {
      results.remove(key);
      result.completeExceptionally(e);
      throw e;
    }
  }
}
