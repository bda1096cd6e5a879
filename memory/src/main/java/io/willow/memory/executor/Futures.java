package io.willow.memory.executor;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** Waits for futures. */
public final class Futures {
  private Futures() {}

  /** Waits uninterruptibly, and throws a failure's own exception where it is unchecked. */
  public static <T extends @Nullable Object> T joinUnwrapped(CompletableFuture<T> future) {
    try {
      return future.join();
    } catch (CompletionException e) {
      switch (e.getCause()) {
        case RuntimeException cause -> throw cause;
        case Error cause -> throw cause;
        case IOException cause -> throw new UncheckedIOException(cause.getMessage(), cause);
        case null, default -> throw e;
      }
    }
  }
}
