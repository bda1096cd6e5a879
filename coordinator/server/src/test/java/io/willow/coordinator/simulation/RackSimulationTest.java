package io.willow.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.willow.coordinator.leader.DomainCounter;
import io.willow.coordinator.state.Command;
import io.willow.coordinator.state.JobSpec;
import io.willow.coordinator.state.StoredBlocks;
import io.willow.rpc.BlockId;
import java.util.List;
import java.util.logging.Level;
import java.util.logging.Logger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RackSimulationTest {
  private static final Logger CONTROL_PLANE_LOG = Logger.getLogger("io.willow.coordinator");
  private static final long FOREVER_MILLIS = Integer.MAX_VALUE;

  @BeforeAll
  static void reduceLogging() {
    CONTROL_PLANE_LOG.setLevel(Level.SEVERE);
  }

  @Test
  void commitsEveryJobExactlyOnceUnderRandomFaultsOfNodesAndRacks() {
    long firstSeed = Long.getLong("willow.simulation.first-seed", 0);
    long seedCount = Long.getLong("willow.simulation.seeds", 150);
    int destroyedRackCount = 0;
    int checkedCommitCount = 0;
    for (long seed = firstSeed; seed < firstSeed + seedCount; seed++) {
      SimulatedCluster cluster =
          SimulatedCluster.createWithRacks(seed, 4 + (int) (seed % 7), 2 + (int) (seed % 2));
      assertThatCode(new RandomFaultScenario(cluster).addRackFaults()::run)
          .as("seed %d", seed)
          .doesNotThrowAnyException();
      destroyedRackCount += cluster.racks.destroyedRackCount;
      checkedCommitCount += cluster.racks.checkedCommitCount;
    }
    assertThat(destroyedRackCount).isGreaterThanOrEqualTo((int) seedCount / 2);
    assertThat(checkedCommitCount).isGreaterThanOrEqualTo((int) seedCount / 2);
  }

  @Test
  void commitsEveryJobExactlyOnceWhenInputsAreFreedOnlyAfterACopy() {
    int copyCount = 0;
    for (long seed = 0; seed < Long.getLong("willow.simulation.seeds", 100); seed++) {
      SimulatedCluster cluster = SimulatedCluster.createWithRacks(seed, 10 + (int) (seed % 3), 3);
      cluster.taskCpuNanos = _ -> 100_000_000_000L;
      cluster.isMemoryShort = seed % 2 == 0;
      assertThatCode(new RandomFaultScenario(cluster).addRackFaults()::run)
          .as("seed %d", seed)
          .doesNotThrowAnyException();
      copyCount += cluster.continuations.isEnabled ? 0 : cluster.racks.outputCopyCount;
    }
    assertThat(copyCount).isGreaterThan(200);
  }

  @Test
  void lossOfFortyOfFourHundredHostsAtPeakLoadLosesNoFileAndFailsNoJob() {
    SimulatedCluster cluster = SimulatedCluster.createWithRacks(1, 400, 10);
    commitTables(cluster, 150);
    cluster.submitRun(createJobs(150, "u", "t"));
    cluster.time.runFor(600);
    assertThat(cluster.checker.state.getJobs().getRunningJobCount()).isGreaterThan(100);

    cluster.racks.destroyRack("rack-3", FOREVER_MILLIS);
    cluster.coordinators.getFirst().crash(FOREVER_MILLIS);
    cluster.checker.checkDurability();
    long lossMillis = cluster.time.getMillis();

    cluster.waitForJobs();
    assertThat(cluster.time.getMillis() - lossMillis).isLessThan(30_000);
    cluster.waitUntil(cluster.checker::isFullyReplicated, "repair did not finish");
  }

  @Test
  void commitWaitsForACopyInARackThatCameUpAfterTheWrite() {
    SimulatedCluster cluster = SimulatedCluster.createWithRacks(1, 6, 2);
    cluster.racks.listWorkers("rack-1").forEach(worker -> worker.crash(FOREVER_MILLIS));
    cluster.time.runFor(20_000);
    for (SimulatedWorker worker : cluster.workers) {
      worker.slowdownFactor = 100;
      worker.isSlowedDown = id -> id.stageId() == ModelJobs.WRITE_STAGE && id.taskIndex() == 0;
    }
    cluster.submitRun(createJobs(1, "t", null));
    cluster.waitUntil(() -> cluster.checker.lastBlockId != null, "no file was written");
    BlockId earlyBlockId = cluster.checker.lastBlockId;
    cluster.workers.forEach(SimulatedWorker::startIfDown);

    while (cluster.checker.state.getJobs().getUnfinishedJobCount() > 0) {
      cluster.time.runNextEvent();
    }

    assertThat(cluster.racks.countNamedRacks(earlyBlockId)).isEqualTo(2);
    assertThat(cluster.racks.areAllFilesSpread()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"3000, 3, 2", "30000, 3, 2", "30000, 7, 3"})
  void leaderThatAloneReachesOneRackCommitsNothingThere(
      long partitionMillis, int workerCount, int rackCount) {
    SimulatedCluster cluster = SimulatedCluster.createWithRacks(1, workerCount, rackCount);
    cluster.racks.listWorkers("rack-2").forEach(worker -> worker.diskBytes = 0);
    cluster.time.runFor(20_000);
    SimulatedCoordinator leader = cluster.consensus.leader;
    for (SimulatedWorker worker : cluster.racks.listWorkers("rack-1")) {
      cluster.blockRoute(leader, worker, FOREVER_MILLIS);
      cluster.blockRoute(worker, leader, FOREVER_MILLIS);
    }
    cluster.time.runFor(partitionMillis);
    cluster.submitRun(createJobs(3, "t", null));
    cluster.time.runFor(200);
    while (cluster.checker.state.getJobs().getUnfinishedJobCount() > 0) {
      cluster.time.runNextEvent();
    }

    assertThat(StoredBlocks.listBlockIds(cluster.checker.state))
        .isNotEmpty()
        .allMatch(blockId -> cluster.racks.countNamedRacks(blockId) == 2);
    assertThat(cluster.consensus.leader).isNotSameAs(leader);
  }

  @Test
  void jobsCommitInOneRackAndAreRepairedWhenTheOtherReturns() {
    SimulatedCluster cluster = SimulatedCluster.createWithRacks(1, 8, 2);
    commitTables(cluster, 5);
    cluster.racks.destroyRack("rack-1", FOREVER_MILLIS);
    cluster.submitRun(createJobs(5, "u", "t"));
    cluster.waitForJobs();
    cluster.time.runFor(60_000);
    for (BlockId blockId : StoredBlocks.listBlockIds(cluster.checker.state)) {
      assertThat(cluster.workers).filteredOn(any -> any.disk.containsKey(blockId)).hasSize(3);
    }

    cluster.workers.forEach(SimulatedWorker::startIfDown);

    cluster.checkConvergence();
  }

  @Test
  void filesAreSpreadWhenRacksAreNamedAndWhenHostsMove() {
    SimulatedCluster cluster = SimulatedCluster.createLarge(1, 12);
    commitTables(cluster, 20);

    for (int hostsPerRack : List.of(6, 1)) {
      for (int index = 0; index < cluster.workers.size(); index++) {
        cluster.workers.get(index).rack = "rack-" + index / hostsPerRack % 2;
      }
      assertThat(cluster.racks.areAllFilesSpread()).isFalse();
      for (SimulatedWorker worker : cluster.workers) {
        worker.crash(100);
        cluster.time.runFor(2_000);
      }
      cluster.checkConvergence();
    }
  }

  @Test
  void drainKeepsTwoRacksAndSparesTheLastWorkerOfTheSecond() {
    SimulatedCluster cluster = SimulatedCluster.createWithRacks(1, 8, 2);
    commitTables(cluster, 10);
    List<SimulatedWorker> rack = cluster.racks.listWorkers("rack-1");
    for (SimulatedWorker worker : rack) {
      cluster.propose(new Command.TryDrain(worker.id), () -> {});
      cluster.time.runFor(1_000);
    }

    assertThat(cluster.checker.state.getMembers().findDrainRejection(rack.getLast().id))
        .contains("one rack");
    assertThat(cluster.checker.state.getMembers().isDraining(rack.getLast().id)).isFalse();
    cluster.checkConvergence();
    assertThat(rack.getLast().disk.keySet())
        .containsAll(StoredBlocks.listBlockIds(cluster.checker.state));
  }

  @Test
  void catalogIsNotReadAgainUntilAFileMayBeInOneRack() {
    SimulatedCluster cluster = SimulatedCluster.createWithRacks(1, 8, 2);
    cluster.time.runFor(20_000);
    commitTables(cluster, 10);
    assertThat(provesReplication(cluster)).isTrue();

    cluster.workers.getFirst().rack = "rack-1";
    cluster.workers.getFirst().crash(100);
    cluster.copyMillis = 100_000;
    cluster.time.runFor(20_000);

    assertThat(cluster.racks.areAllFilesSpread()).isFalse();
    assertThat(provesReplication(cluster)).isFalse();
  }

  private static boolean provesReplication(SimulatedCluster cluster) {
    var leader = cluster.consensus.leader.controlPlane;
    return DomainCounter.ofConfirmedCopies(leader.getState(), leader.getWorkers())
        .provesAllFilesHave(3);
  }

  @Test
  void scansReadWithinTheirRack() {
    SimulatedCluster cluster = SimulatedCluster.createWithRacks(1, 100, 10);
    commitTables(cluster, 10);
    cluster.submitRun(createJobs(10, "u", "t"));
    cluster.waitForJobs();

    assertThat(cluster.racks.readCount).isGreaterThan(50);
    assertThat(cluster.racks.rackLocalReadCount).isGreaterThan(cluster.racks.readCount * 8 / 10);
  }

  @Test
  void shuffleOutputIsCopiedToAnotherRack() {
    SimulatedCluster cluster = SimulatedCluster.createWithRacks(1, 8, 2);
    cluster.continuations.isEnabled = true;
    commitTables(cluster, 10);

    assertThat(cluster.racks.outputCopyCount).isGreaterThan(20);
    assertThat(cluster.racks.rackLocalOutputCopyCount).isZero();
  }

  private static void commitTables(SimulatedCluster cluster, int tableCount) {
    cluster.time.runFor(2_000);
    cluster.submitRun(createJobs(tableCount, "t", null));
    cluster.waitForJobs();
  }

  /** Each job reads the table with its index and {@code inputPrefix}, unless that is null. */
  private static List<JobSpec> createJobs(int jobCount, String targetPrefix, String inputPrefix) {
    return IntStream.range(0, jobCount)
        .mapToObj(
            index ->
                ModelJobs.createSpec(
                    ModelJobs.Operation.REPLACE,
                    targetPrefix + index,
                    inputPrefix == null ? List.of() : List.of(inputPrefix + index)))
        .toList();
  }
}
