package io.willow.coordinator.runtime;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * Moves large computations off the event loop. Small ones are not worth two thread handoffs.
 *
 * @param maxInlineSize the most elements that a computation may process on the loop
 */
public record Offloader(EventLoop loop, Executor executor, long maxInlineSize) {
  /** Unless the result is complete on return, {@code onDone} runs on the loop once it is. */
  public <T> CompletableFuture<T> compute(long size, Supplier<T> work, Runnable onDone) {
    if (size <= maxInlineSize) {
      return CompletableFuture.completedFuture(work.get());
    }
    CompletableFuture<T> result = CompletableFuture.supplyAsync(work, executor);
    var _ = result.whenComplete((_, _) -> loop.execute(onDone));
    return result;
  }
}
