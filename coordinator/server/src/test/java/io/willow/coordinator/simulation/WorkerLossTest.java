package io.willow.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.willow.coordinator.StubMessages;
import io.willow.coordinator.membership.WorkerChannel;
import io.willow.coordinator.membership.WorkerRegistry;
import io.willow.coordinator.membership.WorkerSession;
import io.willow.coordinator.state.Members;
import io.willow.rpc.control.WorkerCommand;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class WorkerLossTest {
  /**
   * A loss takes about 6 ms under load, and a coordinator that is silent for 2 s loses its jobs.
   */
  private static final int MAX_LOSSES_PER_TURN = 16;

  @ParameterizedTest
  @CsvSource({"0, 20000", "20000, 0"})
  void queryOutlivesAnOutageThatOneWorkerJoinsLateOrLeavesEarly(
      long crashDelayMillis, long earlyRestartMillis) {
    assertQueryOutlives(
        cluster -> {
          cluster.workers.stream().skip(1).forEach(worker -> worker.crash(60_000));
          cluster.time.runFor(crashDelayMillis + cluster.random.nextLong(2_000));
          cluster.workers.getFirst().crash(60_000 - crashDelayMillis - earlyRestartMillis);
        });
  }

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  void queryOutlivesTheReturnOfACoordinatorDuringAnOutage(boolean isRestart, boolean isLeader) {
    assertQueryOutlives(
        cluster -> {
          cluster.workers.stream().skip(2).forEach(worker -> worker.crash(60_000));
          cluster.time.runFor(20_000);
          SimulatedCoordinator other = findNonOwner(cluster, isLeader);
          long absenceMillis = cluster.random.nextLong(15_000, 17_000);
          if (isRestart) {
            other.crash(absenceMillis);
          } else {
            // The last replies of the peers expire at different times.
            for (SimulatedCoordinator peer : cluster.coordinators) {
              cluster.blockRoute(other, peer, absenceMillis);
              cluster.time.runFor(300);
            }
          }
        });
  }

  @Test
  void queryOutlivesAnElectionAsAFollowerReturnsDuringAnOutage() {
    assertQueryOutlives(
        cluster -> {
          cluster.workers.stream().skip(2).forEach(worker -> worker.crash(60_000));
          cluster.time.runFor(20_000);
          SimulatedCoordinator follower = findNonOwner(cluster, false);
          cluster.coordinators.forEach(peer -> cluster.blockRoute(follower, peer, 12_000));
          cluster.time.runFor(12_000);
          cluster.consensus.leader = findOwner(cluster);
        });
  }

  @Test
  void leaderWithoutWorkersResignsBetweenPausesOfItsFollowers() {
    assertLeaderResignsBesidePauses(10_000);
  }

  @ParameterizedTest
  @ValueSource(longs = {6_500, 7_000, 8_000})
  void leaderWithoutWorkersResignsBetweenFrequentPausesOfItsFollowers(long periodMillis) {
    assertLeaderResignsBesidePauses(periodMillis);
  }

  @Test
  void coordinatorWithoutWorkersLeavesElectionsToTheOthersUntilItReachesThem() {
    SimulatedCluster cluster = new SimulatedCluster(1, ProtocolBug.NONE);
    SimulatedCoordinator partitioned = cluster.consensus.leader;
    partitionFromWorkers(cluster, partitioned);
    cluster.time.runFor(30_000);

    for (int election = 0; election < 20; election++) {
      cluster.consensus.leader = null;
      cluster.waitUntil(() -> cluster.consensus.leader != null, "no leader was elected");
      assertThat(cluster.consensus.leader.id).isNotEqualTo(partitioned.id);
      cluster.time.runFor(5_000);
    }
    cluster.time.runFor(600_000);
    assertThat(cluster.coordinators).noneMatch(coordinator -> coordinator.isCandidacyDeferred);
  }

  private static void assertLeaderResignsBesidePauses(long periodMillis) {
    SimulatedCluster cluster = new SimulatedCluster(1, ProtocolBug.NONE);
    SimulatedCoordinator leader = cluster.consensus.leader;
    for (SimulatedCoordinator follower : cluster.coordinators) {
      if (!follower.equals(leader)) {
        new SimulatedProcess(cluster.time)
            .repeat(periodMillis, () -> follower.process.freeze(3_000));
        cluster.time.runFor(periodMillis / 2);
      }
    }
    cluster.time.runFor(periodMillis);
    assertThat(cluster.consensus.leader).isEqualTo(leader);

    partitionFromWorkers(cluster, leader);

    assertThat(cluster.time.runUntil(() -> !leader.equals(cluster.consensus.leader), 60_000))
        .as("the leader resigned")
        .isTrue();
  }

  @Test
  void leaderWithoutWorkersIsReplacedAlthoughItWouldWinAnElection() {
    SimulatedCluster cluster = new SimulatedCluster(1, ProtocolBug.NONE);
    SimulatedCoordinator leader = cluster.consensus.leader;
    partitionFromWorkers(cluster, leader);

    for (long endMillis = cluster.time.getMillis() + 60_000;
        cluster.time.getMillis() < endMillis; ) {
      cluster.time.runNextEvent();
      if (cluster.consensus.leader == null) {
        cluster.consensus.leader = leader;
      }
    }

    assertThat(cluster.consensus.leader.id).isNotEqualTo(leader.id);
  }

  private static void partitionFromWorkers(SimulatedCluster cluster, SimulatedCoordinator node) {
    for (SimulatedWorker worker : cluster.workers) {
      cluster.blockRoute(node, worker, 600_000);
      cluster.blockRoute(worker, node, 600_000);
    }
  }

  private static SimulatedCoordinator findOwner(SimulatedCluster cluster) {
    String ownerId = cluster.checker.state.getMembers().getCoordinators().iterator().next().id();
    return cluster.coordinators.stream()
        .filter(node -> node.id.equals(ownerId))
        .findFirst()
        .orElseThrow();
  }

  /** Returns a follower, despite {@code isLeader}, if the leader owns the query. */
  private static SimulatedCoordinator findNonOwner(SimulatedCluster cluster, boolean isLeader) {
    List<SimulatedCoordinator> others =
        cluster.coordinators.stream().filter(node -> !node.equals(findOwner(cluster))).toList();
    return others.stream()
        .filter(node -> node.equals(cluster.consensus.leader) == isLeader)
        .findFirst()
        .orElse(others.getFirst());
  }

  @Test
  void queryOutlivesOutagesThatAreSecondsApart() {
    assertQueryOutlives(
        cluster -> {
          for (int index = 0; index < 10; index++) {
            cluster.workers.stream().skip(2).forEach(worker -> worker.crash(10_000));
            cluster.time.runFor(10_000 + cluster.random.nextLong(5_000, 10_000));
          }
        });
  }

  private static void assertQueryOutlives(Consumer<SimulatedCluster> faults) {
    for (long seed = 0; seed < 20; seed++) {
      SimulatedCluster cluster = new SimulatedCluster(seed, ProtocolBug.NONE);
      // Coordinators that started at different times report each change at different times.
      cluster.coordinators.forEach(node -> node.crash(cluster.random.nextLong(1, 2_000)));
      cluster.time.runFor(20_000);
      cluster.openQuery();

      faults.accept(cluster);
      cluster.time.runFor(90_000);

      assertThat(cluster.checker.state.getJobs().getJob(1).outcome()).as("seed %d", seed).isNull();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lossOfAThousandWorkersIsHandledInSeveralTurns(boolean areConnectionsClosed) {
    VirtualTime time = new VirtualTime();
    SimulatedProcess loop = new SimulatedProcess(time);
    int[] turnIndex = {0};
    Map<Integer, Integer> lossCountsByTurn = new HashMap<>();
    WorkerRegistry.Listener listener =
        new WorkerRegistry.Listener() {
          @Override
          public void onWorkerAvailable(WorkerSession worker) {}

          @Override
          public void onWorkerSlow(WorkerSession worker) {}

          @Override
          public void onWorkerUnavailable(WorkerSession worker) {
            lossCountsByTurn.merge(turnIndex[0], 1, Integer::sum);
          }
        };
    WorkerChannel silentChannel =
        new WorkerChannel() {
          @Override
          public void send(WorkerCommand command) {}

          @Override
          public void close() {}
        };
    WorkerRegistry workers =
        new WorkerRegistry(loop, new SplittableRandom(1), new Members(), listener);
    for (int index = 0; index < 1_000; index++) {
      workers.openSession(
          StubMessages.createWorkerInfo("worker-" + index, "host-" + index, 1, 1, 4),
          silentChannel);
    }
    loop.repeat(500, workers::detectFailures);
    if (areConnectionsClosed) {
      // A real loop would run these events before any that arrives later.
      loop.execute(() -> workers.listAvailable().forEach(workers::onDisconnected));
    }

    for (long endMillis = time.getMillis() + 60_000; time.getMillis() < endMillis; turnIndex[0]++) {
      time.runNextEvent();
    }

    assertThat(workers.listAvailable()).isEmpty();
    assertThat(lossCountsByTurn.values())
        .isNotEmpty()
        .allMatch(count -> count <= MAX_LOSSES_PER_TURN);
  }
}
