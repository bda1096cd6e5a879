package io.willow.coordinator.state;

import java.util.List;
import java.util.stream.LongStream;

/**
 * The latest attempt of a submitted run. The attempt's jobs have consecutive ids.
 *
 * @param endedAtMillis the end of the last job that has ended
 * @param attempt 1, plus the number of retries
 * @param earlierJobIds the jobs that earlier attempts committed
 * @param statementHashes of {@link #getJobIds}, whose SQL is truncated when they end; empty for a
 *     run of format version 3 or earlier
 */
public record Run(
    RunSpec spec,
    long firstJobId,
    int jobCount,
    int unfinishedJobCount,
    long submittedAtMillis,
    long endedAtMillis,
    int attempt,
    List<Long> earlierJobIds,
    List<Long> statementHashes) {
  public boolean isFinished() {
    return unfinishedJobCount == 0;
  }

  /** Returns the jobs that earlier attempts committed, and then those of this attempt. */
  public LongStream getJobIds() {
    return LongStream.concat(earlierJobIds.stream().mapToLong(Long::longValue), getAttemptJobIds());
  }

  public LongStream getAttemptJobIds() {
    return LongStream.range(firstJobId, firstJobId + jobCount);
  }

  int getTotalJobCount() {
    return earlierJobIds.size() + jobCount;
  }

  Run withJobEnded(long timeMillis) {
    return new Run(
        spec,
        firstJobId,
        jobCount,
        unfinishedJobCount - 1,
        submittedAtMillis,
        timeMillis,
        attempt,
        earlierJobIds,
        statementHashes);
  }

  Run withSpec(RunSpec newSpec) {
    return new Run(
        newSpec,
        firstJobId,
        jobCount,
        unfinishedJobCount,
        submittedAtMillis,
        endedAtMillis,
        attempt,
        earlierJobIds,
        statementHashes);
  }
}
