package io.willow.scheduler;

import static io.willow.memory.MemoryCurve.PHASE_COUNT;

import io.willow.memory.Forecast;
import io.willow.memory.TaskDemand;

/**
 * The predicted use of one worker's cores, memory and disks. This coordinator's own tasks are
 * counted as they start and end. The worker's forecast, which is up to a heartbeat old, adds the
 * tasks of other coordinators and those that exceed their predictions.
 */
final class PredictedLoad {

  private final int coreCount;
  private final long poolBytes;
  private long cpuNanos;
  private long outputBytes;

  /** The integral of the peak memory of this coordinator's tasks over their CPU time. */
  private double byteNanos;

  private WorkerReport report = new WorkerReport(0, Forecast.IDLE, 0, 0);

  /** What the forecast contained beyond this coordinator's predictions. */
  private long excessCpuNanos;

  private long excessOutputBytes;

  /** The age of the forecast, measured by the work that has finished since. */
  private long forecastAgeNanos;

  PredictedLoad(int coreCount, long poolBytes) {
    this.coreCount = coreCount;
    this.poolBytes = poolBytes;
  }

  void addTask(TaskDemand demand) {
    addDemand(demand, 1);
  }

  void removeTask(TaskDemand demand) {
    addDemand(demand, -1);
    forecastAgeNanos += demand.cpuNanos() / coreCount;
  }

  private void addDemand(TaskDemand demand, int sign) {
    cpuNanos += sign * demand.cpuNanos();
    outputBytes += sign * demand.outputBytes();
    byteNanos += sign * (double) demand.cpuNanos() * demand.getPeakBytes();
  }

  void applyReport(WorkerReport newReport) {
    report = newReport;
    excessCpuNanos = Math.max(0, report.forecast().remainingCpuNanos() - cpuNanos);
    excessOutputBytes = Math.max(0, report.forecast().outputBytes() - outputBytes);
    forecastAgeNanos = 0;
  }

  /**
   * Returns when a task would finish here beside {@code taskCount} others, if reading its input
   * slows it by {@code readFactor}.
   */
  double predictFinishNanos(TaskDemand demand, double readFactor, int taskCount) {
    // Without predictions, only the task count measures the load, and it is not a heartbeat old.
    long workNanos =
        demand.equals(DemandPredictor.NO_PREDICTION)
            ? taskCount * demand.cpuNanos()
            : cpuNanos + excessCpuNanos;
    double queueNanos = (double) workNanos / coreCount;
    if (taskCount < coreCount) {
      // The task starts at once, so another task counts only while the two overlap. For random
      // durations with the means a and b, that is ab / (a + b).
      queueNanos /=
          1 + queueNanos * coreCount / Math.max(1, taskCount) / Math.max(1, demand.cpuNanos());
    }
    double demandBytes = predictCombinedPeak(demand, (long) queueNanos);
    double spillFraction = Math.max(0, 1 - poolBytes / Math.max(1, demandBytes));
    double computeNanos =
        queueNanos + demand.cpuNanos() * readFactor * (1 + demand.spillSlowdown() * spillFraction);
    double writtenBytes = demand.outputBytes() + spillFraction * demand.getPeakBytes();
    if (writtenBytes == 0 || report.diskBytesPerSecond() == 0) {
      return computeNanos;
    }
    double freeBytes = Math.max(0, poolBytes - report.retainedBytes() - demandBytes);
    double diskBytes = outputBytes + excessOutputBytes + writtenBytes - freeBytes;
    return Math.max(computeNanos, diskBytes * 1e9 / report.diskBytesPerSecond());
  }

  /**
   * Returns the highest memory demand on the worker while the task runs from {@code startNanos}.
   */
  private double predictCombinedPeak(TaskDemand demand, long startNanos) {
    // A task is as likely to be on one of the other cores as it is long.
    double neighborBytes =
        (coreCount - 1)
            * byteNanos
            / Math.max(cpuNanos + 1.0, (double) demand.cpuNanos() * coreCount);
    double peakBytes = 0;
    for (int phase = 0; phase < PHASE_COUNT; phase++) {
      long delayNanos = forecastAgeNanos + startNanos + demand.cpuNanos() * phase / PHASE_COUNT;
      double forecastBytes = (double) report.forecast().getMemoryBytesAfter(delayNanos);
      peakBytes =
          Math.max(
              peakBytes, demand.memory().getBytes(phase) + Math.max(neighborBytes, forecastBytes));
    }
    return peakBytes;
  }
}
