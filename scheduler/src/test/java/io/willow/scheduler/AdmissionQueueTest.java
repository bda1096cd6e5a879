package io.willow.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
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
  void manyWorkersRunSeveralJobsForEachCore() {
    assertThat(AdmissionQueue.getJobLimit(new ClusterCapacity(1, 200, 1 << 30))).isEqualTo(200);
    assertThat(AdmissionQueue.getJobLimit(new ClusterCapacity(25, 200, 1 << 30))).isEqualTo(800);
    assertThat(AdmissionQueue.getJobLimit(new ClusterCapacity(400, 19_200, 1 << 30)))
        .isEqualTo(4_096);
  }

  @Test
  void largeRunAdmitsItsLargeJobsInProportion() {
    IntStream.range(0, 1_000)
        .forEach(
            jobId -> queue.addCandidate(createSizedCandidate(jobId, jobId % 10 == 0 ? 100 : 1, 0)));

    for (int round = 0; round < 6; round++) {
      List<Long> admitted = admitJobs();
      assertThat(admitted.stream().filter(jobId -> jobId % 10 == 0).count()).isBetween(11L, 14L);
      admitted.forEach(jobId -> queue.removeJob(jobId, "night"));
    }
  }

  @Test
  void largeRunStartsTheFirstJobOfALongChainEarly() {
    IntStream.range(0, 1_000)
        .forEach(jobId -> queue.addCandidate(createSizedCandidate(jobId, 1 + jobId % 9, 0)));
    queue.addCandidate(createSizedCandidate(1_000, 5, 100L << 30));

    assertThat(admitJobs()).startsWith(1_000L);
  }

  @Test
  void onlyJobsOfALargeRunRankByTheirStart() {
    WorkEstimate large = new WorkEstimate(100_000_000_000L, 0);
    assertThat(JobRank.ofStartedJob(0, 0, large, 1_000, 129, CAPACITY).millis())
        .isLessThan(JobRank.ofStartedJob(0, 0, WorkEstimate.ZERO, 2_000, 129, CAPACITY).millis());
    assertThat(JobRank.ofStartedJob(0, 0, large, 1_000, 128, CAPACITY).millis())
        .isGreaterThan(
            JobRank.ofStartedJob(0, 0, WorkEstimate.ZERO, 2_000, 128, CAPACITY).millis());
  }

  @Test
  void jobOfALargeRunRanksAfterAnEarlierJob() {
    WorkEstimate work = new WorkEstimate(3_600_000_000_000L, 0);
    assertThat(JobRank.ofStartedJob(1, 0, work, 0, 129, CAPACITY).millis())
        .isGreaterThan(JobRank.ofStartedJob(0, 0, work, 0, 1, CAPACITY).millis());
  }

  private List<Long> admitJobs() {
    return Stream.generate(() -> queue.admitNext(CAPACITY))
        .takeWhile(Objects::nonNull)
        .map(AdmissionQueue.Candidate::jobId)
        .toList();
  }

  private static AdmissionQueue.Candidate createSizedCandidate(
      long jobId, long cpuSeconds, long downstreamBytes) {
    WorkEstimate work = new WorkEstimate(cpuSeconds * 1_000_000_000, 0);
    return new AdmissionQueue.Candidate(
        jobId, JobRank.of(0, 0, work), work, downstreamBytes, 0, "night", 0);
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
        0,
        priority,
        runId,
        maxRunJobs);
  }
}
