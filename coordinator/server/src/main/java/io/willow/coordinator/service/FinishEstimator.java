package io.willow.coordinator.service;

import io.willow.api.JobState;
import io.willow.api.JobStatus;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Estimates when a run ends: after its remaining work at the rate that the run has had so far, or
 * after its longest remaining chain of tasks, whichever is later. See journal/finish-estimate.md.
 */
final class FinishEstimator {
  /** Below this progress, a job's own measurements say too little about its size. */
  private static final double MIN_MEASURED_FRACTION = 0.02;

  /**
   * One job of the run.
   *
   * @param previous the same job on the previous night
   * @param remainingPathSeconds as its driver predicts it, or 0 if it has none yet
   * @param predecessorIndexes the earlier jobs for which it waits
   */
  record JobInput(
      JobStatus status,
      @Nullable JobStatus previous,
      double remainingPathSeconds,
      List<Integer> predecessorIndexes) {
    private @Nullable JobStatus findCommittedPrevious() {
      return previous != null && previous.state() == JobState.COMMITTED ? previous : null;
    }

    /** Returns the CPU time of the whole job, or NaN if nothing indicates it. */
    private double predictCpuSeconds() {
      JobStatus committed = findCommittedPrevious();
      if (status.state().isTerminal()) {
        return committed != null && status.state() == JobState.COMMITTED
            ? committed.cpuSeconds()
            : status.cpuSeconds();
      }
      if (committed != null) {
        return committed.cpuSeconds();
      }
      return status.cpuSeconds() > 0 && status.progress() >= MIN_MEASURED_FRACTION
          ? status.cpuSeconds() / status.progress()
          : Double.NaN;
    }

    /** A job that waits for its first task is assumed to be like the others of its run. */
    private boolean hasPredictableRemainder() {
      return !status.state().isTerminal()
          && (Double.isFinite(predictCpuSeconds())
              || (status.startedTaskCount() == 0 && predecessorIndexes.isEmpty()));
    }

    private double predictPathSeconds() {
      JobStatus committed = findCommittedPrevious();
      if (status.state().isTerminal()) {
        return 0;
      }
      return status.startedTaskCount() == 0 && committed != null
          ? committed.minimumSeconds()
          : remainingPathSeconds;
    }
  }

  private FinishEstimator() {}

  /** Returns null if nothing indicates the size of the jobs that remain. */
  static @Nullable Double estimateRemainingSeconds(List<JobInput> jobs, double elapsedSeconds) {
    if (jobs.stream().noneMatch(JobInput::hasPredictableRemainder)) {
      return null;
    }
    double meanCpuSeconds =
        jobs.stream()
            .mapToDouble(JobInput::predictCpuSeconds)
            .filter(Double::isFinite)
            .average()
            .orElse(0);
    double doneSeconds = 0;
    double remainingSeconds = 0;
    double[] pathSeconds = new double[jobs.size()];
    for (int index = 0; index < jobs.size(); index++) {
      JobInput job = jobs.get(index);
      double cpuSeconds = job.predictCpuSeconds();
      if (Double.isNaN(cpuSeconds)) {
        cpuSeconds = meanCpuSeconds;
      }
      doneSeconds += cpuSeconds * job.status.progress();
      remainingSeconds += cpuSeconds * (1 - job.status.progress());
      pathSeconds[index] =
          job.predictPathSeconds()
              + job.predecessorIndexes.stream()
                  .mapToDouble(predecessor -> pathSeconds[predecessor])
                  .max()
                  .orElse(0);
    }
    if (doneSeconds == 0) {
      return null;
    }
    return Math.max(
        elapsedSeconds * remainingSeconds / doneSeconds,
        Arrays.stream(pathSeconds).max().orElse(0));
  }
}
