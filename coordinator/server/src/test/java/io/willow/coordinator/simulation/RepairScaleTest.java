package io.willow.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.willow.api.JobState;
import io.willow.columnar.Schema;
import io.willow.coordinator.membership.WorkerRegistry;
import io.willow.coordinator.state.CatalogChange;
import io.willow.coordinator.state.Command;
import io.willow.coordinator.state.JobOutcome;
import io.willow.coordinator.state.JobSpec;
import io.willow.coordinator.state.RunSpec;
import io.willow.coordinator.state.TableDefinition;
import io.willow.rpc.BlockId;
import io.willow.rpc.TaskAttemptId;
import io.willow.rpc.WorkerAddress;
import io.willow.rpc.control.WrittenBlock;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Repair and block reports in clusters of many hosts, in virtual time. */
class RepairScaleTest {
  private static final int LOST_FILE_COUNT = 2_000;

  @Test
  void repairTimeFallsWithTheNumberOfHosts() {
    long small = measureRepairMillis(25);
    long large = measureRepairMillis(200);

    assertThat((double) small / large).isGreaterThan(6);
  }

  @Test
  void filesInOneRackAreRepairedBeforeThoseThatOnlyLackAThirdCopy() {
    SimulatedCluster cluster = SimulatedCluster.createWithRacks(1, 16, 3);
    cluster.copyMillis = 100;
    List<BlockId> blockIds = commitFiles(cluster, LOST_FILE_COUNT);
    cluster.workers.getFirst().crash(Integer.MAX_VALUE);
    cluster.workers.getFirst().disk.clear();
    assertThat(cluster.racks.areAllFilesSpread()).isFalse();

    cluster.waitUntil(cluster.racks::areAllFilesSpread, "a file stayed in one rack");

    assertThat(countCopies(cluster)).isLessThan(blockIds.size() * 3 - blockIds.size() / 4);
    cluster.waitUntil(cluster.checker::isFullyReplicated, "repair did not finish");
  }

  @Test
  void repairOfOldFilesRequestsNoFurtherListings() {
    SimulatedCluster cluster = SimulatedCluster.createLarge(1, 4);
    cluster.copyMillis = 1_000;
    commitFiles(cluster, 200);
    cluster.workers.forEach(worker -> worker.crash(1_000));
    cluster.time.runFor(20_000);
    cluster.workers.getFirst().crash(Integer.MAX_VALUE);
    cluster.workers.forEach(worker -> worker.listingCount = 0);

    cluster.time.runFor(120_000);

    assertThat(countCopies(cluster)).isEqualTo(3 * 200);
    assertThat(cluster.workers).allMatch(worker -> worker.listingCount <= 5);
  }

  @Test
  void drainOfAWorkerThatReachesNoOtherUsesTheOtherCopies() {
    SimulatedCluster cluster = SimulatedCluster.createLarge(1, 5);
    List<BlockId> blockIds = commitFiles(cluster, 100);
    SimulatedWorker drained = cluster.workers.getFirst();
    cluster.workers.stream()
        .skip(1)
        .forEach(other -> cluster.blockRoute(drained, other, 1_000_000));

    cluster.propose(new Command.SetDraining(drained.id, true), () -> {});
    cluster.time.runFor(120_000);

    assertThat(blockIds)
        .allMatch(
            blockId ->
                cluster.workers.stream()
                        .skip(1)
                        .filter(other -> other.disk.containsKey(blockId))
                        .count()
                    >= 3);
  }

  @Test
  void reportListsOnlyTheRangesOfJobsThatDiffer() {
    SimulatedCluster cluster = SimulatedCluster.createLarge(1, 4);
    SimulatedWorker worker = cluster.workers.getFirst();
    List<BlockId> blockIds = commitFiles(cluster, 100);
    cluster.time.runFor(300_000);
    worker.listedBlockCount = 0;
    cluster.time.runFor(300_000);
    assertThat(worker.listedBlockCount).isZero();

    BlockId garbage = new BlockId(blockIds.getFirst().writer(), 1);
    worker.disk.remove(blockIds.getLast());
    worker.disk.put(garbage, List.of());
    cluster.time.runFor(300_000);

    assertThat(worker.disk).doesNotContainKey(garbage);
    assertThat(cluster.workers)
        .filteredOn(any -> any.disk.containsKey(blockIds.getLast()))
        .hasSize(3);
  }

  @Test
  @ExpectedToFail(
      value = "The leader starts and logs each copy by itself",
      withExceptions = AssertionError.class)
  void copiesOfTinyFilesShareCommands() {
    SimulatedCluster cluster = SimulatedCluster.createLarge(1, 4);
    cluster.copyMillis = 1;
    int fileCount = commitFiles(cluster, 200).size();
    cluster.workers.getFirst().crash(Integer.MAX_VALUE);
    cluster.time.runFor(120_000);

    assertThat(
            cluster.consensus.entries.stream()
                .flatMap(entry -> entry.commands().stream())
                .filter(Command.UpdateReplicas.class::isInstance)
                .count())
        .isLessThan(fileCount / 2);
  }

  @Test
  @ExpectedToFail(
      value = "One difference makes a worker list all its files of that range of jobs",
      withExceptions = AssertionError.class)
  void uncommittedFileMakesNoWorkerListItsCommittedOnes() {
    SimulatedCluster cluster = SimulatedCluster.createLarge(1, 4);
    SimulatedWorker worker = cluster.workers.getFirst();
    List<BlockId> blockIds = commitFiles(cluster, 100);
    cluster.time.runFor(300_000);
    worker.listedBlockCount = 0;

    worker.disk.put(new BlockId(blockIds.getFirst().writer(), 1), List.of());
    cluster.time.runFor(300_000);

    assertThat(worker.listedBlockCount).isLessThan(blockIds.size() / 2);
  }

  @Test
  void adjacentTasksShareAReplicaWorkerAndAllTasksUseMany() {
    SimulatedCluster cluster = SimulatedCluster.createLarge(1, 12);
    cluster.time.runFor(10_000);
    WorkerRegistry registry = cluster.coordinators.getFirst().controlPlane.getWorkers();
    var writer = registry.findAvailable(cluster.workers.getFirst().id);
    List<WorkerAddress> replicas = new ArrayList<>();
    for (int task = 0; task < 1_000; task++) {
      replicas.add(
          registry.getPlacementPolicy().chooseReplicaCandidates(writer, 1, task).getFirst());
    }

    assertThat(replicas.subList(0, 16)).containsOnly(replicas.getFirst());
    assertThat(replicas.stream().distinct()).hasSizeGreaterThan(8);
  }

  private static long measureRepairMillis(int hostCount) {
    SimulatedCluster cluster = SimulatedCluster.createLarge(1, hostCount);
    cluster.copyMillis = 1_000;
    commitFiles(cluster, LOST_FILE_COUNT);
    cluster.workers.getFirst().crash(Integer.MAX_VALUE);
    while (countCopies(cluster) == 2 * LOST_FILE_COUNT) {
      cluster.time.runFor(100);
    }
    long startMillis = cluster.time.getMillis() - cluster.copyMillis;
    while (countCopies(cluster) < 3 * LOST_FILE_COUNT) {
      assertThat(cluster.time.getMillis() - startMillis).isLessThan(1_000_000);
      cluster.time.runFor(100);
    }
    return cluster.time.getMillis() - startMillis;
  }

  private static int countCopies(SimulatedCluster cluster) {
    return cluster.workers.stream().skip(1).mapToInt(worker -> worker.disk.size()).sum();
  }

  /** Commits files that the first worker has written, with the usual replicas. */
  private static List<BlockId> commitFiles(SimulatedCluster cluster, int fileCount) {
    cluster.time.runFor(10_000);
    WorkerRegistry registry = cluster.coordinators.getFirst().controlPlane.getWorkers();
    var writer = registry.findAvailable(cluster.workers.getFirst().id);
    long jobId = cluster.checker.state.getJobs().getNextJobId();
    List<WrittenBlock> blocks = new ArrayList<>();
    for (int index = 0; index < fileCount; index++) {
      BlockId blockId = new BlockId(new TaskAttemptId(jobId, 0, index, 0), 0);
      List<WorkerAddress> holders =
          Stream.concat(
                  Stream.of(writer.getInfo().address()),
                  registry.getPlacementPolicy().chooseReplicaCandidates(writer).stream().limit(2))
              .toList();
      List<SimulatedWorker> replicas = holders.stream().map(cluster::getWorker).toList();
      replicas.forEach(worker -> worker.disk.put(blockId, List.of()));
      cluster.checker.recordBlock(blockId, List.of(), replicas);
      blocks.add(
          new WrittenBlock(
              blockId, 1, 0, Map.of(), holders.stream().map(WorkerAddress::id).toList()));
    }
    JobSpec job = ModelJobs.createSpec(ModelJobs.Operation.REPLACE, "t", List.of());
    cluster.propose(
        new Command.CompareAndSet(
            Map.of(),
            Map.of(),
            List.of(
                new Command.SubmitRun(RunSpec.createDefault("files"), List.of(job)),
                new Command.AssignDriver(jobId, 1, 1),
                new Command.EndJob(
                    jobId,
                    1,
                    new JobOutcome(JobState.COMMITTED, null, null, JobOutcome.Counters.ZERO),
                    new CatalogChange.Put(new TableDefinition.Managed(Schema.of(), List.of())),
                    blocks))),
        () -> {});
    cluster.time.runFor(5_000);
    return blocks.stream().map(WrittenBlock::blockId).toList();
  }
}
