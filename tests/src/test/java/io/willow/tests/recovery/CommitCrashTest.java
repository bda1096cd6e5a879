package io.willow.tests.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.willow.api.JobState;
import io.willow.api.RunRequest;
import io.willow.coordinator.state.JobTable;
import io.willow.tests.TestCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Kills real processes around each step of a commit. {@code -Dwillow.crash.all} runs every case.
 */
class CommitCrashTest {
  private static final List<String> STEPS =
      List.of(
          "coordinator.service.JobSubmitter#submitJobs",
          "coordinator.state.JobTable#assignDriver",
          "coordinator.state.JobTable#fixLayout",
          "worker.store.BlockFileWriter#sync",
          "worker.store.BlockDirectory#syncDirectory",
          "worker.store.BlockStore#serveWrite",
          "worker.store.BlockOutputFile#awaitCopies",
          "coordinator.driver.JobExecution#onTaskSucceeded",
          "coordinator.driver.JobDriver#proposeEnd",
          "coordinator.state.Catalog#applyChange",
          "coordinator.state.JobTable#endJob",
          "worker.store.BlockDirectory#deleteBlock");

  /** Committing this twice, or for some partitions only, shows in the versions. */
  private static final String INCREMENT =
      "SET spark.sql.sources.partitionOverwriteMode=dynamic; INSERT OVERWRITE t SELECT id, version + 1, part FROM t";

  @AutoClose static TestCluster cluster;

  @BeforeAll
  static void createTable() {
    cluster =
        TestCluster.start(
            CrashPoint.ENVIRONMENT, "--worker-memory=512m", "--worker-cores=1", "--aot-cache=off");
    cluster.queryRows(
        "CREATE TABLE t PARTITIONED BY (part) AS SELECT id, 0 AS version, id % 4 AS part"
            + " FROM (SELECT explode(sequence(1, 1000)) AS id)");
  }

  static List<CrashPoint> listCrashPoints() {
    List<CrashPoint> points = new ArrayList<>();
    for (String step : STEPS) {
      String[] names = ("io.willow." + step).split("#", 2);
      for (int flags = 0; flags < 4; flags++) {
        points.add(new CrashPoint(names[0], names[1], (flags & 1) != 0, (flags & 2) != 0));
      }
    }
    if (!Boolean.getBoolean("willow.crash.all")) {
      points.removeIf(
          point ->
              point.killsAll()
                  || !point.isAfter()
                  || !point.methodName().matches("sync|applyChange"));
    }
    return points;
  }

  @ParameterizedTest
  @MethodSource("listCrashPoints")
  void crashLeavesOldOrNewTableAndJobCommitsOnce(CrashPoint point) throws Exception {
    int oldVersion = readVersion();
    FutureTask<?> job = new FutureTask<>(() -> cluster.queryRows(INCREMENT));

    point.crashProcesses(cluster.listProcesses(""), () -> Thread.startVirtualThread(job));
    if (point.killsAll()) {
      // Without the second worker, the job cannot write new files before the table is read.
      for (String id : List.of("worker-1", "coordinator-1", "coordinator-2", "coordinator-3")) {
        cluster.runCommand("cluster", "restart-node", id, "--no-wait");
      }
    }
    assertThat(readVersion()).isIn(oldVersion, oldVersion + 1);

    cluster.runCommand("cluster", "up");
    job.get();
    assertThat(readVersion()).isEqualTo(oldVersion + 1);
  }

  @Test
  void retryRepeatsNoCommittedJobWhenCoordinatorsCrash() throws Exception {
    int oldVersion = readVersion();
    List<RunRequest.JobSource> jobs =
        List.of(
            new RunRequest.JobSource("night", INCREMENT + "; SELECT * FROM gate; " + INCREMENT));
    RunRequest request = new RunRequest("retried", jobs, 0, 0, Map.of(), "default", 0, 0, true);
    cluster.getClient().submitRun(request);
    cluster.awaitRun("retried");
    cluster.queryRows("CREATE TABLE gate (id INT)");

    // The retry is in the log but unconfirmed, so the client repeats it.
    FutureTask<?> retry = new FutureTask<>(() -> cluster.getClient().submitRun(request), true);
    new CrashPoint(JobTable.class.getName(), "retryRun", true, true)
        .crashProcesses(
            cluster.listProcesses("coordinator"), () -> Thread.startVirtualThread(retry));
    cluster.runCommand("cluster", "up");
    retry.get();

    assertThat(cluster.awaitRun("retried").jobs())
        .hasSize(3)
        .allMatch(job -> job.state() == JobState.COMMITTED);
    assertThat(readVersion()).isEqualTo(oldVersion + 2);
  }

  /** Requires that the table is complete and has one version. */
  private static int readVersion() {
    List<List<String>> rows =
        cluster.queryRows("SELECT version, count(*), sum(id) FROM t GROUP BY version");
    assertThat(rows).hasSize(1);
    assertThat(rows.getFirst()).endsWith("1000", "500500");
    return Integer.parseInt(rows.getFirst().getFirst());
  }
}
