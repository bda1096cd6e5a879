package io.willow.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.willow.coordinator.state.JobSpec;
import java.util.List;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Delays the only task of a stage, which was quick in the job's previous run. */
class SpeculationSimulationTest {
  @Test
  void onlyTaskOfAStageIsDuplicatedWithinAMinute() {
    assertThat(countAttemptsAfter(60_000)).isEqualTo(2);
  }

  @Test
  @ExpectedToFail("The minimum delay is 40 s until half of a stage's tasks have finished")
  void onlyTaskOfAStageIsDuplicatedWithinFifteenSeconds() {
    assertThat(countAttemptsAfter(15_000)).isEqualTo(2);
  }

  private static long countAttemptsAfter(long durationMillis) {
    SimulatedCluster cluster = new SimulatedCluster(1, ProtocolBug.NONE);
    List<JobSpec> jobs = List.of(ModelJobs.createSpec(ModelJobs.Operation.REPLACE, "a", List.of()));
    cluster.submitRun(jobs);
    cluster.waitForJobs();
    LongSupplier attemptCounter =
        () ->
            cluster.checker.attempts.stream()
                .filter(
                    attempt ->
                        attempt.jobId() == 2 && attempt.stageId() == ModelJobs.BROADCAST_STAGE)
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
