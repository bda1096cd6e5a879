package io.willow.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * P2 for commits to a catalog or a directory outside the cluster, under random faults and
 * cancellations.
 */
class OutsideCommitSimulationTest {
  private static final int SEED_COUNT = Integer.getInteger("willow.simulation.outside-seeds", 40);

  private static int runScenario(long seed, ProtocolBug bug) {
    SimulatedCluster cluster = new SimulatedCluster(seed, bug);
    new RandomFaultScenario(cluster).addOutsideCommits().run();
    return cluster.outsideCatalog.recoveryCount;
  }

  @Test
  void eachJobCommitsOnceOrNever() {
    int recoveryCount =
        IntStream.range(0, SEED_COUNT).map(seed -> runScenario(seed, ProtocolBug.NONE)).sum();
    assertThat(recoveryCount).isGreaterThan(SEED_COUNT);
  }

  @Test
  void recoveryThatLeavesStagedFilesIsDetected() {
    assertThatThrownBy(
            () ->
                IntStream.range(0, 400)
                    .forEach(seed -> runScenario(seed, ProtocolBug.SKIP_STAGED_FILES)))
        .hasMessageContaining("a job ended before its files were in place");
  }

  @Test
  void recoveryWithoutAFenceIsDetected() {
    assertThatThrownBy(
            () ->
                IntStream.range(0, 400)
                    .forEach(seed -> runScenario(seed, ProtocolBug.SKIP_OUTSIDE_FENCE)))
        .hasMessageContaining("an outside commit was repeated or came after its job's end");
  }
}
