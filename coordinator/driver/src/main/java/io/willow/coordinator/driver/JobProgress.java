package io.willow.coordinator.driver;

import io.willow.api.StageStatus;
import io.willow.coordinator.state.JobOutcome;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A driver's volatile knowledge of its job. Both lists and the statement are empty unless stages
 * were requested.
 *
 * @param fraction the completed fraction of the job's predicted CPU time
 * @param remainingPathSeconds the predicted time to its end if it had all the cores that it can use
 * @param busyWorkerIds the workers that have unfinished attempts
 */
public record JobProgress(
    long jobId,
    double fraction,
    double remainingPathSeconds,
    JobOutcome.Counters counters,
    @Nullable String waitReason,
    List<StageStatus> stages,
    List<String> busyWorkerIds,
    String statement) {
  /** Adds to the counters what {@code liveStages} have used beyond {@link #stages}. */
  public JobProgress addRunningUsage(List<StageStatus> liveStages) {
    double cpuSeconds =
        liveStages.stream().mapToDouble(StageStatus::cpuSeconds).sum()
            - stages.stream().mapToDouble(StageStatus::cpuSeconds).sum();
    long spilledBytes =
        liveStages.stream().mapToLong(StageStatus::spilledBytes).sum()
            - stages.stream().mapToLong(StageStatus::spilledBytes).sum();
    return new JobProgress(
        jobId,
        fraction,
        remainingPathSeconds,
        new JobOutcome.Counters(
            counters.startedTaskCount(),
            counters.taskRetryCount(),
            counters.speculativeTaskCount(),
            counters.spilledBytes() + spilledBytes,
            counters.shrinkCount(),
            counters.pauseCount(),
            counters.cpuNanos() + (long) (cpuSeconds * 1e9),
            counters.criticalPathNanos()),
        waitReason,
        liveStages,
        busyWorkerIds,
        statement);
  }
}
