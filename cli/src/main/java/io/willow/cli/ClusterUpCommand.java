package io.willow.cli;

import static java.util.Objects.requireNonNullElse;

import io.willow.api.ApiException;
import io.willow.api.NodeStatus;
import io.willow.cli.launcher.AotCacheMode;
import io.willow.cli.launcher.ByteSizes;
import io.willow.cli.launcher.ClusterDirectory;
import io.willow.cli.launcher.HostLauncher;
import io.willow.cli.launcher.HostSettings;
import io.willow.cli.launcher.NodeProperties;
import io.willow.client.WillowClient;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "up",
    sortOptions = false,
    description = {
      "Start this host's nodes and wait until they are ready.",
      "Options are saved in DIR/willow.properties and apply to later starts too."
    })
final class ClusterUpCommand implements Callable<Integer> {
  private static final Duration SUPERVISION_INTERVAL = Duration.ofSeconds(5);

  private final Properties overrides = new Properties();

  @Mixin ClusterOption cluster = new ClusterOption();

  @Option(
      names = "--coordinators",
      paramLabel = "N",
      description = "1, 3 or 5, when the cluster is created. Default: 3.")
  @Nullable Integer coordinatorCount;

  @Option(
      names = "--allow-path",
      paramLabel = "PATH",
      description =
          "A directory, or an s3:// or hdfs:// prefix, that jobs may read and write. Default: the working directory"
              + " of the first start.")
  List<String> allowedPaths = new ArrayList<>();

  @Option(
      names = "--data-dir",
      paramLabel = "DIR",
      description =
          "A directory for the workers' table files and spill; repeat it for each disk. Default:"
              + " data/ in the cluster directory.")
  List<Path> dataDirectories = new ArrayList<>();

  @Option(
      names = "--set",
      paramLabel = "KEY=VALUE",
      description = "A node property; see docs/operations.md.")
  Map<String, String> nodeProperties = new LinkedHashMap<>();

  @Option(
      names = "--no-wait",
      description = "Return at once, for hosts that start before a majority of coordinators.")
  boolean noWait;

  @Option(
      names = "--supervise",
      description = "Stay in the foreground and restart nodes that exit.")
  boolean supervise;

  @Option(
      names = "--restored",
      description =
          "Confirm that the catalog was restored or replaced: the workers move the files that it does not know to blocks-unknown, and its unfinished jobs that use data outside the cluster fail. Not saved.")
  boolean isRestored;

  @Option(names = "--workers", paramLabel = "N", description = "Workers on this host. Default: 2.")
  void setWorkerCount(String value) {
    overrides.setProperty("workers", value);
  }

  @Option(
      names = "--worker-memory",
      paramLabel = "SIZE",
      description = "Limit of each worker process, at least 256m. Default: 2g.")
  void setWorkerMemory(String value) {
    overrides.setProperty("worker-memory", value);
  }

  @Option(
      names = "--worker-cores",
      paramLabel = "N",
      description = "Cores of each worker. Default: an equal share of the host's.")
  void setWorkerCores(String value) {
    overrides.setProperty("worker-cores", value);
  }

  @Option(
      names = "--task-slots",
      paramLabel = "N",
      description = "Most admitted tasks on each worker.")
  void setTaskSlots(String value) {
    overrides.setProperty("task-slots", value);
  }

  @Option(
      names = "--memory-policy",
      paramLabel = "POLICY",
      description = "elastic (default), shrink-all, or the baselines peak, equal-share and kill.")
  void setMemoryPolicy(String value) {
    overrides.setProperty("memory-policy", value);
  }

  @Option(
      names = "--host",
      paramLabel = "HOST",
      description = "This host's address in a cluster of several hosts. Default: 127.0.0.1.")
  void setHost(String value) {
    overrides.setProperty("host", value);
  }

  @Option(
      names = "--rack",
      paramLabel = "NAME",
      description = "This host's rack. Each file gets copies in two racks. Default: none.")
  void setRack(String value) {
    overrides.setProperty("rack", value);
  }

  @Option(
      names = "--coordinator-heap",
      paramLabel = "SIZE",
      description = "Largest heap of each coordinator. Default: 2g; use 4g above 200 workers.")
  void setCoordinatorHeap(String value) {
    overrides.setProperty("coordinator-heap", value);
  }

  @Option(
      names = "--worker-jvm-options",
      paramLabel = "FLAGS",
      description = "Extra JVM flags, such as a profiler agent.")
  void setWorkerJvmOptions(String value) {
    overrides.setProperty("worker-jvm-options", value);
  }

  @Option(
      names = "--aot-cache",
      paramLabel = "MODE",
      description = "on (default) or off: the JVM's ahead-of-time cache.")
  void setAotCache(String value) {
    overrides.setProperty("aot-cache", value);
  }

  @Option(
      names = "--allow-user-code",
      negatable = true,
      description = "Let jobs run Java and Python functions, in isolated child processes.")
  void setAllowsUserCode(boolean value) {
    overrides.setProperty(
        HostSettings.NODE_PROPERTY_PREFIX + "function.allow-user-code", Boolean.toString(value));
  }

  @Option(
      names = "--python",
      paramLabel = "PATH",
      description =
          "The Python with PySpark that runs Python functions. Default: PYSPARK_PYTHON, or python3.")
  void setPython(String value) {
    overrides.setProperty(
        HostSettings.NODE_PROPERTY_PREFIX + "function.python",
        value.contains("/") ? Path.of(value).toAbsolutePath().toString() : value);
  }

  @Option(
      names = "--overcommit-memory",
      negatable = true,
      description = "Keep the nodes' memory even if its sum exceeds the container's limit.")
  void setOvercommitsMemory(boolean value) {
    overrides.setProperty("overcommit-memory", Boolean.toString(value));
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    ClusterDirectory directory = cluster.getDirectory();
    HostSettings requested = configureDirectory(directory);
    HostLauncher launcher = new HostLauncher(directory);
    HostSettings settings = launcher.readStartSettings();
    if (!settings.equals(requested)) {
      System.err.printf(
          "warning: to fit the container's memory limit, each worker gets %s and each coordinator a heap of %s.%n",
          ByteSizes.formatSize(settings.workerMemoryBytes()),
          ByteSizes.formatSize(settings.coordinatorHeapBytes()));
    }
    List<String> nodeIds = launcher.listNodeIds();
    List<String> startedIds;
    boolean isFirstStart;
    try (var _ = directory.lockNodes()) {
      isFirstStart = !launcher.isBootstrapped();
      launcher.stopRefusedWorkers();
      startedIds = launcher.startNodes(nodeIds, isRestored);
    }
    cluster.useClusterToken();
    if (startedIds.size() < nodeIds.size()) {
      System.err.printf(
          "%d nodes were already running and keep their settings until they restart.%n",
          nodeIds.size() - startedIds.size());
    }
    if (!noWait) {
      try {
        launcher.awaitNodes(nodeIds);
      } catch (IOException failure) {
        try (var _ = directory.lockNodes()) {
          for (String id : startedIds) {
            // In an existing cluster, one failed node must not take the healthy ones down.
            if (isFirstStart
                || (failure instanceof HostLauncher.RefusedWorkerException
                    && !launcher.hasRemotePeers(id))) {
              launcher.stopNode(id);
            }
          }
          if (isFirstStart && startedIds.equals(nodeIds)) {
            launcher.clearBootstrapMarker();
          }
        }
        throw failure;
      }
    }

    if (noWait && isFirstStart) {
      tryUndrainUnstartedWorkers(startedIds);
    }

    boolean isStartComplete = noWait;
    while (true) {
      if (!isStartComplete) {
        try {
          WillowClient client =
              supervise ? cluster.createClient(Duration.ZERO) : cluster.createClient();
          if (isFirstStart) {
            undrainWorkers(client, startedIds);
          }
          printSummary(
              client,
              directory,
              settings,
              nodeIds.stream().anyMatch(launcher::isMemoryLimitEnforced));
          isStartComplete = true;
        } catch (ApiException e) {
          if (!supervise) {
            throw e;
          }
          System.err.println("warning: cannot complete the start; retrying: " + e.getMessage());
        }
      }
      if (!supervise) {
        return 0;
      }
      Thread.sleep(SUPERVISION_INTERVAL);
      try {
        // Locking creates files, and a restore may be replacing the directory.
        if (directory.isInitialized() && !new HostLauncher(directory).listExitedNodes().isEmpty()) {
          try (var _ = directory.lockNodes()) {
            restartExitedNodes(new HostLauncher(directory));
          }
        }
      } catch (IOException | IllegalArgumentException e) {
        System.err.println("warning: cannot read the settings: " + e.getMessage());
      }
    }
  }

  /** The drain of a removed host does not apply to a new one that has its name. */
  private static void undrainWorkers(WillowClient client, List<String> ids) {
    for (NodeStatus node : client.getClusterStatus().nodes()) {
      if (ids.contains(node.id()) && mayBeDraining(node)) {
        client.setDraining(node.id(), false);
      }
    }
  }

  /** The drain is part of the load, which even a worker that is up lacks until its heartbeat. */
  static boolean mayBeDraining(NodeStatus node) {
    return node.role() == NodeStatus.Role.WORKER && (node.load() == null || node.load().draining());
  }

  private void tryUndrainUnstartedWorkers(List<String> ids) throws IOException {
    WillowClient client = cluster.createClient(Duration.ZERO);
    try {
      undrainWorkers(client, ids);
    } catch (ApiException coordinatorsMayStartLater) {
      // Without waiting, that is the normal first start of a new cluster.
    }
  }

  /** A failure ends neither the round nor the supervisor, whose exit would stop the whole host. */
  private static void restartExitedNodes(HostLauncher launcher)
      throws IOException, InterruptedException {
    for (String id : launcher.listExitedNodes()) {
      try {
        launcher.startNodes(List.of(id));
        System.err.println("Restarted " + id);
      } catch (IOException | IllegalArgumentException e) {
        System.err.println("warning: cannot restart " + id + ": " + e.getMessage());
      }
    }
  }

  HostSettings configureDirectory(ClusterDirectory directory)
      throws IOException, InterruptedException {
    Properties properties = HostSettings.readProperties(directory);
    properties.putAll(overrides);
    nodeProperties.forEach(
        (key, value) -> properties.setProperty(HostSettings.NODE_PROPERTY_PREFIX + key, value));
    if (!allowedPaths.isEmpty() || !properties.containsKey("allow-path")) {
      List<String> locations =
          (allowedPaths.isEmpty() ? List.of("") : allowedPaths)
              .stream().map(Locations::resolveLocation).toList();
      if (locations.stream().anyMatch(location -> location.contains(","))) {
        throw new IllegalArgumentException("an allowed path cannot contain a comma: " + locations);
      }
      List<String> removedLocations =
          Stream.of(properties.getProperty("allow-path", "").split(","))
              .map(String::strip)
              .filter(location -> !location.isEmpty() && !locations.contains(location))
              .toList();
      if (!removedLocations.isEmpty()) {
        System.err.println(
            "warning: --allow-path replaces the saved list, which also had " + removedLocations);
      }
      properties.setProperty("allow-path", String.join(",", locations));
    }
    // A later start of a node may have another environment.
    if (HostSettings.allowsHdfs(properties.getProperty("allow-path"))
        && System.getenv("HADOOP_CONF_DIR") instanceof String configurationDirectory) {
      properties.putIfAbsent(
          HostSettings.NODE_PROPERTY_PREFIX + "hdfs.conf-dir",
          Path.of(configurationDirectory).toAbsolutePath().toString());
    }
    if (!dataDirectories.isEmpty()) {
      List<String> paths =
          dataDirectories.stream()
              .map(path -> path.toAbsolutePath().normalize().toString())
              .toList();
      if (paths.stream().anyMatch(path -> path.contains(","))) {
        throw new IllegalArgumentException("--data-dir cannot contain a comma: " + paths);
      }
      properties.setProperty("data-dir", String.join(",", paths));
    }
    HostSettings settings = HostSettings.parse(properties);
    settings.checkKeepsSavedDisks(directory);
    // Not an error, since the file may be shared with hosts of another release.
    for (String key : NodeProperties.listUnknownKeys(settings.nodeProperties().keySet())) {
      System.err.printf(
          "warning: the node property '%s' is unknown and has no effect; remove it from %s.%n",
          key, directory.getSettingsFile());
    }
    // Training comes first, because other processes could meanwhile take the chosen ports.
    if (settings.aotCacheMode() == AotCacheMode.ON) {
      AotCacheCommand.buildIfPossible();
    }
    try (var _ = directory.lockNodes()) {
      if (!directory.isInitialized()) {
        directory.initialize(
            Collections.nCopies(requireNonNullElse(coordinatorCount, 3), settings.host()),
            /* requiresTls= */ false);
      } else if (coordinatorCount != null && coordinatorCount != directory.readCoordinatorCount()) {
        throw new IllegalArgumentException(
            "--coordinators is "
                + coordinatorCount
                + ", but the cluster has "
                + directory.readCoordinatorCount()
                + "; see 'cluster add-coordinator' and 'cluster remove-coordinator'");
      }
      HostSettings.writeProperties(directory.getSettingsFile(), properties);
    }
    return settings;
  }

  private static void printSummary(
      WillowClient client, ClusterDirectory directory, HostSettings settings, boolean limitEnforced)
      throws IOException {
    List<NodeStatus> nodes = client.getClusterStatus().nodes();
    System.err.printf(
        "Ready: %d workers x %d cores x %s on this host (the kernel %s the limit).%n",
        settings.workerCount(),
        settings.workerCores(),
        ByteSizes.formatSize(settings.workerMemoryBytes()),
        limitEnforced ? "enforces" : "does not enforce");
    System.err.println("Allowed paths: " + settings.allowedPaths());
    printWebUi(nodes, directory);
    if (ClusterDirectory.isMemoryBacked(directory.path())) {
      System.err.println(
          "warning: "
              + directory.path()
              + " is in memory: spilled pages and tables take memory beyond --worker-memory, and a"
              + " reboot loses them.");
    }
    if (directory.readCoordinatorCount() == 1
        || nodes.stream().filter(node -> node.role() == NodeStatus.Role.WORKER).count() < 2) {
      System.err.println(
          "warning: with one worker or one coordinator, a lost disk can lose"
              + " committed tables.");
    }
  }

  static void printWebUi(List<NodeStatus> nodes, ClusterDirectory directory) {
    nodes.stream()
        .filter(NodeStatus::leader)
        .forEach(
            node ->
                System.err.printf(
                    "Web UI: %s (any user name; the password is in %s)%n",
                    node.url(), directory.getTokenFile()));
  }
}
