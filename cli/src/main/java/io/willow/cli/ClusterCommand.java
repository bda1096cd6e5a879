package io.willow.cli;

import io.willow.api.ApiException;
import io.willow.api.NodeStatus;
import io.willow.cli.launcher.ClusterDirectory;
import io.willow.cli.launcher.HostLauncher;
import io.willow.cli.launcher.StrayNodes;
import io.willow.client.ClusterAddress;
import io.willow.client.WillowClient;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "cluster",
    description = "Start, inspect and stop a cluster.",
    subcommands = {
      ClusterUpCommand.class,
      ClusterStatusCommand.class,
      AddCoordinatorCommand.class,
      RemoveCoordinatorCommand.class,
      ClusterUpgradeCommand.class,
      BackupCommands.Backup.class,
      BackupCommands.Restore.class,
      BackupCommands.ListBackups.class,
      BackupCommands.Expire.class,
      BackupCommands.Status.class,
      BackupCommands.Cancel.class,
      BackupCommands.ConfirmRestore.class
    })
final class ClusterCommand {
  @Command(
      name = "init",
      description =
          "Create the directory of a cluster of several hosts. Copy it to each host and run"
              + " 'cluster up --host HOST' there.")
  void initializeCluster(
      @Mixin ClusterOption cluster,
      @Option(
              names = "--coordinator-hosts",
              required = true,
              split = ",",
              paramLabel = "HOST",
              description = "The hosts of the 1, 3 or 5 coordinators.")
          List<String> hosts,
      @Option(
              names = "--tls",
              description = "Use TLS on loopback addresses too. Other addresses always use it.")
          boolean requiresTls)
      throws IOException, InterruptedException {
    cluster.getDirectory().initialize(hosts, requiresTls);
  }

  @Command(name = "down", description = "Stop this host's nodes. Their data stays.")
  void stopCluster(@Mixin ClusterOption cluster) throws IOException, InterruptedException {
    ClusterDirectory directory = cluster.getDirectory();
    if (!directory.isInitialized() && StrayNodes.listProcesses(directory).isEmpty()) {
      ClusterAddress.requireClusterDirectory(directory.path());
    }
    try (var _ = directory.lockNodesIfWritable()) {
      HostLauncher.stopAllNodes(directory);
    }
  }

  @Command(
      name = "restart-node",
      description = "Stop a node of this host if it runs, and start it again.")
  void restartNode(
      @Mixin ClusterOption cluster,
      @Parameters(paramLabel = "ID") String id,
      @Option(names = "--no-wait", description = "Do not wait until the node is ready.")
          boolean noWait,
      @Option(
              names = "--force-rejoin",
              description =
                  "Let a waiting coordinator rejoin with the logs that remain. This can lose"
                      + " commits; see docs/operations.md.")
          boolean forceRejoin)
      throws IOException, InterruptedException {
    HostLauncher launcher = new HostLauncher(cluster.getDirectory());
    if (forceRejoin) {
      try (var _ = cluster.getDirectory().lockNodes()) {
        launcher.forceRejoin(id);
      }
      System.err.println(
          id + " started; 'cluster status' shows whether a coordinator still waits.");
      return;
    }
    List<String> startedIds;
    try (var _ = cluster.getDirectory().lockNodes()) {
      launcher.checkKeepsTableFiles(id);
      launcher.stopNode(id);
      startedIds = launcher.startNodes(List.of(id));
    }
    if (!launcher.canBecomeReady(id)) {
      System.err.println(
          id + " started; a coordinator is down, so 'cluster status' shows whether it is ready.");
    } else if (!noWait) {
      launcher.awaitNodes(startedIds);
    }
  }

  @Command(name = "stop-node", description = "Stop a node of this host.")
  void stopNode(@Mixin ClusterOption cluster, @Parameters(paramLabel = "ID") String id)
      throws IOException, InterruptedException {
    HostLauncher launcher = new HostLauncher(cluster.getDirectory());
    try (var _ = cluster.getDirectory().lockNodesIfWritable()) {
      launcher.stopNode(id);
    }
  }

  @Command(
      name = "drain",
      description = "Move work and files off a worker, and wait until it can stop safely.")
  void drainWorker(
      @Mixin ClusterOption cluster,
      @Parameters(paramLabel = "ID") String id,
      @Option(
              names = "--force",
              description =
                  "Drain even if only one host or one worker remains, whose loss then loses tables.")
          boolean force)
      throws IOException, InterruptedException {
    WillowClient client = cluster.createClient();
    if (force) {
      client.forceDrain(id);
    } else {
      client.setDraining(id, true);
    }
    System.err.println("Draining " + id + "; this continues if the command is interrupted.");
    String printedReason = null;
    while (true) {
      Optional<NodeStatus> worker =
          client.getClusterStatus().nodes().stream()
              .filter(node -> node.id().equals(id))
              .findFirst();
      if (worker.filter(ClusterCommand::isDrained).isPresent()) {
        break;
      }
      if (worker.map(NodeStatus::waitReason).orElse(null) instanceof String reason
          && !reason.equals(printedReason)) {
        System.err.println(id + ": " + reason + ".");
        printedReason = reason;
      }
      Thread.sleep(Duration.ofMillis(500));
    }
    System.err.println(id + " is drained.");
  }

  @Command(name = "undrain", description = "Let a drained worker take work again.")
  void undrainWorker(@Mixin ClusterOption cluster, @Parameters(paramLabel = "ID") String id)
      throws IOException {
    cluster.createClient().setDraining(id, false);
  }

  @Command(
      name = "forget-catalog",
      description = "Let managed tables use the name of an external catalog that was removed.")
  void forgetCatalog(@Mixin ClusterOption cluster, @Parameters(paramLabel = "NAME") String name)
      throws IOException {
    cluster.createClient().forgetCatalog(name);
  }

  private static boolean isDrained(NodeStatus node) {
    if (node.state() == NodeStatus.State.DOWN) {
      throw new ApiException(
          ApiException.Kind.UNAVAILABLE,
          node.id() + " is down; its files are repaired from their other copies");
    }
    return node.load() != null && node.load().drained();
  }
}
