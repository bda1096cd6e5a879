package io.willow.coordinator.state;

import io.willow.api.JobState;
import io.willow.columnar.ErrorCode;
import org.jspecify.annotations.Nullable;

/** How a job ended. The counters are those of its last driver. */
public record JobOutcome(
    JobState state, @Nullable ErrorCode errorCode, @Nullable String error, Counters counters) {
  private static final int MAX_ERROR_LENGTH = 4_096;

  /**
   * What the job's tasks used.
   *
   * @param taskRetryCount the attempts that replace a failed one or lost output
   * @param criticalPathNanos the time that the job needs however many cores are free
   */
  public record Counters(
      long startedTaskCount,
      long taskRetryCount,
      long speculativeTaskCount,
      long spilledBytes,
      long shrinkCount,
      long pauseCount,
      long cpuNanos,
      long criticalPathNanos) {
    public static final Counters ZERO = new Counters(0, 0, 0, 0, 0, 0, 0, 0);
  }

  /** Returns whether it is certain that no commit of the job has taken effect, or ever will. */
  public boolean isUncommitted() {
    return state != JobState.COMMITTED && errorCode != ErrorCode.COMMIT_OUTCOME_UNKNOWN;
  }

  static JobOutcome ofError(JobState state, String error) {
    return new JobOutcome(state, null, error, Counters.ZERO);
  }

  /** An error can quote a value of any length, between its cause and its remedy. */
  JobOutcome shrinkError() {
    if (error == null || error.length() <= MAX_ERROR_LENGTH) {
      return this;
    }
    int partLength = MAX_ERROR_LENGTH / 2;
    String shortened =
        error.substring(0, partLength) + " ... " + error.substring(error.length() - partLength);
    return new JobOutcome(state, errorCode, shortened, counters);
  }
}
