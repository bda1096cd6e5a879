package io.willow.tests.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.willow.api.DiskStatus;
import io.willow.api.JobState;
import io.willow.api.RunReport;
import io.willow.cli.launcher.ClusterDirectory;
import io.willow.tests.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Erases and breaks the data directories of running workers. */
class DiskFaultTest {
  private static final String ROWS =
      "SELECT id, id % 40 AS part FROM (SELECT explode(sequence(1, 4000)) AS id)";

  /** Even compressed, its shuffle is larger than the pools. */
  private static final String SPILLING_QUERY =
      "SELECT count(*) FROM (SELECT DISTINCT sha2(CAST(id * 1000 + k AS STRING), 512)"
          + " FROM (SELECT DISTINCT id FROM t) LATERAL VIEW explode(sequence(1, 200)) v AS k)";

  @TempDir Path disks;

  @Test
  void diskFaultsCostNoJobAndNoCopy() throws IOException {
    try (TestCluster cluster =
        TestCluster.start(
            "--coordinators=1",
            "--worker-memory=512m",
            "--worker-cores=1",
            "--set=worker.pool.bytes=" + (40 << 20),
            "--data-dir=" + disks.resolve("a"),
            "--data-dir=" + disks.resolve("b"))) {
      cluster.queryRows("CREATE TABLE t PARTITIONED BY (part) AS " + ROWS);
      assertThat(getDirectory("a").resolve("blocks")).isNotEmptyDirectory();
      assertThat(getDirectory("b").resolve("blocks")).isNotEmptyDirectory();

      moveAway("a");
      moveAway("b");
      cluster.queryRows("INSERT INTO t " + ROWS);
      awaitDisks(cluster, true, true);
      assertThat(cluster.runCommand("cluster", "status"))
          .contains("worker-1: " + getDirectory("a") + " was erased; it is in use again");
      awaitRepair();

      breakDisk("a");
      cluster.queryRows("INSERT INTO t " + ROWS);
      awaitDisks(cluster, false, true);
      assertThat(cluster.runCommand("cluster", "status")).contains("up, 1 of 2 disks failed");
      assertThat(cluster.queryRows(SPILLING_QUERY)).containsExactly(List.of("800000"));
      awaitRepair();

      // Without a second failure domain, the write waits for a disk to return.
      breakDisk("b");
      awaitDisks(cluster, false, false);
      String runId = cluster.submitJobs(List.of("INSERT INTO t " + ROWS));
      assertThat(cluster.queryRows("SELECT sum(id) FROM t")).containsExactly(List.of("24006000"));
      Files.delete(getDirectory("b"));
      cluster.awaitRun(runId);
      awaitRepair();

      cluster.runCommand("cluster", "restart-node", "worker-1");
      cluster.runCommand("cluster", "stop-node", "worker-2");
      assertThat(cluster.queryRows("SELECT sum(id) FROM t")).containsExactly(List.of("32008000"));
    }
  }

  @Test
  void readerWaitsForADiskThatHoldsTheOnlyCopy() throws IOException {
    try (TestCluster cluster =
        SmallClusters.startCluster(
            "--workers=1",
            "--data-dir=" + disks.resolve("a"),
            "--data-dir=" + disks.resolve("b"))) {
      cluster.queryRows(SmallClusters.CREATE_TABLE);
      cluster.runCommand("cluster", "stop-node", "worker-1");
      Path probe = getDirectory("a").resolve("probe");
      Files.delete(probe);
      Files.createDirectory(probe);
      cluster.runCommand("cluster", "restart-node", "worker-1");
      String runId = cluster.submitJobs(List.of("CREATE TABLE copy AS TABLE t"));
      // Files count as lost once the workers have been listed for 20 s.
      TestCluster.waitUntil(
          "the job has waited for 25 s",
          () -> {
            RunReport report = cluster.getClient().getRun(runId, 1_000);
            return report.finished() || report.seconds() > 25;
          });

      Files.delete(probe);
      assertThat(cluster.awaitRun(runId).jobs()).allMatch(job -> job.state() == JobState.COMMITTED);
      assertThat(cluster.queryRows("SELECT sum(id) FROM copy"))
          .isEqualTo(SmallClusters.EXPECTED_SUM);
    }
  }

  @Test
  void workerIsNotDrainedWhileAFailedDiskHoldsTheOnlyCopies() throws IOException {
    try (TestCluster cluster = SmallClusters.startCluster("--data-dir=" + disks.resolve("a"))) {
      cluster.queryRows(SmallClusters.CREATE_TABLE);
      List<Path> probes =
          List.of(disks.resolve("a/worker-1/probe"), disks.resolve("a/worker-2/probe"));
      for (Path probe : probes) {
        do {
          Files.deleteIfExists(probe);
        } while (!probe.toFile().mkdir());
      }
      awaitDisks(cluster, false);
      String runId = cluster.submitJobs(List.of(SmallClusters.SUM_QUERY));

      cluster.getClient().forceDrain("worker-1");

      TestCluster.waitUntil(
          "the workers have had 5 s to list their files",
          () -> {
            assertThat(isAnyWorkerDrained(cluster)).isFalse();
            return cluster.getClient().getRun(runId, 200).seconds() > 5;
          });
      for (Path probe : probes) {
        Files.delete(probe);
      }
      TestCluster.waitUntil("worker-1 is drained", () -> isAnyWorkerDrained(cluster));
      cluster.runCommand("cluster", "stop-node", "worker-1");
      assertThat(cluster.queryRows(SmallClusters.SUM_QUERY)).isEqualTo(SmallClusters.EXPECTED_SUM);
    }
  }

  @Test
  void workerWithAFailedDiskIsDrainedOnceOthersHaveItsFiles() throws IOException {
    try (TestCluster cluster =
        SmallClusters.startCluster("--workers=3", "--data-dir=" + disks.resolve("a"))) {
      cluster.queryRows(SmallClusters.CREATE_TABLE);
      List<String> files = SmallClusters.listTableFiles(cluster, "t");
      breakDisk("a");
      awaitDisks(cluster, false);

      cluster.runCommand("cluster", "drain", "worker-1");

      assertThat(listBlocks("worker-2")).containsAll(files);
      assertThat(listBlocks("worker-3")).containsAll(files);
    }
  }

  @Test
  void drainOfAFailedDiskEndsOnceItsTableIsDroppedAndItsReaderCancelled() throws IOException {
    try (TestCluster cluster =
        SmallClusters.startCluster("--workers=1", "--data-dir=" + disks.resolve("a"))) {
      cluster.queryRows(SmallClusters.CREATE_TABLE);
      breakDisk("a");
      awaitDisks(cluster, false);
      cluster.runCommand("cluster", "up", "--workers=2");
      String runId = cluster.submitJobs(List.of(SmallClusters.SUM_QUERY));
      cluster.getClient().forceDrain("worker-1");

      cluster.queryRows("DROP TABLE t");
      TestCluster.waitUntil(
          "the status has the remedy",
          () -> cluster.runCommand("cluster", "status").contains("cancel the jobs that read them"));
      cluster.getClient().cancelRun(runId);

      TestCluster.waitUntil("worker-1 is drained", () -> isAnyWorkerDrained(cluster));
    }
  }

  @Test
  @ExpectedToFail(
      "A drain keeps the snapshot of every running job, also of one that stores nothing")
  void drainOfAFailedDiskDoesNotWaitForAQueryOfADroppedTable() throws IOException {
    try (TestCluster cluster =
        SmallClusters.startCluster("--workers=1", "--data-dir=" + disks.resolve("a"))) {
      cluster.queryRows(SmallClusters.CREATE_TABLE);
      breakDisk("a");
      awaitDisks(cluster, false);
      cluster.runCommand("cluster", "up", "--workers=2");
      String runId = cluster.submitJobs(List.of(SmallClusters.SUM_QUERY));
      TestCluster.waitUntil(
          "the query runs",
          () -> cluster.getClient().getRun(runId, 0).jobs().getFirst().state() == JobState.RUNNING);
      cluster.queryRows("DROP TABLE t");

      cluster.getClient().forceDrain("worker-1");

      TestCluster.waitUntil(
          "worker-1 is drained",
          () -> {
            assertThat(cluster.runCommand("cluster", "status"))
                .doesNotContain("cancel the jobs that read them");
            return isAnyWorkerDrained(cluster);
          });
    }
  }

  @Test
  void workerIsNotDrainedWhileAFailedDiskHoldsTheSnapshotOfARunningJob() throws IOException {
    try (TestCluster cluster =
        SmallClusters.startCluster("--workers=1", "--data-dir=" + disks.resolve("a"))) {
      cluster.queryRows(SmallClusters.CREATE_TABLE);
      Path probe = getDirectory("a").resolve("probe");
      do {
        Files.deleteIfExists(probe);
      } while (!probe.toFile().mkdir());
      awaitDisks(cluster, false);
      cluster.runCommand("cluster", "up", "--workers=2");
      String runId = cluster.submitJobs(List.of("CREATE TABLE archive AS TABLE t"));
      cluster.queryRows("DROP TABLE t");

      cluster.getClient().forceDrain("worker-1");

      double startSeconds = cluster.getClient().getRun(runId, 0).seconds();
      TestCluster.waitUntil(
          "the drain has had 5 s",
          () -> {
            assertThat(isAnyWorkerDrained(cluster)).isFalse();
            return cluster.getClient().getRun(runId, 200).seconds() > startSeconds + 5;
          });
      Files.delete(probe);
      TestCluster.waitUntil("worker-1 is drained", () -> isAnyWorkerDrained(cluster));
      cluster.runCommand("cluster", "stop-node", "worker-1");
      cluster.awaitRun(runId);
      assertThat(cluster.queryRows("SELECT sum(id) FROM archive"))
          .isEqualTo(SmallClusters.EXPECTED_SUM);
    }
  }

  @Test
  void drainNamesTheWorkersThatHaveNoSpaceForItsFiles() throws IOException {
    try (TestCluster cluster = SmallClusters.startCluster("--data-dir=" + disks.resolve("a"))) {
      cluster.queryRows(SmallClusters.CREATE_TABLE);
      breakDisk("a");
      awaitDisks(cluster, false);

      cluster.getClient().forceDrain("worker-2");

      TestCluster.waitUntil(
          "the status has the reason",
          () ->
              cluster
                  .tryCommand("cluster", "status")
                  .output()
                  .contains("worker-2: Its files cannot be copied to worker-1"));
      assertThat(isAnyWorkerDrained(cluster)).isFalse();
    }
  }

  private static boolean isAnyWorkerDrained(TestCluster cluster) {
    return cluster.getClient().getClusterStatus().nodes().stream()
        .anyMatch(node -> node.load() != null && node.load().drained());
  }

  private Path getDirectory(String disk) {
    return disks.resolve(disk).resolve("worker-1");
  }

  /** Erases a directory in one step, so that the worker cannot restore it halfway. */
  private void moveAway(String disk) throws IOException {
    ClusterDirectory.deleteTree(Files.move(getDirectory(disk), disks.resolve("erased")));
  }

  /** A regular file in place of the directory makes every operation fail, also for root. */
  private void breakDisk(String disk) throws IOException {
    do {
      moveAway(disk);
    } while (!getDirectory(disk).toFile().createNewFile());
  }

  private static void awaitDisks(TestCluster cluster, Boolean... expectedUsable) {
    TestCluster.waitUntil(
        "the status shows the faults",
        () ->
            cluster.getClient().getClusterStatus().nodes().stream()
                .filter(node -> node.id().equals("worker-1") && node.load() != null)
                .map(node -> Objects.requireNonNull(node.load()).disks())
                .anyMatch(
                    statuses ->
                        statuses.stream().allMatch(disk -> disk.faultCount() > 0)
                            && statuses.stream()
                                .map(DiskStatus::usable)
                                .toList()
                                .equals(List.of(expectedUsable))));
  }

  private void awaitRepair() {
    TestCluster.waitUntil(
        "both workers hold every file",
        () -> listBlocks("worker-1").equals(listBlocks("worker-2")));
  }

  private List<String> listBlocks(String workerId) {
    return Stream.of("a", "b")
        .map(disk -> disks.resolve(disk).resolve(workerId).resolve("blocks").toFile().list())
        .filter(Objects::nonNull)
        .flatMap(Arrays::stream)
        .sorted()
        .distinct()
        .toList();
  }
}
