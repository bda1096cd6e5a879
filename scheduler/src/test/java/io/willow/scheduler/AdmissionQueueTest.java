package io.willow.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AdmissionQueueTest {
  private static final ClusterCapacity CAPACITY = new ClusterCapacity(1, 4, 1 << 30);

  private final AdmissionQueue queue = new AdmissionQueue();

  @Test
  void runAtItsLimitDoesNotBlockOtherRuns() {
    queue.addCandidate(new AdmissionQueue.Candidate(1, 20, 0, "limited", 1));
    queue.addCandidate(new AdmissionQueue.Candidate(2, 10, 0, "limited", 1));
    queue.addCandidate(new AdmissionQueue.Candidate(3, 30, 0, "other", 0));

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
    queue.addCandidate(
        new AdmissionQueue.Candidate(1_000, JobRank.computeRank(0, 0, 1L << 40), 0, "night", 0));
    queue.addCandidate(
        new AdmissionQueue.Candidate(1_001, JobRank.computeRank(60_000, 1, 1), 1, "urgent", 0));

    assertThat(queue.admitNext(CAPACITY).jobId()).isEqualTo(1_001);
    assertThat(queue.admitNext(CAPACITY)).isNull();
  }

  @Test
  void waitingJobEventuallyPrecedesNewerUrgentJobs() {
    assertThat(JobRank.computeRank(0, 0, 1))
        .isLessThan(JobRank.computeRank(3_600_000, 1, 1L << 50));
  }
}
