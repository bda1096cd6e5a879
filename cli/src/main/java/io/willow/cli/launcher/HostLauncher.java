package io.willow.cli.launcher;

import io.willow.api.ApiException;
import io.willow.api.NodeStatus;
import io.willow.client.ClusterAddress;
import io.willow.client.WillowClient;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Starts and stops the nodes that belong to one host, under the caller's {@link
 * ClusterDirectory#lockNodes}.
 */
public final class HostLauncher {
  private static final Duration READY_TIMEOUT = Duration.ofMinutes(5);

  private static final int MIN_STARVING_WORKERS = 32;

  private final ClusterDirectory directory;
  private final HostSettings settings;
  private final DataDirectories dataDirectories;
  private final List<CoordinatorAddress> coordinators;

  /** The coordinators do not let a worker of this host join. */
  public static final class RefusedWorkerException extends IOException {
    private static final long serialVersionUID = 1;

    RefusedWorkerException(NodeStatus worker) {
      super("the coordinators refuse " + worker.id() + ". " + worker.waitReason());
    }
  }

  public HostLauncher(ClusterDirectory directory) throws IOException {
    this.directory = directory;
    this.coordinators = directory.readCoordinators();
    this.settings = HostSettings.parse(HostSettings.readProperties(directory));
    this.dataDirectories = new DataDirectories(directory, settings.dataDirectories());
  }

  /** Returns the ids of this host's coordinators, then of its workers. */
  public List<String> listNodeIds() {
    String workerPrefix = settings.isSingleHost() ? "worker-" : "worker-" + settings.host() + "-";
    return Stream.concat(
            coordinators.stream()
                .filter(address -> address.host().equals(settings.host()))
                .map(CoordinatorAddress::id),
            IntStream.rangeClosed(1, settings.workerCount())
                .mapToObj(index -> workerPrefix + index))
        .toList();
  }

  /**
   * Returns the settings with which nodes start: those of the file, within the container's limit.
   */
  public HostSettings readStartSettings() throws IOException {
    return HostSettings.parseWithinContainer(
        HostSettings.readProperties(directory),
        (int)
            coordinators.stream()
                .filter(address -> address.host().equals(settings.host()))
                .count());
  }

  /** Starts those of {@code nodeIds} that are not running, and returns them. */
  public List<String> startNodes(List<String> nodeIds) throws IOException, InterruptedException {
    return startNodes(nodeIds, /* isRestored= */ false);
  }

  /**
   * If {@code isRestored}, the nodes take their data for a backup, and the workers join even a
   * catalog that does not know their files.
   */
  public List<String> startNodes(List<String> nodeIds, boolean isRestored)
      throws IOException, InterruptedException {
    StrayNodes.adoptOwnNodes(directory);
    List<String> stoppedIds = listStoppedNodes(nodeIds);
    prepareStart(stoppedIds);
    for (String id : nodeIds) {
      getProcess(id).markStarted();
    }
    for (CoordinatorAddress address : coordinators) {
      if (stoppedIds.contains(address.id())) {
        startCoordinator(address, /* forceRejoin= */ false, isRestored);
      }
    }
    // The nodes outlive an interrupted command, so the marker cannot wait until they are ready.
    if (!isBootstrapped() && nodeIds.equals(listNodeIds())) {
      awaitRaftLogs();
      ClusterDirectory.writeFile(directory.getBootstrapMarker(), "");
    }
    PortAllocator ports = new PortAllocator(coordinators);
    for (String id : stoppedIds) {
      if (findCoordinator(id).isEmpty()) {
        startWorker(id, ports.allocatePort(getProcess(id)), isRestored);
      }
    }
    return stoppedIds;
  }

  /** Once the bootstrap marker exists, a coordinator takes a missing log for a lost one. */
  private void awaitRaftLogs() throws IOException, InterruptedException {
    List<String> ids =
        listNodeIds().stream().filter(id -> findCoordinator(id).isPresent()).toList();
    try {
      for (String id : ids) {
        Polling.Condition isLogCreated =
            () -> {
              var _ = requireRunning(id);
              return hasRaftLog(id);
            };
        if (!Polling.waitUntil(READY_TIMEOUT, isLogCreated)) {
          throw new IOException(
              id + " has not created its log; see the logs in " + directory.getNodesDirectory());
        }
      }
    } catch (IOException failure) {
      for (String id : ids) {
        stopNode(id);
      }
      throw failure;
    }
  }

  private boolean hasRaftLog(String coordinatorId) {
    File[] groups = directory.getDataDirectory(coordinatorId).resolve("raft").toFile().listFiles();
    return groups != null
        && Stream.of(groups).anyMatch(group -> new File(group, "current/raft-meta").exists());
  }

  private ProcessHandle requireRunning(String id) throws IOException {
    NodeProcess process = getProcess(id);
    Optional<ProcessHandle> handle = process.findProcess();
    if (handle.isEmpty()) {
      throw new IOException(
          id
              + " exited during start-up; its logs are in "
              + process.directory()
              + "\n"
              + process.readOutputTail());
    }
    return handle.get();
  }

  /** Does all that can refuse the start, so that a refusal leaves no node running. */
  private void prepareStart(List<String> nodeIds) throws IOException, InterruptedException {
    StrayNodes.checkNoneRuns(directory);
    StartChecks checks = new StartChecks(directory, settings.host(), coordinators);
    checks.checkHost();
    List<String> localIds =
        listNodeIds().stream().filter(id -> findCoordinator(id).isPresent()).toList();
    List<String> stoppedIds = listStoppedNodes(localIds);
    for (String id : stoppedIds) {
      if (nodeIds.contains(id) || stoppedIds.equals(localIds)) {
        getProcess(id).awaitStop();
        checks.checkPortsAreFree(findCoordinator(id).orElseThrow());
      }
    }
    for (String id : nodeIds) {
      if (findCoordinator(id).isEmpty()) {
        if (new CoordinatorFiles(directory).isRemoved(id)) {
          throw new IOException(id + " has been removed from the cluster");
        }
        if (hasRemoteCoordinator()) {
          checks.checkIsNoCopy(getProcess(id));
        }
        checkKeepsTableFiles(id);
        dataDirectories.claimDirectories(id);
      }
    }
  }

  /** Throws if the settings take a disk from node {@code id} that may have a file's last copy. */
  public void checkKeepsTableFiles(String id) throws IOException, InterruptedException {
    List<String> workerIds =
        listNodeIds().stream().filter(other -> findCoordinator(other).isEmpty()).toList();
    for (Path former : getProcess(id).listLastDataDirectories()) {
      dataDirectories.checkKeepsTableFiles(former, id, workerIds);
    }
  }

  private List<String> listStoppedNodes(List<String> nodeIds) throws IOException {
    List<String> stoppedIds = new ArrayList<>();
    for (String id : nodeIds) {
      if (getProcess(id).findProcess().isEmpty()) {
        stoppedIds.add(id);
      }
    }
    return stoppedIds;
  }

  /** Returns the nodes that do not run although no command has stopped them. */
  public List<String> listExitedNodes() throws IOException {
    return listStoppedNodes(listNodeIds()).stream()
        .filter(id -> getProcess(id).isMarkedStarted())
        .toList();
  }

  /** Restarts a coordinator, which for this one start does not wait to verify its log. */
  public void forceRejoin(String id) throws IOException, InterruptedException {
    CoordinatorAddress address =
        findCoordinator(id)
            .orElseThrow(
                () ->
                    new IllegalArgumentException(
                        "--force-rejoin needs a coordinator, got '" + id + "'"));
    stopNode(id);
    prepareStart(List.of(id));
    getProcess(id).markStarted();
    startCoordinator(address, /* forceRejoin= */ true, /* isRestored= */ false);
  }

  /** Waits until a leader is elected and the coordinators see the current process of each node. */
  public void awaitNodes(List<String> nodeIds) throws IOException, InterruptedException {
    WillowClient client = createClient();
    if (!Polling.waitUntil(READY_TIMEOUT, () -> listUnreadyNodes(client, nodeIds).isEmpty())) {
      throw new IOException(
          "not ready after "
              + READY_TIMEOUT.toSeconds()
              + " s: "
              + listUnreadyNodes(client, nodeIds)
              + "; see the logs in "
              + directory.getNodesDirectory());
    }
  }

  private WillowClient createClient() throws IOException {
    return new WillowClient(ClusterAddress.resolveAsAdministrator(directory.path()), Duration.ZERO);
  }

  /** A refusal lasts as long as the process, so new settings need a new one. */
  public void stopRefusedWorkers() throws IOException, InterruptedException {
    if (listStoppedNodes(listNodeIds()).equals(listNodeIds())) {
      return;
    }
    List<NodeStatus> nodes;
    try {
      nodes = createClient().getClusterStatus().nodes();
    } catch (ApiException noCoordinator) {
      return;
    }
    for (NodeStatus node : nodes) {
      if (getProcess(node.id())
          .findProcess()
          .filter(process -> isRefused(node, process.pid()))
          .isPresent()) {
        stopNode(node.id());
      }
    }
  }

  private static boolean isRefused(NodeStatus node, long pid) {
    return node.waitReason() != null && node.waitReason().contains(NodeStatus.formatRefusal(pid));
  }

  /** Returns whether {@code id} is a coordinator for which those of other hosts may wait. */
  public boolean hasRemotePeers(String id) {
    return findCoordinator(id).isPresent() && hasRemoteCoordinator();
  }

  private boolean hasRemoteCoordinator() {
    return coordinators.stream().anyMatch(address -> !address.host().equals(settings.host()));
  }

  public boolean isBootstrapped() {
    return Files.exists(directory.getBootstrapMarker());
  }

  /** Lets a first start that has failed be repeated. */
  public void clearBootstrapMarker() throws IOException {
    Files.deleteIfExists(directory.getBootstrapMarker());
  }

  public void stopNode(String id) throws IOException, InterruptedException {
    // A worker keeps running when the worker count is lowered.
    if (!listNodeIds().contains(id) && getProcess(id).findProcess().isEmpty()) {
      throw new IllegalArgumentException(
          "this host has no node '" + id + "'; its nodes are " + listNodeIds());
    }
    getProcess(id).markStopped();
    getProcess(id).requestStop();
    getProcess(id).awaitStop();
    dataDirectories.deleteSpillFiles(id);
  }

  /** Stops every node that was ever started here, whatever the current settings say. */
  public static void stopAllNodes(ClusterDirectory directory)
      throws IOException, InterruptedException {
    StrayNodes.killProcesses(directory);
    if (Files.notExists(directory.getNodesDirectory())) {
      return;
    }
    List<NodeProcess> processes;
    try (Stream<Path> paths = Files.list(directory.getNodesDirectory())) {
      processes = paths.sorted().map(NodeProcess::new).toList();
    }
    for (NodeProcess process : processes) {
      process.markStopped();
      process.requestStop();
    }
    DataDirectories dataDirectories = DataDirectories.readSaved(directory);
    for (NodeProcess process : processes) {
      process.awaitStop();
      dataDirectories.deleteSpillFiles(process.getId());
    }
  }

  /** Stops {@code nodeIds}, which run in {@link AotCacheMode#RECORD}, and installs their caches. */
  public void installAotCaches(List<String> nodeIds) throws IOException, InterruptedException {
    for (String id : nodeIds) {
      getProcess(id).requestStop();
    }
    for (String id : nodeIds) {
      getProcess(id)
          .installAotCache(
              findCoordinator(id).isPresent() ? NodeProgram.COORDINATOR : NodeProgram.WORKER);
    }
  }

  public boolean isMemoryLimitEnforced(String id) {
    return getProcess(id).isMemoryLimitEnforced();
  }

  /**
   * Returns false if too many local coordinators are stopped: a node needs a majority besides
   * itself.
   */
  public boolean canBecomeReady(String restartedId) throws IOException {
    int stoppedCount = 0;
    for (CoordinatorAddress address : coordinators) {
      if (address.host().equals(settings.host())
          && getProcess(address.id()).findProcess().isEmpty()) {
        stoppedCount++;
      }
    }
    return stoppedCount == 0
        || coordinators.size() - stoppedCount - (findCoordinator(restartedId).isPresent() ? 1 : 0)
            > coordinators.size() / 2;
  }

  /** Combines the coordinators' view of a local node, which can lag, with the process table. */
  public NodeStatus describeNode(String id, @Nullable NodeStatus reported) throws IOException {
    long pid = getProcess(id).findProcess().map(ProcessHandle::pid).orElse(0L);
    if (reported != null && pid != 0 && reported.pid() == pid) {
      return reported;
    }
    Optional<CoordinatorAddress> coordinator = findCoordinator(id);
    return new NodeStatus(
            id,
            coordinator.isPresent() ? NodeStatus.Role.COORDINATOR : NodeStatus.Role.WORKER,
            NodeStatus.State.DOWN,
            false,
            settings.host(),
            pid == 0 && reported != null ? reported.pid() : pid,
            getDataDirectory(id).toString(),
            coordinator.map(address -> address.formatUrl(directory.usesTls())).orElse(""),
            null,
            reported == null ? null : reported.waitReason())
        .withRack(settings.rack());
  }

  private List<String> listUnreadyNodes(WillowClient client, List<String> nodeIds)
      throws IOException {
    Map<String, Long> unreadyPids = new LinkedHashMap<>();
    for (String id : nodeIds) {
      try {
        unreadyPids.put(id, requireRunning(id).pid());
      } catch (IOException exited) {
        // A coordinator that was removed while it was down learns that from the others.
        if (!new CoordinatorFiles(directory).isRemoved(id)) {
          throw exited;
        }
      }
    }
    try {
      List<NodeStatus> nodes = client.getClusterStatus().nodes();
      for (NodeStatus node : nodes) {
        if (unreadyPids.get(node.id()) instanceof Long pid && isRefused(node, pid)) {
          throw new RefusedWorkerException(node);
        }
      }
      if (nodes.stream().anyMatch(NodeStatus::leader)) {
        nodes.stream()
            .filter(node -> node.state() == NodeStatus.State.UP)
            .forEach(node -> unreadyPids.remove(node.id(), node.pid()));
      }
    } catch (ApiException error) {
      if (error.getKind() != ApiException.Kind.UNAVAILABLE) {
        throw error;
      }
    }
    return List.copyOf(unreadyPids.keySet());
  }

  private void startCoordinator(CoordinatorAddress address, boolean forceRejoin, boolean isRestored)
      throws IOException, InterruptedException {
    Properties configuration = createConfiguration(address.id(), address.rpcPort());
    configuration.setProperty(
        "bootstrap", Boolean.toString(!Files.exists(directory.getBootstrapMarker())));
    configuration.setProperty("force-rejoin", Boolean.toString(forceRejoin));
    configuration.setProperty("restored", Boolean.toString(isRestored));
    if (directory.usesTls()) {
      configuration.setProperty(
          "https.keystore", Credentials.prepareHttpsKeyStore(directory, address.host()).toString());
    }
    configuration.setProperty("host-time-zone", directory.loadHostZone().getId());
    List<String> flags =
        CoordinatorJvmOptions.getFlags(
            readStartSettings().coordinatorHeapBytes(),
            encryptsTraffic(),
            settings.aotCacheMode().listFlags(NodeProgram.COORDINATOR));
    getProcess(address.id())
        .start(NodeProgram.COORDINATOR, flags, configuration, 0, /* hasLowPriority= */ false);
  }

  private void startWorker(String id, int port, boolean isRestored)
      throws IOException, InterruptedException {
    HostSettings fitted = readStartSettings();
    WorkerJvmOptions options =
        new WorkerJvmOptions(
            fitted.workerMemoryBytes(),
            fitted.workerCores(),
            directory.usesTls(),
            fitted.usesHdfs());
    Properties configuration = createConfiguration(id, port);
    configuration.setProperty("worker.restored", Boolean.toString(isRestored));
    configuration.setProperty("worker.data-dirs", joinPaths(dataDirectories.listDirectories(id)));
    configuration.setProperty(
        "worker.unmounted-dirs", joinPaths(dataDirectories.listUnmountedDirectories(id)));
    configuration.setProperty("worker.memory.bytes", Long.toString(fitted.workerMemoryBytes()));
    configuration.putIfAbsent("worker.pool.bytes", Long.toString(options.getPoolBytes()));
    configuration.putIfAbsent(
        "worker.pool.guaranteed-bytes", Long.toString(options.getGuaranteedPoolBytes()));
    configuration.putIfAbsent("worker.memory.slack-bytes", Long.toString(options.getSlackBytes()));
    configuration.setProperty("worker.cores", Integer.toString(fitted.workerCores()));
    if (settings.taskSlots() > 0) {
      configuration.setProperty("worker.task-slots", Integer.toString(settings.taskSlots()));
    }
    List<String> flags =
        new ArrayList<>(options.listFlags(settings.aotCacheMode().listFlags(NodeProgram.WORKER)));
    flags.addAll(KernelCompileCommands.listFlags());
    if (encryptsTraffic()) {
      flags.add(WorkerCompilerOptions.EARLY_CIPHER_COMPILATION_FLAG);
    }
    flags.addAll(settings.workerJvmOptions());
    // A cgroup is charged for the tmpfs files that it writes, so spilling would kill the worker.
    long cgroupLimitBytes = dataDirectories.isAnyMemoryBacked(id) ? 0 : fitted.workerMemoryBytes();
    getProcess(id)
        .start(NodeProgram.WORKER, flags, configuration, cgroupLimitBytes, mayStarveCoordinator());
  }

  private boolean encryptsTraffic() {
    return directory.usesTls() || settings.allowedPaths().contains("://");
  }

  private static String joinPaths(List<Path> paths) {
    return paths.stream().map(Path::toString).collect(Collectors.joining(","));
  }

  /** With an equal share among hundreds of workers, a coordinator keeps missing Raft's timeouts. */
  private boolean mayStarveCoordinator() {
    return settings.workerCount()
            >= Math.max(MIN_STARVING_WORKERS, 2 * Runtime.getRuntime().availableProcessors())
        && coordinators.stream().anyMatch(address -> address.host().equals(settings.host()));
  }

  private Properties createConfiguration(String id, int rpcPort) throws IOException {
    if (getDataDirectory(id).equals(directory.getDataDirectory(id))) {
      DataDirectories.createPrivateDirectory(directory.getDataDirectory(id));
    }
    Properties configuration = new Properties();
    configuration.setProperty("node.id", id);
    configuration.setProperty("node.host", settings.host());
    if (settings.rack() != null) {
      configuration.setProperty("node.rack", settings.rack());
    }

    configuration.setProperty("data.dir", getDataDirectory(id).toString());
    configuration.setProperty("token.file", directory.getTokenFile().toString());
    configuration.setProperty("rpc.port", Integer.toString(rpcPort));
    configuration.setProperty(
        "coordinators",
        coordinators.stream().map(CoordinatorAddress::toString).collect(Collectors.joining(",")));
    configuration.setProperty("cluster.directory", directory.path().toString());
    configuration.setProperty(NodeProcess.RELEASE_KEY, NodeProgram.computeReleaseId());
    configuration.setProperty("allowed.paths", settings.allowedPaths());
    configuration.setProperty(
        "protected.paths",
        Stream.of(
                directory.listOwnPaths(),
                dataDirectories.listWorkerPatterns(),
                NodeProgram.listProgramDirectories())
            .flatMap(List::stream)
            .map(Path::toString)
            .collect(Collectors.joining(",")));
    configuration.setProperty("library.directory", NodeProgram.getLibraryDirectory().toString());
    configuration.setProperty("memory.policy", settings.memoryPolicy());
    if (directory.usesTls()) {
      configuration.setProperty("tls.keystore", directory.getKeyStoreFile().toString());
    }
    configuration.putAll(settings.nodeProperties());
    return configuration;
  }

  /** Returns the first of a node's data directories. */
  private Path getDataDirectory(String id) throws IOException {
    return findCoordinator(id).isPresent()
        ? directory.getDataDirectory(id)
        : dataDirectories.listDirectories(id).getFirst();
  }

  private Optional<CoordinatorAddress> findCoordinator(String id) {
    return coordinators.stream().filter(address -> address.id().equals(id)).findFirst();
  }

  private NodeProcess getProcess(String id) {
    return new NodeProcess(directory.getNodesDirectory().resolve(id));
  }
}
