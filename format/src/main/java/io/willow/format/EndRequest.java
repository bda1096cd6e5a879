package io.willow.format;

import java.util.concurrent.TimeUnit;

/** Asks the runs of one attempt to end early. Thread-safe. */
public final class EndRequest {
  /** An idle core may not stay idle for longer. */
  private static final long VALID_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Earlier, a slow rate may only show that the code is not compiled yet. */
  private static final long MIN_MEASURED_NANOS = TimeUnit.MILLISECONDS.toNanos(80);

  private static final int MIN_MEASURED_STEP_COUNT = 3;

  private volatile boolean isUnconditional;
  private volatile long minRemainingNanos;
  private volatile long expiryNanos = System.nanoTime();

  /**
   * Ends the run after one of its next steps if the rest takes {@code newMinRemainingNanos} more
   * than its continuation repeats. With 0 it ends in any case, unless that discards its output.
   */
  public void requestEnd(long newMinRemainingNanos) {
    if (newMinRemainingNanos == 0) {
      isUnconditional = true;
    } else {
      expiryNanos = System.nanoTime() + VALID_NANOS;
      minRemainingNanos = newMinRemainingNanos;
    }
  }

  boolean isUnconditional() {
    return isUnconditional;
  }

  /** Returns whether a conditional request is valid, and {@code timer} can predict the rest. */
  public boolean appliesTo(StepTimer timer) {
    return minRemainingNanos > 0
        && timer.getTotalNanos() > MIN_MEASURED_NANOS
        && timer.getStepCount() >= MIN_MEASURED_STEP_COUNT
        && expiryNanos - System.nanoTime() > 0;
  }

  public long getMinRemainingNanos() {
    return minRemainingNanos;
  }
}
