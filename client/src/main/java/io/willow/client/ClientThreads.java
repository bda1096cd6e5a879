package io.willow.client;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Runs blocking network calls, so that their caller can stop waiting for them. */
public final class ClientThreads {
  public static final ExecutorService EXECUTOR =
      Executors.newCachedThreadPool(
          action -> {
            Thread thread = new Thread(action, "willow-client");
            thread.setDaemon(true);
            return thread;
          });

  private ClientThreads() {}

  /** {@code timeoutSeconds} is 0 for no limit. */
  public static <T> T callWithTimeout(Callable<T> call, int timeoutSeconds) throws IOException {
    Future<T> result = EXECUTOR.submit(call);
    try {
      return timeoutSeconds > 0 ? result.get(timeoutSeconds, TimeUnit.SECONDS) : result.get();
    } catch (ExecutionException e) {
      throw unwrapFailure(e);
    } catch (TimeoutException e) {
      throw new IOException("no coordinator answered within " + timeoutSeconds + " s", e);
    } catch (InterruptedException e) {
      throw restoreInterrupt();
    } finally {
      result.cancel(true);
    }
  }

  /** Rethrows an unchecked cause of {@code failure}, and returns any other as an IOException. */
  static IOException unwrapFailure(ExecutionException failure) {
    if (failure.getCause() instanceof RuntimeException cause) {
      throw cause;
    }
    return failure.getCause() instanceof IOException cause ? cause : new IOException(failure);
  }

  static InterruptedIOException restoreInterrupt() {
    Thread.currentThread().interrupt();
    return new InterruptedIOException("interrupted while waiting for a coordinator");
  }
}
