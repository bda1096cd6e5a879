package io.willow.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.willow.api.JobState;
import io.willow.coordinator.membership.WorkerRegistry;
import io.willow.coordinator.membership.WorkerSession;
import io.willow.coordinator.state.Command;
import io.willow.coordinator.state.JobSpec;
import io.willow.coordinator.state.StoredBlocks;
import io.willow.coordinator.state.TableVersion;
import io.willow.rpc.BlockId;
import io.willow.rpc.TaskAttemptId;
import io.willow.scheduler.PushMergePolicy;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.logging.Level;
import java.util.logging.Logger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Runs the production control plane in virtual time. {@code -Dwillow.simulation.seeds=N} sets the
 * number of seeds, and {@code -Dwillow.simulation.first-seed=S} replays a failure.
 */
class ClusterSimulationTest {
  private static final Logger CONTROL_PLANE_LOG = Logger.getLogger("io.willow.coordinator");
  private static final List<JobSpec> REPLACE_TABLE =
      List.of(ModelJobs.createSpec(ModelJobs.Operation.REPLACE, "a", List.of("a")));

  @BeforeAll
  static void reduceLogging() {
    CONTROL_PLANE_LOG.setLevel(Level.SEVERE);
  }

  @Test
  void commitsEveryJobExactlyOnceUnderRandomFaults() {
    long firstSeed = Long.getLong("willow.simulation.first-seed", 0);
    LongStream seeds =
        LongStream.range(firstSeed, firstSeed + Long.getLong("willow.simulation.seeds", 300));
    assertThat(
            seeds
                .parallel()
                .mapToObj(seed -> findViolation(seed, ProtocolBug.NONE))
                .flatMap(Optional::stream)
                .limit(5)
                .toList())
        .isEmpty();
  }

  @Test
  void commitsEveryJobExactlyOnceWithPushMergingUnderRandomFaults() {
    int mergedReadCount = 0;
    for (long seed = 0; seed < Long.getLong("willow.simulation.seeds", 100); seed++) {
      SimulatedCluster cluster =
          new SimulatedCluster(
              seed, ProtocolBug.NONE, new PushMergePolicy(2, 1L << 40, 1), seed % 2 == 0 ? 1 : 16);
      assertThatCode(new RandomFaultScenario(cluster)::run)
          .as("seed %d", seed)
          .doesNotThrowAnyException();
      mergedReadCount += cluster.mergedReadCount;
    }
    assertThat(mergedReadCount).isGreaterThan(1_000);
  }

  @Test
  void commitsEveryJobExactlyOnceOnOneHostUnderRandomFaults() {
    for (long seed = 0; seed < Long.getLong("willow.simulation.seeds", 100); seed++) {
      assertThatCode(new RandomFaultScenario(SimulatedCluster.createOnOneHost(seed))::run)
          .as("seed %d", seed)
          .doesNotThrowAnyException();
    }
  }

  @Test
  void smallJobsOnABusyClusterShuffleWithinOneWorkerGroup() {
    SimulatedCluster cluster =
        new SimulatedCluster(1, ProtocolBug.NONE, new PushMergePolicy(Integer.MAX_VALUE, 1), 16);
    cluster.submitRun(createIndependentJobs(200));
    cluster.waitForJobs();
    // Each of the five workers is a group, so random placement would make a fifth local.
    assertThat(cluster.localFetchCount).isGreaterThan(cluster.fetchCount * 3 / 4);
  }

  private static List<JobSpec> createIndependentJobs(int jobCount) {
    return IntStream.range(0, jobCount)
        .mapToObj(
            index -> ModelJobs.createSpec(ModelJobs.Operation.REPLACE, "t" + index, List.of()))
        .toList();
  }

  @Test
  void readerWaitsForCopiesWhoseReadErrorsAreTransient() {
    SimulatedCluster cluster = startReplacement();
    cluster.checkConvergence();
    cluster.time.runFor(30_000);
    for (SimulatedWorker worker : cluster.workers) {
      worker.disk.keySet().forEach(worker::reportReadError);
    }
    cluster.time.runFor(1_000);
    cluster.submitRun(REPLACE_TABLE);
    cluster.waitForJobs();
    assertThat(cluster.checker.state.getJobs().getJob(3).getState()).isEqualTo(JobState.COMMITTED);
  }

  @Test
  void jobsOfRaisedPriorityWaitWhileTaskOutputsFillTheHeaps() {
    SimulatedCluster cluster = new SimulatedCluster(1, ProtocolBug.NONE);
    for (SimulatedWorker worker : cluster.workers) {
      worker.maxPoolBytes = 1 << 10;
      // A job with at most one task per core is always admitted.
      worker.crash(cluster.workers.indexOf(worker) < 2 ? 1 : 3_600_000);
    }
    cluster.time.runFor(10_000);
    int oneJobOutputCount = measurePeakOutputCount(cluster, 1);

    // Each coordinator admits one job.
    assertThat(measurePeakOutputCount(cluster, 30))
        .isLessThan((cluster.coordinators.size() + 1) * oneJobOutputCount);
  }

  @Test
  void taskThatExceedsAWorkersLimitMovesToALargerWorker() {
    SimulatedCluster cluster = new SimulatedCluster(1, ProtocolBug.NONE);
    for (SimulatedWorker worker : cluster.workers.subList(0, 4)) {
      worker.isSmall = true;
      worker.crash(1);
    }
    cluster.time.runFor(10_000);
    cluster.submitRun(createIndependentJobs(10));
    cluster.waitForJobs();
    assertThat(cluster.checker.state.getJobs().getJobs())
        .allMatch(job -> job.getState() == JobState.COMMITTED);
  }

  @ParameterizedTest
  @CsvSource({"5000, COMMITTED", "100000000, FAILED"})
  void taskWaitsOnlyBrieflyForALargerWorkerThatIsLost(long downtimeMillis, JobState expected) {
    SimulatedCluster cluster = new SimulatedCluster(1, ProtocolBug.NONE);
    cluster.checker.allowsFailedJobs = true;
    for (SimulatedWorker worker : cluster.workers.subList(0, 4)) {
      worker.isSmall = true;
      worker.crash(1);
    }
    cluster.time.runFor(10_000);
    cluster.submitRun(createIndependentJobs(10));
    cluster.waitUntil(() -> cluster.checker.lastBlockId != null, "no file was written");
    cluster.workers.getLast().crash(downtimeMillis);
    cluster.waitForJobs();
    assertThat(cluster.checker.state.getJobs().getJobs())
        .anyMatch(job -> job.getState() == expected);
  }

  @ParameterizedTest
  @CsvSource({"8000, COMMITTED", "100000000, FAILED"})
  void taskWaitsBrieflyForALargerWorkerThatWasLostBeforeItsError(
      long downtimeMillis, JobState expected) {
    SimulatedCluster cluster = new SimulatedCluster(1, ProtocolBug.NONE);
    cluster.checker.allowsFailedJobs = true;
    for (SimulatedWorker worker : cluster.workers.subList(0, 4)) {
      worker.isSmall = true;
      worker.crash(1);
    }
    cluster.time.runFor(30_000);
    cluster.workers.getLast().crash(downtimeMillis);
    cluster.submitRun(createIndependentJobs(3));
    cluster.waitForJobs();
    assertThat(cluster.checker.state.getJobs().getJobs())
        .hasSize(3)
        .allMatch(job -> job.getState() == expected);
  }

  @Test
  void coordinatorAbortsItsReadsOnlyFromASuspectedWorker() {
    SimulatedCluster cluster = new SimulatedCluster(1, ProtocolBug.NONE);
    cluster.time.runFor(10_000);
    List<WorkerSession> sessions =
        cluster.consensus.leader.controlPlane.getWorkers().listAvailable();
    Set<WorkerSession> abortedSessions = new HashSet<>();
    sessions.forEach(
        session -> session.getReadCancellations().add(() -> abortedSessions.add(session)));
    cluster.workers.getFirst().process.freeze(60_000);
    cluster.time.runFor(5_000);
    assertThat(abortedSessions).singleElement().matches(session -> !session.isAvailable());
  }

  @ParameterizedTest
  @CsvSource({"true, REFUSED", "false, COMMITTED"})
  void jobThatFitsOnlyAStoppedWorkerIsRefusedIfItWasDrained(boolean isDrained, JobState expected) {
    SimulatedCluster cluster = new SimulatedCluster(1, ProtocolBug.NONE);
    for (SimulatedWorker worker : cluster.workers.subList(0, 4)) {
      worker.maxMinimumBytes = 1;
      worker.crash(1);
    }
    cluster.propose(new Command.SetDraining(cluster.workers.getLast().id, isDrained), () -> {});
    cluster.workers.getLast().crash(30_000);
    cluster.time.runFor(10_000);
    cluster.submitRun(createIndependentJobs(1));
    cluster.waitForJobs();
    assertThat(cluster.checker.state.getJobs().getJob(1).getState()).isEqualTo(expected);
  }

  private static int measurePeakOutputCount(SimulatedCluster cluster, int jobCount) {
    int endJobCount = cluster.checker.state.getJobs().getJobs().size() + jobCount;
    cluster.submitRun(createIndependentJobs(jobCount), /* priority= */ 1);
    int peakCount = 0;
    while (cluster.checker.state.getJobs().getJobs().size() < endJobCount
        || cluster.checker.state.getJobs().getUnfinishedJobCount() > 0) {
      cluster.time.runNextEvent();
      assertThat(cluster.time.getMillis()).isLessThan(3_600_000);
      peakCount =
          Math.max(
              peakCount, cluster.workers.stream().mapToInt(SimulatedWorker::countOutputs).sum());
    }
    return peakCount;
  }

  @Test
  void readerWaitsForCopiesThatAreMissingFromTheCatalog() {
    SimulatedCluster cluster = startReplacement();
    cluster.checkConvergence();
    for (SimulatedWorker worker : cluster.workers) {
      worker.crash(30_000);
      cluster.propose(
          new Command.UpdateReplicas(worker.id, List.of(), List.copyOf(worker.disk.keySet())),
          () -> {});
    }
    cluster.workers.getFirst().startIfDown();
    cluster.time.runFor(2_000);
    cluster.submitRun(REPLACE_TABLE);
    cluster.waitForJobs();
    assertThat(cluster.checker.state.getJobs().getJob(3).getState()).isEqualTo(JobState.COMMITTED);
  }

  @ParameterizedTest
  @EnumSource(
      mode = EnumSource.Mode.EXCLUDE,
      names = {"NONE", "SKIP_EXTERNAL_FENCE", "SKIP_STAGED_FILES"})
  void detectsProtocolBug(ProtocolBug bug) {
    assertThat(LongStream.range(0, 300).anyMatch(seed -> findViolation(seed, bug).isPresent()))
        .isTrue();
  }

  private static Optional<String> findViolation(long seed, ProtocolBug bug) {
    try {
      new RandomFaultScenario(new SimulatedCluster(seed, bug)).run();
      return Optional.empty();
    } catch (AssertionError e) {
      return Optional.of("seed " + seed + ": " + e.getMessage());
    } catch (RuntimeException e) {
      throw new IllegalStateException("seed " + seed + " crashed", e);
    }
  }

  /**
   * Crashes the driver, a worker, or every node after each event between the submission of a
   * replacement and its commit. That includes a success report lost with its driver.
   */
  @Test
  void crashAtEveryStepLeavesOldOrNewTable() {
    List<Function<SimulatedCluster, List<SimulatedNode>>> victimSelectors =
        List.of(
            cluster -> List.of(cluster.consensus.leader),
            cluster -> List.of(cluster.drawElement(cluster.workers)),
            cluster -> cluster.nodes);
    int stepsAfterCommit = 0;
    for (int step = 0; stepsAfterCommit < 20 * victimSelectors.size(); step++) {
      for (var selector : victimSelectors) {
        SimulatedCluster cluster = startReplacement();
        for (int event = 0; event < step; event++) {
          cluster.time.runNextEvent();
        }
        stepsAfterCommit += cluster.checker.state.getJobs().hasEnded(2) ? 1 : 0;
        selector.apply(cluster).forEach(node -> node.crash(3_000));

        assertThat(cluster.checker.state.getCatalog().findTable("a").id()).isIn(1L, 2L);
        cluster.checker.checkDurability();
        cluster.waitForJobs();
        assertThat(cluster.checker.state.getCatalog().findTable("a").id()).isEqualTo(2);
      }
    }
  }

  @Test
  void layoutsThatAreComputedAndLoggedLateKeepEveryInvariant() {
    // In seed 287 a driver adopts outputs whose partitions a driver with fewer workers has freed.
    LongStream.concat(
            LongStream.of(287), LongStream.range(0, Long.getLong("willow.simulation.seeds", 60)))
        .parallel()
        .forEach(
            seed -> {
              PushMergePolicy policy =
                  seed % 3 == 1
                      ? new PushMergePolicy(2, 1L << 40, 1)
                      : new PushMergePolicy(PushMergePolicy.DEFAULT_MIN_SOURCE_COUNT, 1);
              SimulatedCluster cluster =
                  new SimulatedCluster(seed, ProtocolBug.NONE, policy, 1, 500);
              cluster.isMemoryShort = seed % 3 == 2;
              assertThatCode(new RandomFaultScenario(cluster)::run)
                  .as("seed %d", seed)
                  .doesNotThrowAnyException();
            });
  }

  @Test
  void newDriverRerunsNoTask() {
    SimulatedCluster cluster = startReplacement();
    waitForWriteStage(cluster);
    cluster.consensus.leader.crash(60_000);
    cluster.waitForJobs();

    assertThat(cluster.checker.attempts)
        .extracting(TaskAttemptId::jobId, TaskAttemptId::stageId, TaskAttemptId::taskIndex)
        .doesNotHaveDuplicates();
  }

  @Test
  void jobLeavesACoordinatorThatReachesNoWorker() {
    SimulatedCluster cluster = startReplacement();
    waitForWriteStage(cluster);
    for (SimulatedWorker worker : cluster.workers) {
      cluster.blockRoute(worker, cluster.consensus.leader, 3_600_000);
      cluster.blockRoute(cluster.consensus.leader, worker, 3_600_000);
    }
    cluster.submitRun(REPLACE_TABLE);
    cluster.waitForJobs();

    assertThat(cluster.checker.state.getCatalog().findTable("a").id()).isEqualTo(3);
  }

  @Test
  void filesAreRepairedWhileTheLeaderReachesNoWorker() {
    SimulatedCluster cluster = startReplacement();
    cluster.checkConvergence();
    for (SimulatedWorker worker : cluster.workers) {
      cluster.blockRoute(worker, cluster.consensus.leader, Integer.MAX_VALUE);
      cluster.blockRoute(cluster.consensus.leader, worker, Integer.MAX_VALUE);
    }
    SimulatedWorker erased =
        cluster.workers.stream().filter(worker -> !worker.disk.isEmpty()).findFirst().orElseThrow();
    erased.crash(1_000);
    erased.disk.clear();

    cluster.waitUntil(cluster.checker::isFullyReplicated, "repair did not finish");
  }

  @Test
  void shuffleFinishesWhileTheWorkersAreSplitIntoPairs() {
    for (long seed = 0; seed < 10; seed++) {
      SimulatedCluster cluster = new SimulatedCluster(seed, ProtocolBug.NONE);
      for (SimulatedWorker left : cluster.workers.subList(0, 2)) {
        for (SimulatedWorker right : cluster.workers.subList(2, cluster.workers.size())) {
          cluster.blockRoute(left, right, Integer.MAX_VALUE);
          cluster.blockRoute(right, left, Integer.MAX_VALUE);
        }
      }
      cluster.submitRun(createIndependentJobs(1));
      cluster.waitForJobs();
      assertThat(cluster.checker.state.getJobs().getJob(1).outcome().counters().taskRetryCount())
          .as("the retries of about 20 tasks")
          .isLessThan(60);
    }
  }

  @Test
  void jobKeepsItsDriverWhenAllWorkersFailAndReturn() {
    SimulatedCluster cluster = startReplacement();
    waitForWriteStage(cluster);
    cluster.workers.forEach(worker -> worker.crash(60_000));
    cluster.workers.forEach(worker -> worker.slowdownFactor = 100_000);
    cluster.time.runFor(90_000);

    assertThat(cluster.checker.state.getJobs().getJob(2).execution().epoch()).isEqualTo(1);
  }

  @ParameterizedTest
  @CsvSource({"5, COMMITTED", "1000, FAILED"})
  void planningRetriesInputErrorsABoundedNumberOfTimes(int errorCount, JobState expected) {
    SimulatedCluster cluster = startReplacement();
    cluster.checker.allowsFailedJobs = true;
    cluster.consensus.leader.remainingListingErrorCount = errorCount;
    cluster.waitForJobs();

    assertThat(cluster.checker.state.getJobs().getJob(2).getState()).isEqualTo(expected);
  }

  @Test
  void lostWorkerAfterSomeConsumersFinishedLosesNoRow() {
    for (int victim = 0; victim < 5; victim++) {
      SimulatedCluster cluster = startReplacement();
      while (cluster.workers.stream()
          .flatMap(worker -> worker.disk.keySet().stream())
          .noneMatch(block -> block.getJobId() == 2)) {
        cluster.time.runNextEvent();
      }
      cluster.workers.get(victim).crash(60_000);
      cluster.waitForJobs();

      assertThat(cluster.checker.state.getJobs().getJob(2).getState())
          .isEqualTo(JobState.COMMITTED);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void finishedFileThatLosesOneCopyIsCopiedAndNotWrittenAgain(int replicaIndex) {
    SimulatedCluster cluster = startReplacement();
    // The other tasks keep the job running until the loss is detected.
    cluster.workers.forEach(worker -> worker.slowdownFactor = 100);
    while (cluster.checker.lastBlockId == null || cluster.checker.lastBlockId.getJobId() != 2) {
      cluster.time.runNextEvent();
    }
    BlockId blockId = cluster.checker.lastBlockId;
    SimulatedWorker victim = cluster.checker.lastBlockReplicas.get(replicaIndex);
    cluster.time.runFor(50);
    victim.crash(3_600_000);
    while (!cluster.checker.state.getJobs().hasEnded(2)) {
      cluster.time.runNextEvent();
    }

    assertThat(StoredBlocks.listBlockIds(cluster.checker.state)).contains(blockId);
    assertThat(
            cluster.workers.stream()
                .filter(worker -> !worker.equals(victim) && worker.disk.containsKey(blockId))
                .map(worker -> worker.failureDomain)
                .distinct())
        .hasSize(2);
  }

  @Test
  void blockThatIsReportedCorruptBeforeItsCommitIsWrittenAgain() {
    SimulatedCluster cluster = startReplacement();
    List<BlockId> copies = List.of();
    while (copies.size() == Set.copyOf(copies).size()) {
      cluster.time.runNextEvent();
      copies =
          cluster.workers.stream()
              .flatMap(worker -> worker.disk.keySet().stream())
              .filter(block -> block.getJobId() == 2)
              .toList();
    }
    for (SimulatedWorker worker : cluster.workers) {
      copies.forEach(worker::corruptBlock);
    }
    cluster.waitForJobs();

    cluster.checker.checkDurability();
    assertThat(cluster.checker.state.getCatalog().findTable("a").id()).isEqualTo(2);
    assertThat(StoredBlocks.listBlockIds(cluster.checker.state))
        .doesNotContainAnyElementsOf(copies);
  }

  @Test
  void copyThatIsErasedBeforeItsTaskIsReportedDoesNotCount() {
    SimulatedCluster cluster = startReplacement();
    while (cluster.checker.lastBlockId.getJobId() != 2) {
      cluster.time.runNextEvent();
    }
    BlockId blockId = cluster.checker.lastBlockId;
    List<SimulatedWorker> holders = cluster.checker.lastBlockReplicas;
    cluster.blockRoute(holders.getFirst(), cluster.consensus.leader, 2_000);
    for (SimulatedWorker replica : holders.subList(1, holders.size())) {
      replica.crash(10);
      replica.disk.clear();
    }
    cluster.waitForJobs();

    assertThat(StoredBlocks.listBlockIds(cluster.checker.state)).doesNotContain(blockId);
  }

  @Test
  void commitNamesThreeCopies() {
    SimulatedCluster cluster = new SimulatedCluster(1, ProtocolBug.NONE);
    cluster.time.runFor(5_000);
    cluster.submitRun(List.of(ModelJobs.createSpec(ModelJobs.Operation.REPLACE, "a", List.of())));
    cluster.waitForJobs();

    assertThat(
            cluster.consensus.entries.stream()
                .flatMap(entry -> entry.commands().stream())
                .flatMap(
                    command ->
                        command instanceof Command.EndJob end
                            ? end.blocks().stream()
                            : Stream.empty()))
        .isNotEmpty()
        .allMatch(block -> block.workerIds().size() == 3);
  }

  @Test
  void frozenAttemptThatWakesAfterItsReplacementChangesNothing() {
    SimulatedCluster cluster = startReplacement();
    waitForWriteStage(cluster);
    cluster.workers.getFirst().process.freeze(30_000);
    cluster.workers.getLast().process.freeze(30_000);
    cluster.waitForJobs();
    TableVersion committed = cluster.checker.state.getCatalog().findTable("a");
    assertThat(cluster.workers.getFirst().process.isRunning()).isFalse();
    assertThat(cluster.checker.state.getJobs().getJob(2).outcome().counters().taskRetryCount())
        .isPositive();

    cluster.time.runFor(31_000);
    cluster.checkConvergence();
    assertThat(cluster.checker.state.getCatalog().findTable("a")).isEqualTo(committed);
  }

  @Test
  void burstOfLoadDoesNotDelayALaterDetection() {
    SimulatedCluster cluster = new SimulatedCluster(1, ProtocolBug.NONE);
    SimulatedWorker worker = cluster.workers.get(0);
    cluster.time.runFor(2_000);
    WorkerRegistry registry = cluster.consensus.leader.controlPlane.getWorkers();
    worker.isHostOverloaded = true;
    cluster.time.runFor(2_000);
    assertThat(registry.listAvailable()).anyMatch(registry::isHostOverloaded);
    worker.isHostOverloaded = false;
    cluster.time.runFor(5_000);

    worker.process.freeze(60_000);
    cluster.time.runFor(4_000);

    assertThat(registry.isAvailable(worker.id)).isFalse();
  }

  @Test
  void workerOnAnOverloadedHostHasTheLongestTimeout() {
    SimulatedCluster cluster = new SimulatedCluster(1, ProtocolBug.NONE);
    SimulatedWorker overloaded = cluster.workers.get(0);
    SimulatedWorker onOtherHost = cluster.workers.get(1);
    overloaded.isHostOverloaded = true;
    cluster.time.runFor(2_000);
    overloaded.process.freeze(60_000);
    onOtherHost.process.freeze(60_000);
    WorkerRegistry registry = cluster.consensus.leader.controlPlane.getWorkers();
    cluster.time.runFor(10_000);
    assertThat(registry.isAvailable(onOtherHost.id)).isFalse();
    assertThat(registry.isAvailable(overloaded.id)).isTrue();
    cluster.time.runFor(6_000);
    assertThat(registry.isAvailable(overloaded.id)).isFalse();
  }

  @Test
  void wronglySuspectedWorkerKeepsOutputThatRunningReadersNeed() {
    for (int victim = 0; victim < 5; victim++) {
      SimulatedCluster cluster = startReplacement();
      cluster.workers.forEach(worker -> worker.slowdownFactor = 200);
      waitForWriteStage(cluster);
      cluster.workers.forEach(worker -> worker.slowdownFactor = 1);
      cluster.workers.get(victim).process.freeze(6_000);
      cluster.checkConvergence();
      assertThat(cluster.missingOutputCount).isZero();
    }
  }

  @Test
  void speculativeAttemptsOvertakeSlowWorker() {
    SimulatedCluster cluster = startReplacement();
    cluster.workers.getFirst().slowdownFactor = 100_000;
    cluster.waitForJobs();

    assertThat(
            cluster.checker.state.getJobs().getJob(2).outcome().counters().speculativeTaskCount())
        .isPositive();
  }

  /** Its state may be one that a restore has abandoned, whose epoch must not reach the disks. */
  @Test
  void coordinatorAcceptsNoWorkerUntilItHasCaughtUp() {
    SimulatedCluster cluster = startReplacement();
    cluster.waitForJobs();
    SimulatedCoordinator restarted = cluster.coordinators.getFirst();
    cluster.coordinators.forEach(peer -> cluster.blockRoute(restarted, peer, 20_000));
    restarted.crash(100);

    cluster.time.runFor(15_000);

    assertThat(restarted.controlPlane.getWorkers().listAvailable()).isEmpty();
    cluster.waitUntil(
        () -> restarted.controlPlane.getWorkers().listAvailable().size() == cluster.workers.size(),
        "The workers were not accepted");
  }

  @Test
  void drainedWorkerHoldsNoNeededCopy() {
    SimulatedCluster cluster = startReplacement();
    cluster.waitForJobs();
    SimulatedWorker worker = cluster.workers.getFirst();
    cluster.propose(new Command.SetDraining(worker.id, true), () -> {});
    cluster.time.runFor(5_000);
    assertThat(worker.disk).isNotEmpty();
    worker.disk.clear();
    assertThat(cluster.checker.isFullyReplicated()).isTrue();

    cluster.submitRun(REPLACE_TABLE);
    cluster.waitForJobs();
    assertThat(worker.disk).isEmpty();
  }

  @Test
  void drainMovesOutputsSoThatAStopRepeatsNothing() {
    for (long seed = 0; seed < 20; seed++) {
      SimulatedCluster cluster = new SimulatedCluster(seed, ProtocolBug.NONE);
      cluster.continuations.isEnabled = true;
      cluster.submitRun(createIndependentJobs(3));
      SimulatedWorker worker = cluster.workers.getFirst();
      while (cluster.continuations.dividedCount < 3 || !worker.hasTaskState()) {
        cluster.time.runNextEvent();
      }
      cluster.propose(new Command.SetDraining(worker.id, true), () -> {});
      cluster.time.runFor(100);
      while (worker.hasTaskState()) {
        cluster.time.runNextEvent();
      }
      worker.crash(60_000);
      cluster.waitForJobs();
      assertThat(cluster.checker.state.getJobs().getJobs())
          .as("seed %d", seed)
          .allMatch(job -> job.outcome().counters().taskRetryCount() == 0);
    }
  }

  /** One job holds up to 48 rows at once, and the five disks together hold 80. */
  @Test
  void fullSpillDisksDelayJobsThatFitAlone() {
    LongStream.range(0, 2 * Long.getLong("willow.simulation.seeds", 200))
        .parallel()
        .forEach(
            index -> {
              SimulatedCluster cluster = new SimulatedCluster(index / 2, ProtocolBug.NONE);
              cluster.continuations.isEnabled = index % 2 == 1;
              cluster.workers.forEach(
                  worker -> worker.spillBudgetBytes = 16 * SimulatedWorker.ROW_BYTES);
              cluster.submitRun(createIndependentJobs(9));
              assertThatCode(cluster::waitForJobs)
                  .as("seed %d", index / 2)
                  .doesNotThrowAnyException();
              assertThat(cluster.checker.state.getCatalog().listTables()).hasSize(9);
            });
  }

  /** No task fails: a disk with more than 16 rows has room to spill, but not for a replica. */
  @Test
  void writesThatWaitForDiskSpaceDisplaceYoungerJobs() {
    for (long seed = 0; seed < 10; seed++) {
      SimulatedCluster cluster = new SimulatedCluster(seed, ProtocolBug.NONE);
      cluster.workers.forEach(worker -> worker.diskBytes = 48 * SimulatedWorker.ROW_BYTES);
      cluster.submitRun(createIndependentJobs(20));
      cluster.waitForJobs();
      assertThat(cluster.checker.state.getCatalog().listTables()).hasSize(20);
    }
  }

  /** Otherwise the files of jobs that each fit alone can fill the disks, and none can finish. */
  @Test
  void suspendedJobReleasesItsTableFiles() {
    SimulatedCluster cluster = new SimulatedCluster(1, ProtocolBug.NONE);
    cluster.submitRun(createIndependentJobs(1));
    cluster.waitUntil(() -> cluster.checker.lastBlockId != null, "no file was written");
    cluster.workers.forEach(worker -> worker.spillBudgetBytes = 0);
    cluster.waitUntil(
        () ->
            isSuspended(cluster, 1)
                && cluster.workers.stream().allMatch(worker -> worker.disk.isEmpty()),
        "the suspended job kept its files");

    cluster.workers.forEach(worker -> worker.spillBudgetBytes = 1L << 40);
    cluster.checkConvergence();
  }

  /** The new driver can start no task, and after a restart of the workers adopts none either. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void newDriverOnFullDisksReleasesTheFilesOfEarlierDrivers(boolean restartsWorkers) {
    for (long seed = 0; seed < 20; seed++) {
      replaceDriverOnFullDisks(seed, restartsWorkers);
    }
  }

  private static void replaceDriverOnFullDisks(long seed, boolean restartsWorkers) {
    SimulatedCluster cluster = new SimulatedCluster(seed, ProtocolBug.NONE);
    cluster.submitRun(createIndependentJobs(1));
    cluster.waitUntil(() -> cluster.checker.lastBlockId != null, "no file was written");
    cluster.workers.forEach(worker -> worker.diskBytes = 0);
    cluster.workers.forEach(SimulatedWorker::dropRunningTasks);
    cluster.time.runFor(1_500); // Every coordinator receives a heartbeat.

    cluster.consensus.leader.crash(10_000);
    if (restartsWorkers) {
      cluster.workers.forEach(worker -> worker.crash(1_000));
    }
    cluster.waitUntil(
        () -> cluster.workers.stream().allMatch(worker -> worker.disk.isEmpty()),
        "the files of the first driver were kept");

    cluster.workers.forEach(worker -> worker.diskBytes = 1L << 40);
    cluster.checkConvergence();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void writerThatMissedTheReleaseOfItsFileIsNotAdopted(boolean replacesDriver) {
    for (long seed = 0; seed < 10; seed++) {
      SimulatedCluster cluster = new SimulatedCluster(seed, ProtocolBug.NONE);
      cluster.submitRun(createIndependentJobs(1));
      cluster.waitUntil(() -> cluster.checker.lastBlockId != null, "no file was written");
      cluster.checker.lastBlockReplicas.getFirst().process.freeze(60_000);
      cluster.workers.forEach(worker -> worker.spillBudgetBytes = 0);
      cluster.time.runFor(60_000);
      if (replacesDriver) {
        cluster.consensus.leader.crash(1_000);
      }
      cluster.workers.forEach(worker -> worker.spillBudgetBytes = 1L << 40);
      cluster.checkConvergence();
    }
  }

  /** The checker requires that no commit names a file that a suspension has deleted. */
  @Test
  void releasedTableFilesAreNeverAdopted() {
    long releasedCount =
        LongStream.range(0, Long.getLong("willow.simulation.seeds", 200))
            .parallel()
            .map(
                seed -> {
                  SimulatedCluster cluster =
                      new SimulatedCluster(
                          seed,
                          ProtocolBug.NONE,
                          new PushMergePolicy(Integer.MAX_VALUE, 1),
                          1,
                          seed % 2 * 500);
                  assertThatCode(new RandomFaultScenario(cluster).addFullDisks()::run)
                      .as("seed %d", seed)
                      .doesNotThrowAnyException();
                  return cluster.checker.releasedAttempts.size();
                })
            .sum();
    assertThat(releasedCount).isPositive();
  }

  @Test
  void jobLargerThanAllSpillDisksWaitsAndReportsShortfall() {
    SimulatedCluster cluster = startReplacement();
    cluster.workers.forEach(worker -> worker.spillBudgetBytes = 4 * SimulatedWorker.ROW_BYTES);
    cluster.time.runFor(100_000);
    assertThat(cluster.consensus.leader.controlPlane.getDrivers().findProgress(2).waitReason())
        .contains("spill disks filled up");

    cluster.workers.forEach(worker -> worker.spillBudgetBytes = 1L << 40);
    cluster.checkConvergence();
  }

  /** The query stays the oldest running job, and no job ends while the other is suspended. */
  @Test
  void suspendedJobResumesBesideAnUnreadResult() {
    for (long seed = 0; seed < 10; seed++) {
      SimulatedCluster cluster = new SimulatedCluster(seed, ProtocolBug.NONE);
      cluster.openQuery();
      cluster.time.runFor(60_000);
      cluster.workers.forEach(worker -> worker.spillBudgetBytes = 0);
      cluster.submitRun(List.of(ModelJobs.createSpec(ModelJobs.Operation.APPEND, "a", List.of())));
      cluster.waitUntil(() -> isSuspended(cluster, 2), "the job was not suspended");

      cluster.workers.forEach(worker -> worker.spillBudgetBytes = 1L << 40);
      cluster.waitUntil(
          () -> cluster.checker.state.getCatalog().findTable("a") != null,
          "the job did not resume");
    }
  }

  /** Job 11 broadcasts 240 rows, and the five disks together hold 120. */
  @Test
  void retriesOfAnOversizedJobSuspendNoOtherJob() {
    SimulatedCluster cluster = new SimulatedCluster(1, ProtocolBug.NONE);
    // A coordinator suspends only its own jobs, so the leader must drive all of them.
    cluster.unshardedJobCount = Integer.MAX_VALUE;
    cluster.coordinators.forEach(coordinator -> coordinator.crash(1));
    cluster.submitRun(
        Collections.nCopies(10, ModelJobs.createSpec(ModelJobs.Operation.APPEND, "a", List.of())));
    cluster.waitForJobs();
    cluster.workers.forEach(worker -> worker.spillBudgetBytes = 24 * SimulatedWorker.ROW_BYTES);
    cluster.submitRun(
        List.of(ModelJobs.createSpec(ModelJobs.Operation.REPLACE, "b", List.of("a"))));
    cluster.waitUntil(() -> isSuspended(cluster, 11), "the oversized job was not suspended");

    for (long jobId : LongStream.range(12, 72).toArray()) {
      cluster.submitRun(createIndependentJobs(1));
      cluster.waitUntil(
          () -> {
            assertThat(isSuspended(cluster, jobId)).as("job %d is suspended", jobId).isFalse();
            return cluster.checker.state.getJobs().hasEnded(jobId);
          },
          "a job that fits did not end");
    }
  }

  private static boolean isSuspended(SimulatedCluster cluster, long jobId) {
    return cluster.coordinators.stream().anyMatch(coordinator -> isSuspended(coordinator, jobId));
  }

  private static boolean isSuspended(SimulatedCoordinator coordinator, long jobId) {
    var progress = coordinator.controlPlane.getDrivers().findProgress(jobId);
    return progress != null && String.valueOf(progress.waitReason()).contains("filled up");
  }

  @Test
  void backlogAboveTheAdmissionLimitDrains() {
    SimulatedCluster cluster = new SimulatedCluster(1, ProtocolBug.NONE);
    cluster.submitRun(createIndependentJobs(200));
    cluster.time.runFor(5_000);
    cluster.consensus.leader.crash(1_000);
    cluster.checkConvergence();
    assertThat(cluster.checker.state.getCatalog().listTables()).hasSize(200);
  }

  /** Commits a table with job 1 and submits job 2, which replaces it. */
  private static SimulatedCluster startReplacement() {
    SimulatedCluster cluster = new SimulatedCluster(1, ProtocolBug.NONE);
    cluster.submitRun(REPLACE_TABLE);
    cluster.waitForJobs();
    cluster.submitRun(REPLACE_TABLE);
    return cluster;
  }

  /** Runs until the write stage has started and its layout is in the log. */
  private static void waitForWriteStage(SimulatedCluster cluster) {
    while (cluster.checker.attempts.stream()
        .noneMatch(attempt -> attempt.jobId() == 2 && attempt.stageId() == ModelJobs.WRITE_STAGE)) {
      cluster.time.runNextEvent();
    }
    cluster.time.runFor(15);
  }

  @Test
  void newDriverAdoptsThePartsOfDividedTasks() {
    SimulatedCluster cluster = startReplacement();
    cluster.continuations.isEnabled = true;
    waitForWriteStage(cluster);
    long mapAttemptCount = countAttemptsBeforeWriteStage(cluster);
    cluster.consensus.leader.crash(60_000);
    cluster.checkConvergence();
    assertThat(cluster.continuations.earlyEndCount).isPositive();
    assertThat(cluster.continuations.dividedCount).isPositive();
    assertThat(cluster.continuations.copyCount).isPositive();
    assertThat(countAttemptsBeforeWriteStage(cluster)).isEqualTo(mapAttemptCount);
  }

  private static long countAttemptsBeforeWriteStage(SimulatedCluster cluster) {
    return cluster.checker.attempts.stream()
        .filter(attempt -> attempt.stageId() < ModelJobs.WRITE_STAGE)
        .count();
  }

  @Test
  void commitsEveryJobExactlyOnceWithShortMemoryUnderRandomFaults() {
    assertThat(
            LongStream.range(0, Long.getLong("willow.simulation.seeds", 100))
                .parallel()
                .map(
                    seed -> {
                      SimulatedCluster cluster = new SimulatedCluster(seed, ProtocolBug.NONE);
                      cluster.isMemoryShort = true;
                      assertThatCode(new RandomFaultScenario(cluster)::run)
                          .as("seed %d", seed)
                          .doesNotThrowAnyException();
                      return cluster.freeCount;
                    })
                .sum())
        .isGreaterThan(1_000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void stagesAreCompressedOnlyIfMemoryIsShort(boolean isMemoryShort) {
    SimulatedCluster cluster = new SimulatedCluster(1, ProtocolBug.NONE);
    cluster.isMemoryShort = isMemoryShort;
    cluster.time.runFor(2_000);
    cluster.submitRun(createIndependentJobs(1));
    cluster.checkConvergence();
    cluster.submitRun(createIndependentJobs(1));
    cluster.checkConvergence();
    assertThat(cluster.hasCompressedStage).isEqualTo(isMemoryShort);
  }

  @Test
  void mapsRunInPassesThatAreNoRetries() {
    SimulatedCluster cluster = new SimulatedCluster(1, ProtocolBug.NONE);
    cluster.isMemoryShort = true;
    cluster.time.runFor(2_000);
    cluster.submitRun(createIndependentJobs(1));
    cluster.checkConvergence();
    assertThat(cluster.checker.attempts)
        .filteredOn(attempt -> attempt.stageId() == 1 && attempt.taskIndex() == 0)
        .hasSizeGreaterThan(1);
    assertThat(cluster.missingOutputCount).isZero();
    assertThat(cluster.checker.state.getJobs().getJob(1).outcome().counters().taskRetryCount())
        .isZero();
  }
}
