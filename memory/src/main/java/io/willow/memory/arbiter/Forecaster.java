package io.willow.memory.arbiter;

import static io.willow.memory.MemoryCurve.PHASE_COUNT;

import io.willow.memory.Forecast;
import io.willow.memory.MemoryCurve;
import io.willow.memory.TaskDemand;
import io.willow.memory.TaskState;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.LongSupplier;

/**
 * Predicts the memory of a worker's tasks over time from their {@link TaskDemand}s. It corrects
 * them with each task's own progress, and with the bias that finished tasks have shown.
 */
final class Forecaster {
  private static final int STEP_COUNT = 16;
  private static final double SAMPLE_WEIGHT = 1.0 / 16;

  /** Leaves a margin for error before the waiting request is refused. */
  private static final long MAX_RELEASE_DELAY_NANOS = ArbiterSettings.GRANT_TIMEOUT_NANOS * 2 / 3;

  /** With a slow disk, a task that may just fit is worth running alone. */
  private static final double SLOW_DISK_FIT_FACTOR = 1.5;

  private final ArbiterSettings settings;
  private final LongSupplier budgetBytes;

  /** Geometric moving averages of observed over predicted demand. */
  private double cpuBias = 1;

  private double memoryBias = 1;
  private boolean hasSlowDisks;

  Forecaster(ArbiterSettings settings, LongSupplier budgetBytes) {
    this.settings = settings;
    this.budgetBytes = budgetBytes;
  }

  void setSlowDisks(boolean hasSlowDisks) {
    this.hasSlowDisks = hasSlowDisks;
  }

  void observeFinishedTask(ScheduledTask task, long nowNanos) {
    TaskDemand demand = task.spec.demand();
    long cpuNanos = task.getNanosIn(TaskState.RUNNING, nowNanos);
    if (cpuNanos == 0 || demand.cpuNanos() == 0 || demand.getPeakBytes() == 0) {
      return;
    }
    cpuBias = updateBias(cpuBias, (double) cpuNanos / demand.cpuNanos());
    double ratio = (1.0 + task.minimumBytes + task.peakRequestedBytes) / demand.getPeakBytes();
    // The peak of a task that was short of memory is only a lower bound on its need.
    if (!task.wasShort || ratio > memoryBias) {
      memoryBias = updateBias(memoryBias, ratio);
    }
  }

  private static double updateBias(double bias, double ratio) {
    return bias * Math.pow(ratio / bias, SAMPLE_WEIGHT);
  }

  /** A task that has outrun its prediction is expected to need a quarter of its time again. */
  long predictRemainingNanos(ScheduledTask task, long nowNanos) {
    long usedNanos = task.getNanosIn(TaskState.RUNNING, nowNanos);
    return Math.max(
        (long) (task.spec.demand().cpuNanos() * cpuBias) - usedNanos, usedNanos / 4 + 1);
  }

  /** Returns the memory that {@code task} needs after {@code delayNanos} more on a core. */
  long predictBytes(ScheduledTask task, long delayNanos, long nowNanos) {
    long usedNanos = task.getNanosIn(TaskState.RUNNING, nowNanos);
    long totalNanos = usedNanos + predictRemainingNanos(task, nowNanos);
    if (usedNanos + delayNanos >= totalNanos) {
      return 0;
    }
    MemoryCurve curve = task.spec.demand().memory();
    long currentBytes = (long) (curve.getBytes(usedNanos * PHASE_COUNT / totalNanos) * memoryBias);
    long laterBytes =
        (long) (curve.getBytes((usedNanos + delayNanos) * PHASE_COUNT / totalNanos) * memoryBias);
    // What a task holds beyond its curve, it is expected to keep.
    long excessBytes = Math.max(0, task.minimumBytes + task.revocableBytes - currentBytes);
    return Math.max(task.minimumBytes, laterBytes + excessBytes);
  }

  /** Returns the most that {@code task} is predicted to need, or holds. */
  long predictPeakBytes(ScheduledTask task) {
    return limitIfSpilling(
        task,
        Math.max(
            task.minimumBytes + task.revocableBytes,
            (long) (task.spec.predictedPeakBytes() * memoryBias)));
  }

  /**
   * A task that spills in any case, such as that of a hot key, counts with only what requests of
   * its neighbors cannot revoke. Any further shortage falls on them.
   */
  private long limitIfSpilling(ScheduledTask task, long bytes) {
    double peakBytes = task.spec.predictedPeakBytes() * memoryBias;
    if (hasSlowDisks
        ? peakBytes <= SLOW_DISK_FIT_FACTOR * budgetBytes.getAsLong()
        : !task.wasShort && peakBytes <= budgetBytes.getAsLong()) {
      return bytes;
    }
    long shareBytes =
        Math.max(budgetBytes.getAsLong() / settings.cores(), settings.usefulShareBytes());
    return Math.min(
        bytes, Math.max(task.minimumBytes, PressurePolicy.SHRINK_HYSTERESIS * shareBytes));
  }

  /** Bounds the growth of tasks whose predicted peaks sum to {@code peakBytes}. */
  long predictMaxGrowthBytes(long peakBytes) {
    return (long) (peakBytes * memoryBias);
  }

  /** Returns the most that {@code task} and {@code neighbors} need together if it starts now. */
  long predictCombinedPeak(ScheduledTask task, Collection<ScheduledTask> neighbors, long nowNanos) {
    long taskNanos = predictRemainingNanos(task, nowNanos);
    long peakBytes = 0;
    for (int phase = 0; phase < PHASE_COUNT; phase++) {
      long delayNanos = taskNanos * (2L * phase + 1) / (2 * PHASE_COUNT);
      long bytes = limitIfSpilling(task, predictBytes(task, delayNanos, nowNanos));
      for (ScheduledTask neighbor : neighbors) {
        bytes += limitIfSpilling(neighbor, predictBytes(neighbor, delayNanos, nowNanos));
      }
      peakBytes = Math.max(peakBytes, bytes);
    }
    return peakBytes;
  }

  /**
   * Returns the memory of the tasks that finish in less time than spilling costs {@code requester}.
   */
  long predictTimelyReleases(
      ScheduledTask requester, Collection<ScheduledTask> tasks, long nowNanos) {
    TaskDemand demand = requester.spec.demand();
    double horizonNanos =
        Math.min(MAX_RELEASE_DELAY_NANOS, demand.cpuNanos() * cpuBias * demand.spillSlowdown());
    long bytes = 0;
    for (ScheduledTask task : tasks) {
      boolean isProgressing = !task.equals(requester) && !task.paused && !task.hasPendingRequest();
      if (isProgressing && predictRemainingNanos(task, nowNanos) <= horizonNanos) {
        bytes += task.minimumBytes + task.revocableBytes;
      }
    }
    return bytes;
  }

  /** Runs {@code tasks} in list order on {@code cores} simulated cores. */
  Forecast computeForecast(List<ScheduledTask> tasks, int cores, long nowNanos) {
    if (tasks.isEmpty()) {
      return Forecast.IDLE;
    }
    PriorityQueue<Long> coreFreeNanos =
        new PriorityQueue<>(Collections.nCopies(Math.min(cores, tasks.size()), 0L));
    long[] startNanos = new long[tasks.size()];
    long cpuNanos = 0;
    double outputBytes = 0;
    for (int index = 0; index < startNanos.length; index++) {
      ScheduledTask task = tasks.get(index);
      long remainingNanos = predictRemainingNanos(task, nowNanos);
      startNanos[index] = coreFreeNanos.remove();
      coreFreeNanos.add(startNanos[index] + remainingNanos);
      cpuNanos += remainingNanos;
      outputBytes +=
          memoryBias
              * task.spec.demand().outputBytes()
              * remainingNanos
              / (remainingNanos + task.getNanosIn(TaskState.RUNNING, nowNanos));
    }
    long stepNanos = Math.ceilDiv(Collections.max(coreFreeNanos), STEP_COUNT);
    long[] memoryBytes = new long[STEP_COUNT];
    for (int index = 0; index < startNanos.length; index++) {
      for (int step = (int) Math.ceilDiv(startNanos[index], stepNanos); step < STEP_COUNT; step++) {
        memoryBytes[step] +=
            predictBytes(tasks.get(index), step * stepNanos - startNanos[index], nowNanos);
      }
    }
    return new Forecast(cpuNanos, stepNanos, memoryBytes, (long) outputBytes);
  }
}
