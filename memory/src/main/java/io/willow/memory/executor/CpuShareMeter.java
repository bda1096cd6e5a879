package io.willow.memory.executor;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Measures for which part of their time on a core the tasks really had a processor. It is below 1
 * on a host with more cores in its workers than processors. A virtual thread has no CPU clock, so
 * all tasks get the ratio of the process. See journal/overloaded-hosts.md.
 */
final class CpuShareMeter {
  /** The process's CPU time advances in steps of 10 ms. */
  private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** Totals since the start. {@code cpuNanos} never grows faster than {@code runningNanos}. */
  record Sample(long runningNanos, long cpuNanos) {}

  private final LongSupplier runningClock;
  private final LongSupplier processCpuClock;
  private volatile Sample previous = new Sample(0, 0);
  private volatile Sample latest = previous;
  private long sampledAtNanos;
  private long processCpuNanos;

  /** {@code runningClock} returns the sum of all tasks' time in the state RUNNING. */
  CpuShareMeter(LongSupplier runningClock) {
    this(
        runningClock,
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class)::getProcessCpuTime);
  }

  CpuShareMeter(LongSupplier runningClock, LongSupplier processCpuClock) {
    this.runningClock = runningClock;
    this.processCpuClock = processCpuClock;
    processCpuNanos = processCpuClock.getAsLong();
  }

  /** Call regularly, from one thread. */
  void sampleIfDue(long nowNanos) {
    if (nowNanos - sampledAtNanos < INTERVAL_NANOS) {
      return;
    }
    sampledAtNanos = nowNanos;
    long usedNanos = processCpuClock.getAsLong() - processCpuNanos;
    processCpuNanos += usedNanos;
    long runningNanos = runningClock.getAsLong() - latest.runningNanos;
    previous = latest;
    latest =
        new Sample(
            previous.runningNanos + runningNanos,
            previous.cpuNanos + Math.min(usedNanos, runningNanos));
  }

  /** Returns the start of the last complete interval, so that even a short task has a share. */
  Sample getRecentSample() {
    return previous;
  }

  double getShareSince(Sample start) {
    Sample end = latest;
    long runningNanos = end.runningNanos - start.runningNanos;
    // Less running time than this is within the error of the CPU clock.
    return runningNanos < INTERVAL_NANOS / 2
        ? 1
        : (double) (end.cpuNanos - start.cpuNanos) / runningNanos;
  }
}
