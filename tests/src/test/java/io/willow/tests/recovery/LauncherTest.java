package io.willow.tests.recovery;

import static io.willow.tests.recovery.SmallClusters.CREATE_TABLE;
import static io.willow.tests.recovery.SmallClusters.EXPECTED_SUM;
import static io.willow.tests.recovery.SmallClusters.SUM_QUERY;
import static io.willow.tests.recovery.SmallClusters.assertRefused;
import static io.willow.tests.recovery.SmallClusters.listFiles;
import static io.willow.tests.recovery.SmallClusters.listNodeProcesses;
import static io.willow.tests.recovery.SmallClusters.startCluster;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.willow.api.NodeStatus;
import io.willow.cli.launcher.ClusterDirectory;
import io.willow.client.WillowClient;
import io.willow.tests.TestCluster;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Starts, stops and supervises nodes after faults and after an operator's mistakes. */
class LauncherTest {
  private static final String RETIREMENT_REFUSAL = "that no remaining disk of this host has";

  @TempDir Path directory;

  private Process startCommand(TestCluster cluster, String... arguments) throws IOException {
    ProcessBuilder builder = new ProcessBuilder(TestCluster.HOME.resolve("bin/willow").toString());
    builder.command().addAll(List.of(arguments));
    builder.environment().put("WILLOW_CLUSTER", cluster.getDirectory().toString());
    builder.environment().put("WILLOW_SKIP_BUILD", "1");
    return builder.start();
  }

  private static List<ProcessHandle> listProcesses(TestCluster cluster, String idPrefix) {
    return listNodeProcesses(cluster.getDirectory(), idPrefix);
  }

  private static void killAndAwaitRestart(TestCluster cluster, String id) {
    ProcessHandle killed = listProcesses(cluster, id).getFirst();
    killed.destroyForcibly();
    TestCluster.waitUntil(
        id + " is restarted",
        () ->
            cluster.getClient().getClusterStatus().nodes().stream()
                .anyMatch(
                    node ->
                        node.id().equals(id)
                            && node.state() == NodeStatus.State.UP
                            && node.pid() != killed.pid()));
  }

  @Test
  void supervisorLeavesStoppedNodesDown() throws Exception {
    try (TestCluster cluster = startCluster()) {
      Process supervisor = startCommand(cluster, "cluster", "up", "--no-wait", "--supervise");
      try {
        assertThat(
                supervisor.errorReader().lines().anyMatch(line -> line.contains("already running")))
            .isTrue();
        cluster.runCommand("cluster", "stop-node", "worker-1");
        killAndAwaitRestart(cluster, "worker-2");
        assertThat(listProcesses(cluster, "worker-1")).isEmpty();

        cluster.runCommand("cluster", "restart-node", "worker-1");
        killAndAwaitRestart(cluster, "worker-1");
      } finally {
        supervisor.destroyForcibly().waitFor();
      }
    }
  }

  @Test
  void supervisorUsesTheCurrentSettings() throws Exception {
    try (TestCluster cluster = startCluster("--workers=1")) {
      Process supervisor = startCommand(cluster, "cluster", "up", "--no-wait", "--supervise");
      try {
        assertThat(
                supervisor.errorReader().lines().anyMatch(line -> line.contains("already running")))
            .isTrue();
        cluster.runCommand("cluster", "up", "--workers=2", "--data-dir", directory);
        killAndAwaitRestart(cluster, "worker-1");
        assertThat(directory.resolve("worker-1/blocks")).isDirectory();
        killAndAwaitRestart(cluster, "worker-2");
      } finally {
        supervisor.destroyForcibly().waitFor();
      }
    }
  }

  @Test
  void supervisorLeavesADirectoryAloneWhileItIsRestored() throws Exception {
    try (TestCluster cluster = startCluster("--workers=1")) {
      Process supervisor = startCommand(cluster, "cluster", "up", "--no-wait", "--supervise");
      try {
        assertThat(
                supervisor.errorReader().lines().anyMatch(line -> line.contains("already running")))
            .isTrue();
        cluster.runCommand("cluster", "down");
        Path backup =
            Files.move(cluster.getDirectory(), cluster.getDirectory().resolveSibling("backup"));

        // The supervisor makes a round every 5 s.
        assertThat(supervisor.waitFor(Duration.ofSeconds(7))).isFalse();
        assertThat(cluster.getDirectory()).doesNotExist();

        Path nodes = Files.move(backup.resolve("nodes"), backup.resolveSibling("nodes"));
        Files.move(backup, cluster.getDirectory());
        assertThat(supervisor.waitFor(Duration.ofSeconds(7))).isFalse();
        assertThat(listProcesses(cluster, "")).isEmpty();

        Files.move(nodes, cluster.getDirectory().resolve("nodes"));
        cluster.runCommand("cluster", "up");
        killAndAwaitRestart(cluster, "worker-1");
      } finally {
        supervisor.destroyForcibly().waitFor();
      }
    }
  }

  @Test
  void workerThatCannotStartLeavesTheOtherNodesRunning() throws IOException {
    try (TestCluster cluster = startCluster("--data-dir=" + directory)) {
      cluster.queryRows(CREATE_TABLE);
      cluster.runCommand("cluster", "down");
      Files.delete(directory.resolve("worker-1/probe"));
      Files.createDirectory(directory.resolve("worker-1/probe"));

      assertRefused(cluster.tryCommand("cluster", "up"), "No data directory is usable");

      assertThat(listProcesses(cluster, "")).hasSize(2);
      assertThat(cluster.queryRows(SUM_QUERY)).isEqualTo(EXPECTED_SUM);
    }
  }

  @Test
  void startReplacesAWorkerThatRunsButIsRefused() {
    try (TestCluster cluster = startCluster("--workers=0")) {
      cluster.runCommand("cluster", "up", "--no-wait", "--workers=1", "--allow-path", directory);
      TestCluster.waitUntil(
          "the worker is refused",
          () -> cluster.runCommand("cluster", "status").contains("is refused"));

      cluster.runCommand("cluster", "up", "--allow-path", cluster.getFilesDirectory().getParent());

      assertThat(cluster.queryRows("SELECT count(*) FROM range(3)")).containsExactly(List.of("3"));
    }
  }

  @Test
  void overlappingStartsRunEachNodeOnce() throws Exception {
    try (TestCluster cluster = startCluster()) {
      try {
        cluster.runCommand("cluster", "down");
        List<Process> commands = new ArrayList<>();
        for (int index = 0; index < 6; index++) {
          commands.add(startCommand(cluster, "cluster", "up", "--no-wait"));
        }
        for (Process command : commands) {
          assertThat(command.waitFor()).isZero();
        }
        assertThat(listProcesses(cluster, "worker")).hasSize(2);
        cluster.runCommand("cluster", "down");
        assertThat(listProcesses(cluster, "")).isEmpty();
      } finally {
        listProcesses(cluster, "").forEach(ProcessHandle::destroyForcibly);
      }
    }
  }

  @Test
  void nodesOfADeletedDirectoryMustStopBeforeANewClusterStarts() throws IOException {
    try (TestCluster cluster = startCluster()) {
      List<ProcessHandle> oldProcesses = listProcesses(cluster, "");
      try {
        Files.move(cluster.getDirectory(), cluster.getFilesDirectory().resolve("deleted"));
        assertRefused(
            cluster.tryCommand("cluster", "up", "--coordinators=1", "--aot-cache=off", "--no-wait"),
            "still run");
        cluster.runCommand("cluster", "down");
        assertThat(listProcesses(cluster, "")).isEmpty();
      } finally {
        oldProcesses.forEach(ProcessHandle::destroyForcibly);
        // This removes the old workers' cgroups.
        cluster.runCommand(
            "cluster", "down", "--cluster", cluster.getFilesDirectory().resolve("deleted"));
      }
    }
  }

  @Test
  void interruptedFirstStartDoesNotPermitASecondBootstrap() throws Exception {
    try (TestCluster cluster = startCluster("--workers=1")) {
      // Without its other two hosts, this one waits until it is interrupted.
      cluster.runCommand(
          "cluster",
          "init",
          "--cluster",
          directory,
          "--coordinator-hosts=127.0.0.1,127.0.0.2,127.0.0.3");
      Process start =
          startCommand(
              cluster,
              "cluster",
              "up",
              "--cluster",
              directory.toString(),
              "--workers=1",
              "--worker-memory=256m",
              "--aot-cache=off");
      try {
        TestCluster.waitUntil(
            "the worker is started", () -> Files.exists(directory.resolve("nodes/worker-1/pid")));
      } finally {
        start.destroyForcibly().waitFor();
        cluster.runCommand("cluster", "down", "--cluster", directory);
      }
      assertThat(directory.resolve("bootstrapped")).exists();
    }
  }

  @Test
  void diskListThatOmitsTableFilesIsRefused() {
    try (TestCluster cluster = startCluster("--data-dir=" + directory.resolve("a"))) {
      cluster.queryRows(CREATE_TABLE);
      cluster.runCommand("cluster", "down");
      assertRefused(
          cluster.tryCommand("cluster", "up", "--data-dir", directory.resolve("b")),
          "omits " + directory.resolve("a"));
      cluster.runCommand("cluster", "up");
      assertThat(cluster.queryRows(SUM_QUERY)).isEqualTo(EXPECTED_SUM);
    }
  }

  @Test
  void diskIsRetiredOnlyOnceItsFilesHaveOtherCopies() throws IOException {
    Path retired = directory.resolve("a");
    Path remaining = directory.resolve("b");
    try (TestCluster cluster = startCluster("--workers=1", "--data-dir=" + retired)) {
      cluster.queryRows(CREATE_TABLE);
      saveDataDirectory(cluster, remaining);

      assertRefused(cluster.tryCommand("cluster", "restart-node", "worker-1"), RETIREMENT_REFUSAL);
      assertThat(cluster.queryRows(SUM_QUERY)).isEqualTo(EXPECTED_SUM);
      cluster.runCommand("cluster", "down");
      assertRefused(cluster.tryCommand("cluster", "up"), RETIREMENT_REFUSAL);

      cluster.runCommand(
          "cluster", "up", "--workers=2", "--data-dir", retired, "--data-dir", remaining);
      TestCluster.waitUntil(
          "the remaining disk has every file",
          () -> listFiles(remaining, "blocks").containsAll(listFiles(retired, "blocks")));
      cluster.runCommand("cluster", "down");
      saveDataDirectory(cluster, remaining);
      cluster.runCommand("cluster", "up");
      ClusterDirectory.deleteTree(retired);
      assertThat(cluster.queryRows(SUM_QUERY)).isEqualTo(EXPECTED_SUM);
    }
  }

  @Test
  void copiesOnTheRetiredDiskDoNotCountAndARenameGivesThemUp() throws IOException {
    Path retired = directory.resolve("a");
    try (TestCluster cluster = startCluster("--workers=2", "--data-dir=" + retired)) {
      cluster.queryRows(CREATE_TABLE);
      saveDataDirectory(cluster, directory.resolve("b"));
      assertRefused(cluster.tryCommand("cluster", "restart-node", "worker-1"), RETIREMENT_REFUSAL);

      cluster.runCommand("cluster", "stop-node", "worker-1");
      Files.move(retired.resolve("worker-1"), retired.resolve("former"));
      cluster.runCommand("cluster", "up");

      assertThat(cluster.queryRows(SUM_QUERY)).isEqualTo(EXPECTED_SUM);
    }
  }

  @Test
  void removedDiskWhoseListingHangsDoesNotPreventAStart() throws IOException {
    try (TestCluster cluster =
        startCluster("--workers=1", "--data-dir=" + directory.resolve("a"))) {
      cluster.queryRows(CREATE_TABLE);
      cluster.runCommand("cluster", "down");
      saveDataDirectory(cluster, directory.resolve("b"));
      // A device that hangs needs root, so this replaces the program that reads it.
      Path program =
          Files.writeString(
              directory.resolve("ls"),
              "#!/bin/sh\ncase \"$*\" in */blocks/) exec sleep 600;; esac\nexec /bin/ls \"$@\"\n");
      assertThat(program.toFile().setExecutable(true)).isTrue();
      ProcessBuilder start =
          new ProcessBuilder(TestCluster.HOME.resolve("bin/willow").toString(), "cluster", "up");
      start.environment().put("PATH", directory + ":" + System.getenv("PATH"));
      start.environment().put("WILLOW_CLUSTER", cluster.getDirectory().toString());
      start.environment().put("WILLOW_SKIP_BUILD", "1");

      TestCluster.CommandResult result = cluster.runProcess(start);

      assertThat(result.errors()).contains("blocks did not answer");
      assertThat(result.exitCode()).isZero();
    }
  }

  private static void saveDataDirectory(TestCluster cluster, Path disk) throws IOException {
    Path file = cluster.getDirectory().resolve("willow.properties");
    Files.writeString(
        file,
        Files.readString(file).replaceAll("(?m)^data-dir=.*$", "") + "data-dir=" + disk + "\n");
  }

  @Test
  void secondSettingsLineAddsADiskAndALinkAddsNone() throws IOException {
    try (TestCluster cluster =
        startCluster("--workers=1", "--data-dir=" + directory.resolve("a"))) {
      cluster.queryRows(CREATE_TABLE);
      Path link = Files.createSymbolicLink(directory.resolve("link"), directory.resolve("a"));
      Files.writeString(
          cluster.getDirectory().resolve("willow.properties"),
          "data-dir=%s\ndata-dir=%s\n".formatted(link, directory.resolve("b")),
          StandardOpenOption.APPEND);

      cluster.runCommand("cluster", "restart-node", "worker-1");

      assertThat(directory.resolve("b/worker-1/blocks")).isDirectory();
      assertThat(cluster.queryRows(SUM_QUERY)).isEqualTo(EXPECTED_SUM);
    }
  }

  @Test
  void diskThatIsNotMountedStaysOutOfUse() throws IOException {
    Path disk = directory.toRealPath().resolve("a");
    try (TestCluster cluster =
        startCluster("--workers=1", "--data-dir=" + disk, "--data-dir=" + directory.resolve("b"))) {
      cluster.runCommand("cluster", "down");
      // Mounting needs root, so this sets up what an earlier start and an unmount would leave.
      Files.writeString(cluster.getDirectory().resolve("mount-points"), disk + "=" + disk);
      Path content = Files.move(disk.resolve("worker-1"), directory.resolve("unmounted"));
      cluster.runCommand("cluster", "up");
      cluster.queryRows(CREATE_TABLE);
      assertThat(disk).isEmptyDirectory();
      assertThat(cluster.runCommand("cluster", "status")).contains("no longer mounted");

      Files.move(content, disk.resolve("worker-1"));
      TestCluster.waitUntil(
          "the disk returns",
          () -> cluster.runCommand("cluster", "status").contains("in use again"));
    }
  }

  @Test
  void spillFileThatCannotBeDeletedPreventsNoRestart() throws IOException {
    try (TestCluster cluster =
        startCluster(
            "--workers=1",
            "--data-dir=" + directory.resolve("a"),
            "--data-dir=" + directory.resolve("b"))) {
      cluster.runCommand("cluster", "stop-node", "worker-1");
      // Directories in place of these files fail the deletion and the probe, also for root.
      Path disk = directory.resolve("a/worker-1");
      Files.createDirectories(disk.resolve("spill/pages.spill/entry"));
      Files.delete(disk.resolve("probe"));
      Files.createDirectory(disk.resolve("probe"));
      cluster.runCommand("cluster", "restart-node", "worker-1");
      cluster.queryRows(CREATE_TABLE);
      assertThat(cluster.queryRows(SUM_QUERY)).isEqualTo(EXPECTED_SUM);
    }
  }

  @Test
  void nodesStopAlthoughTheClusterDirectoryCannotBeWritten() throws IOException {
    try (TestCluster cluster = startCluster()) {
      // Directories in place of these files fail each write and deletion, also for root.
      for (String name :
          List.of("launcher.lock", "nodes/coordinator-1/cgroup", "nodes/coordinator-1/started")) {
        Files.deleteIfExists(cluster.getDirectory().resolve(name));
        Files.createDirectories(cluster.getDirectory().resolve(name).resolve("entry"));
      }
      cluster.runCommand("cluster", "stop-node", "worker-1");
      assertThat(listProcesses(cluster, "worker-1")).isEmpty();
      cluster.runCommand("cluster", "down");
      assertThat(listProcesses(cluster, "")).isEmpty();
    }
  }

  @Test
  void hungReadOfOneDiskPreventsNoStart() throws Exception {
    try (TestCluster cluster =
        startCluster(
            "--workers=1",
            "--data-dir=" + directory.resolve("a"),
            "--data-dir=" + directory.resolve("b"))) {
      cluster.runCommand("cluster", "stop-node", "worker-1");
      Path ownerFile = directory.resolve("a/worker-1/cluster-directory");
      Files.delete(ownerFile);
      assertThat(new ProcessBuilder("mkfifo", ownerFile.toString()).start().waitFor()).isZero();
      CompletableFuture<String> restart =
          CompletableFuture.supplyAsync(
              () -> cluster.runCommand("cluster", "restart-node", "worker-1"));
      try {
        assertThat(restart).succeedsWithin(Duration.ofSeconds(30));
      } finally {
        try (var _ = new RandomAccessFile(ownerFile.toFile(), "rw")) {
          Files.delete(ownerFile);
        }
        restart.join();
      }
    }
  }

  @Test
  void hungSpillDirectoryPreventsNoStop() throws Exception {
    try (TestCluster cluster = startCluster("--workers=1", "--data-dir=" + directory)) {
      cluster.runCommand("cluster", "stop-node", "worker-1");
      // Opening a named pipe without a writer blocks.
      Path spill = directory.resolve("worker-1/spill");
      Files.delete(spill);
      assertThat(new ProcessBuilder("mkfifo", spill.toString()).start().waitFor()).isZero();
      try {
        cluster.runCommand("cluster", "down");
      } finally {
        Files.delete(spill);
      }
      assertThat(listProcesses(cluster, "")).isEmpty();
    }
  }

  @Test
  @EnabledIfSystemProperty(named = "user.name", matches = "root")
  void onlyTheUserOfTheNodesStartsThem() throws IOException {
    try (TestCluster cluster = startCluster("--workers=1")) {
      List<ProcessHandle> processes = listProcesses(cluster, "");
      Files.setAttribute(cluster.getDirectory().resolve("nodes"), "unix:uid", 65_534);
      assertRefused(
          cluster.tryCommand("cluster", "restart-node", "worker-1"), "belongs to the user");
      assertRefused(cluster.tryCommand("cluster", "up", "--workers=2"), "belongs to the user");
      assertThat(listProcesses(cluster, "")).hasSameElementsAs(processes);
    }
  }

  @Test
  void newWorkerThatLacksAnAllowedPathIsRefused() throws IOException {
    try (TestCluster cluster = startCluster("--workers=0")) {
      Path file =
          Files.writeString(cluster.getFilesDirectory().resolve("rows.json"), "{\"id\": 7}");
      assertRefused(
          cluster.tryCommand("cluster", "up", "--workers=1", "--allow-path", directory),
          "--allow-path " + cluster.getFilesDirectory());
      cluster.runCommand("cluster", "up", "--allow-path", cluster.getFilesDirectory().getParent());
      assertThat(cluster.queryRows("SELECT id FROM json.`" + file + "`"))
          .containsExactly(List.of("7"));
    }
  }

  @Test
  void startThatWasInterruptedBeforeAPidFileCanBeRepeated() throws IOException {
    try (TestCluster cluster = startCluster("--workers=1")) {
      Path pidFile = cluster.getDirectory().resolve("nodes/coordinator-1/pid");
      String pid = Files.readString(pidFile);
      Files.delete(pidFile);

      cluster.runCommand("cluster", "up");

      assertThat(pidFile).hasContent(pid);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void newHostDoesNotInheritTheDrainOfItsPredecessor(boolean noWait) throws IOException {
    try (TestCluster cluster = startCluster("--workers=0")) {
      for (String name : List.of("removed", "replacement")) {
        Path host = Files.createDirectory(directory.resolve(name));
        for (String file : List.of("token", "coordinators", "coordinator-urls")) {
          Files.copy(cluster.getDirectory().resolve(file), host.resolve(file));
        }
        try {
          cluster.runCommand(
              "cluster",
              "up",
              "--cluster",
              host,
              "--host=127.0.0.2",
              "--workers=1",
              "--worker-memory=256m",
              "--aot-cache=off",
              "--no-wait=" + noWait,
              "--allow-path",
              cluster.getFilesDirectory());
          TestCluster.waitUntil(
              "the worker of " + name + " is up",
              () ->
                  cluster.getClient().getClusterStatus().nodes().stream()
                      .anyMatch(node -> node.load() != null && node.dataDir().contains(name)));
          assertThat(cluster.tryCommand("cluster", "status").output())
              .contains("worker-127.0.0.2-1")
              .doesNotContain("drain");
          cluster.runCommand("cluster", "drain", "worker-127.0.0.2-1", "--force");
        } finally {
          cluster.runCommand("cluster", "down", "--cluster", host);
        }
      }
    }
  }

  @Test
  void supervisorRepeatsAFailedUndrainOfANewHost() throws Exception {
    try (TestCluster cluster = startCluster("--workers=1")) {
      cluster.runCommand("cluster", "drain", "worker-1", "--force");
      cluster.runCommand("cluster", "stop-node", "worker-1");
      Files.delete(cluster.getDirectory().resolve("bootstrapped"));
      WillowClient client = cluster.getClient();
      Path urlFile = cluster.getDirectory().resolve("coordinator-urls");
      HttpServer proxy = startProxyThatFailsFirstUpdate(Files.readString(urlFile).strip());
      Files.writeString(urlFile, "http://127.0.0.1:" + proxy.getAddress().getPort());
      Process supervisor = startCommand(cluster, "cluster", "up", "--supervise");
      try {
        assertThat(supervisor.errorReader().lines().takeWhile(line -> !line.startsWith("Ready")))
            .anyMatch(line -> line.contains("cannot complete the start"));
        assertThat(client.getClusterStatus().nodes())
            .noneMatch(node -> node.load() != null && node.load().draining());
        killAndAwaitRestart(cluster, "worker-1");
      } finally {
        supervisor.destroyForcibly().waitFor();
        proxy.stop(0);
      }
    }
  }

  private static HttpServer startProxyThatFailsFirstUpdate(String targetUrl) throws IOException {
    HttpServer proxy =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    AtomicBoolean hasFailed = new AtomicBoolean();
    proxy.createContext(
        "/",
        exchange -> {
          try (exchange;
              HttpClient client = HttpClient.newHttpClient()) {
            HttpRequest.Builder request =
                HttpRequest.newBuilder(URI.create(targetUrl + exchange.getRequestURI()))
                    .method(
                        exchange.getRequestMethod(),
                        HttpRequest.BodyPublishers.ofByteArray(
                            exchange.getRequestBody().readAllBytes()));
            exchange
                .getRequestHeaders()
                .forEach(
                    (name, values) -> {
                      if (!List.of("Connection", "Content-length", "Host").contains(name)) {
                        request.header(name, values.getFirst());
                      }
                    });
            if (!exchange.getRequestMethod().equals("GET") && !hasFailed.getAndSet(true)) {
              // The client reports this error at once, and an outage only after its retries.
              request.setHeader("Authorization", "Bearer invalid");
            }
            HttpResponse<byte[]> response =
                client.sendAsync(request.build(), HttpResponse.BodyHandlers.ofByteArray()).join();
            exchange.getResponseHeaders().putAll(response.headers().map());
            exchange.sendResponseHeaders(response.statusCode(), response.body().length);
            exchange.getResponseBody().write(response.body());
          }
        });
    proxy.setExecutor(Thread::startVirtualThread);
    proxy.start();
    return proxy;
  }

  @Test
  void firstStartThatIsStoppedAtOnceCanBeRepeated() {
    try (TestCluster cluster = startCluster("--workers=1")) {
      try {
        cluster.runCommand(
            "cluster",
            "up",
            "--cluster",
            directory,
            "--no-wait",
            "--coordinators=1",
            "--workers=1",
            "--worker-memory=256m",
            "--aot-cache=off");
        listNodeProcesses(directory, "").forEach(ProcessHandle::destroyForcibly);
        cluster.runCommand("cluster", "down", "--cluster", directory);

        assertThat(cluster.tryCommand("cluster", "up", "--cluster", directory).exitCode()).isZero();
      } finally {
        cluster.runCommand("cluster", "down", "--cluster", directory);
      }
    }
  }

  @Test
  void hungDiskDoesNotPreventAStart() throws Exception {
    try (TestCluster cluster =
        startCluster(
            "--workers=1",
            "--data-dir=" + directory.resolve("healthy"),
            "--data-dir=" + directory.resolve("hung"))) {
      cluster.runCommand("cluster", "down");
      // Opening a named pipe without a reader blocks.
      Path probeFile = directory.resolve("hung/worker-1/probe");
      Files.delete(probeFile);
      assertThat(new ProcessBuilder("mkfifo", probeFile.toString()).start().waitFor()).isZero();

      cluster.runCommand("cluster", "up");

      assertThat(cluster.queryRows("SELECT count(*) FROM range(3)")).containsExactly(List.of("3"));
      assertThat(cluster.runCommand("cluster", "status")).contains("did not complete a write");
    }
  }
}
