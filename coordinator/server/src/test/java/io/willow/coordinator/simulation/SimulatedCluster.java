package io.willow.coordinator.simulation;

import static io.willow.coordinator.simulation.InvariantChecker.check;

import io.willow.coordinator.StubMessages;
import io.willow.coordinator.driver.preparation.PreparedJob;
import io.willow.coordinator.membership.WorkerSession;
import io.willow.coordinator.state.Command;
import io.willow.coordinator.state.Job;
import io.willow.coordinator.state.JobSpec;
import io.willow.coordinator.state.RunSpec;
import io.willow.coordinator.state.StoredBlocks;
import io.willow.filesystem.FileStore;
import io.willow.rpc.TaskAttemptId;
import io.willow.rpc.WorkerAddress;
import io.willow.scheduler.PushMergePolicy;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.ObjIntConsumer;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Three production control planes and five model workers, as a function of one seed. */
final class SimulatedCluster {
  private static final long SETTLE_TIMEOUT_MILLIS = 180_000;

  private record Route(SimulatedNode source, SimulatedNode target) {}

  final VirtualTime time = new VirtualTime();
  final SplittableRandom random;
  final ProtocolBug bug;
  final long lazyProposalMillis;
  final int workerCoreCount;
  final PushMergePolicy pushMergePolicy;
  final List<SimulatedCoordinator> coordinators;
  final List<SimulatedWorker> workers;
  final List<SimulatedNode> nodes = new ArrayList<>();
  final ModelContinuations continuations = new ModelContinuations(this);
  final InvariantChecker checker = new InvariantChecker(this);
  final SimulatedCatalog externalCatalog = new SimulatedCatalog(this);
  final SimulatedConsensus consensus = new SimulatedConsensus(this);
  final SimulatedRacks racks = new SimulatedRacks(this);
  private final Map<String, SimulatedWorker> workersById = new HashMap<>();
  private final List<Route> blockedRoutes = new ArrayList<>();
  private final Set<String> unacknowledgedRunIds = new HashSet<>();
  private int submittedJobCount;

  /** Whether messages suffer random losses, duplicates and long delays. */
  boolean isNetworkFaulty;

  /** Applies to a coordinator from its next start. */
  int unshardedJobCount = 1;

  boolean hasCompressedStage;
  final boolean hasLargeWorkers;

  ToLongFunction<TaskAttemptId> taskMillis = _ -> drawTaskMillis();
  ToLongFunction<TaskAttemptId> taskCpuNanos = _ -> StubMessages.CPU_NANOS;

  /** Replaces the plans of {@link ModelJobs} if it is set. */
  Function<Job, PreparedJob> planner;

  /** The time of one repair copy. */
  long copyMillis;

  /** See {@link ModelJobs#prepareJob}. */
  FileStore sourceStore;

  /** The host that has last read each source file. */
  final Map<Integer, String> sourceReaderHosts = new HashMap<>();

  /** Whether each job's shuffle output exceeds the pools, and the spill disks are slow. */
  boolean isMemoryShort;

  int mergedReadCount;
  int copiedTaskCount;
  int localFetchCount;
  int fetchCount;
  int freeCount;
  int missingOutputCount;
  int rejectedStartCount;

  SimulatedCluster(long seed, ProtocolBug bug) {
    this(seed, bug, new PushMergePolicy(PushMergePolicy.DEFAULT_MIN_SOURCE_COUNT, 1), 1);
  }

  SimulatedCluster(
      long seed, ProtocolBug bug, PushMergePolicy pushMergePolicy, int workerCoreCount) {
    this(seed, bug, pushMergePolicy, workerCoreCount, 0);
  }

  SimulatedCluster(
      long seed,
      ProtocolBug bug,
      PushMergePolicy pushMergePolicy,
      int workerCoreCount,
      long lazyProposalMillis) {
    this(seed, bug, pushMergePolicy, workerCoreCount, lazyProposalMillis, false, 0, (_, _) -> {});
  }

  static SimulatedCluster createOnOneHost(long seed) {
    PushMergePolicy policy = new PushMergePolicy(PushMergePolicy.DEFAULT_MIN_SOURCE_COUNT, 1);
    return new SimulatedCluster(
        seed, ProtocolBug.NONE, policy, 1, 0, /* isSingleHost= */ true, 0, (_, _) -> {});
  }

  /** Each of the {@code hostCount} hosts has one worker with a pool of 100 GB. */
  static SimulatedCluster createLarge(long seed, int hostCount) {
    return createLarge(
        seed,
        hostCount,
        1,
        new PushMergePolicy(PushMergePolicy.DEFAULT_MIN_SOURCE_COUNT, 1),
        (_, _) -> {});
  }

  /** The hosts are dealt to {@code rackCount} racks in turn, and have one small worker each. */
  static SimulatedCluster createWithRacks(long seed, int hostCount, int rackCount) {
    return createLarge(
        seed,
        hostCount,
        1,
        new PushMergePolicy(PushMergePolicy.DEFAULT_MIN_SOURCE_COUNT, 1),
        (worker, index) -> {
          worker.rack = "rack-" + index % rackCount;
          worker.maxPoolBytes = 128 << 20;
        });
  }

  /** {@code configurer} gets each worker with its index, before its first start. */
  static SimulatedCluster createLarge(
      long seed,
      int hostCount,
      int workerCoreCount,
      PushMergePolicy policy,
      ObjIntConsumer<SimulatedWorker> configurer) {
    return new SimulatedCluster(
        seed,
        ProtocolBug.NONE,
        policy,
        workerCoreCount,
        0,
        /* isSingleHost= */ false,
        hostCount,
        configurer);
  }

  private SimulatedCluster(
      long seed,
      ProtocolBug bug,
      PushMergePolicy pushMergePolicy,
      int workerCoreCount,
      long lazyProposalMillis,
      boolean isSingleHost,
      int largeHostCount,
      ObjIntConsumer<SimulatedWorker> configurer) {
    hasLargeWorkers = largeHostCount > 0;
    this.lazyProposalMillis = lazyProposalMillis;
    this.workerCoreCount = workerCoreCount;
    this.pushMergePolicy = pushMergePolicy;
    this.bug = bug;
    random = new SplittableRandom(seed);
    int hostCount = hasLargeWorkers ? largeHostCount : isSingleHost ? 1 : random.nextInt(2, 6);
    coordinators =
        IntStream.range(0, 3)
            .mapToObj(index -> new SimulatedCoordinator(this, "coordinator-" + index))
            .collect(Collectors.toCollection(ArrayList::new));
    workers =
        IntStream.range(0, hasLargeWorkers ? largeHostCount : 5)
            .mapToObj(
                index ->
                    new SimulatedWorker(
                        this, "worker-" + index, "host-" + index % hostCount, isSingleHost))
            .toList();
    for (int index = 0; index < workers.size(); index++) {
      configurer.accept(workers.get(index), index);
      workersById.put(workers.get(index).id, workers.get(index));
    }
    nodes.addAll(coordinators);
    nodes.addAll(workers);
    nodes.forEach(SimulatedNode::startIfDown);
    waitUntil(
        () -> checker.state.getMembers().getWorkers().size() == workers.size(),
        "workers did not join");
    racks.startMonitoring();
  }

  SimulatedWorker getWorker(WorkerAddress address) {
    return workersById.get(address.id());
  }

  <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  boolean drawFault(double probability) {
    return isNetworkFaulty && random.nextDouble() < probability;
  }

  long drawDelayMillis() {
    return random.nextLong(1, drawFault(0.04) ? 3_000 : 10);
  }

  long drawTaskMillis() {
    return random.nextLong(20, drawFault(0.02) ? 10_000 : 400);
  }

  boolean canSend(SimulatedNode source, SimulatedNode target) {
    return source.equals(target) || !blockedRoutes.contains(new Route(source, target));
  }

  void blockRoute(SimulatedNode source, SimulatedNode target, long durationMillis) {
    Route route = new Route(source, target);
    blockedRoutes.add(route);
    time.schedule(durationMillis, () -> blockedRoutes.remove(route));
  }

  /** Submits like a client: to any coordinator, again and again until one acknowledges. */
  void submitRun(List<JobSpec> jobs) {
    submitRun(jobs, 0);
  }

  void submitRun(List<JobSpec> jobs, int priority) {
    String runId = "run-" + submittedJobCount;
    submittedJobCount += jobs.size();
    unacknowledgedRunIds.add(runId);
    sendRun(runId, jobs, priority);
  }

  /** Starts a query whose result no client reads. */
  void openQuery() {
    submitQuery(ModelJobs.createSpec(ModelJobs.Operation.REPLACE, "result", List.of()));
    waitUntil(() -> checker.lastBlockId != null, "the query produced no result");
  }

  void submitQuery(JobSpec query) {
    waitUntil(
        () -> !checker.state.getMembers().getCoordinators().isEmpty(), "no coordinator joined");
    long ownerId = checker.state.getMembers().getCoordinators().iterator().next().sessionId();
    submittedJobCount++;
    propose(
        new Command.SubmitRun(
            new RunSpec("query", 0, 0, 0, Map.of(), ownerId, RunSpec.Scheduling.DEFAULT),
            List.of(query)),
        () -> {});
  }

  private void sendRun(String runId, List<JobSpec> jobs, int priority) {
    if (unacknowledgedRunIds.contains(runId)) {
      String key =
          bug == ProtocolBug.IGNORE_IDEMPOTENCY_KEY ? runId + "@" + time.getMillis() : runId;
      propose(
          new Command.SubmitRun(
              new RunSpec(
                  key,
                  0,
                  0,
                  priority,
                  Map.of(),
                  RunSpec.NO_RESULT_SESSION,
                  RunSpec.Scheduling.DEFAULT),
              jobs),
          () -> unacknowledgedRunIds.remove(runId));
      time.schedule(2_000, () -> sendRun(runId, jobs, priority));
    }
  }

  void propose(Command command, Runnable onApplied) {
    SimulatedCoordinator coordinator = drawElement(coordinators);
    coordinator.process.execute(
        () -> coordinator.controlPlane.getProposer().propose(command, onApplied));
  }

  void waitForJobs() {
    waitUntil(
        () ->
            unacknowledgedRunIds.isEmpty() && checker.state.getJobs().getUnfinishedJobCount() == 0,
        "jobs did not end");
    check(
        checker.state.getJobs().getJobs().size() == submittedJobCount,
        "the job count differs from the submitted count",
        submittedJobCount);
    checker.checkSerialEquivalence();
    checker.checkDurability();
  }

  /** Checks that, once faults stop, jobs end, repair completes and nothing leaks. */
  void checkConvergence() {
    waitForJobs();
    waitUntil(checker::isFullyReplicated, "repair did not finish");
    waitUntil(
        () -> workers.stream().noneMatch(SimulatedWorker::holdsJobState),
        "a worker kept the state of an ended job");
    waitUntil(
        () ->
            workers.stream()
                .allMatch(
                    worker ->
                        StoredBlocks.listBlockIds(checker.state).containsAll(worker.disk.keySet())),
        "garbage was not collected");
    waitUntil(
        () ->
            coordinators.stream()
                .filter(consensus::isVoter)
                .allMatch(
                    coordinator ->
                        coordinator
                            .controlPlane
                            .getState()
                            .createSnapshot()
                            .equals(checker.state.createSnapshot())),
        "replicas diverged");
    for (SimulatedCoordinator coordinator :
        coordinators.stream().filter(consensus::isVoter).toList()) {
      for (WorkerSession worker : coordinator.controlPlane.getWorkers().listAvailable()) {
        check(worker.getSlots().getTaskCount() == 0, "a task slot leaked", worker.getId());
      }
    }
  }

  void waitUntil(BooleanSupplier condition, String violation) {
    check(
        time.runUntil(condition, SETTLE_TIMEOUT_MILLIS),
        violation,
        checker.state.getJobs().getJobs().stream().filter(job -> job.outcome() == null).toList());
  }
}
