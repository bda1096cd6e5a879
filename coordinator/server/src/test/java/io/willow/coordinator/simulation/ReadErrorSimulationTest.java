package io.willow.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.willow.api.JobState;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Quarantines every copy of a table's files for a while. */
class ReadErrorSimulationTest {
  @Test
  void readerOutlastsFiveSecondsOfErrors() {
    assertThat(runReader(5_000)).isEqualTo(JobState.COMMITTED);
  }

  @Test
  @ExpectedToFail("A read error that outlasts the second listing counts as permanent")
  void readerOutlastsAMinuteOfErrors() {
    assertThat(runReader(60_000)).isEqualTo(JobState.COMMITTED);
  }

  private static JobState runReader(long errorMillis) {
    SimulatedCluster cluster = new SimulatedCluster(1, ProtocolBug.NONE);
    cluster.submitRun(List.of(ModelJobs.createSpec(ModelJobs.Operation.REPLACE, "a", List.of())));
    cluster.checkConvergence();
    for (SimulatedWorker worker : cluster.workers) {
      worker.disk.keySet().forEach(worker::reportReadError);
      worker.isQuarantined = true;
    }
    cluster.time.runFor(1_000);
    cluster.submitRun(
        List.of(ModelJobs.createSpec(ModelJobs.Operation.REPLACE, "b", List.of("a"))));
    cluster.time.runFor(errorMillis - 1_000);
    cluster.workers.forEach(worker -> worker.isQuarantined = false);
    cluster.waitForJobs();
    return cluster.checker.state.getJobs().getJob(2).getState();
  }
}
