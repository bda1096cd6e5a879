package io.willow.worker.task;

import io.willow.memory.TaskStatistics;
import io.willow.rpc.control.Forecast;
import io.willow.rpc.control.TaskResources;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;

/** Predicts a worker's memory demand by running its tasks, oldest first, on simulated cores. */
final class Forecaster {
  private static final int STEP_COUNT = 16;

  /** What one unfinished task is predicted to need from now on. */
  record Demand(long age, long remainingCpuNanos, long peakBytes) {
    static Demand of(TaskResources resources, TaskStatistics statistics) {
      // A task that has outrun its prediction is expected to need a quarter of its time again.
      long remainingNanos =
          Math.max(
              resources.predictedCpuNanos() - statistics.cpuNanos(), statistics.cpuNanos() / 4 + 1);
      return new Demand(
          resources.age(),
          remainingNanos,
          Math.max(resources.predictedPeakBytes(), statistics.grantedBytes()));
    }
  }

  private Forecaster() {}

  static Forecast computeForecast(List<Demand> demands, int cores) {
    if (demands.isEmpty()) {
      return Forecast.IDLE;
    }
    List<Demand> ordered = demands.stream().sorted(Comparator.comparingLong(Demand::age)).toList();
    PriorityQueue<Long> coreFreeNanos = new PriorityQueue<>(Collections.nCopies(cores, 0L));
    long[] startNanos = new long[ordered.size()];
    long totalCpuNanos = 0;
    for (int index = 0; index < startNanos.length; index++) {
      startNanos[index] = coreFreeNanos.remove();
      coreFreeNanos.add(startNanos[index] + ordered.get(index).remainingCpuNanos);
      totalCpuNanos += ordered.get(index).remainingCpuNanos;
    }
    long stepNanos = Math.ceilDiv(Collections.max(coreFreeNanos), STEP_COUNT);
    long[] memoryBytes = new long[STEP_COUNT];
    for (int index = 0; index < startNanos.length; index++) {
      addDemand(ordered.get(index), startNanos[index], stepNanos, memoryBytes);
    }
    return new Forecast(totalCpuNanos, stepNanos, memoryBytes);
  }

  /** Adds a task's peak to each step, weighted by the part of the step in which it runs. */
  private static void addDemand(
      Demand demand, long startNanos, long stepNanos, long[] memoryBytes) {
    long endNanos = startNanos + demand.remainingCpuNanos;
    for (int step = (int) (startNanos / stepNanos); step * stepNanos < endNanos; step++) {
      long overlapNanos =
          Math.min(endNanos, (step + 1) * stepNanos) - Math.max(startNanos, step * stepNanos);
      memoryBytes[step] += Math.round((double) demand.peakBytes * overlapNanos / stepNanos);
    }
  }
}
