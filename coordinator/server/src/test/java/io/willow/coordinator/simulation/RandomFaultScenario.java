package io.willow.coordinator.simulation;

import io.willow.coordinator.state.Command;
import io.willow.coordinator.state.Job;
import io.willow.coordinator.state.JobSpec;
import io.willow.rpc.BlockId;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** Dependent jobs on three tables while overlapping faults of every kind occur. */
final class RandomFaultScenario {
  static final long DURATION_MILLIS = 40_000;
  private static final int RUN_COUNT = 7;
  private static final int FAULT_COUNT = 16;
  private static final int RACK_FAULT_COUNT = 4;
  private static final List<String> TABLES = List.of("a", "b", "c");

  private final SimulatedCluster cluster;
  private final SplittableRandom random;
  private final Map<String, Map<BlockId, List<Long>>> diskBackups = new HashMap<>();

  /** The jobs that may have written files, not yet committed, to the last disk that was lost. */
  private List<Long> jobsAtLastDiskLoss = List.of();

  /** Adds jobs that commit to the outside catalog concurrently. */
  RandomFaultScenario addExternalCommits() {
    for (int index = 0; index < 2 * RUN_COUNT; index++) {
      JobSpec job =
          ModelJobs.createSpec(
              ModelJobs.Operation.PUBLISH,
              "outside-" + index % 3,
              List.of(cluster.drawElement(TABLES)));
      cluster.time.schedule(
          random.nextLong(DURATION_MILLIS), () -> cluster.submitRun(List.of(job)));
    }
    return this;
  }

  /** Adds runs whose jobs have equal stages. */
  RandomFaultScenario addSharingRuns() {
    for (int index = 0; index < RUN_COUNT; index++) {
      List<JobSpec> jobs = ModelJobs.createSharingSpecs("shared-" + index, random.nextInt(2, 5));
      cluster.time.schedule(random.nextLong(DURATION_MILLIS), () -> cluster.submitRun(jobs));
    }
    return this;
  }

  /** Fills all disks soon after some writes, so that jobs are suspended while they have files. */
  RandomFaultScenario addFullDisks() {
    cluster.time.schedule(1, () -> updateFullDisks(null));
    return this;
  }

  /** Adds power failures, partitions and losses of whole racks. */
  RandomFaultScenario addRackFaults() {
    for (int index = 0; index < RACK_FAULT_COUNT; index++) {
      cluster.time.schedule(random.nextLong(DURATION_MILLIS), this::injectRackFault);
    }
    return this;
  }

  private void injectRackFault() {
    List<SimulatedWorker> rack =
        cluster.racks.listWorkers(cluster.drawElement(cluster.workers).rack);
    long durationMillis = random.nextLong(50, random.nextBoolean() ? 2_000 : 20_000);
    if (mayLoseDisks() && listRunningJobs().stream().allMatch(cluster.racks::hasHadTwoRacks)) {
      jobsAtLastDiskLoss = listRunningJobs();
      cluster.racks.destroyRack(rack.getFirst().rack, durationMillis);
    } else if (random.nextBoolean()) {
      rack.forEach(worker -> worker.crash(durationMillis));
    } else {
      for (SimulatedWorker worker : rack) {
        cluster.nodes.stream()
            .filter(other -> !rack.contains(other))
            .forEach(
                other -> {
                  cluster.blockRoute(worker, other, durationMillis);
                  cluster.blockRoute(other, worker, durationMillis);
                });
      }
    }
    cluster.checker.checkDurability();
  }

  private void updateFullDisks(BlockId previousBlockId) {
    BlockId blockId = cluster.checker.lastBlockId;
    boolean isFull =
        cluster.isNetworkFaulty
            && !Objects.equals(blockId, previousBlockId)
            && random.nextInt(3) == 0;
    cluster.workers.forEach(worker -> worker.spillBudgetBytes = isFull ? 0 : 1L << 40);
    if (cluster.isNetworkFaulty) {
      cluster.time.schedule(isFull ? random.nextLong(4_000) : 50, () -> updateFullDisks(blockId));
    }
  }

  RandomFaultScenario(SimulatedCluster cluster) {
    this.cluster = cluster;
    random = cluster.random;
  }

  void run() {
    cluster.isNetworkFaulty = true;
    cluster.continuations.isEnabled = random.nextBoolean();
    for (int index = 0; index < RUN_COUNT; index++) {
      cluster.time.schedule(random.nextLong(DURATION_MILLIS), this::submitRandomRun);
    }
    for (int index = 0; index < FAULT_COUNT; index++) {
      cluster.time.schedule(random.nextLong(DURATION_MILLIS), this::injectFault);
    }
    for (SimulatedWorker worker : cluster.workers) {
      cluster.time.schedule(
          random.nextLong(DURATION_MILLIS),
          () -> diskBackups.put(worker.id, new LinkedHashMap<>(worker.disk)));
    }
    cluster.time.runFor(DURATION_MILLIS);
    cluster.isNetworkFaulty = false;
    cluster.checkConvergence();
  }

  private void submitRandomRun() {
    cluster.submitRun(
        Stream.generate(
                () ->
                    ModelJobs.createSpec(
                        drawOperation(),
                        cluster.drawElement(TABLES),
                        List.of(cluster.drawElement(TABLES))))
            .limit(random.nextInt(1, 4))
            .toList());
  }

  private ModelJobs.Operation drawOperation() {
    if (random.nextInt(8) == 0) {
      return ModelJobs.Operation.DROP;
    }
    return random.nextBoolean() ? ModelJobs.Operation.REPLACE : ModelJobs.Operation.APPEND;
  }

  private void injectFault() {
    SimulatedNode node =
        random.nextBoolean()
            ? cluster.drawElement(cluster.coordinators)
            : cluster.drawElement(cluster.workers);
    long durationMillis = random.nextLong(50, random.nextBoolean() ? 2_000 : 12_000);
    if (node instanceof SimulatedWorker) {
      cluster.propose(
          random.nextBoolean()
              ? new Command.TryDrain(node.id)
              : new Command.SetDraining(node.id, false),
          () -> {});
    }
    switch (random.nextInt(12)) {
      case 0, 1, 2 -> node.crash(durationMillis);
      case 3, 4 -> node.process.freeze(durationMillis);
      case 5 ->
          cluster.nodes.forEach(
              other -> {
                cluster.blockRoute(node, other, durationMillis);
                cluster.blockRoute(other, node, durationMillis);
              });
      case 6 ->
          cluster.nodes.stream()
              .filter(_ -> random.nextBoolean())
              .forEach(other -> cluster.blockRoute(node, other, durationMillis));
      case 7, 8 -> loseDisk(cluster.drawElement(cluster.workers), durationMillis);
      case 9 ->
          listRunningJobs().stream()
              .limit(1)
              .forEach(jobId -> cluster.propose(new Command.CancelJob(jobId, "test"), () -> {}));
      case 10 ->
          cluster.nodes.stream()
              .filter(_ -> random.nextBoolean())
              .forEach(other -> cluster.blockRoute(other, node, durationMillis));
      default ->
          cluster.nodes.stream()
              .filter(_ -> random.nextInt(4) > 0)
              .forEach(other -> other.crash(random.nextLong(2_000)));
    }
    cluster.checker.checkDurability();
  }

  /** Restores an old or empty disk. P3 covers one loss at a time, so repair must have finished. */
  private void loseDisk(SimulatedWorker worker, long downtimeMillis) {
    if (mayLoseDisks()) {
      jobsAtLastDiskLoss = listRunningJobs();
      worker.crash(downtimeMillis);
      worker.disk.clear();
      worker.disk.putAll(diskBackups.getOrDefault(worker.id, Map.of()));
    }
  }

  private boolean mayLoseDisks() {
    return cluster.checker.isFullyReplicated()
        && jobsAtLastDiskLoss.stream().allMatch(cluster.checker.state.getJobs()::hasEnded);
  }

  private List<Long> listRunningJobs() {
    return cluster.checker.state.getJobs().getJobs().stream()
        .filter(job -> job.execution() != null)
        .map(Job::id)
        .toList();
  }
}
