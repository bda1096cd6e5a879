package io.willow.coordinator.state;

import io.willow.api.JobState;
import io.willow.columnar.Since;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The replicated record of a job: queued, then running under a sequence of drivers, then ended.
 *
 * @param execution non-null exactly while the job is running
 * @param startedAtMillis the admission time, or 0; it is also the value of {@code now()}
 * @param writes the locations outside the cluster that a committed job had locked for writing; null
 *     for other jobs, if they were too many, or if it ended below feature level 9
 */
public record Job(
    long id,
    String runId,
    JobSpec spec,
    @Nullable Execution execution,
    @Nullable JobOutcome outcome,
    long startedAtMillis,
    long endedAtMillis,
    @Since(9) @Nullable Writes writes) {
  /** A bare list would not do: an earlier level decodes it as empty, and cannot encode null. */
  public record Writes(List<String> locations) {}

  public Job(
      long id,
      String runId,
      JobSpec spec,
      @Nullable Execution execution,
      @Nullable JobOutcome outcome,
      long startedAtMillis,
      long endedAtMillis) {
    this(id, runId, spec, execution, outcome, startedAtMillis, endedAtMillis, null);
  }

  /**
   * The state of a running job that outlives its driver.
   *
   * @param epoch starts at 1 and grows with each new driver
   * @param sessionId the coordinator process that runs the driver
   * @param snapshot the version of each input and of the target when the job was admitted
   * @param planFingerprint identifies the plan and the input files that {@code layouts} refer to
   */
  public record Execution(
      long epoch,
      long sessionId,
      Map<String, Long> snapshot,
      long planFingerprint,
      Map<Integer, StageLayout> layouts,
      ExternalUse externalUse) {}

  public JobState getState() {
    if (outcome != null) {
      return outcome.state();
    }
    return execution == null ? JobState.QUEUED : JobState.RUNNING;
  }

  /** Returns the id of the job of the file's preceding statement, which must commit first, or 0. */
  public long getPredecessorId() {
    return spec.origin() instanceof JobSpec.Origin origin && origin.predecessorDistance() > 0
        ? id - origin.predecessorDistance()
        : 0;
  }

  public Job withSpec(JobSpec newSpec) {
    return new Job(id, runId, newSpec, execution, outcome, startedAtMillis, endedAtMillis, writes);
  }

  Job withExecution(Execution newExecution) {
    return new Job(id, runId, spec, newExecution, null, startedAtMillis, 0);
  }
}
