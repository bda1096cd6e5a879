package io.willow.tests.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.willow.api.ExportRequest;
import io.willow.api.QueryResult;
import io.willow.api.RunRequest;
import io.willow.cli.launcher.ClusterDirectory;
import io.willow.client.ClusterAddress;
import io.willow.client.ResultRows;
import io.willow.client.WillowClient;
import io.willow.tests.TestCluster;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Disturbs a cluster of real processes. */
class RecoveryTest {
  private static final int ROW_COUNT = 4_000;

  @AutoClose static TestCluster cluster;

  @BeforeAll
  static void createTable() {
    cluster =
        TestCluster.start(
            "--worker-memory=512m",
            "--worker-cores=1",
            "--set=worker.pool.bytes=" + (40 << 20),
            "--set=planner.size-factor=1000000");
    cluster.queryRows(
        "CREATE TABLE t PARTITIONED BY (part) AS SELECT id, id % 2 AS part"
            + " FROM (SELECT explode(sequence(1, "
            + ROW_COUNT
            + ")) AS id)");
  }

  @BeforeEach
  void startStoppedNodes() {
    cluster.runCommand("cluster", "up");
  }

  @Test
  void coordinatorRestartsWhileAnotherIsDown() {
    try (TestCluster cluster =
        TestCluster.start(
            "--workers=1", "--worker-memory=256m", "--worker-cores=1", "--aot-cache=off")) {
      cluster.queryRows(SmallClusters.CREATE_TABLE);
      cluster.runCommand("cluster", "stop-node", "coordinator-3");
      cluster.queryRows("CREATE TABLE before AS TABLE t");
      cluster.runCommand("cluster", "restart-node", "coordinator-2");

      cluster.queryRows("CREATE TABLE after AS TABLE before");
      assertThat(cluster.queryRows("SELECT sum(id) FROM after"))
          .isEqualTo(SmallClusters.EXPECTED_SUM);
    }
  }

  @Test
  void queryOutlivesWorkersThatDieWhileItsRowsStream() throws IOException {
    // The result is far larger than the socket buffers between the worker and this process.
    try (QueryResult result =
        cluster.getClient().executeQuery("SELECT id, repeat(CAST(id AS STRING), 3000) FROM t")) {
      ResultRows rows = new ResultRows(result);
      List<Integer> ids = new ArrayList<>(List.of(Integer.parseInt(rows.readRow()[0])));
      killWorkers();
      startStoppedNodes();
      for (String[] row = rows.readRow(); row != null; row = rows.readRow()) {
        ids.add(Integer.parseInt(row[0]));
      }

      assertThat(ids.stream().sorted())
          .isEqualTo(IntStream.rangeClosed(1, ROW_COUNT).boxed().toList());
    }
  }

  @Test
  void flippedBitsInShuffleOutputCauseRecomputation() throws IOException {
    // Even compressed, the shuffle is larger than the pool, so part of it is on disk.
    String tags =
        "(SELECT sha2(CAST(id * 1000 + k AS STRING), 512) AS tag"
            + " FROM (SELECT id, explode(sequence(1, 200)) AS k FROM t))";
    // The map stage finishes, but the stage that writes the table waits for a second worker.
    cluster.runCommand("cluster", "stop-node", "worker-2");
    String runId =
        cluster.submitJobs(List.of("CREATE TABLE grouped AS SELECT DISTINCT tag FROM " + tags));
    TestCluster.waitUntil(
        "the map stage has finished",
        () ->
            String.valueOf(cluster.getClient().getJob("grouped").status().waitReason())
                .contains("two copies"));
    try (var spillFile =
        new RandomAccessFile(
            cluster.getDirectory().resolve("data/worker-1/spill/pages.spill").toFile(), "rw")) {
      for (long offset = 100; offset < spillFile.length(); offset += 4096) {
        spillFile.seek(offset);
        int value = spillFile.read();
        spillFile.seek(offset);
        spillFile.write(value ^ 1);
      }
      spillFile.getFD().sync();
    }
    startStoppedNodes();

    long retryCount = cluster.awaitRun(runId).taskRetryCount();
    String digest = "SELECT count(*), sum(crc32(tag)) FROM ";
    assertThat(cluster.queryRows(digest + "grouped")).isEqualTo(cluster.queryRows(digest + tags));
    assertThat(retryCount).isPositive();
  }

  @Test
  void readersOfAQueuedViewKeepTheirOrderWithWritersOfItsTable() {
    cluster.queryRows("CREATE TABLE base AS SELECT 1 AS n");
    // No job writes a table until the worker is back, so both runs are queued as a whole.
    cluster.runCommand("cluster", "stop-node", "worker-2");
    cluster.submitJobs(
        List.of(
            "INSERT INTO base VALUES (10)",
            "CREATE VIEW queued_view AS SELECT sum(n) AS total FROM base",
            "INSERT INTO base VALUES (100)",
            "CREATE TABLE same_run AS SELECT * FROM queued_view"));
    String runId =
        cluster.submitJobs(
            List.of(
                "INSERT INTO base VALUES (1000)",
                "CREATE TABLE next_run AS SELECT * FROM queued_view",
                "DROP TABLE base",
                "CREATE TABLE totals AS SELECT * FROM same_run UNION ALL SELECT * FROM next_run"));
    startStoppedNodes();
    cluster.awaitRun(runId);

    assertThat(cluster.queryRows("SELECT * FROM totals ORDER BY 1"))
        .containsExactly(List.of("111"), List.of("1111"));
  }

  @Test
  void failedExportLeavesNoFileAndCanBeRepeated() throws IOException {
    Path directory = Files.createDirectories(cluster.getFilesDirectory().resolve("export"));
    Path conflict = Files.createFile(directory.resolve(".willow"));
    ExportRequest request = new ExportRequest("t", directory.toString());

    assertThatThrownBy(
            () -> cluster.getClient().exportTable(new ExportRequest("t", directory.toString())))
        .hasMessageContaining(".willow");
    Files.delete(conflict);
    assertThat(directory).isEmptyDirectory();

    cluster.getClient().exportTable(request);
    // A client repeats a request whose reply it has not received.
    cluster.getClient().exportTable(request);
    assertThat(cluster.queryRows("SELECT count(*) FROM parquet.`" + directory + "`"))
        .containsExactly(List.of("" + ROW_COUNT));
    assertThatThrownBy(
            () -> cluster.getClient().exportTable(new ExportRequest("t", directory.toString())))
        .hasMessageContaining("not empty");
  }

  @Test
  void stoppingRemovesTheFilesOfKilledWorkers() throws IOException {
    Path temporaryDirectory = cluster.getDirectory().resolve("nodes/worker-1/tmp");
    Path spillDirectory = cluster.getDirectory().resolve("data/worker-1/spill");
    assertThat(Path.of("/proc/" + cluster.listProcesses("worker-1").getFirst().pid(), "cmdline"))
        .content()
        .contains("-Djava.io.tmpdir=" + temporaryDirectory);
    Files.createFile(temporaryDirectory.resolve("library.tmp"));
    assertThat(spillDirectory).isNotEmptyDirectory();

    killWorkers();

    assertThat(temporaryDirectory).doesNotExist();
    assertThat(spillDirectory).isEmptyDirectory();
  }

  @Test
  void waitingCoordinatorNamesItsPeerAndCanBeForcedToRejoin() {
    cluster.runCommand("cluster", "stop-node", "coordinator-3");
    // After a clean stop, the remaining peer would vouch for its disk.
    cluster.sendSignal("KILL", cluster.listProcesses("coordinator-2").getFirst().pid());
    cluster.runCommand("cluster", "restart-node", "coordinator-2");
    TestCluster.waitUntil(
        "the status explains the wait",
        () ->
            cluster
                .runCommand("cluster", "status")
                .contains("coordinator-2: Cannot verify its log: coordinator-3 does not answer"));

    cluster.runCommand("cluster", "restart-node", "coordinator-2", "--force-rejoin");

    assertThat(cluster.getClient().getTable("t").rowCount()).isEqualTo(ROW_COUNT);
  }

  @Test
  void coordinatorWithoutAMajorityDoesNotConfirmARepeatedSubmission() throws IOException {
    var job = new RunRequest.JobSource("repeated", "CREATE TABLE repeated AS SELECT 1 AS id");
    var request = new RunRequest("repeated", List.of(job), 0, 0, Map.of());
    cluster.getClient().submitRun(request);
    cluster.awaitRun(request.id());
    cluster.runCommand("cluster", "stop-node", "coordinator-2");
    cluster.runCommand("cluster", "stop-node", "coordinator-3");
    var client =
        new WillowClient(
            ClusterAddress.resolve(cluster.getDirectory().toString(), null), Duration.ZERO);

    assertThatThrownBy(() -> client.submitRun(request))
        .hasMessageContaining("no coordinator is available");
  }

  @Test
  void erasedCopiesNeverCountAfterARestartOfTheCluster() throws Exception {
    cluster.runCommand("cluster", "down");
    ClusterDirectory.deleteTree(cluster.getDirectory().resolve("data/worker-2"));
    cluster.runCommand("cluster", "up", "--no-wait");
    TestCluster.waitUntil(
        "the status reports full replication",
        () ->
            Long.valueOf(0)
                .equals(cluster.getClient().getClusterStatus().underReplicatedFileCount()));
    assertThat(cluster.getDirectory().resolve("data/worker-2"))
        .isDirectoryRecursivelyContaining(
            file -> Files.isRegularFile(file) && file.toString().contains("/blocks/"));
    cluster.runCommand("cluster", "stop-node", "worker-1");
    assertThat(cluster.queryRows("SELECT count(id) FROM t"))
        .containsExactly(List.of(Integer.toString(ROW_COUNT)));
  }

  @Test
  void failedStartNamesItsCause() throws IOException {
    int port = URI.create(cluster.getClient().getClusterStatus().nodes().get(2).url()).getPort();
    cluster.runCommand("cluster", "stop-node", "coordinator-3");
    try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      assertThat(cluster.tryCommand("cluster", "up").errors()).contains("Address already in use");
    }
  }

  private static void killWorkers() {
    cluster.listProcesses("worker").forEach(ProcessHandle::destroyForcibly);
    cluster.runCommand("cluster", "stop-node", "worker-1");
    cluster.runCommand("cluster", "stop-node", "worker-2");
  }
}
