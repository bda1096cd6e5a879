package io.willow.tests.recovery;

import static io.willow.tests.recovery.SmallClusters.CREATE_TABLE;
import static io.willow.tests.recovery.SmallClusters.EXPECTED_SUM;
import static io.willow.tests.recovery.SmallClusters.SUM_QUERY;
import static io.willow.tests.recovery.SmallClusters.assertRefused;
import static io.willow.tests.recovery.SmallClusters.copyDirectory;
import static io.willow.tests.recovery.SmallClusters.listCopies;
import static io.willow.tests.recovery.SmallClusters.listFiles;
import static io.willow.tests.recovery.SmallClusters.listNodeProcesses;
import static io.willow.tests.recovery.SmallClusters.listTableFiles;
import static io.willow.tests.recovery.SmallClusters.startCluster;
import static org.assertj.core.api.Assertions.assertThat;

import io.willow.api.JobState;
import io.willow.cli.launcher.ClusterDirectory;
import io.willow.tests.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Starts workers' files together with a catalog that did not write them. */
class RestoreTest extends RestoreFixture {
  private static final String REFUSAL = "from another cluster, or from a later state";

  @Test
  void oldCatalogIsRefusedUntilConfirmedAndNeverDeletesLaterFiles() throws IOException {
    try (TestCluster cluster = startCluster()) {
      Path disk = cluster.getDirectory().resolve("data");
      cluster.queryRows(CREATE_TABLE);
      List<String> earlierFiles = listCopies(disk, "blocks", listTableFiles(cluster, "t"));
      Path old = createBackup(cluster, getCatalogDirectory(cluster), "old");
      cluster.queryRows("CREATE TABLE later AS SELECT 7 AS id");
      List<String> laterFiles = listCopies(disk, "blocks", listTableFiles(cluster, "later"));
      Path current = createBackup(cluster, getCatalogDirectory(cluster), "current");

      replaceCatalog(cluster, old);
      assertRefused(cluster.tryCommand("cluster", "up"), REFUSAL);
      // New jobs raise the old catalog's job ids beyond those of the files.
      cluster.runCommand("cluster", "up", "--no-wait");
      cluster.runJobs(
          "CREATE VIEW a AS SELECT 1 AS id",
          "CREATE VIEW b AS SELECT 1 AS id",
          "CREATE VIEW c AS SELECT 1 AS id");
      assertRefused(cluster.tryCommand("cluster", "restart-node", "worker-1"), REFUSAL);

      replaceCatalog(cluster, current);
      cluster.runCommand("cluster", "up");
      assertThat(cluster.queryRows("SELECT id FROM later")).containsExactly(List.of("7"));

      replaceCatalog(cluster, old);
      cluster.runCommand("cluster", "up", "--restored");
      assertThat(listCopies(disk, "blocks-unknown", laterFiles)).isNotEmpty().isEqualTo(laterFiles);
      assertThat(listCopies(disk, "blocks", laterFiles)).isEmpty();
      assertThat(listCopies(disk, "blocks", earlierFiles)).isEqualTo(earlierFiles);
      cluster.runCommand("cluster", "restart-node", "worker-1");
      cluster.queryRows("INSERT INTO t VALUES (0, 0)");
      assertThat(cluster.queryRows(SUM_QUERY)).isEqualTo(EXPECTED_SUM);
    }
  }

  @Test
  void newClusterIsRefusedTheDisksOfAnAbsentOne() throws IOException {
    String diskOption = "--data-dir=" + directory.resolve("disk");
    try (TestCluster cluster = startCluster(diskOption)) {
      cluster.queryRows(CREATE_TABLE);
      cluster.runCommand("cluster", "down");
      Path absent =
          Files.move(cluster.getDirectory(), cluster.getDirectory().resolveSibling("absent"));
      assertRefused(
          cluster.tryCommand(
              "cluster",
              "up",
              "--coordinators=1",
              "--aot-cache=off",
              "--worker-memory=256m",
              diskOption),
          REFUSAL);

      ClusterDirectory.deleteTree(cluster.getDirectory());
      Files.move(absent, cluster.getDirectory());
      cluster.runCommand("cluster", "up");
      assertThat(cluster.queryRows(SUM_QUERY)).isEqualTo(EXPECTED_SUM);
    }
  }

  @Test
  void backupStartsNoNodeBesideTheOriginalOrOnItsDisks() {
    try (TestCluster cluster = startCluster("--data-dir=" + directory.resolve("disk"))) {
      Path backup = createBackup(cluster, cluster.getDirectory(), "backup");
      try {
        assertRefused(
            cluster.tryCommand("cluster", "up", "--no-wait", "--cluster", backup), "cannot listen");
        assertThat(listNodeProcesses(backup, "")).isEmpty();

        cluster.runCommand("cluster", "down");
        assertRefused(
            cluster.tryCommand("cluster", "up", "--cluster", backup), "belongs to the cluster");
        assertThat(listNodeProcesses(backup, "")).isEmpty();
      } finally {
        cluster.runCommand("cluster", "down", "--cluster", backup);
      }
    }
  }

  @Test
  void backupWithItsDataDirectoriesRestoresADroppedTable() throws IOException {
    Path disk = directory.resolve("disk");
    try (TestCluster cluster = startCluster("--data-dir=" + disk)) {
      cluster.queryRows(CREATE_TABLE);
      Path diskBackup = createBackup(cluster, disk, "disk-backup");
      Path backup = createBackup(cluster, getCatalogDirectory(cluster), "backup");
      cluster.queryRows("DROP TABLE t");
      TestCluster.waitUntil("the files are deleted", () -> listFiles(disk, "blocks").isEmpty());

      replaceCatalog(cluster, backup);
      ClusterDirectory.deleteTree(disk);
      copyDirectory(cluster, diskBackup, disk);
      cluster.runCommand("cluster", "up");
      assertThat(cluster.queryRows(SUM_QUERY)).isEqualTo(EXPECTED_SUM);
    }
  }

  @Test
  @ExpectedToFail("A disk whose unknown files cannot be moved aside is not adopted")
  void diskThatIsFullDuringAConfirmedRestoreServesItsKnownFiles() throws IOException {
    try (TestCluster cluster = startCluster("--workers=1")) {
      cluster.queryRows(CREATE_TABLE);
      Path old = createBackup(cluster, getCatalogDirectory(cluster), "old");
      cluster.queryRows("CREATE TABLE later AS SELECT 7 AS id");
      replaceCatalog(cluster, old);
      // This file fails the creation of the directory, as a full disk does.
      Files.createFile(cluster.getDirectory().resolve("data/worker-1/blocks-unknown"));

      cluster.runCommand("cluster", "up", "--restored");

      String runId = cluster.submitJobs(List.of(SUM_QUERY));
      TestCluster.waitUntil(
          "the query ends",
          () -> {
            assertThat(cluster.runCommand("cluster", "status")).doesNotContain(REFUSAL);
            return cluster.getClient().getRun(runId, 200).finished();
          });
      assertThat(awaitJobStates(cluster, runId)).containsExactly(JobState.COMMITTED);
    }
  }

  @Test
  void catalogThatWasNotRestoredDeletesNoRestoredFile() throws IOException {
    Path disk = directory.resolve("disk");
    try (TestCluster cluster = startCluster("--data-dir=" + disk)) {
      cluster.queryRows(CREATE_TABLE + "; CREATE TABLE kept AS SELECT 7 AS id");
      List<String> files = listCopies(disk, "blocks", listTableFiles(cluster, "t"));
      List<String> keptFiles = listTableFiles(cluster, "kept");
      Path diskBackup = createBackup(cluster, disk, "disk-backup");
      cluster.queryRows("DROP TABLE t");
      cluster.runCommand("cluster", "down");
      ClusterDirectory.deleteTree(disk);
      Files.move(diskBackup, disk);
      // This file fails the creation of the directory, as a full disk does.
      Path obstacle = Files.createFile(disk.resolve("worker-1/blocks-unknown"));
      cluster.runCommand("cluster", "up");
      SmallClusters.awaitReplication(cluster);
      cluster.runCommand("cluster", "down");
      Files.delete(obstacle);

      cluster.runCommand("cluster", "up");

      assertThat(cluster.queryRows("TABLE kept")).containsExactly(List.of("7"));
      cluster.queryRows("DROP TABLE kept");
      TestCluster.waitUntil("the files are collected", () -> listFiles(disk, "blocks").isEmpty());
      assertThat(listCopies(disk, "blocks-unknown", files)).isNotEmpty().isEqualTo(files);
      assertThat(listCopies(disk, "blocks-unknown", keptFiles)).isEmpty();
    }
  }

  @Test
  void refusedCopyOfAWorkerDoesNotTakeOverWhenTheOriginalRestarts() throws IOException {
    Path original = Files.createDirectory(directory.resolve("original"));
    Path copy = directory.resolve("copy");
    String workerId = "worker-127.0.0.2-1";
    try (TestCluster cluster = startCluster("--workers=1")) {
      for (String name : List.of("token", "coordinators", "coordinator-urls")) {
        Files.copy(cluster.getDirectory().resolve(name), original.resolve(name));
      }
      try {
        cluster.runCommand(
            "cluster",
            "up",
            "--cluster",
            original,
            "--host=127.0.0.2",
            "--workers=1",
            "--worker-memory=256m",
            "--aot-cache=off");
        cluster.runCommand("cluster", "down", "--cluster", original);
        copyDirectory(cluster, original, copy);
        assertRefused(
            cluster.tryCommand("cluster", "up", "--cluster", copy), "is a copy of " + original);
        assertThat(listNodeProcesses(copy, "")).isEmpty();
        // Without these files, only the coordinators can tell that it is a copy.
        ClusterDirectory.deleteTree(copy.resolve("nodes"));
        cluster.runCommand("cluster", "up", "--cluster", original);
        cluster.runCommand("cluster", "up", "--cluster", copy, "--no-wait");
        TestCluster.waitUntil(
            "the copy is refused",
            () -> cluster.runCommand("cluster", "status").contains("is refused"));

        cluster.runCommand("cluster", "down", "--cluster", original);
        cluster.runCommand("cluster", "restart-node", "coordinator-1");
        TestCluster.waitUntil(
            "the restarted coordinator refuses the copy",
            () -> cluster.runCommand("cluster", "status").contains("is refused"));
        cluster.runCommand("cluster", "up", "--cluster", original);

        assertThat(cluster.getClient().getClusterStatus().nodes())
            .filteredOn(node -> node.id().equals(workerId))
            .singleElement()
            .matches(node -> Path.of(node.dataDir()).startsWith(original));
      } finally {
        cluster.tryCommand("cluster", "down", "--cluster", original);
        cluster.tryCommand("cluster", "down", "--cluster", copy);
      }
    }
  }
}
