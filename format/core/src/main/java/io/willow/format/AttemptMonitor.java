package io.willow.format;

import io.willow.memory.TaskStatistics;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Tells the runs of one attempt whether they are asked to end, and their work. Thread-safe. */
public final class AttemptMonitor {
  /** An idle core may not stay idle for longer. */
  private static final long VALID_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Earlier, a slow rate may only show that the code is not compiled yet. */
  private static final long MIN_MEASURED_NANOS = TimeUnit.MILLISECONDS.toNanos(80);

  private static final int MIN_MEASURED_STEP_COUNT = 3;

  private final Supplier<@Nullable TaskStatistics> statisticsSource;

  private final AtomicLong setupNanos = new AtomicLong();

  private volatile boolean isUnconditional;
  private volatile long minRemainingNanos;
  private volatile long expiryNanos = System.nanoTime();

  /** {@code statisticsSource} may take a lock, so it is called only to confirm a decision. */
  public AttemptMonitor(Supplier<@Nullable TaskStatistics> statisticsSource) {
    this.statisticsSource = statisticsSource;
  }

  /** Returns the monitor of a run that never ends early. */
  public static AttemptMonitor createIdle() {
    return new AttemptMonitor(() -> null);
  }

  /** Returns the run's time on a core. */
  public long getCpuNanos() {
    return statisticsSource.get() instanceof TaskStatistics statistics ? statistics.cpuNanos() : 0;
  }

  /** Returns the run's time on a core or waiting for I/O, which excludes queueing and pauses. */
  long getActiveNanos() {
    return statisticsSource.get() instanceof TaskStatistics statistics
        ? statistics.getActiveNanos()
        : 0;
  }

  /** Returns the ratio of {@link #getActiveNanos} to its part that did not wait for files. */
  double getFileWaitFactor() {
    return statisticsSource.get() instanceof TaskStatistics statistics
        ? (double) statistics.getActiveNanos()
            / Math.max(1, statistics.getActiveNanos() - statistics.diskWaitNanos())
        : 1;
  }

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

  /** Records time within a step that a continuation would repeat, such as a process's start. */
  public void addSetupNanos(long nanos) {
    setupNanos.addAndGet(nanos);
  }

  long getSetupNanos() {
    return setupNanos.get();
  }

  public boolean isUnconditional() {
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
