package io.willow.tests.recovery;

import static io.willow.tests.recovery.SmallClusters.CREATE_TABLE;
import static io.willow.tests.recovery.SmallClusters.EXPECTED_SUM;
import static io.willow.tests.recovery.SmallClusters.SUM_QUERY;
import static io.willow.tests.recovery.SmallClusters.assertRefused;
import static io.willow.tests.recovery.SmallClusters.awaitReplication;
import static io.willow.tests.recovery.SmallClusters.listCopies;
import static io.willow.tests.recovery.SmallClusters.listFiles;
import static io.willow.tests.recovery.SmallClusters.listTableFiles;
import static io.willow.tests.recovery.SmallClusters.startCluster;
import static org.assertj.core.api.Assertions.assertThat;

import io.willow.api.MemoryBudget;
import io.willow.api.WorkerLoad;
import io.willow.cli.launcher.ClusterDirectory;
import io.willow.tests.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Checks that the copies of a file do not fail together, whenever the status says so. */
class ReplicaPlacementTest {
  @TempDir Path disks;

  private TestCluster startWithTwoDisks(int workerCount) {
    return startCluster(
        "--workers=" + workerCount,
        "--set=worker.scrub.interval-seconds=2",
        "--data-dir=" + disks.resolve("a"),
        "--data-dir=" + disks.resolve("b"));
  }

  private void assertEachDiskHasEveryFile(List<String> files) {
    assertThat(listFiles(disks.resolve("a"), "blocks")).containsAll(files);
    assertThat(listFiles(disks.resolve("b"), "blocks")).containsAll(files);
  }

  @Test
  void workersOfANamedHostAreFailureDomains() {
    try (TestCluster cluster = startCluster("--host=localhost")) {
      cluster.queryRows(CREATE_TABLE);
      List<String> files = listTableFiles(cluster, "t");
      assertThat(listCopies(cluster.getDirectory().resolve("data"), "blocks", files))
          .isNotEmpty()
          .hasSize(2 * files.size());
    }
  }

  @Test
  void commitHasThreeCopiesAndProceedsWithTwoWhileAWorkerIsPaused() throws IOException {
    try (TestCluster cluster = startCluster("--workers=3")) {
      Path disk = cluster.getDirectory().resolve("data");
      cluster.queryRows(CREATE_TABLE);
      List<String> files = listTableFiles(cluster, "t");
      awaitReplication(cluster);
      assertThat(listCopies(disk, "blocks", files)).hasSize(3 * files.size());

      long pausedPid = cluster.listProcesses("worker-3").getFirst().pid();
      cluster.sendSignal("STOP", pausedPid);
      List<String> laterFiles;
      try {
        cluster.queryRows("CREATE TABLE later PARTITIONED BY (p) AS TABLE t");
        laterFiles = listTableFiles(cluster, "later");
        assertThat(listCopies(disk, "blocks", laterFiles)).hasSize(2 * laterFiles.size());
      } finally {
        cluster.sendSignal("CONT", pausedPid);
      }
      TestCluster.waitUntil(
          "the later files have three copies",
          () -> listCopies(disk, "blocks", laterFiles).size() == 3 * laterFiles.size());

      awaitReplication(cluster);
      cluster.runCommand("cluster", "down");
      ClusterDirectory.deleteTree(disk.resolve("worker-1"));
      ClusterDirectory.deleteTree(disk.resolve("worker-2"));
      cluster.runCommand("cluster", "up");
      assertThat(cluster.queryRows("SELECT sum(id) FROM later")).isEqualTo(EXPECTED_SUM);
    }
  }

  @Test
  void copiesAreOnDifferentDisksAfterACommitAndAfterADrain() throws IOException {
    try (TestCluster cluster = startWithTwoDisks(3)) {
      cluster.queryRows(CREATE_TABLE);
      List<String> files = listTableFiles(cluster, "t");
      assertEachDiskHasEveryFile(files);

      cluster.runCommand("cluster", "drain", "worker-3");
      cluster.runCommand("cluster", "down");
      ClusterDirectory.deleteTree(disks.resolve("a/worker-3"));
      ClusterDirectory.deleteTree(disks.resolve("b/worker-3"));
      assertEachDiskHasEveryFile(files);
    }
  }

  @Test
  void copiesOnOneDiskAreReportedUntilTheyAreSeparated() throws IOException {
    // A regular file in place of the directory keeps the disk out of use.
    Files.createFile(disks.resolve("b"));
    try (TestCluster cluster = startWithTwoDisks(2)) {
      cluster.queryRows(CREATE_TABLE);
      List<String> files = listTableFiles(cluster, "t");
      long fileCount = files.size();
      TestCluster.waitUntil(
          "every file is under-replicated",
          () ->
              Objects.equals(
                  cluster.getClient().getClusterStatus().underReplicatedFileCount(), fileCount));

      Files.delete(disks.resolve("b"));
      awaitReplication(cluster);
      assertEachDiskHasEveryFile(files);
      cluster.runCommand("cluster", "down");
      ClusterDirectory.deleteTree(disks.resolve("a"));
      cluster.runCommand("cluster", "up");
      assertThat(cluster.queryRows(SUM_QUERY)).isEqualTo(EXPECTED_SUM);
    }
  }

  @Test
  void copyMovesOnTheWorkerThatHasASecondDisk() throws IOException {
    Files.createFile(disks.resolve("b"));
    try (TestCluster cluster = startWithTwoDisks(2)) {
      cluster.queryRows(CREATE_TABLE);
      assertThat(cluster.getClient().getClusterStatus().underReplicatedFileCount()).isPositive();
      Path disk = Files.createDirectory(disks.resolve("replacement"));
      Files.createFile(disk.resolve("worker-2"));
      Files.delete(disks.resolve("b"));
      Files.move(disk, disks.resolve("b"));
      awaitReplication(cluster);
      assertEachDiskHasEveryFile(listTableFiles(cluster, "t"));
    }
  }

  @Test
  void workersThatAreAddedWithADiskShareTheDefaultDirectory() {
    try (TestCluster cluster = startCluster()) {
      cluster.queryRows(CREATE_TABLE);
      cluster.runCommand("cluster", "down");
      cluster.runCommand("cluster", "up", "--workers=4", "--data-dir", disks);
      cluster.runCommand("cluster", "drain", "worker-1");
      cluster.runCommand("cluster", "drain", "worker-2");
      List<String> files = listTableFiles(cluster, "t");
      assertThat(listFiles(disks, "blocks")).containsAll(files);
      assertThat(
              listFiles(cluster.getDirectory().resolve("data"), "blocks").stream()
                  .filter(
                      file ->
                          Stream.of("worker-3", "worker-4")
                              .anyMatch(
                                  id ->
                                      Files.exists(
                                          cluster
                                              .getDirectory()
                                              .resolve("data", id, "blocks", file)))))
          .containsAll(files);
    }
  }

  @Test
  void lossOfAThirdCopyLeavesNoPairOnOneDisk() throws IOException {
    try (TestCluster cluster = startWithTwoDisks(3)) {
      cluster.queryRows("CREATE TABLE t AS SELECT 7 AS id");
      List<String> files = listTableFiles(cluster, "t");
      awaitReplication(cluster);
      List<Path> copies = listCopyPaths(files.getFirst());
      assertThat(copies).hasSize(3);

      // The replicas avoid the writer's disk, and so share the other one.
      Path victim =
          copies.get(1).startsWith(disks.resolve("a")) ? copies.getLast() : copies.getFirst();
      Files.write(victim, new byte[1]);
      TestCluster.waitUntil("the scrub finds the damage", () -> victim.toFile().length() != 1);
      TestCluster.waitUntil(
          "both disks have a copy",
          () ->
              listFiles(disks.resolve("b"), "blocks").containsAll(files)
                  && listFiles(disks.resolve("a"), "blocks").containsAll(files));
    }
  }

  private List<Path> listCopyPaths(String file) {
    return Stream.of("a", "b")
        .flatMap(
            disk ->
                Stream.of("worker-1", "worker-2", "worker-3")
                    .map(id -> disks.resolve(disk, id, "blocks", file)))
        .filter(Files::exists)
        .toList();
  }

  @Test
  void drainEndsWhileOnlyOneDiskWorks() throws IOException {
    Files.createFile(disks.resolve("b"));
    try (TestCluster cluster = startWithTwoDisks(3)) {
      cluster.queryRows(CREATE_TABLE);
      cluster.runCommand("cluster", "drain", "worker-3");
      cluster.runCommand("cluster", "stop-node", "worker-3");
      ClusterDirectory.deleteTree(disks.resolve("a/worker-3"));
      List<String> files = listTableFiles(cluster, "t");
      assertThat(listCopies(disks.resolve("a"), "blocks", files)).hasSize(2 * files.size());
    }
  }

  @Test
  void drainThatLeavesOneCopyMustBeForced() {
    try (TestCluster cluster = startCluster()) {
      assertRefused(cluster.tryCommand("cluster", "drain", "worker-1"), "only one copy");
      cluster.queryRows(CREATE_TABLE);
      assertThat(cluster.getDirectory().resolve("data/worker-1/blocks")).isNotEmptyDirectory();

      cluster.runCommand("cluster", "drain", "--force", "worker-1");
      cluster.runCommand("cluster", "stop-node", "worker-1");
      cluster.queryRows("INSERT INTO t VALUES (0, 0)");
      assertThat(cluster.queryRows(SUM_QUERY)).isEqualTo(EXPECTED_SUM);
    }
  }

  @Test
  void workerIsNotDrainedWhileItHoldsUncommittedFiles() {
    try (TestCluster cluster =
        startCluster("--workers=3", "--set=coordinator.max-task-bytes=1048576")) {
      // The first tasks finish at once, and the last runs for minutes.
      String runId =
          cluster.submitJobs(
              List.of(
                  "CREATE TABLE t AS SELECT md5(repeat(CAST(id % 10 AS STRING), IF(id < 2800000, 1, 1000000))) AS m FROM range(3000000)"));
      TestCluster.waitUntil(
          "worker-1 has a file",
          () -> cluster.getDirectory().resolve("data/worker-1/blocks").toFile().list().length > 0);
      cluster.getClient().setDraining("worker-1", true);
      TestCluster.waitUntil(
          "worker-1 is idle",
          () -> getLoad(cluster).runningTaskCount() + getLoad(cluster).queuedTaskCount() == 0);
      // The new budget identifies a heartbeat from after the last task's end. The reported limit
      // also includes the worker's fixed buffers, so it never equals the budget.
      long oldLimitBytes = getLoad(cluster).limitBytes();
      cluster.getClient().setMemoryBudget("worker-1", new MemoryBudget(oldLimitBytes / 2));
      TestCluster.waitUntil(
          "worker-1 has sent a heartbeat", () -> getLoad(cluster).limitBytes() < oldLimitBytes);
      assertThat(getLoad(cluster).drained()).isFalse();

      cluster.getClient().cancelRun(runId);
      cluster.runCommand("cluster", "drain", "worker-1");
    }
  }

  private static WorkerLoad getLoad(TestCluster cluster) {
    return cluster.getClient().getClusterStatus().nodes().stream()
        .filter(node -> node.id().equals("worker-1"))
        .findFirst()
        .orElseThrow()
        .load();
  }
}
