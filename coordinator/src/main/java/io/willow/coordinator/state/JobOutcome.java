package io.willow.coordinator.state;

import io.willow.api.JobState;
import io.willow.columnar.ErrorCode;
import org.jspecify.annotations.Nullable;

/** How a job ended. The counters are those of its last driver. */
public record JobOutcome(
    JobState state, @Nullable ErrorCode errorCode, @Nullable String error, Counters counters) {
  /** {@code taskRetryCount} counts the attempts that replace a failed one or lost output. */
  public record Counters(
      long startedTaskCount, long taskRetryCount, long speculativeTaskCount, long spilledBytes) {
    public static final Counters ZERO = new Counters(0, 0, 0, 0);
  }

  static JobOutcome ofError(JobState state, String error) {
    return new JobOutcome(state, null, error, Counters.ZERO);
  }
}
