package io.willow.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.willow.coordinator.state.JobSpec;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * P2 for commits to a catalog or a directory outside the cluster, under random faults and
 * cancellations.
 */
class ExternalCommitSimulationTest {
  private static final int SEED_COUNT = Integer.getInteger("willow.simulation.outside-seeds", 40);

  private static int runScenario(long seed, ProtocolBug bug) {
    SimulatedCluster cluster = new SimulatedCluster(seed, bug);
    new RandomFaultScenario(cluster).addExternalCommits().run();
    return cluster.externalCatalog.recoveryCount;
  }

  @Test
  void eachJobCommitsOnceOrNever() {
    int recoveryCount =
        IntStream.range(0, SEED_COUNT).map(seed -> runScenario(seed, ProtocolBug.NONE)).sum();
    assertThat(recoveryCount).isGreaterThan(SEED_COUNT);
  }

  @Test
  void queryWaitsForAnOverwriteOfItsDirectory() {
    assertQueryIsPlannedAfterCommit(20_000);
  }

  @Test
  @ExpectedToFail("A query stops waiting for a commit after 30 s")
  void queryWaitsForASlowOverwriteOfItsDirectory() {
    assertQueryIsPlannedAfterCommit(60_000);
  }

  private static void assertQueryIsPlannedAfterCommit(long commitMillis) {
    SimulatedCluster cluster = new SimulatedCluster(0, ProtocolBug.NONE);
    cluster.externalCatalog.exclusiveCommitMillis = commitMillis;
    cluster.submitRun(List.of(ModelJobs.createSpec(ModelJobs.Operation.PUBLISH, "t", List.of())));
    cluster.waitUntil(() -> cluster.externalCatalog.hasExcludedQueries, "no commit began");
    long endMillis = cluster.time.getMillis() + commitMillis;

    cluster.submitQuery(new JobSpec("query", new JobSpec.Sql("PUBLISH"), null, List.of("t"), 0));
    cluster.waitUntil(
        () -> cluster.coordinators.stream().anyMatch(node -> node.hasPlannedQuery),
        "the query was not planned");

    assertThat(cluster.time.getMillis()).isGreaterThanOrEqualTo(endMillis);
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
                    .forEach(seed -> runScenario(seed, ProtocolBug.SKIP_EXTERNAL_FENCE)))
        .hasMessageContaining("an outside commit was repeated or came after its job's end");
  }
}
