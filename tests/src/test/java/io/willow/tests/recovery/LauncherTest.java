package io.willow.tests.recovery;

import static io.willow.tests.recovery.SmallClusters.CREATE_TABLE;
import static io.willow.tests.recovery.SmallClusters.EXPECTED_SUM;
import static io.willow.tests.recovery.SmallClusters.SUM_QUERY;
import static io.willow.tests.recovery.SmallClusters.assertRefused;
import static io.willow.tests.recovery.SmallClusters.listNodeProcesses;
import static io.willow.tests.recovery.SmallClusters.startCluster;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.willow.api.NodeStatus;
import io.willow.client.WillowClient;
import io.willow.tests.TestCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Starts, stops and supervises nodes after faults and after an operator's mistakes. */
class LauncherTest {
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
  void restartInAnotherTimeZoneKeepsOrcTimestamps() {
    try (TestCluster cluster = startCluster("--workers=1")) {
      cluster.queryRows(
          "CREATE TABLE t USING orc LOCATION '%s' AS SELECT TIMESTAMP '2026-01-02 03:04:05' AS instant"
              .formatted(cluster.getFilesDirectory().resolve("t")));
      ProcessBuilder restart =
          new ProcessBuilder(
              TestCluster.HOME.resolve("bin/willow").toString(),
              "cluster",
              "restart-node",
              "coordinator-1");
      restart.environment().put("WILLOW_CLUSTER", cluster.getDirectory().toString());
      restart.environment().put("WILLOW_SKIP_BUILD", "1");
      restart.environment().put("TZ", "Pacific/Chatham");

      assertThat(cluster.runProcess(restart).exitCode()).isZero();
      assertThat(cluster.queryRows("TABLE t")).containsExactly(List.of("2026-01-02 03:04:05"));
    }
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
}
