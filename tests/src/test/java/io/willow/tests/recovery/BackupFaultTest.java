package io.willow.tests.recovery;

import static io.willow.tests.BackupOperations.awaitSuccess;
import static io.willow.tests.BackupOperations.getOperation;
import static io.willow.tests.BackupOperations.runFailingOperation;
import static io.willow.tests.BackupOperations.runOperation;
import static io.willow.tests.BackupOperations.startOperation;
import static io.willow.tests.recovery.SmallClusters.CREATE_TABLE;
import static io.willow.tests.recovery.SmallClusters.EXPECTED_SUM;
import static io.willow.tests.recovery.SmallClusters.SUM_QUERY;
import static io.willow.tests.recovery.SmallClusters.assertRefused;
import static io.willow.tests.recovery.SmallClusters.listCopies;
import static io.willow.tests.recovery.SmallClusters.listTableFiles;
import static io.willow.tests.recovery.SmallClusters.startCluster;
import static org.assertj.core.api.Assertions.assertThat;

import io.willow.api.BackupRequest;
import io.willow.api.JobState;
import io.willow.api.NodeStatus;
import io.willow.api.RunRequest;
import io.willow.tests.TestCluster;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Backups and restores while jobs run and nodes fail. */
class BackupFaultTest {
  @TempDir Path directory;

  private TestCluster startReplicatedCluster(int workerCount) {
    return TestCluster.start(
        "--coordinators=3",
        "--workers=" + workerCount,
        "--worker-memory=256m",
        "--worker-cores=1",
        "--aot-cache=off",
        "--allow-path=" + directory);
  }

  private static void killLeader(TestCluster cluster) {
    AtomicReference<NodeStatus> leader = new AtomicReference<>();
    TestCluster.waitUntil(
        "there is a leader",
        () -> {
          cluster.getClient().getClusterStatus().nodes().stream()
              .filter(NodeStatus::leader)
              .forEach(leader::set);
          return leader.get() != null;
        });
    cluster.sendSignal("KILL", leader.get().pid());
  }

  private static List<Long> listWorkerPids(TestCluster cluster) {
    return cluster.listProcesses("worker").stream().map(ProcessHandle::pid).toList();
  }

  static void awaitProgress(TestCluster cluster, String id) {
    TestCluster.waitUntil(
        "the operation has begun to copy",
        () -> getOperation(cluster, id).progress().totalFileCount() > 0);
  }

  /** Frozen workers keep each operation from ending before its faults. */
  @Test
  void deathsOfTheLeaderAndAWorkerCostOnlyTime() {
    String location = directory.resolve("backups").toString();
    int insertCount = 30;
    int committedCount;
    try (TestCluster cluster = startReplicatedCluster(3)) {
      cluster.queryRows(CREATE_TABLE + "; CREATE TABLE events AS SELECT 0 AS id");
      String runId =
          cluster.submitJobs(
              List.of(
                  IntStream.rangeClosed(1, insertCount)
                      .mapToObj(
                          "INSERT OVERWRITE events SELECT id FROM events UNION ALL SELECT %d"
                              ::formatted)
                      .collect(Collectors.joining(";"))));
      TestCluster.waitUntil(
          "a job has committed",
          () ->
              cluster.getClient().getRun(runId, 0).jobs().getFirst().state() == JobState.COMMITTED);
      List<Long> pids = listWorkerPids(cluster);
      pids.forEach(pid -> cluster.sendSignal("STOP", pid));
      committedCount =
          (int)
              cluster.getClient().getRun(runId, 0).jobs().stream()
                  .filter(job -> job.state() == JobState.COMMITTED)
                  .count();
      String id = startOperation(cluster, BackupRequest.ofBackup(location, 0, false));
      awaitProgress(cluster, id);
      killLeader(cluster);
      cluster.sendSignal("KILL", pids.getFirst());
      pids.stream().skip(1).forEach(pid -> cluster.sendSignal("CONT", pid));

      awaitSuccess(cluster, id);
      assertThat(getOperation(cluster, id).attempt()).isGreaterThan(1);
      assertThat(cluster.awaitRun(runId).jobs()).allMatch(job -> job.state() == JobState.COMMITTED);
      assertThat(cluster.getClient().getBackupApi().listBackups(location)).hasSize(1);
    }

    try (TestCluster cluster = startReplicatedCluster(3)) {
      List<Long> pids = listWorkerPids(cluster);
      pids.forEach(pid -> cluster.sendSignal("STOP", pid));
      String id = startOperation(cluster, BackupRequest.ofRestore(location, 0, false));
      awaitProgress(cluster, id);
      killLeader(cluster);
      cluster.sendSignal("KILL", pids.getFirst());
      pids.stream().skip(1).forEach(pid -> cluster.sendSignal("CONT", pid));

      awaitSuccess(cluster, id);
      assertThat(cluster.queryRows(SUM_QUERY)).isEqualTo(EXPECTED_SUM);
      List<List<String>> rows = cluster.queryRows("SELECT id FROM events ORDER BY id");
      assertThat(rows)
          .hasSizeGreaterThan(committedCount)
          .isEqualTo(
              IntStream.range(0, rows.size())
                  .mapToObj(index -> List.of(Integer.toString(index)))
                  .toList());
    }
  }

  @Test
  void restoredClusterRunsNoUnfinishedJobByItself() {
    String location = directory.resolve("backups").toString();
    Path lake = directory.resolve("lake");
    String heldRunId;
    String outsideRunId;
    String managedRunId;
    try (TestCluster cluster = startCluster("--workers=1", "--allow-path=" + directory)) {
      cluster.queryRows(
          CREATE_TABLE
              + "; CREATE TABLE staging AS SELECT 7 AS id; CREATE TABLE dropped AS SELECT 8 AS id; CREATE TABLE lake (id BIGINT) USING parquet LOCATION '%s'"
                  .formatted(lake));
      heldRunId =
          RestoreFixture.submitWithoutWorker(cluster, "CREATE TABLE archive AS TABLE staging");
      cluster.queryRows("DROP TABLE staging");
      outsideRunId = cluster.submitJobs(List.of("INSERT INTO lake SELECT id FROM t"));
      managedRunId = cluster.submitJobs(List.of("CREATE TABLE copied AS TABLE t"));
      String cancelledId = startOperation(cluster, BackupRequest.ofBackup(location, 0, false));
      awaitProgress(cluster, cancelledId);
      assertRefused(
          cluster.tryCommand("cluster", "backup", location), "one backup operation at a time");
      assertThat(cluster.runCommand("cluster", "cancel-backup")).contains("was cancelled");
      String id = startOperation(cluster, BackupRequest.ofBackup(location, 0, false));
      awaitProgress(cluster, id);
      cluster.queryRows("DROP TABLE dropped");
      cluster.runCommand("cluster", "up");
      awaitSuccess(cluster, id);
      assertThat(RestoreFixture.awaitJobStates(cluster, outsideRunId))
          .containsExactly(JobState.COMMITTED);
      assertThat(directory.resolve("backups/catalogs").toFile().list()).containsExactly("2");
    }

    try (TestCluster cluster = startCluster("--workers=2", "--allow-path=" + directory)) {
      runOperation(cluster, BackupRequest.ofRestore(location, 0, false));
      assertThat(cluster.awaitRun(outsideRunId).jobs().getFirst().error())
          .contains("may have committed outside the cluster");
      assertThat(RestoreFixture.awaitJobStates(cluster, managedRunId))
          .containsExactly(JobState.FAILED);
      cluster
          .getClient()
          .submitRun(
              new RunRequest(
                  managedRunId,
                  List.of(
                      new RunRequest.JobSource("statement_0", "CREATE TABLE copied AS TABLE t")),
                  0,
                  0,
                  Map.of(),
                  null,
                  0,
                  0,
                  /* retryFailed= */ true,
                  Map.of(),
                  List.of()));
      assertThat(RestoreFixture.awaitJobStates(cluster, managedRunId))
          .containsExactly(JobState.COMMITTED);
      cluster.runCommand("job", "resume", RestoreFixture.awaitHeldJobId(cluster, heldRunId));
      assertThat(RestoreFixture.awaitJobStates(cluster, heldRunId))
          .containsExactly(JobState.COMMITTED);
      assertThat(cluster.queryRows("TABLE archive UNION ALL TABLE dropped ORDER BY id"))
          .containsExactly(List.of("7"), List.of("8"));
      assertThat(cluster.queryRows("SELECT sum(id) FROM lake")).isEqualTo(EXPECTED_SUM);
    }
  }

  @Test
  void stalledBackupFailsAndReleasesItsFiles() {
    try (TestCluster cluster =
        startCluster(
            "--workers=1", "--allow-path=" + directory, "--set=backup.stall-timeout-seconds=3")) {
      cluster.queryRows(CREATE_TABLE);
      List<String> files = listTableFiles(cluster, "t");
      cluster.runCommand("cluster", "stop-node", "worker-1");
      assertThat(
              runFailingOperation(
                  cluster,
                  BackupRequest.ofBackup(directory.resolve("backups").toString(), 0, false)))
          .contains("no progress for 3 s");
      cluster.runCommand("cluster", "up");
      cluster.queryRows("DROP TABLE t");
      TestCluster.waitUntil(
          "the files are deleted",
          () -> listCopies(cluster.getDirectory().resolve("data"), "blocks", files).isEmpty());
    }
  }
}
