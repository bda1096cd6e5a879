package io.willow.coordinator.state;

import java.util.stream.LongStream;

/** A submitted run. Its jobs have consecutive ids. {@code endedAtMillis} is its last job's end. */
public record Run(
    RunSpec spec,
    long firstJobId,
    int jobCount,
    int unfinishedJobCount,
    long submittedAtMillis,
    long endedAtMillis) {
  public boolean isFinished() {
    return unfinishedJobCount == 0;
  }

  public LongStream getJobIds() {
    return LongStream.range(firstJobId, firstJobId + jobCount);
  }

  Run withJobEnded(long timeMillis) {
    return new Run(
        spec, firstJobId, jobCount, unfinishedJobCount - 1, submittedAtMillis, timeMillis);
  }
}
