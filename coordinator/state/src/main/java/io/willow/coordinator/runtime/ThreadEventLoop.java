package io.willow.coordinator.runtime;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** An {@link EventLoop} on one platform thread. All methods are thread-safe. */
public final class ThreadEventLoop implements EventLoop, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ThreadEventLoop.class);
  private static final long SLOW_ACTION_MILLIS = 50;
  private static final long ALARMING_ACTION_MILLIS = 500;

  private final ScheduledThreadPoolExecutor executor =
      new ScheduledThreadPoolExecutor(
          1,
          Thread.ofPlatform().name("event-loop").daemon().factory(),
          new ThreadPoolExecutor.DiscardPolicy());
  private final Consumer<Throwable> failureHandler;

  /** {@code failureHandler} receives any exception that an action does not handle. */
  public ThreadEventLoop(Consumer<Throwable> failureHandler) {
    this.failureHandler = failureHandler;
  }

  @Override
  public long getElapsedMillis() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }

  @Override
  public long getWallClockMillis() {
    return System.currentTimeMillis();
  }

  @Override
  public void execute(Runnable action) {
    schedule(0, action);
  }

  @Override
  public void schedule(long delayMillis, Runnable action) {
    var _ =
        executor.schedule(
            () -> {
              try {
                runAndTime(action);
              } catch (RuntimeException | Error e) {
                failureHandler.accept(e);
              }
            },
            delayMillis,
            TimeUnit.MILLISECONDS);
  }

  private void runAndTime(Runnable action) {
    long startMillis = getElapsedMillis();
    action.run();
    long millis = getElapsedMillis() - startMillis;
    if (millis >= SLOW_ACTION_MILLIS) {
      LOG.atLevel(millis >= ALARMING_ACTION_MILLIS ? Level.WARN : Level.INFO)
          .log("{} blocked the event loop for {} ms", action.getClass().getName(), millis);
    }
  }

  /** Runs {@code query} on the loop and returns its result or rethrows its exception. */
  public <T extends @Nullable Object> T call(Supplier<T> query) {
    return joinUnwrapped(CompletableFuture.supplyAsync(query, this).orTimeout(1, TimeUnit.MINUTES));
  }

  /** Waits for {@code future}, and rethrows an unchecked cause of failure as it is. */
  public static <T extends @Nullable Object> T joinUnwrapped(CompletableFuture<T> future) {
    try {
      return future.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }
}
