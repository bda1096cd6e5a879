package io.willow.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AdmissionQueueTest {
  private static final ClusterCapacity CAPACITY = new ClusterCapacity(1, 4, 1 << 30);

  private final AdmissionQueue queue = new AdmissionQueue();

  @Test
  void runAtItsLimitDoesNotBlockOtherRuns() {
    queue.addCandidate(createCandidate(1, 20, 0, "limited", 1));
    queue.addCandidate(createCandidate(2, 10, 0, "limited", 1));
    queue.addCandidate(createCandidate(3, 30, 0, "other", 0));

    assertThat(queue.admitNext(CAPACITY).jobId()).isEqualTo(2);
    assertThat(queue.admitNext(CAPACITY).jobId()).isEqualTo(3);
    assertThat(queue.admitNext(CAPACITY)).isNull();
    queue.removeJob(2, "limited");
    assertThat(queue.admitNext(CAPACITY).jobId()).isEqualTo(1);
  }

  @Test
  void higherPriorityIsAdmittedToSaturatedCluster() {
    IntStream.range(0, AdmissionQueue.getJobLimit(CAPACITY))
        .forEach(jobId -> queue.markRunning(jobId, "night"));
    queue.addCandidate(createCandidate(1_000, 0, 0, "night", 0));
    queue.addCandidate(createCandidate(1_001, 60_000, 1, "urgent", 0));

    assertThat(queue.admitNext(CAPACITY).jobId()).isEqualTo(1_001);
    assertThat(queue.admitNext(CAPACITY)).isNull();
  }

  @Test
  void largeJobsJoinSmallOnesOnlyWhileWorkersAreUnderloaded() {
    assertThat(countAdmittedLargeJobs(/* isUnderloaded= */ false)).isZero();
    // A tenth of the run's jobs are large.
    assertThat(countAdmittedLargeJobs(/* isUnderloaded= */ true)).isBetween(8L, 12L);
  }

  private static long countAdmittedLargeJobs(boolean isUnderloaded) {
    AdmissionQueue night = new AdmissionQueue();
    for (int jobId = 0; jobId < 1_000; jobId++) {
      WorkEstimate work = new WorkEstimate(jobId % 10 == 0 ? 100_000_000_000L : 1_000_000_000, 0);
      night.addCandidate(
          new AdmissionQueue.Candidate(jobId, JobRank.of(0, 0, work), work, 0, "night", 0));
    }
    return IntStream.range(0, 100)
        .filter(_ -> night.admitNext(CAPACITY, 100, isUnderloaded).jobId() % 10 == 0)
        .count();
  }

  @Test
  void waitingJobEventuallyPrecedesNewerUrgentJobs() {
    assertThat(JobRank.of(0, 0, new WorkEstimate(Long.MAX_VALUE, 0)).millis())
        .isLessThan(JobRank.of(3_600_000, 1, WorkEstimate.ZERO).millis());
  }

  private static AdmissionQueue.Candidate createCandidate(
      long jobId, long submittedAtMillis, int priority, String runId, int maxRunJobs) {
    return new AdmissionQueue.Candidate(
        jobId,
        JobRank.of(submittedAtMillis, priority, WorkEstimate.ZERO),
        WorkEstimate.ZERO,
        priority,
        runId,
        maxRunJobs);
  }
}
