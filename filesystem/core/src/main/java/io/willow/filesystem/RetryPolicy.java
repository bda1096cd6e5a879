package io.willow.filesystem;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** Repeats the requests of a remote file system with exponential backoff. Thread-safe. */
public final class RetryPolicy {
  /** An endpoint that never answers is more likely a wrong setting than an outage. */
  private static final int MAX_ATTEMPTS_WITHOUT_REPLY = 6;

  private static final long INITIAL_BACKOFF_MILLIS = 100;
  private static final long MAX_BACKOFF_MILLIS = 10_000;

  /** A failure that a repetition would not change, and that the file system handles itself. */
  public static class FinalFailureException extends IOException {
    private static final long serialVersionUID = 1;

    public FinalFailureException(String message) {
      super(message);
    }
  }

  private final StoreContext context;
  private final String storeName;
  private final Duration timeout;

  /** {@code timeoutSetting} is the key of the time in seconds for which a request is repeated. */
  public RetryPolicy(StoreContext context, String storeName, String timeoutSetting) {
    this.context = context;
    this.storeName = storeName;
    timeout =
        Duration.ofSeconds(
            Long.parseLong(context.getConfiguration().getProperty(timeoutSetting, "600")));
  }

  public Duration getTimeout() {
    return timeout;
  }

  /** Repeats {@code attempt} after each other I/O error than {@link FinalFailureException}. */
  public <T extends @Nullable Object> T callWithRetries(
      String location, ConcurrentIo.Call<T> attempt) throws IOException {
    String request = "The " + storeName + " request for " + location;
    long startNanos = System.nanoTime();
    long backoffMillis = INITIAL_BACKOFF_MILLIS;
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        return attempt.call();
      } catch (FinalFailureException e) {
        throw e;
      } catch (IOException e) {
        if (System.nanoTime() - startNanos > timeout.toNanos()
            || (!context.isEndpointVerified() && attemptCount >= MAX_ATTEMPTS_WITHOUT_REPLY)) {
          throw new IOException(
              "%s failed %d times: %s".formatted(request, attemptCount, e.getMessage()), e);
        }
        if (attemptCount == MAX_ATTEMPTS_WITHOUT_REPLY) {
          System.getLogger(RetryPolicy.class.getName())
              .log(
                  System.Logger.Level.WARNING,
                  "%s failed %d times, and is retried for %d s: %s"
                      .formatted(request, attemptCount, timeout.toSeconds(), e.getMessage()));
        }
      }
      try {
        Thread.sleep(ThreadLocalRandom.current().nextLong(backoffMillis / 2, backoffMillis));
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException(request + " was interrupted");
      }
      backoffMillis = Math.min(MAX_BACKOFF_MILLIS, 2 * backoffMillis);
    }
  }
}
