package io.willow.tests.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.willow.api.JobState;
import io.willow.api.NodeStatus;
import io.willow.api.RunRequest;
import io.willow.tests.TestCluster;
import io.willow.tests.iceberg.RestCatalogServer;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.FieldSource;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Kills real processes around each step of a commit. {@code -Dwillow.crash.all} runs every case.
 */
class CommitCrashTest {
  private static final List<String> STEPS =
      List.of(
          "coordinator.submission.RequestDeduplicator#submitJobs",
          "coordinator.state.JobTable#assignDriver",
          "coordinator.state.JobExecutions#fixLayout",
          "worker.store.BlockFileWriter#sync",
          "worker.disk.DataDisk#syncDirectory",
          "worker.store.BlockStore#serveWrite",
          "worker.store.BlockOutputFile#awaitCopies",
          "coordinator.driver.task.TaskOutputs#onTaskSucceeded",
          "coordinator.driver.commit.JobCommit#proposeEnd",
          "coordinator.state.Catalog#applyChange",
          "coordinator.state.JobTable#endJob",
          "worker.store.BlockDirectory#deleteBlock");

  /** The steps of a commit to an outside catalog. */
  private static final List<String> EXTERNAL_STEPS =
      List.of(
          "worker.task.DirectoryOutputFactory#create",
          "coordinator.driver.commit.ExternalCommit#commitFiles",
          "coordinator.state.Catalog#setPendingCommit",
          "connector.iceberg.FencedOperations#addMark",
          "connector.iceberg.FencedOperations#commit",
          "connector.iceberg.IcebergTransaction#deleteAbandonedFiles",
          "coordinator.driver.commit.JobCommit#proposeEnd");

  /** The steps of a commit to an Iceberg table in Willow's catalog. */
  private static final List<String> RECORD_STEPS =
      List.of(
          "coordinator.driver.preparation.DriverLog#trySwapRecord",
          "coordinator.state.Catalog#swapRecord");

  /** Committing this twice, or for some partitions only, shows in the versions. */
  private static final String INCREMENT =
      "INSERT OVERWRITE %1$s SELECT id, version + 1, part FROM %1$s";

  @AutoClose static RestCatalogServer catalog;

  @AutoClose static TestCluster cluster;

  @BeforeAll
  static void createTables() throws IOException {
    catalog = new RestCatalogServer();
    cluster =
        TestCluster.start(
            CrashPoint.ENVIRONMENT,
            "--worker-memory=512m",
            "--worker-cores=1",
            "--aot-cache=off",
            "--set=catalog.lake.uri=" + catalog.getUri(),
            "--set=spark.sql.sources.partitionOverwriteMode=dynamic");
    catalog.setWarehouse(cluster.getFilesDirectory().resolve("warehouse").toString());
    for (String table :
        List.of(
            "t",
            "lake.db.t",
            "own USING iceberg LOCATION '" + cluster.getFilesDirectory().resolve("own") + "'")) {
      cluster.queryRows(
          "CREATE TABLE "
              + table
              + " PARTITIONED BY (part) AS SELECT id, 0 AS version, id % 4 AS part"
              + " FROM (SELECT explode(sequence(1, 1000)) AS id)");
    }
  }

  static Stream<Arguments> listCases() {
    return Stream.of(
            listCrashPoints(STEPS).stream().map(point -> Arguments.of("t", point)),
            listCrashPoints(EXTERNAL_STEPS).stream().map(point -> Arguments.of("lake.db.t", point)),
            listCrashPoints(RECORD_STEPS).stream().map(point -> Arguments.of("own", point)))
        .flatMap(cases -> cases)
        .filter(
            arguments ->
                arguments
                    .get()[0]
                    .toString()
                    .matches(System.getProperty("willow.crash.tables", ".*")));
  }

  private static List<CrashPoint> listCrashPoints(List<String> steps) {
    List<CrashPoint> points = new ArrayList<>();
    for (String step : steps) {
      String[] names = ("io.willow." + step).split("#", 2);
      for (int flags = 0; flags < 4; flags++) {
        CrashPoint point = new CrashPoint(names[0], names[1], (flags & 1) != 0, (flags & 2) != 0);
        // By default the steps take turns among the four variants, and the decisive ones add one.
        if (Boolean.getBoolean("willow.crash.all")
            || flags == steps.indexOf(step) % 4
            || (point.isAfter()
                && !point.killsAll()
                && names[1].matches("sync|applyChange|commit"))) {
          points.add(point);
        }
      }
    }
    return points;
  }

  /** A step that was renamed would otherwise show only as a timeout. */
  @ParameterizedTest
  @FieldSource({"STEPS", "EXTERNAL_STEPS", "RECORD_STEPS"})
  void stepNamesAMethod(String step) throws ClassNotFoundException {
    List<String> names = List.of(("io.willow." + step).split("#", 2));
    assertThat(Class.forName(names.getFirst(), false, getClass().getClassLoader()))
        .hasDeclaredMethods(names.getLast());
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void crashLeavesOldOrNewTableAndJobCommitsOnce(String table, CrashPoint point) throws Exception {
    int oldVersion = readVersion(table);
    FutureTask<?> job = new FutureTask<>(() -> cluster.queryRows(INCREMENT.formatted(table)));

    point.crashProcesses(cluster.listProcesses(""), () -> Thread.startVirtualThread(job));
    if (point.killsAll()) {
      // Without the second worker, the job cannot write new files before the table is read.
      for (String id : List.of("worker-1", "coordinator-1", "coordinator-2", "coordinator-3")) {
        cluster.runCommand("cluster", "restart-node", id, "--no-wait");
      }
    }
    assertThat(readVersion(table)).isIn(oldVersion, oldVersion + 1);

    cluster.runCommand("cluster", "up");
    job.get();
    assertThat(readVersion(table)).isEqualTo(oldVersion + 1);
  }

  @Test
  void frozenDriversCommitIsRefusedAfterItsSuccessorHasCommitted() throws Exception {
    int oldVersion = readVersion("lake.db.t");
    NodeStatus leader =
        cluster.getClient().getClusterStatus().nodes().stream()
            .filter(NodeStatus::leader)
            .findAny()
            .orElseThrow();
    CompletableFuture<Supplier<Object>> heldCommit = new CompletableFuture<>();
    CompletableFuture<Boolean> release = new CompletableFuture<>();
    catalog.interceptNextCommit(
        "t",
        commit -> {
          heldCommit.complete(commit);
          release.join();
          return commit.get();
        });
    String runId = cluster.submitJobs(List.of(INCREMENT.formatted("lake.db.t")));
    Supplier<Object> oldCommit = heldCommit.get(2, TimeUnit.MINUTES);
    cluster.runProcess(new ProcessBuilder("kill", "-STOP", Long.toString(leader.pid())));
    try {
      assertThat(cluster.awaitRun(runId).jobs()).allMatch(job -> job.state() == JobState.COMMITTED);
      assertThatThrownBy(oldCommit::get).hasMessageContaining("Requirement failed");
    } finally {
      release.complete(true);
      cluster.runProcess(new ProcessBuilder("kill", "-CONT", Long.toString(leader.pid())));
    }
    cluster.runCommand("cluster", "up");
    cluster.queryRows(INCREMENT.formatted("lake.db.t"));
    assertThat(readVersion("lake.db.t")).isEqualTo(oldVersion + 2);
  }

  @Test
  void retryRepeatsNoCommittedJobWhenCoordinatorsCrash() throws Exception {
    int oldVersion = readVersion("t");
    List<RunRequest.JobSource> jobs =
        List.of(
            new RunRequest.JobSource(
                "night",
                (INCREMENT + "; SELECT * FROM gate; " + INCREMENT).formatted("t").formatted("t")));
    RunRequest request = new RunRequest("retried", jobs, 0, 0, Map.of(), "default", 0, 0, true);
    cluster.getClient().submitRun(request);
    cluster.awaitRun("retried");
    cluster.queryRows("CREATE TABLE gate (id INT)");

    // The retry is in the log but unconfirmed, so the client repeats it.
    FutureTask<?> retry = new FutureTask<>(() -> cluster.getClient().submitRun(request), true);
    new CrashPoint("io.willow.coordinator.state.JobSubmissions", "retryRun", true, true)
        .crashProcesses(
            cluster.listProcesses("coordinator"), () -> Thread.startVirtualThread(retry));
    cluster.runCommand("cluster", "up");
    retry.get();

    assertThat(cluster.awaitRun("retried").jobs())
        .hasSize(3)
        .allMatch(job -> job.state() == JobState.COMMITTED);
    assertThat(readVersion("t")).isEqualTo(oldVersion + 2);
  }

  /** Requires that the table is complete and has one version. */
  private static int readVersion(String table) {
    List<List<String>> rows =
        cluster.queryRows("SELECT version, count(*), sum(id) FROM " + table + " GROUP BY version");
    assertThat(rows).hasSize(1);
    assertThat(rows.getFirst()).endsWith("1000", "500500");
    return Integer.parseInt(rows.getFirst().getFirst());
  }
}
