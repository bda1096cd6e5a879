package io.willow.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.willow.coordinator.membership.BlockLocator;
import io.willow.coordinator.membership.WorkerSession;
import io.willow.rpc.BlockId;
import io.willow.scheduler.PushMergePolicy;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The workers report that their transfers with one host stall. All times are virtual. */
class SlowHostSimulationTest {
  private static final int SEED_COUNT = 20;

  @Test
  void jobsFinishWithoutASlowHostWhichReturnsLater() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      SimulatedCluster cluster = SimulatedCluster.createWithRacks(seed, 6, 3);
      SimulatedWorker slow = cluster.workers.getFirst();
      slow.slowdownFactor = 10_000;
      slow.isSlowedDown = attempt -> attempt.stageId() == ModelJobs.BROADCAST_STAGE;
      submitJobs(cluster, "a");
      cluster.time.runFor(cluster.random.nextLong(2_000));
      reportStalls(cluster, slow);
      cluster.time.runFor(4_000);
      Set<?> earlierBlockIds = Set.copyOf(slow.disk.keySet());
      submitJobs(cluster, "b");
      cluster.time.runFor(25_000);

      assertThat(cluster.checker.state.getJobs().getUnfinishedJobCount()).isZero();
      assertThat(slow.disk.keySet()).allMatch(earlierBlockIds::contains);

      slow.slowdownFactor = 1;
      cluster.time.runFor(10_000);
      submitJobs(cluster, "c");
      cluster.checkConvergence();
      assertThat(slow.disk.keySet()).anyMatch(blockId -> !earlierBlockIds.contains(blockId));
    }
  }

  @Test
  void repairsAndBackupsReadASlowHostOnlyForTheLastCopy() {
    SimulatedCluster cluster = SimulatedCluster.createLarge(1, 6);
    submitJobs(cluster, "a");
    cluster.checkConvergence();
    SimulatedWorker slow = cluster.workers.getFirst();
    BlockId blockId = slow.disk.keySet().iterator().next();
    BlockLocator locator =
        new BlockLocator(
            cluster.checker.state, cluster.coordinators.getFirst().controlPlane.getWorkers());
    reportStalls(cluster, slow);
    cluster.time.runFor(5_000);

    assertThat(locator.findReplicas(blockId)).isNotEmpty().noneMatch(WorkerSession::isSlow);

    cluster.workers.stream()
        .filter(worker -> worker != slow && worker.disk.containsKey(blockId))
        .forEach(worker -> worker.crash(60_000));
    cluster.waitUntil(
        () ->
            locator.findReplicas(blockId).stream()
                .allMatch(worker -> worker.getId().equals(slow.id)),
        "the other holders stay available");
    assertThat(locator.findReplicas(blockId)).map(WorkerSession::getId).containsExactly(slow.id);
  }

  @Test
  void theThirdHostAndTheOnlyHostOfTheSecondRackAreNeverAvoided() {
    for (SimulatedCluster cluster :
        List.of(
            SimulatedCluster.createLarge(1, 3),
            SimulatedCluster.createLarge(
                1,
                6,
                1,
                new PushMergePolicy(PushMergePolicy.DEFAULT_MIN_SOURCE_COUNT, 1),
                (worker, index) -> worker.rack = "rack-" + Math.min(index, 1)))) {
      reportStalls(cluster, cluster.workers.getFirst());
      cluster.time.runFor(5_000);

      assertThat(isAvoided(cluster, cluster.workers.getFirst())).isFalse();
    }
  }

  @Test
  void aSlowHostReturnsOnceItIsNeededForTheThirdCopy() {
    SimulatedCluster cluster = SimulatedCluster.createLarge(1, 4);
    reportStalls(cluster, cluster.workers.getFirst());
    cluster.time.runFor(5_000);
    assertThat(isAvoided(cluster, cluster.workers.getFirst())).isTrue();

    cluster.workers.getLast().crash(60_000);
    cluster.time.runFor(10_000);
    assertThat(isAvoided(cluster, cluster.workers.getFirst())).isFalse();
  }

  @Test
  void invariantsHoldWithSlowHostsAmongOtherFaults() {
    for (int seed = 0; seed < 5 * SEED_COUNT; seed++) {
      SimulatedCluster cluster = SimulatedCluster.createWithRacks(seed, 12, 3);
      for (int index = 0; index < 6; index++) {
        cluster.time.schedule(
            cluster.random.nextLong(30_000),
            () -> reportStalls(cluster, cluster.drawElement(cluster.workers)));
      }
      new RandomFaultScenario(cluster).addSharingRuns().run();
    }
  }

  private static boolean isAvoided(SimulatedCluster cluster, SimulatedWorker worker) {
    return cluster
        .coordinators
        .getFirst()
        .controlPlane
        .getWorkers()
        .findAvailable(worker.id)
        .isSlow();
  }

  private static void submitJobs(SimulatedCluster cluster, String prefix) {
    cluster.submitRun(
        IntStream.range(0, 6)
            .mapToObj(
                index ->
                    ModelJobs.createSpec(ModelJobs.Operation.REPLACE, prefix + index, List.of()))
            .toList());
  }

  /** Every worker and {@code slow} report each other during the next 4 s. */
  private static void reportStalls(SimulatedCluster cluster, SimulatedWorker slow) {
    for (long delayMillis = 0; delayMillis <= 4_000; delayMillis += 500) {
      cluster.time.schedule(
          delayMillis,
          () ->
              cluster.workers.forEach(
                  worker -> {
                    worker.reportStall(slow);
                    slow.reportStall(worker);
                  }));
    }
  }
}
