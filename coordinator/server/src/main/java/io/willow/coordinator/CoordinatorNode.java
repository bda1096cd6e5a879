package io.willow.coordinator;

import io.willow.coordinator.backup.BackupEnvironment;
import io.willow.coordinator.backup.BackupService;
import io.willow.coordinator.backup.BackupSupervisor;
import io.willow.coordinator.catalog.CatalogManager;
import io.willow.coordinator.driver.JobProgress;
import io.willow.coordinator.history.HistoryStore;
import io.willow.coordinator.history.HistoryWriter;
import io.willow.coordinator.history.JobHistory;
import io.willow.coordinator.http.HttpEndpoint;
import io.willow.coordinator.membership.WorkerSession;
import io.willow.coordinator.monitoring.JobMonitor;
import io.willow.coordinator.peer.PeerNetwork;
import io.willow.coordinator.peer.PeerReply;
import io.willow.coordinator.peer.PeerRequest;
import io.willow.coordinator.planning.PlannerSettings;
import io.willow.coordinator.planning.PlanningCrashes;
import io.willow.coordinator.planning.SqlJobPreparer;
import io.willow.coordinator.raft.LogConsumer;
import io.willow.coordinator.raft.RaftNode;
import io.willow.coordinator.raft.SnapshotContent;
import io.willow.coordinator.request.EventLoopClient;
import io.willow.coordinator.request.TokenAuthenticator;
import io.willow.coordinator.runtime.ApplyBacklog;
import io.willow.coordinator.runtime.Offloader;
import io.willow.coordinator.runtime.ReplicatedLog;
import io.willow.coordinator.runtime.StateCodec;
import io.willow.coordinator.runtime.ThreadEventLoop;
import io.willow.coordinator.service.BlockFile;
import io.willow.coordinator.service.CheckService;
import io.willow.coordinator.service.ClusterReporter;
import io.willow.coordinator.service.CoordinatorService;
import io.willow.coordinator.service.HistoryRecorder;
import io.willow.coordinator.service.MembershipService;
import io.willow.coordinator.service.SubquerySession;
import io.willow.coordinator.service.TaskInspector;
import io.willow.coordinator.service.WorkerTelemetry;
import io.willow.coordinator.state.ClusterState;
import io.willow.coordinator.state.Command;
import io.willow.coordinator.state.DiskStore;
import io.willow.coordinator.state.Job;
import io.willow.coordinator.state.JobSpec;
import io.willow.coordinator.state.LogEntry;
import io.willow.coordinator.state.Members;
import io.willow.coordinator.state.Run;
import io.willow.coordinator.state.SnapshotCompactor;
import io.willow.coordinator.state.migration.FirstReleaseViewMarker;
import io.willow.coordinator.submission.DefinitionLoader;
import io.willow.coordinator.submission.QuerySubmitter;
import io.willow.coordinator.submission.RequestDeduplicator;
import io.willow.coordinator.submission.RunSubmitter;
import io.willow.coordinator.submission.SubmissionAuthorizer;
import io.willow.filesystem.CredentialRefresher;
import io.willow.filesystem.ExternalStorage;
import io.willow.filesystem.InputFile;
import io.willow.filesystem.StoreCredentials;
import io.willow.format.table.FileCatalog;
import io.willow.memory.MemoryPolicy;
import io.willow.plan.file.DataFile;
import io.willow.rpc.BlockId;
import io.willow.rpc.CoordinatorAddress;
import io.willow.rpc.CoordinatorMember;
import io.willow.rpc.CoordinatorMember.Phase;
import io.willow.rpc.CoordinatorSet;
import io.willow.rpc.KnownCoordinators;
import io.willow.rpc.NodeConfig;
import io.willow.rpc.codec.FeatureLevels;
import io.willow.rpc.control.WorkerCommand;
import io.willow.rpc.control.WorkerEvent;
import io.willow.rpc.data.DataClient;
import io.willow.rpc.transport.ChannelMultiplexer;
import io.willow.rpc.transport.Connection;
import io.willow.rpc.transport.TlsContexts;
import io.willow.rpc.transport.Transport;
import io.willow.scheduler.DemandPredictor;
import io.willow.scheduler.Packing;
import io.willow.scheduler.PushMergePolicy;
import io.willow.scheduler.SizingOptions;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Connects a {@link ControlPlane} to real time, Raft, the network, the planner and HTTP. */
public final class CoordinatorNode implements AutoCloseable {
  private static final long DEFAULT_SNAPSHOT_INTERVAL = 8_192;
  private static final long DEFAULT_UNSHARDED_JOBS = 128;
  private static final long DEFAULT_CATALOG_BUFFER_BYTES = 8 << 20;
  private static final long DEFAULT_BACKUP_STALL_SECONDS = 600;
  private static final long DEFAULT_HISTORY_DAYS = 30;
  private static final long DEFAULT_HISTORY_BYTES = 2L << 30;

  /**
   * A short job logs its layouts with its commit. A failover repeats at most this much of a stage.
   */
  private static final long LAZY_PROPOSAL_MILLIS = 500;

  /** A layout of this many splits or partitions takes a few milliseconds. */
  private static final long MAX_INLINE_SIZE = 2_048;

  private final long sessionId = new SecureRandom().nextLong(1, Long.MAX_VALUE);
  private final NodeConfig config;
  private final ThreadEventLoop loop;
  private final Transport transport;
  private final KnownCoordinators coordinators;
  private final PeerNetwork peers;
  private final RaftNode raft;
  private final ApplyBacklog backlog = new ApplyBacklog();
  private final AttachedBlobs blobs;
  private final ControlPlane controlPlane;
  private final EventLoopClient access;
  private final BackupSupervisor backups;
  private final RunSubmitter runSubmitter;
  private final QuerySubmitter submitter;
  private final WorkerTelemetry telemetry;
  private final HistoryStore history;
  private final HistoryWriter historyWriter;
  private final HistoryRecorder recorder;
  private final JobMonitor monitor;
  private final TaskInspector inspector;
  private final DataClient dataClient;
  private final ExternalStorage storage;
  private final CredentialRefresher credentials;
  private final FileCatalog files;
  private final CatalogManager catalogs;

  private final SqlJobPreparer preparer;
  private final ChannelMultiplexer workerChannels;
  private final Deque<AutoCloseable> servers = new ArrayDeque<>();
  private volatile boolean isServing;

  /** {@code failureHandler} receives errors after which the node must not continue. */
  public CoordinatorNode(NodeConfig config, Consumer<Throwable> failureHandler) throws IOException {
    this.config = config;
    loop = new ThreadEventLoop(failureHandler);
    transport = Transport.create(config);
    workerChannels = new ChannelMultiplexer(loop, failureHandler);
    dataClient = new DataClient(transport);
    storage = new ExternalStorage(config.toProperties());
    credentials = new CredentialRefresher(config.toProperties(), storage);
    coordinators = new KnownCoordinators(config);
    peers = new PeerNetwork(transport, config.nodeId(), coordinators);
    history =
        new HistoryStore(
            config.dataDirectory().resolve("history.mv"),
            new HistoryStore.Limits(
                Duration.ofDays(config.getLong("history.max-days", DEFAULT_HISTORY_DAYS)),
                config.getLong("history.max-bytes", DEFAULT_HISTORY_BYTES)),
            loop::getWallClockMillis);
    historyWriter =
        new HistoryWriter(
            history,
            jobs ->
                peers.broadcastRequest(
                    new PeerRequest.StoreJobs(jobs), PeerReply.StoredJobs.class));
    telemetry = new WorkerTelemetry(loop, historyWriter::addSamples);
    files = new FileCatalog(this::openFile);
    catalogs =
        ConnectorWiring.createCatalogManager(
            storage, files, config.properties(), this::getLoggedCatalogNames, this::isRestoredJob);

    preparer =
        new SqlJobPreparer(
            catalogs,
            this::runSubquery,
            PlannerSettings.readConfig(config),
            new PlanningCrashes(
                Path.of(
                    config
                        .toProperties()
                        .getProperty("node.directory", config.dataDirectory().toString()))));
    RaftBridge bridge = new RaftBridge();
    raft = new RaftNode(this::createRaftOptions, peers, bridge);
    monitor = new JobMonitor(config, () -> config.nodeId().equals(raft.getLeaderId()));
    blobs = new AttachedBlobs(raft.getAttachments());
    Members.Coordinator self =
        new Members.Coordinator(
            config.nodeId(),
            sessionId,
            ProcessHandle.current().pid(),
            config.dataDirectory().toString(),
            FeatureLevels.SUPPORTED,
            catalogs.listCatalogNames(),
            config.toProperties().getProperty("host-time-zone", "UTC"),
            config.properties().get("node.rack"));
    int unshardedJobCount =
        Math.toIntExact(config.getLong("coordinator.unsharded-jobs", DEFAULT_UNSHARDED_JOBS));
    controlPlane =
        new ControlPlane(
            self,
            new ControlPlane.Environment(
                loop,
                new Offloader(loop, Thread::startVirtualThread, MAX_INLINE_SIZE),
                new SplittableRandom(),
                bridge,
                blobs,
                new DiskStore.Options(
                    RocksStore.createOpener(
                        config.dataDirectory().resolve("catalog-store"),
                        raft.getAttachments(),
                        failureHandler),
                    config.getLong(
                        "coordinator.catalog-buffer-bytes", DEFAULT_CATALOG_BUFFER_BYTES)),
                LAZY_PROPOSAL_MILLIS,
                preparer,
                config.allowedPaths(),
                new ServiceObserver()),
            unshardedJobCount,
            new SizingOptions(
                config.getLong("coordinator.max-task-bytes", Long.MAX_VALUE),
                config.getLong("scheduler.partition-size-percent", 100),
                Packing.parseList(
                    config
                        .toProperties()
                        .getProperty(
                            "scheduler.packing",
                            MemoryPolicy.parse(config.memoryPolicy()).usesPacking()
                                ? "free,admit,size,passes"
                                : ""))),
            new PushMergePolicy(
                Math.toIntExact(
                    config.getLong(
                        "coordinator.push-merge-min-sources",
                        PushMergePolicy.DEFAULT_MIN_SOURCE_COUNT)),
                Math.toIntExact(
                    config.getLong(
                        "coordinator.forwarding-min-hosts",
                        PushMergePolicy.DEFAULT_MIN_FORWARDING_HOST_COUNT))),
            new DemandPredictor(
                MemoryPolicy.parse(config.memoryPolicy()),
                config.getLong("scheduler.history-nights", 1) > 0,
                config.getLong("scheduler.prediction-percent", 100) / 100.0));
    access = new EventLoopClient(loop, controlPlane.getProposer(), controlPlane::findLeaderId);
    backups =
        new BackupSupervisor(
            new BackupEnvironment(
                loop,
                controlPlane.getState(),
                controlPlane.getProposer(),
                controlPlane.getWorkers(),
                controlPlane.getLocator(),
                transport,
                storage,
                Duration.ofSeconds(
                    config.getLong("backup.stall-timeout-seconds", DEFAULT_BACKUP_STALL_SECONDS))),
            sessionId,
            () -> config.nodeId().equals(controlPlane.findLeaderId()),
            preparer::writesOutsideCluster);
    DefinitionLoader definitions = new DefinitionLoader(access, controlPlane.getState(), catalogs);
    RequestDeduplicator requests =
        new RequestDeduplicator(
            access,
            controlPlane.getState(),
            new SubmissionAuthorizer(access, controlPlane.getState(), catalogs),
            definitions,
            unshardedJobCount);
    Map<String, String> sparkDefaults = PlannerSettings.readConfig(config).sparkDefaults();
    runSubmitter =
        new RunSubmitter(access, controlPlane.getState(), requests, definitions, sparkDefaults);
    submitter =
        new QuerySubmitter(
            access,
            sessionId,
            controlPlane.getState(),
            controlPlane.getProposer(),
            requests,
            definitions,
            sparkDefaults);
    inspector = new TaskInspector(access, loop, controlPlane.getWorkers());
    recorder =
        new HistoryRecorder(
            controlPlane.getState().getJobs(),
            controlPlane.getWorkers(),
            controlPlane.getBackground(),
            telemetry,
            historyWriter);
  }

  private RaftNode.Options createRaftOptions() {
    CoordinatorSet known = coordinators.get();
    List<String> voterIds =
        known.listMembers(Phase.VOTING).stream().map(CoordinatorMember::id).toList();
    return new RaftNode.Options(
        config.nodeId(),
        voterIds,
        known.members().stream()
            .map(CoordinatorMember::id)
            .filter(id -> !voterIds.contains(id))
            .toList(),
        known.listMembers(Phase.JOINING).stream().map(CoordinatorMember::id).toList(),
        config.dataDirectory().resolve("raft"),
        Math.toIntExact(config.getLong("coordinator.snapshot-interval", DEFAULT_SNAPSHOT_INTERVAL)),
        voterIds.contains(config.nodeId())
                || config.getBoolean("force-rejoin")
                || config.getBoolean("restored")
            ? getStartMode(config)
            : RaftNode.StartMode.REJOIN);
  }

  private static RaftNode.StartMode getStartMode(NodeConfig config) {
    if (config.getBoolean("force-rejoin")) {
      return RaftNode.StartMode.FORCE_REJOIN;
    }
    if (config.getBoolean("bootstrap")) {
      return RaftNode.StartMode.BOOTSTRAP;
    }
    return config.getBoolean("restored") ? RaftNode.StartMode.RESTORED : RaftNode.StartMode.REJOIN;
  }

  public void start() throws IOException {
    CoordinatorAddress self = getAddress(config.nodeId());
    CompletableFuture<Void> warmUp = preparer.warmUp();
    servers.push(peers.listen(config.host(), self.raftPort(), this::handlePeerRequest));

    raft.start();
    loop.execute(controlPlane::start);
    servers.push(transport.listen(config.host(), config.rpcPort(), this::serveWorker));
    warmUp.join();
    String token = config.readToken();
    Path keystore =
        config.properties().get("https.keystore") instanceof String file
            ? Path.of(file)
            : config.tlsKeystore();
    ClusterReporter reporter =
        new ClusterReporter(
            access,
            controlPlane.getState(),
            controlPlane.getWorkers(),
            peers,
            coordinators,
            this::getReadiness);
    CoordinatorService service =
        new CoordinatorService(
            reporter,
            new MembershipService(access, controlPlane.getState(), coordinators, reporter),
            access,
            runSubmitter,
            submitter,
            new CheckService(
                access,
                controlPlane.getState(),
                new DefinitionLoader(access, controlPlane.getState(), catalogs),
                catalogs,
                PlannerSettings.readConfig(config)),
            controlPlane.getState(),
            controlPlane.getProposer(),
            controlPlane.getWorkers(),
            controlPlane.getDrivers(),
            telemetry,
            inspector,
            history,
            peers,
            dataClient,
            catalogs.getFileConnector(),
            new BackupService(access, controlPlane.getState(), storage));
    servers.push(
        HttpEndpoint.start(
            new InetSocketAddress(config.host(), self.httpPort()),
            new TokenAuthenticator(
                token,
                hash -> controlPlane.getState().getAccessControl().getUsers().findToken(hash),
                () -> access.commit(new Command.Barrier()),
                System::nanoTime),
            keystore == null ? null : TlsContexts.loadContext(keystore, token),
            service,
            service::createConnectBackend,
            monitor::collectSnapshots));
    isServing = true;
  }

  private CoordinatorAddress getAddress(String id) {
    if (!(coordinators.get().findMember(id) instanceof CoordinatorMember member)) {
      throw new IllegalArgumentException("coordinators does not list node.id " + id);
    }
    return member.address();
  }

  /**
   * Returns true once this coordinator has been removed. Call it periodically: the log does not
   * reach a removed coordinator, or one whose peers do not know it, so this asks the others.
   */
  public boolean checkRemoval() {
    if (raft.getLeaderId() == null || !coordinators.get().hasPhase(config.nodeId(), Phase.VOTING)) {
      peers
          .broadcastRequest(new PeerRequest.ListCoordinators(), PeerReply.Coordinators.class)
          .forEach(reply -> coordinators.merge(reply.members()));
    }
    return coordinators.get().hasPhase(config.nodeId(), Phase.REMOVED);
  }

  /** Throws once the Raft server has failed for good. */
  public void checkRaftServer() {
    if (raft.hasStopped()) {
      throw new IllegalStateException("The Raft server has stopped. " + raft.getRejoinWaitReason());
    }
  }

  private Set<String> runSubquery(JobSpec.Subquery subquery) {
    return new SubquerySession(
            access,
            submitter,
            controlPlane.getState(),
            controlPlane.getProposer(),
            controlPlane.getDrivers(),
            dataClient)
        .runSubquery(subquery);
  }

  private InputFile openFile(DataFile file) throws IOException {
    BlockId blockId = BlockId.parseLocation(file.location());
    return blockId == null
        ? storage.open(file)
        : new BlockFile(access, controlPlane.getLocator(), dataClient, blockId, file.length());
  }

  private void serveWorker(Connection connection) throws IOException {
    var channel = workerChannels.openChannel(connection, WorkerEvent.class, WorkerCommand.class);
    Consumer<WorkerCommand> sender = channel::send;
    WorkerConnection worker = new WorkerConnection(controlPlane, sender, channel::close);
    Consumer<StoreCredentials> credentialSender =
        keys ->
            sender.accept(
                new WorkerCommand.SetStoreCredentials(
                    keys.scheme(), keys.values(), keys.expiresAtMillis()));
    credentials.addSubscriber(credentialSender);
    Consumer<CoordinatorSet> coordinatorSender =
        known -> sender.accept(new WorkerCommand.UpdateCoordinators(known.members()));
    coordinators.addSubscriber(coordinatorSender);
    try {
      channel.receiveUntilClosed(worker::onEvent);
    } finally {
      credentials.removeSubscriber(credentialSender);
      coordinators.removeSubscriber(coordinatorSender);
      loop.execute(worker::onClosed);
    }
  }

  private PeerReply.Readiness getReadiness() {
    String waitReason = isServing ? raft.getRejoinWaitReason() : "Starting";
    if (waitReason == null && loop.call(() -> controlPlane.findLeaderId() == null)) {
      waitReason =
          raft.getLeaderId() == null
              ? "Waiting for a majority of coordinators to elect a leader"
              : "Catching up with the leader's log";
    }
    return new PeerReply.Readiness(config.nodeId(), waitReason);
  }

  private boolean isRestoredJob(long jobId) {
    return controlPlane.getState().getMembers().getRestoreEpochs().isRestoredJob(jobId);
  }

  private Set<String> getLoggedCatalogNames() {
    return controlPlane.getState().getMembers().getCatalogNames();
  }

  private PeerReply handlePeerRequest(PeerRequest request) throws IOException {
    return switch (request) {
      case PeerRequest.Raft call -> new PeerReply.Raft(raft.handleRequest(call.request()));
      case PeerRequest.FindStoredJob find ->
          new PeerReply.StoredJobs(
              new JobHistory(history)
                  .findJob(find.jobId()).map(JobHistory.EncodedJob::of).stream().toList());
      case PeerRequest.StoreJobs store -> {
        historyWriter.addJobsOfPeer(store.jobs());
        yield new PeerReply.StoredJobs(List.of());
      }

      case PeerRequest.ListCoordinators _ ->
          new PeerReply.Coordinators(coordinators.get().members());
      case PeerRequest.CheckReady _ -> getReadiness();
      case PeerRequest.ListProgress _ ->
          new PeerReply.Progress(loop.call(() -> controlPlane.getDrivers().listProgress()));
      case PeerRequest.GetProgress get ->
          new PeerReply.Progress(
              loop.call(
                  () ->
                      Stream.ofNullable(controlPlane.getDrivers().findProgress(get.jobId()))
                          .toList()));
    };
  }

  void closeLog() throws IOException {
    backlog.close();
    raft.close();
  }

  @Override
  public void close() throws Exception {
    while (!servers.isEmpty()) {
      servers.pop().close();
    }
    closeLog();
    historyWriter.close();
    monitor.close();
    transport.close();
    credentials.close();
    workerChannels.close();
    preparer.close();
    loop.close();
  }

  /** Moves entries and snapshots between Ratis's threads and the event loop. */
  private final class RaftBridge implements ReplicatedLog, LogConsumer {
    private final FirstReleaseViewMarker viewMarker = new FirstReleaseViewMarker();

    @Override
    public void append(LogEntry entry) {
      int featureLevel = controlPlane.getState().getMembers().getFeatureLevel();
      // Compression would block the loop for up to 30 ms. The state ignores a late duplicate.
      raft.append(() -> StateCodec.ENTRY.encode(entry, featureLevel));
    }

    @Override
    public @Nullable String getLeaderId() {
      return raft.getLeaderId();
    }

    @Override
    public boolean isResponsive(String coordinatorId) {
      return raft.isResponsive(coordinatorId);
    }

    @Override
    public void transferLeadership(String successorId) {
      raft.transferLeadership(successorId);
    }

    @Override
    public void deferCandidacy(boolean isDeferred) {
      raft.deferCandidacy(isDeferred);
    }

    @Override
    public @Nullable Set<String> findVoterIds() {
      return raft.findVoterIds();
    }

    @Override
    public void changeVoters(Set<String> currentIds, Set<String> newIds) {
      raft.changeVoters(
          currentIds,
          newIds.stream().collect(Collectors.toMap(id -> id, id -> getAddress(id).toString())));
    }

    @Override
    public void applyEntry(byte[] bytes) {
      LogEntry entry = decodeOrStop(() -> StateCodec.ENTRY.decode(bytes));
      int version = StateCodec.readVersion(bytes);
      blobs.writeBlobs(entry);
      int entryBytes = bytes.length;
      backlog.addEntry(entryBytes);
      loop.execute(
          () -> {
            controlPlane.applyEntry(entry);
            controlPlane.runInLogOrder(
                () -> {
                  viewMarker.onEntryApplied(controlPlane.getState().getCatalog(), version);
                  backlog.removeEntry(entryBytes);
                });
          });
    }

    /** Reopening the log, as after other failures, cannot help with a later release's format. */
    private <T> T decodeOrStop(Supplier<T> decoder) {
      try {
        return decoder.get();
      } catch (UnsupportedOperationException laterFormat) {
        loop.execute(
            () -> {
              throw laterFormat;
            });
        throw laterFormat;
      }
    }

    @Override
    public Supplier<SnapshotContent> captureSnapshot() {
      CompletableFuture<ClusterState.Snapshot> captured = new CompletableFuture<>();
      loop.execute(
          () ->
              controlPlane.runInLogOrder(
                  () -> captured.complete(controlPlane.getState().createSnapshot())));
      return () -> {
        ClusterState.Snapshot snapshot = captured.join();
        return new SnapshotContent(
            StateCodec.SNAPSHOT.encode(snapshot, snapshot.getFeatureLevel()),
            AttachedBlobs.listIds(snapshot));
      };
    }

    @Override
    public void restoreSnapshot(byte[] bytes) {
      SnapshotCompactor compactor = new SnapshotCompactor();
      loop.execute(
          () ->
              controlPlane.runInLogOrder(() -> controlPlane.getState().prepareRestore(compactor)));
      ClusterState.Snapshot snapshot =
          decodeOrStop(() -> StateCodec.SNAPSHOT.decode(bytes, compactor));
      int version = StateCodec.readVersion(bytes);
      loop.execute(
          () -> {
            controlPlane.restoreSnapshot(snapshot);
            controlPlane.runInLogOrder(
                () -> viewMarker.onSnapshotRestored(controlPlane.getState().getCatalog(), version));
          });
    }

    @Override
    public boolean isSnapshotIntact(byte[] bytes) {
      return StateCodec.SNAPSHOT.canDecode(bytes);
    }

    @Override
    public void onLeaderChanged() {
      loop.execute(controlPlane::onLeaderChanged);
    }

    @Override
    public void onBackupApplied(Runnable onHandled) {
      loop.execute(
          () ->
              controlPlane.runInLogOrder(
                  () -> controlPlane.failRestoredJobs(catalogs::isExternalName, onHandled)));
    }
  }

  private final class ServiceObserver implements ControlPlane.Observer {
    @Override
    public void onProgress() {
      access.onProgress();
      backups.onProgress();
    }

    @Override
    public void onBackupOperationClaimed() {
      backups.onOperationClaimed();
    }

    @Override
    public void onTaskList(WorkerSession worker, WorkerEvent.TaskList tasks) {
      inspector.onTaskList(worker.getId(), tasks, loop.getElapsedMillis());
    }

    @Override
    public void onRunSubmitted(Run run) {
      telemetry.onRunSubmitted(run);
    }

    @Override
    public void onRunFinished(Run run) {
      telemetry.onRunFinished(run);
      recorder.onRunFinished(run);
    }

    @Override
    public void onFinishedRunChanged(Run run) {
      recorder.recordRunLater(run.spec().id());
    }

    /** This blocks the loop for a sync, so that the files never lag behind Raft's next step. */
    @Override
    public void onCoordinatorsChanged(CoordinatorSet changes) {
      coordinators.merge(changes.members());
    }

    @Override
    public void onJobChanged(Job job) {
      monitor.onJobChanged(job, controlPlane.getState());
    }

    @Override
    public void onJobEnded(JobProgress progress) {
      recorder.onJobEnded(progress);
    }

    @Override
    public void onSnapshotRestored() {
      telemetry.resetRuns(controlPlane.getState().getJobs().listUnfinishedRuns());
      recorder.onSnapshotRestored();
    }

    @Override
    public void onHeartbeat(WorkerSession worker, WorkerEvent.Heartbeat heartbeat) {
      telemetry.onHeartbeat(worker.getInfo(), heartbeat);
    }
  }
}
