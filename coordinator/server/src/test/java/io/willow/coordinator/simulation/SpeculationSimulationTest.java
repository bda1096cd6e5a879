package io.willow.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.willow.coordinator.state.JobSpec;
import java.util.List;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Delays the only task of a stage. It was quick in the job's previous run, if there was one. */
class SpeculationSimulationTest {
  @Test
  void onlyTaskOfANewStageIsDuplicatedAfterFortySeconds() {
    assertThat(countAttemptsAfter(30_000, false)).isEqualTo(1);
    assertThat(countAttemptsAfter(60_000, false)).isEqualTo(2);
  }

  @Test
  void onlyTaskOfAStageIsDuplicatedWithinFifteenSeconds() {
    assertThat(countAttemptsAfter(15_000, true)).isEqualTo(2);
  }

  @Test
  @ExpectedToFail("Without an earlier run, a slow worker cannot be told from a long task")
  void onlyTaskOfANewStageIsDuplicatedWithinFifteenSeconds() {
    assertThat(countAttemptsAfter(15_000, false)).isEqualTo(2);
  }

  private static long countAttemptsAfter(long durationMillis, boolean hasPreviousRun) {
    SimulatedCluster cluster = new SimulatedCluster(1, ProtocolBug.NONE);
    List<JobSpec> jobs = List.of(ModelJobs.createSpec(ModelJobs.Operation.REPLACE, "a", List.of()));
    if (hasPreviousRun) {
      cluster.submitRun(jobs);
      cluster.waitForJobs();
    }
    long jobId = hasPreviousRun ? 2 : 1;
    LongSupplier attemptCounter =
        () ->
            cluster.checker.attempts.stream()
                .filter(
                    attempt ->
                        attempt.jobId() == jobId && attempt.stageId() == ModelJobs.BROADCAST_STAGE)
                .count();
    for (SimulatedWorker worker : cluster.workers) {
      worker.slowdownFactor = 100_000;
      worker.isSlowedDown = attempt -> attempt.stageId() == ModelJobs.BROADCAST_STAGE;
    }
    cluster.submitRun(jobs);
    cluster.waitUntil(() -> attemptCounter.getAsLong() > 0, "the task has not started");
    cluster.workers.forEach(worker -> worker.slowdownFactor = 1);
    cluster.time.runFor(durationMillis);
    return attemptCounter.getAsLong();
  }
}
