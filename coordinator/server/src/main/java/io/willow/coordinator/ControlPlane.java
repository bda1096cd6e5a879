package io.willow.coordinator;

import io.willow.api.JobState;
import io.willow.coordinator.backup.SnapshotInputs;
import io.willow.coordinator.driver.DriverFactory;
import io.willow.coordinator.driver.DriverManager;
import io.willow.coordinator.driver.JobProgress;
import io.willow.coordinator.driver.preparation.JobPreparer;
import io.willow.coordinator.leader.BlockInventory;
import io.willow.coordinator.leader.BlockRepairer;
import io.willow.coordinator.leader.CacheExpiry;
import io.willow.coordinator.leader.CompactionPolicy;
import io.willow.coordinator.leader.DiskSeparation;
import io.willow.coordinator.leader.FeatureLevelActivator;
import io.willow.coordinator.leader.JobDispatcher;
import io.willow.coordinator.leader.TimeLimits;
import io.willow.coordinator.leader.VoterReconciler;
import io.willow.coordinator.leader.WorkerReachability;
import io.willow.coordinator.membership.BlockLocator;
import io.willow.coordinator.membership.WorkerChannel;
import io.willow.coordinator.membership.WorkerRegistry;
import io.willow.coordinator.membership.WorkerSession;
import io.willow.coordinator.runtime.BackgroundQueue;
import io.willow.coordinator.runtime.EntryIntervals;
import io.willow.coordinator.runtime.EventLoop;
import io.willow.coordinator.runtime.LogApplier;
import io.willow.coordinator.runtime.Offloader;
import io.willow.coordinator.runtime.Proposer;
import io.willow.coordinator.runtime.ReplicatedLog;
import io.willow.coordinator.state.BlobReader;
import io.willow.coordinator.state.ClusterState;
import io.willow.coordinator.state.Command;
import io.willow.coordinator.state.DiskStore;
import io.willow.coordinator.state.Job;
import io.willow.coordinator.state.JobSpec;
import io.willow.coordinator.state.LogEntry;
import io.willow.coordinator.state.Manifest;
import io.willow.coordinator.state.Members;
import io.willow.coordinator.state.RestoreEpochs;
import io.willow.coordinator.state.Run;
import io.willow.coordinator.state.StateListener;
import io.willow.format.ClusterTimeZone;
import io.willow.rpc.BlockId;
import io.willow.rpc.CoordinatorMember.Phase;
import io.willow.rpc.CoordinatorSet;
import io.willow.rpc.codec.FeatureLevels;
import io.willow.rpc.control.WorkerCommand;
import io.willow.rpc.control.WorkerEvent;
import io.willow.rpc.control.WorkerInfo;
import io.willow.scheduler.DemandPredictor;
import io.willow.scheduler.PushMergePolicy;
import io.willow.scheduler.SizingOptions;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * All control logic of one coordinator, as a deterministic state machine on one event loop. Its
 * clock, randomness, network, planner and log are injected, so the seeded simulation runs this same
 * code. Every method must be called on the loop.
 */
public final class ControlPlane {
  /** Lets the attempts of an ended job stop writing, also those of a failed driver. */
  private static final long ABANDONED_OUTPUT_DELAY_MILLIS = 10_000;

  private static final Logger LOG = LoggerFactory.getLogger(ControlPlane.class);

  /** The period of timeouts and background work. No step of a healthy job waits for a tick. */
  private static final long TICK_MILLIS = 250;

  /** What the control plane gets from its surroundings. */
  public record Environment(
      EventLoop loop,
      Offloader offloader,
      RandomGenerator random,
      ReplicatedLog log,
      BlobReader blobReader,
      DiskStore.Options storeOptions,
      long lazyProposalMillis,
      JobPreparer preparer,
      List<String> allowedPaths,
      Observer observer) {}

  /** Lets the client-facing service follow the control plane. */
  public interface Observer {
    /** The replicated state, the leader or the driver of a query has changed. */
    default void onProgress() {}

    default void onRunSubmitted(Run run) {}

    default void onRunFinished(Run run) {}

    /** The counters of a cancelled job have arrived after the end of its run. */
    default void onFinishedRunChanged(Run run) {}

    default void onJobChanged(Job job) {}

    /** A job that this coordinator drove has ended. */
    default void onJobEnded(JobProgress progress) {}

    /** The state was replaced, without the events of the runs that ended meanwhile. */
    default void onSnapshotRestored() {}

    default void onCoordinatorsChanged(CoordinatorSet changes) {}

    /** See {@link StateListener#onBackupOperationClaimed}. */
    default void onBackupOperationClaimed() {}

    default void onTaskList(WorkerSession worker, WorkerEvent.TaskList tasks) {}

    default void onHeartbeat(WorkerSession worker, WorkerEvent.Heartbeat heartbeat) {}
  }

  /** Exists only on the leader, and is rebuilt from the replicated state after each election. */
  private record LeaderRole(
      JobDispatcher dispatcher,
      BlockInventory inventory,
      BlockRepairer repairer,
      DiskSeparation separation,
      TimeLimits timeLimits,
      FeatureLevelActivator levelActivator,
      VoterReconciler voterReconciler) {}

  private final Members.Coordinator self;
  private final Environment environment;
  private final int unshardedJobCount;
  private final EventLoop loop;
  private final ClusterState state;
  private final LogApplier applier;
  private final BackgroundQueue background;
  private final Proposer proposer;
  private final CacheExpiry cacheExpiry;
  private final WorkerRegistry workers;
  private final BlockLocator locator;
  private final DemandPredictor predictor;

  private final DriverManager drivers;
  private final WorkerReachability reachability;
  private final WorkerAdmission admission;
  private @Nullable LeaderRole leader;
  private boolean isCaughtUp;
  private boolean isRegistering;
  private boolean isMarkingRestoredJobs;

  /** See {@link JobDispatcher} for {@code unshardedJobCount}. */
  public ControlPlane(
      Members.Coordinator self,
      Environment environment,
      int unshardedJobCount,
      SizingOptions sizingOptions,
      PushMergePolicy pushMergePolicy,
      DemandPredictor predictor) {
    this.self = self;
    this.environment = environment;
    this.unshardedJobCount = unshardedJobCount;
    loop = environment.loop();
    EventRouter router = new EventRouter();
    state = new ClusterState(router, environment.blobReader(), environment.storeOptions());
    applier = new LogApplier(loop, state);
    background = new BackgroundQueue(loop);
    cacheExpiry = new CacheExpiry(state);
    proposer =
        new Proposer(
            self.sessionId(),
            loop,
            environment.log(),
            environment.lazyProposalMillis(),
            new EntryIntervals(state)::getIntervalMillis);
    workers = new WorkerRegistry(loop, environment.random(), state.getMembers(), router);
    locator = new BlockLocator(state, workers);
    admission =
        new WorkerAdmission(
            loop,
            state,
            proposer,
            workers,
            environment.allowedPaths(),
            () -> isCaughtUp,
            () -> leader != null);
    this.predictor = predictor;
    reachability = new WorkerReachability(self.sessionId(), loop, state, proposer, workers);
    drivers =
        new DriverManager(
            self.sessionId(),
            loop,
            background,
            state,
            workers,
            sizingOptions,
            new DriverFactory(
                self.sessionId(),
                loop,
                environment.offloader(),
                background,
                state,
                proposer,
                workers,
                locator,
                environment.preparer(),
                sizingOptions,
                pushMergePolicy,
                predictor),
            environment.observer()::onProgress,
            this::onDrivenJobEnded);
  }

  private void onDrivenJobEnded(JobProgress progress) {
    if (progress.counters().startedTaskCount() > 0
        && state.getJobs().findJob(progress.jobId()) instanceof Job job
        && job.getState() == JobState.CANCELLED) {
      proposer.propose(new Command.SaveCounters(job.id(), progress.counters()));
    }
    environment.observer().onJobEnded(progress);
  }

  public BackgroundQueue getBackground() {
    return background;
  }

  public Proposer getProposer() {
    return proposer;
  }

  public WorkerRegistry getWorkers() {
    return workers;
  }

  WorkerAdmission getAdmission() {
    return admission;
  }

  public BlockLocator getLocator() {
    return locator;
  }

  public ClusterState getState() {
    return state;
  }

  public DriverManager getDrivers() {
    return drivers;
  }

  /**
   * Returns the leader, or null if there is none or this process has not caught up with the log.
   */
  public @Nullable String findLeaderId() {
    return isCaughtUp ? environment.log().getLeaderId() : null;
  }

  public void start() {
    // First, so that a restored catalog accepts no job in the epoch in which it was copied.
    proposer.propose(new Command.StartEpoch(self.sessionId()));
    runTick();
  }

  private void runTick() {
    // A delayed entry of this coordinator's previous process can replace the registration.
    if (!isRegistering
        && !self.equals(state.getMembers().findCoordinator(self.id()))
        && !state.getMembers().getCoordinatorChanges().hasPhase(self.id(), Phase.REMOVED)) {
      isRegistering = true;
      proposer.propose(
          new Command.RegisterCoordinator(self),
          () -> {
            isRegistering = false;
            isCaughtUp = true;
            if (!Objects.equals(self.timeZone(), state.getMembers().findTimeZone())) {
              LOG.warn(
                  "host-time-zone is {}, but the cluster keeps {} until all coordinators agree",
                  self.timeZone(),
                  state.getMembers().findTimeZone());
            }
            admission.reviewCandidates();
            updateRole();
            runIfLeader(role -> role.levelActivator().activateIfSupported());
          });
    }
    proposer.resendIfOverdue();
    workers.detectFailures();
    workers.getPlacementPolicy().checkDiskSpace();
    admission.reviewCandidates();
    reachability.onTick();
    environment.log().deferCandidacy(reachability.reachesFewerWorkers());
    drivers.onTick();
    updateRole();
    runIfLeader(
        role -> {
          role.dispatcher().onTick();
          role.inventory().onTick();
          role.repairer().onTick();
          role.separation().onTick();
          role.levelActivator().onTick();
          role.voterReconciler().onTick();
          if (!isMarkingRestoredJobs) {
            role.timeLimits().cancelOverdueJobs(loop.getWallClockMillis());
          }
        });
    cacheExpiry
        .listDueDrops(loop.getElapsedMillis())
        .forEach(drop -> runIfLeader(_ -> proposer.propose(drop)));
    environment.observer().onProgress();
    loop.schedule(TICK_MILLIS, this::runTick);
  }

  private void updateRole() {
    if (!self.id().equals(findLeaderId())) {
      leader = null;
    } else if (leader == null) {
      leader =
          new LeaderRole(
              new JobDispatcher(
                  self.sessionId(),
                  loop,
                  state,
                  proposer,
                  workers,
                  predictor,
                  environment.log(),
                  reachability,
                  unshardedJobCount),
              new BlockInventory(loop, background, state, proposer, workers, environment.random()),
              new BlockRepairer(loop, state, proposer, workers, locator),
              new DiskSeparation(loop, state, proposer, workers, environment.random()),
              new TimeLimits(state, proposer::propose),
              new FeatureLevelActivator(
                  getOwnLevels().max(), state.getMembers(), workers, proposer),
              new VoterReconciler(self.id(), state.getMembers(), environment.log(), proposer));
    }
  }

  private void runIfLeader(Consumer<LeaderRole> action) {
    if (leader != null) {
      action.accept(leader);
    }
  }

  public void onLeaderChanged() {
    LOG.info("The leader is {}", environment.log().getLeaderId());
    updateRole();
    proposer.onLeaderChanged();
  }

  public void applyEntry(LogEntry entry) {
    applier.addEvent(() -> state.startEntry(entry), this::onStateAdvanced);
  }

  /** Runs {@code action} once the entries and snapshots so far are wholly applied. */
  public void runInLogOrder(Runnable action) {
    applier.addEvent(() -> {}, action);
  }

  public void restoreSnapshot(ClusterState.Snapshot snapshot) {
    applier.addEvent(() -> replaceState(snapshot), this::onStateAdvanced);
  }

  private void replaceState(ClusterState.Snapshot snapshot) {
    state.restoreSnapshot(snapshot);
    onStateReplaced();
  }

  private void onStateReplaced() {
    workers.getPlacementPolicy().getRackAudit().invalidate();
    applyTimeZone();
    broadcastHistory();
    leader = null;
    state.getMembers().getWorkers().forEach(worker -> workers.refreshWorker(worker.id()));
    drivers.reconcileAllJobs();
    environment.observer().onCoordinatorsChanged(state.getMembers().getCoordinatorChanges());
    environment.observer().onSnapshotRestored();
  }

  /**
   * Call when the state is that of a backup. The command precedes every driver that this process
   * assigns.
   */
  public void failRestoredJobs(Predicate<String> isExternalName, Runnable onApplied) {
    List<Long> writerIds = new ArrayList<>();
    List<Long> otherIds = new ArrayList<>();
    List<Long> heldIds = new ArrayList<>();
    long lastKeptJobId = SnapshotInputs.findLastKeptJobId(state);
    for (Job job : state.getJobs().listUnfinishedJobs().reversed()) {
      JobSpec spec = job.spec();
      boolean writesExternalData = environment.preparer().writesOutsideCluster(spec);
      boolean usesExternalData =
          !spec.locks().locations().isEmpty() || spec.inputs().stream().anyMatch(isExternalName);
      boolean isQuery = state.getJobs().getRun(job).spec().hasResultSession();
      if (job.execution() != null && job.id() <= lastKeptJobId) {
        // Only the operator knows whether the original cluster has run the job since the backup.
        if (!isQuery && (writesExternalData || usesExternalData)) {
          heldIds.add(job.id());
        }
        continue;
      }
      // A later job could drop or overwrite the inputs that the repetition of a failed one needs.
      boolean followsFailedJob = !writerIds.isEmpty() || !otherIds.isEmpty();
      if (writesExternalData) {
        writerIds.add(job.id());
      } else if (!isQuery && (followsFailedJob || usesExternalData)) {
        otherIds.add(job.id());
      }
    }
    LOG.info(
        "The catalog is from a backup; failing jobs {} and {}, holding {}",
        writerIds,
        otherIds,
        heldIds);
    proposer.propose(RestoreEpochs.createRestore(environment.random()));
    proposer.propose(new Command.SetJobsHeld(heldIds, /* isHeld= */ true));
    // Newest first, so that no writer is merely skipped, which would permit a blind retry.
    isMarkingRestoredJobs = true;
    proposer.propose(
        new Command.FailRestoredJobs(writerIds.reversed(), otherIds.reversed()),
        () -> {
          isMarkingRestoredJobs = false;
          onApplied.run();
        });
  }

  /** No job is planned here before this process's own registration has been applied. */
  private void applyTimeZone() {
    if (state.getMembers().findTimeZone() instanceof String zone) {
      ClusterTimeZone.setZone(ZoneId.of(zone));
    }
  }

  private void broadcastHistory() {
    workers.broadcastCommand(new WorkerCommand.SetHistory(state.getHistory()));
  }

  private FeatureLevels getOwnLevels() {
    return Objects.requireNonNull(self.featureLevels());
  }

  private void onStateAdvanced() {
    int level = state.getMembers().getFeatureLevel();
    if (level > getOwnLevels().max()) {
      throw new UnsupportedOperationException(
          "The cluster has activated feature level %d, but this release supports %s. Start a later release"
              .formatted(level, getOwnLevels()));
    }
    proposer.onSequenceApplied(state.getAppliedSequence(self.sessionId()));
    environment.observer().onProgress();
  }

  public WorkerSession onWorkerConnected(WorkerEvent.Register register, WorkerChannel channel) {
    WorkerInfo info = register.worker();
    if (!info.equals(state.getMembers().findWorker(info.id()))) {
      proposer.propose(new Command.RegisterWorker(info));
    }
    WorkerSession worker = workers.openSession(info, channel);
    releaseEndedJobs(worker, register.jobEpochs());
    return worker;
  }

  public void onWorkerDisconnected(WorkerSession worker) {
    workers.onDisconnected(worker);
  }

  public void onWorkerEvent(WorkerSession worker, WorkerEvent event) {
    if (!worker.getInfo().supportsLevel(state.getMembers().getFeatureLevel())) {
      // It was admitted before the activation. It reconnects, and is then rejected with the cause.
      workers.closeSession(worker);
      return;
    }
    if (!workers.recordEvent(worker, event)) {
      return;
    }
    switch (event) {
      case WorkerEvent.Heartbeat heartbeat -> {
        worker.recordStoredJobs(heartbeat, state.getJobs()::hasEnded);
        environment.observer().onHeartbeat(worker, heartbeat);
      }
      case WorkerEvent.TaskEnded ended ->
          drivers.onJobEvent(ended.attemptId().jobId(), worker, event);
      case WorkerEvent.TaskCrashed crash ->
          drivers.onJobEvent(crash.attemptId().jobId(), worker, event);
      case WorkerEvent.OutputCopied copied ->
          drivers.onJobEvent(copied.attemptId().jobId(), worker, event);
      case WorkerEvent.MergeEvent merge -> drivers.onMergeEvent(worker, merge);
      case WorkerEvent.StageHeld held -> drivers.onJobEvent(held.jobId(), worker, event);
      case WorkerEvent.JobAdopted adopted -> drivers.onJobEvent(adopted.jobId(), worker, event);
      case WorkerEvent.OrphanedJobs orphaned -> releaseEndedJobs(worker, orphaned.jobEpochs());
      case WorkerEvent.BlockList page ->
          runIfLeader(
              role -> {
                role.inventory().onBlockList(worker, page);
                role.separation().onBlockList(worker, page);
              });
      case WorkerEvent.BlockReplicated replicated -> {
        drivers.onJobEvent(replicated.blockId().getJobId(), worker, event);
        runIfLeader(role -> role.repairer().onBlockReplicated(replicated));
      }
      case WorkerEvent.QuarantinedBlocks quarantined ->
          runIfLeader(role -> role.inventory().onQuarantinedBlocks(worker, quarantined));
      case WorkerEvent.BlockCorrupt corrupt -> {
        workers.recordCorruptBlock();
        drivers.onJobEvent(corrupt.blockId().getJobId(), worker, event);
        runIfLeader(role -> role.inventory().onBlockCorrupt(worker, corrupt.blockId()));
      }
      case WorkerEvent.TaskList tasks -> environment.observer().onTaskList(worker, tasks);
      case WorkerEvent.TransfersStalled stalled -> workers.recordStalls(worker, stalled);
      case WorkerEvent.HostProcessors(int count) -> workers.recordHostProcessors(worker, count);
      case WorkerEvent.Register _ -> workers.closeSession(worker);
    }
  }

  private void releaseEndedJobs(WorkerSession worker, Map<Long, Long> jobEpochs) {
    jobEpochs.forEach(
        (jobId, epoch) -> {
          if (state.getJobs().hasEnded(jobId)) {
            worker.send(new WorkerCommand.EndJob(jobId, epoch));
          }
        });
  }

  private final class EventRouter implements StateListener, WorkerRegistry.Listener {
    @Override
    public void onWorkerAvailable(WorkerSession worker) {
      drivers.onWorkerAvailable(worker);
      runIfLeader(role -> role.inventory().onWorkerAvailable(worker));
    }

    @Override
    public void onWorkerSlow(WorkerSession worker) {
      drivers.onWorkerSlow(worker);
    }

    @Override
    public void onWorkerUnavailable(WorkerSession worker) {
      drivers.onWorkerUnavailable(worker);
      runIfLeader(role -> role.repairer().onWorkerUnavailable(worker.getId()));
      runIfLeader(role -> role.separation().onWorkerUnavailable());
    }

    @Override
    public void onEpochStarted() {
      broadcastHistory();
    }

    @Override
    public void onBackupOperationClaimed() {
      environment.observer().onBackupOperationClaimed();
    }

    @Override
    public void onBackupInstalled() {
      onStateReplaced();
    }

    @Override
    public void onCoordinatorRegistered() {
      applyTimeZone();
      // So that a new cluster has its level before it reports all coordinators as up.
      runIfLeader(role -> role.levelActivator().activateIfSupported());
    }

    @Override
    public void onCoordinatorPhaseChanged() {
      environment.observer().onCoordinatorsChanged(state.getMembers().getCoordinatorChanges());
    }

    @Override
    public void onWorkerChanged(String workerId) {
      workers.refreshWorker(workerId);
      runIfLeader(role -> role.repairer().checkAllBlocks());
    }

    @Override
    public void onRunSubmitted(Run run) {
      environment.observer().onRunSubmitted(run);
      runIfLeader(role -> role.timeLimits().onRunChanged(run));
    }

    @Override
    public void onRunFinished(Run run) {
      environment.observer().onRunFinished(run);
      runIfLeader(role -> role.timeLimits().onRunChanged(run));
    }

    @Override
    public void onFinishedRunChanged(Run run) {
      environment.observer().onFinishedRunChanged(run);
    }

    @Override
    public void onReachabilityReport(Command.ReportReachableWorkers report) {
      if (isCaughtUp) {
        reachability.onReport(report);
      }
    }

    @Override
    public void onJobChanged(Job job) {
      drivers.reconcileJob(job.id());
      runIfLeader(role -> role.dispatcher().onJobChanged(job));
      cacheExpiry.onJobChanged(job, loop.getElapsedMillis());
      runIfLeader(_ -> CompactionPolicy.submitIfDue(state, proposer, job));
      runIfLeader(role -> role.timeLimits().onJobChanged(job));
      environment.observer().onJobChanged(job);
    }

    /** Every coordinator deletes the files, since any may fail, and the job may have no driver. */
    @Override
    public void onOutputAbandoned(Job job, String directory) {
      loop.schedule(
          ABANDONED_OUTPUT_DELAY_MILLIS, () -> environment.preparer().deleteOutput(job, directory));
    }

    @Override
    public void onFilesCommitted(Manifest manifest) {
      workers
          .getPlacementPolicy()
          .getRackAudit()
          .onFilesCommitted(state.getCatalog().getBlocks(), manifest);
      runIfLeader(
          role -> {
            role.inventory().onFilesCommitted(manifest);
            role.repairer().onFilesCommitted(manifest);
          });
    }

    @Override
    public void onReplicaChanged(BlockId blockId, String workerId, boolean isPresent) {
      if (!isPresent) {
        workers
            .getPlacementPolicy()
            .getRackAudit()
            .onReplicaRemoved(state.getCatalog().getBlocks(), blockId);
      }
      runIfLeader(
          role -> {
            if (isPresent) {
              role.inventory()
                  .onReplicaAdded(blockId, workerId, role.repairer().isCopying(blockId, workerId));
            }
            role.repairer().checkBlock(blockId);
          });
    }

    @Override
    public void onFilesUnreferenced(Manifest manifest, BitSet files) {
      runIfLeader(role -> role.inventory().onFilesUnreferenced(manifest, files));
    }
  }
}
