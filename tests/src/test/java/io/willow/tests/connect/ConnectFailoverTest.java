package io.willow.tests.connect;

import static org.assertj.core.api.Assertions.assertThat;

import io.willow.api.JobState;
import io.willow.api.NodeStatus;
import io.willow.api.RunRequest;
import io.willow.api.RunRequest.JobSource;
import io.willow.client.ClusterAddress;
import io.willow.tests.TestCluster;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ConnectFailoverTest {
  private static final int KILL_COUNT = 3;

  @BeforeAll
  static void findClient() {
    PySpark.assumeInstalled();
  }

  /** The writes depend on a temporary view and a setting, so the session must survive too. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void eachWriteCommitsOnceWhileItsCoordinatorsAreKilled(boolean checksCaches) throws Exception {
    try (TestCluster cluster =
        TestCluster.start("--workers=1", "--worker-cores=2", "--worker-memory=256m")) {
      cluster.runCommand("sql", "CREATE TABLE appended (total BIGINT, hour INT, number INT)");
      PySpark client = new PySpark(cluster);
      Path stopFile = cluster.getFilesDirectory().resolve("stop");
      ProcessBuilder process =
          client.createProcess(PySpark.getScript("append_rows.py"), client.readToken(), stopFile);
      if (checksCaches) {
        process.environment().put("CHECK_CACHES", "true");
      }
      client
          .listCoordinators()
          .forEach(
              node -> process.command().add(Integer.toString(URI.create(node.url()).getPort())));
      CompletableFuture<String> output =
          CompletableFuture.supplyAsync(() -> client.runProcess(process));
      try {
        for (int killCount = 0; killCount < KILL_COUNT; killCount++) {
          awaitFurtherWrite(cluster, output);
          // The proxy stays with its coordinator until that one fails.
          NodeStatus serving = client.listCoordinators().get(killCount % 2);
          TestCluster.waitUntil(
              "a write is running",
              () ->
                  output.isDone()
                      || cluster.getClient().listJobs(5).stream()
                          .anyMatch(
                              job ->
                                  job.name().equals("appended")
                                      && job.state() == JobState.RUNNING));
          cluster.sendSignal("KILL", serving.pid());
          awaitFurtherWrite(cluster, output);
          cluster.runCommand("cluster", "up");
        }
      } finally {
        Files.createFile(stopFile);
      }

      String writeCount = output.get().strip();
      assertThat(
              cluster.queryRows(
                  "SELECT count(*), count(DISTINCT number), min(total), min(hour) FROM appended"))
          .containsExactly(List.of(writeCount, writeCount, "2000000", "9"));
    }
  }

  /** The first further write may have begun earlier, so this waits for two. */
  private static void awaitFurtherWrite(TestCluster cluster, CompletableFuture<String> output) {
    int rowCount = countRows(cluster);
    TestCluster.waitUntil(
        "further writes", () -> output.isDone() || countRows(cluster) > rowCount + 1);
    assertThat(output).isNotDone();
  }

  private static int countRows(TestCluster cluster) {
    return Integer.parseInt(
        cluster.queryRows("SELECT count(*) FROM appended").getFirst().getFirst());
  }

  @Test
  void resumedWritesKeepTheirMetricsAndTags() throws Exception {
    try (TestCluster cluster =
        TestCluster.start("--workers=1", "--worker-cores=2", "--worker-memory=256m")) {
      cluster.runCommand("sql", "CREATE TABLE resumed (id BIGINT)");
      String blocker =
          "INSERT OVERWRITE resumed SELECT max(hash(a.id, b.id)) FROM range(3000000) a, range(3000000) b";
      cluster
          .getClient()
          .submitRun(
              new RunRequest(
                  "blocker", List.of(new JobSource("blocker", blocker)), 0, 0, Map.of()));
      PySpark client = new PySpark(cluster);
      Path restartFile = cluster.getFilesDirectory().resolve("restarted");
      List<NodeStatus> coordinators = client.listCoordinators();
      ProcessBuilder process =
          client.createProcess(
              PySpark.getScript("resume_writes.py"),
              restartFile,
              coordinators.getFirst().connectUrl() + "/;token=" + client.readToken());
      CompletableFuture<String> output =
          CompletableFuture.supplyAsync(() -> client.runProcess(process));
      TestCluster.waitUntil(
          "the three writes are queued",
          () ->
              output.isDone()
                  || cluster.getClient().listJobs(20).stream()
                          .filter(job -> job.name().equals("resumed"))
                          .filter(
                              job -> !job.runId().equals("blocker") && !job.state().isTerminal())
                          .count()
                      == 3);

      cluster.sendSignal("KILL", coordinators.getLast().pid());
      TestCluster.waitUntil(
          "the coordinator has exited",
          () -> ProcessHandle.of(coordinators.getLast().pid()).isEmpty());
      cluster.runCommand("cluster", "up");
      Files.createFile(restartFile);
      TestCluster.waitUntil(
          "the interrupts have returned", () -> output.isDone() || !Files.exists(restartFile));
      cluster.getClient().cancelRun("blocker");

      assertThat(output.get())
          .isEqualTo("[1, 1] ['committed', 'cancelled', 'cancelled'] {'invalid': 3}\n");
      assertThat(cluster.queryRows("TABLE resumed")).hasSize(10);
    }
  }

  @Test
  void clientConnectsOverTls() throws Exception {
    try (TestCluster cluster =
        TestCluster.startWithTls(Map.of(), "--workers=1", "--worker-memory=256m")) {
      PySpark client = new PySpark(cluster);
      ProcessBuilder process =
          client.createProcess(
              "-c",
              "from pyspark.sql import SparkSession; print(SparkSession.builder.getOrCreate().range(42).count())");
      process
          .environment()
          .put(
              "GRPC_DEFAULT_SSL_ROOTS_FILE_PATH",
              cluster.getDirectory().resolve(ClusterAddress.CERTIFICATE_FILE).toString());

      assertThat(client.runProcess(process)).isEqualTo("42\n");
    }
  }
}
