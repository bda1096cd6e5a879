package io.willow.worker;

import io.willow.filesystem.ExternalStorage;
import io.willow.filesystem.StoreCredentials;
import io.willow.format.InputCursor;
import io.willow.function.ChildPool;
import io.willow.function.FunctionConfig;
import io.willow.memory.MemoryConfig;
import io.willow.memory.MemoryManager;
import io.willow.rpc.BlockId;
import io.willow.rpc.CoordinatorMember;
import io.willow.rpc.CoordinatorSet;
import io.willow.rpc.KnownCoordinators;
import io.willow.rpc.NodeConfig;
import io.willow.rpc.WorkerAddress;
import io.willow.rpc.codec.FeatureLevels;
import io.willow.rpc.control.CatalogHistory;
import io.willow.rpc.control.DiskId;
import io.willow.rpc.control.WorkerCommand;
import io.willow.rpc.control.WorkerEvent;
import io.willow.rpc.control.WorkerInfo;
import io.willow.rpc.data.ConnectionPool;
import io.willow.rpc.data.StallSampler;
import io.willow.rpc.transport.RpcServer;
import io.willow.rpc.transport.Transport;
import io.willow.worker.disk.DataDisk;
import io.willow.worker.disk.DataDisks;
import io.willow.worker.shuffle.ShuffleStore;
import io.willow.worker.store.BackupTransfers;
import io.willow.worker.store.BlockMaintenance;
import io.willow.worker.store.BlockStore;
import io.willow.worker.store.DiskReattachment;
import io.willow.worker.task.CrashRecorder;
import io.willow.worker.task.EventSink;
import io.willow.worker.task.TaskEnvironment;
import io.willow.worker.task.TaskService;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One worker: wires its services to its data port and to the coordinators. */
public final class Worker implements AutoCloseable {
  private static final Duration IDLE_HEARTBEAT_INTERVAL = Duration.ofSeconds(1);

  private static final Duration ORPHAN_REPORT_INTERVAL = Duration.ofSeconds(5);

  /** Heartbeats are half of an idle worker's CPU time, so after this long they become rarer. */
  private static final Duration LONG_IDLE_DURATION = Duration.ofSeconds(30);

  private static final int LONG_IDLE_DELAY_MILLIS = 3_000;

  private static final long DEFAULT_CHECKPOINT_SECONDS = 30;

  /** Below this limit the kernel's self-tuned socket buffers could exceed the worker's slack. */
  private static final long SMALL_WORKER_BYTES = 2L << 30;

  // Estimates for an inbound connection that is sending. All of them get at most half of the heap.
  private static final int CONNECTION_HEAP_BYTES = 24 << 10;
  private static final int TLS_CONNECTION_HEAP_BYTES = 96 << 10;

  private final DataDisks disks;
  private final Transport transport;
  private final ExternalStorage storage;
  private final TaskEnvironment environment;
  private final TaskService tasks;
  private final BlockMaintenance maintenance;
  private final DiskReattachment adoption;
  private final boolean isRestored;
  private volatile @Nullable String conflict;
  private final List<String> allowedPaths;
  private final RpcServer dataServer;
  private final WorkerInfo info;
  private final HostLoad hostLoad = new HostLoad(Path.of("/proc"));
  private final KnownCoordinators coordinators;
  private final Map<String, CoordinatorSession> sessions = new ConcurrentHashMap<>();
  private final Thread heartbeatThread =
      Thread.ofPlatform().name("heartbeat").unstarted(this::sendHeartbeats);
  private volatile boolean isIdle;
  private volatile int idleDelayMillis;
  private volatile long lastJobCommandNanos = System.nanoTime();
  private volatile Duration busyHeartbeatInterval =
      Duration.ofMillis(WorkerCommand.SetHeartbeatInterval.INITIAL_MILLIS);

  /** Starts a worker, whose heartbeat thread keeps the process alive until it is closed. */
  public Worker(NodeConfig config, DataDisks disks, MemoryConfig memoryConfig) throws IOException {
    this.disks = disks;
    long memoryBytes = config.getLong("worker.memory.bytes");
    int cores = memoryConfig.cores();
    MemoryManager memory = MemoryManager.create(memoryConfig);
    transport = Transport.create(config);
    ConnectionPool connections = new ConnectionPool(transport, memoryBytes < SMALL_WORKER_BYTES);
    storage = new ExternalStorage(config.toProperties());
    // The planning of a task's job has used its endpoints.
    storage.markAllEndpointsVerified();
    environment =
        new TaskEnvironment(
            memory,
            new ShuffleStore(
                config.nodeId(),
                memory,
                4 * cores + 4,
                (int) Math.min(Runtime.getRuntime().maxMemory() / 12, Integer.MAX_VALUE),
                config.tlsKeystore() != null),
            new BlockStore(
                config.nodeId(),
                config.host(),
                disks,
                memory,
                cores,
                connections,
                blockId -> broadcastEvent(new WorkerEvent.BlockCorrupt(blockId))),
            connections,
            storage,
            createCheckpointPolicy(config),
            new ChildPool(
                FunctionConfig.read(config.properties()),
                storage,
                memory.getMaxMinimumBytes() / cores));

    CrashRecorder crashes =
        new CrashRecorder(getNodeDirectory(config), memoryConfig.taskSlots() + cores);
    tasks = new TaskService(environment, crashes);
    long scrubIntervalSeconds =
        config.getLong(
            "worker.scrub.interval-seconds", BlockMaintenance.DEFAULT_SCRUB_INTERVAL.toSeconds());
    maintenance =
        new BlockMaintenance(environment.blocks(), Duration.ofSeconds(scrubIntervalSeconds));
    adoption = new DiskReattachment(environment.blocks(), disks);
    isRestored = config.getBoolean("worker.restored") && !ProcessReplacement.isReplacement();
    allowedPaths = config.allowedPaths();
    int maxConnections =
        (int)
            (Runtime.getRuntime().maxMemory()
                / 2
                / (config.tlsKeystore() == null
                    ? CONNECTION_HEAP_BYTES
                    : TLS_CONNECTION_HEAP_BYTES));
    dataServer =
        transport.listen(
            config.host(),
            config.rpcPort(),
            maxConnections,
            new DataService(
                environment.shuffle(),
                environment.blocks(),
                new BackupTransfers(environment.blocks(), disks, storage),
                connections,
                tasks::findOutputDescription,
                maxConnections));
    info =
        new WorkerInfo(
            new WorkerAddress(config.nodeId(), config.host(), dataServer.getPort()),
            new SecureRandom().nextLong(),
            ProcessHandle.current().pid(),
            config.dataDirectory().toString(),
            cores,
            memoryConfig.taskSlots(),
            memoryBytes,
            memoryConfig.poolBytes(),
            memory.pageBytes(),
            memory.getMaxMinimumBytes(),
            config.properties().get("node.rack"),
            FeatureLevels.SUPPORTED);
    coordinators = new KnownCoordinators(config);
    coordinators.addSubscriber(known -> updateSessions(known, crashes));
    disks.setChangeListener(() -> LockSupport.unpark(heartbeatThread));
    heartbeatThread.start();
  }

  private void updateSessions(CoordinatorSet known, CrashRecorder crashes) {
    Supplier<List<WorkerEvent>> initialEvents =
        () ->
            Stream.concat(
                    Stream.of(
                        createRegistration(),
                        createHeartbeat(),
                        new WorkerEvent.HostProcessors(hostLoad.getProcessorCount())),
                    crashes.getPreviousCrashes().stream())
                .toList();
    for (CoordinatorMember member : known.members()) {
      if (member.phase() != CoordinatorMember.Phase.REMOVED) {
        sessions.computeIfAbsent(
            member.id(),
            _ ->
                new CoordinatorSession(
                    member.address(), transport, initialEvents, this::handleCommand));
      } else if (sessions.remove(member.id()) instanceof CoordinatorSession session) {
        session.close();
      }
    }
  }

  /** An interval of 0 keeps every task whole, which measures what checkpoints cost. */
  private static InputCursor.Policy createCheckpointPolicy(NodeConfig config) {
    long seconds = config.getLong("worker.checkpoint.interval-seconds", DEFAULT_CHECKPOINT_SECONDS);
    return seconds == 0
        ? InputCursor.Policy.NEVER
        : new InputCursor.Policy(
            TimeUnit.SECONDS.toNanos(seconds), config.getBoolean("worker.checkpoint.random"));
  }

  private WorkerEvent createRegistration() {
    return new WorkerEvent.Register(
        info,
        tasks.getJobEpochs(),
        disks.listMarks(),
        isRestored && !disks.hasHistory(),
        disks.listUsableDisks().stream().anyMatch(DataDisk::isCopy) && !disks.hasHistory(),
        allowedPaths,
        conflict);
  }

  private void handleCommand(WorkerCommand command, EventSink sender) {
    switch (command) {
      case WorkerCommand.JobCommand jobCommand -> {
        lastJobCommandNanos = System.nanoTime();
        tasks.handleCommand(jobCommand, sender);
      }
      case WorkerCommand.ListTasks(long requestId) ->
          sender.send(new WorkerEvent.TaskList(requestId, tasks.listAttempts()));
      case WorkerCommand.SetHistory(CatalogHistory history) -> disks.setHistory(history);
      case WorkerCommand.PreserveBlocks(List<BlockId> blockIds) ->
          adoption.preserveBlocks(blockIds);
      case WorkerCommand.AdoptDisks(CatalogHistory history) -> {
        adoption.adoptDisks(history);
        sessions.values().forEach(session -> session.replaceRegistration(createRegistration()));
      }
      case WorkerCommand.MoveBlocks(DiskId source, List<BlockId> blockIds) ->
          maintenance.startMoves(source, blockIds);
      case WorkerCommand.RecordConflict(String reason) -> conflict = reason;
      case WorkerCommand.ForgetJobs(List<Long> jobIds) -> environment.blocks().forgetJobs(jobIds);
      case WorkerCommand.ListBlocks(long requestId, _) when !disks.hasHistory() ->
          adoption.listBlocks(requestId, sender::sendWithBackPressure);
      case WorkerCommand.ListBlocks request ->
          maintenance.startListing(request, sender::sendWithBackPressure);
      case WorkerCommand.ReplicateBlock(BlockId blockId, WorkerAddress target) ->
          maintenance.startCopy(blockId, target, sender::send);
      case WorkerCommand.DeleteBlocks(List<BlockId> blockIds) ->
          maintenance.startDeletion(blockIds);
      case WorkerCommand.DeleteAttemptBlocks deletion ->
          maintenance.startDeletionByWriter(deletion.createWriterFilter());
      case WorkerCommand.SetHeartbeatInterval(int busyMillis) ->
          busyHeartbeatInterval = Duration.ofMillis(busyMillis);
      case WorkerCommand.SetMemoryBudget(long budgetBytes) ->
          environment.memory().setBudgetBytes(budgetBytes);
      case WorkerCommand.SetStoreCredentials keys ->
          storage.offerCredentials(
              new StoreCredentials(keys.scheme(), keys.values(), keys.expiresAtMillis()));
      case WorkerCommand.UpdateCoordinators update -> coordinators.merge(update.members());
      case WorkerCommand.ScrubBlocks() -> maintenance.startScrub();
      case WorkerCommand.AbortTransfers(List<String> workerIds) ->
          workerIds.forEach(environment.connections()::abortTransfers);
    }
    if (isIdle && command instanceof WorkerCommand.StartTasks) {
      isIdle = false;
      LockSupport.unpark(heartbeatThread);
    }
  }

  private void sendHeartbeats() {
    StallSampler stalls = new StallSampler(environment.connections(), Thread::startVirtualThread);
    long lastOrphanReportNanos = System.nanoTime();
    while (!Thread.currentThread().isInterrupted()) {
      isIdle = !tasks.hasRunningAttempts();
      LockSupport.parkNanos(
          (isIdle ? IDLE_HEARTBEAT_INTERVAL.plusMillis(idleDelayMillis) : busyHeartbeatInterval)
              .toNanos());
      tasks.releaseIdleStages();
      tasks.endLongPauses();
      environment.shuffle().freeIdleCaches();
      boolean isLongIdle =
          isIdle && System.nanoTime() - lastJobCommandNanos > LONG_IDLE_DURATION.toNanos();
      idleDelayMillis = isLongIdle ? LONG_IDLE_DELAY_MILLIS : 0;
      broadcastEvent(createHeartbeat());
      reportStalls(stalls.sampleStalls());
      if (System.nanoTime() - lastOrphanReportNanos > ORPHAN_REPORT_INTERVAL.toNanos()) {
        lastOrphanReportNanos = System.nanoTime();
        reportOrphanedJobs();
      }
    }
  }

  private void reportStalls(Map<String, Long> bytesPerSecondByHost) {
    if (!bytesPerSecondByHost.isEmpty()) {
      broadcastEvent(new WorkerEvent.TransfersStalled(bytesPerSecondByHost));
    }
  }

  private void reportOrphanedJobs() {
    Map<Long, Long> jobEpochs = tasks.getOrphanedJobEpochs();
    if (!jobEpochs.isEmpty()) {
      broadcastEvent(new WorkerEvent.OrphanedJobs(jobEpochs));
    }
  }

  private WorkerEvent createHeartbeat() {
    return new WorkerEvent.Heartbeat(
        environment.memory().getStatistics(),
        disks.getFreeBytes(),
        disks.createReports(),
        environment.blocks().getStoredBytes(),
        tasks.hasTaskState(),
        environment.blocks().listStoredJobIds(),
        environment.memory().computeForecast(),
        !isIdle && hostLoad.isOverloaded(),
        idleDelayMillis);
  }

  private void broadcastEvent(WorkerEvent event) {
    sessions.values().forEach(session -> session.sendIfConnected(event));
  }

  @Override
  public void close() throws IOException {
    heartbeatThread.interrupt();
    sessions.values().forEach(CoordinatorSession::close);
    dataServer.close();
    transport.close();
    maintenance.close();
    environment.blocks().close();
    environment.shuffle().close();
    environment.memory().close();
    disks.close();
  }

  static Path getNodeDirectory(NodeConfig config) {
    return Path.of(
        config.toProperties().getProperty("node.directory", config.dataDirectory().toString()));
  }
}
