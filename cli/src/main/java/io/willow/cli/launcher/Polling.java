package io.willow.cli.launcher;

import java.io.IOException;
import java.time.Duration;

/** Waits for a condition of another process. */
final class Polling {
  private static final int INTERVAL_MILLIS = 50;

  interface Condition {
    boolean isMet() throws IOException;
  }

  private Polling() {}

  /** Returns whether {@code condition} was met within {@code timeout}. */
  static boolean waitUntil(Duration timeout, Condition condition)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    while (!condition.isMet()) {
      if (System.nanoTime() - startNanos > timeout.toNanos()) {
        return false;
      }
      Thread.sleep(INTERVAL_MILLIS);
    }
    return true;
  }
}
