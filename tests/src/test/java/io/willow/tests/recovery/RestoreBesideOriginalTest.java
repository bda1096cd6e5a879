package io.willow.tests.recovery;

import static io.willow.tests.BackupOperations.awaitSuccess;
import static io.willow.tests.BackupOperations.runOperation;
import static io.willow.tests.BackupOperations.startOperation;
import static io.willow.tests.recovery.SmallClusters.assertRefused;
import static io.willow.tests.recovery.SmallClusters.startCluster;
import static org.assertj.core.api.Assertions.assertThat;

import io.willow.api.BackupRequest;
import io.willow.cli.launcher.ClusterDirectory;
import io.willow.tests.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A restored cluster, or a restored host, starts while the original cluster still runs. */
class RestoreBesideOriginalTest {
  private static final String EXPIRY =
      "CALL system.expire_snapshots('ice', TIMESTAMP '2999-01-01 00:00:00')";
  private static final String ORPHAN_REMOVAL = "CALL system.remove_orphan_files('ice')";

  @TempDir Path directory;

  @Test
  void originalKeepsTheIcebergFilesOfABackupUntilThatExpires() throws IOException {
    String location = directory.resolve("backups").toString();
    Path lake = directory.resolve("lake");
    String[] options = {"--workers=1", "--allow-path=" + directory};
    try (TestCluster original = startCluster(options);
        TestCluster restored = startCluster(options)) {
      original.queryRows(
          """
          CREATE TABLE ice USING iceberg LOCATION '%s' TBLPROPERTIES (
            'write.metadata.delete-after-commit.enabled' = 'true',
            'write.metadata.previous-versions-max' = '1') AS SELECT 1 AS id"""
              .formatted(lake));
      runOperation(original, BackupRequest.ofBackup(location, 0, false));
      List<Path> files = BackupTest.listBackupFiles(lake);
      for (Path file : files) {
        Files.setLastModifiedTime(file, FileTime.fromMillis(0));
      }
      original.queryRows(
          "INSERT OVERWRITE ice VALUES (2);".repeat(3) + EXPIRY + ";" + ORPHAN_REMOVAL);

      Path unmounted = Files.move(Path.of(location), directory.resolve("unmounted"));
      assertRefused(original.tryCommand("sql", ORPHAN_REMOVAL), "Mount that file system");
      Files.move(unmounted, Path.of(location));

      // A pipe without a writer stands for a store that does not answer.
      Path pipe = Files.createDirectory(Path.of(location, "catalogs/0")).resolve("metadata-files");
      assertThat(original.runProcess(new ProcessBuilder("mkfifo", pipe.toString())).exitCode())
          .isZero();
      original.queryRows("INSERT OVERWRITE ice VALUES (2)");
      ClusterDirectory.deleteTree(pipe.getParent());

      restored.runCommand("cluster", "restore", location);
      assertThat(restored.queryRows("TABLE ice")).containsExactly(List.of("1"));
      runOperation(original, BackupRequest.ofBackup(location, 1, false));
      original.queryRows(ORPHAN_REMOVAL);
      assertThat(files).noneMatch(Files::exists);
    }
  }

  @Test
  @ExpectedToFail("The expiry cannot tell which files the backups need, and only logs that")
  void expiryFreesItsFilesOrFailsWhileTheBackupsAreAbsent() throws IOException {
    Path backups = directory.resolve("backups");
    Path lake = directory.resolve("lake");
    try (TestCluster cluster = startCluster("--workers=1", "--allow-path=" + directory)) {
      cluster.queryRows("CREATE TABLE ice (id INT) USING iceberg LOCATION '" + lake + "'");
      runOperation(cluster, BackupRequest.ofBackup(backups.toString(), 0, false));
      cluster.queryRows("INSERT INTO ice VALUES (1)");
      List<Path> files = BackupTest.listBackupFiles(lake.resolve("data"));
      cluster.queryRows("INSERT OVERWRITE ice VALUES (2); INSERT INTO ice VALUES (3)");
      Files.move(backups, directory.resolve("unmounted"));

      if (cluster.tryCommand("sql", EXPIRY).exitCode() == 0) {
        assertThat(files).noneMatch(Files::exists);
      }
    }
  }

  @Test
  void restoredClusterDeletesNoIcebergFileUntilItIsConfirmed() throws IOException {
    String location = directory.resolve("backups").toString();
    Path lake = directory.resolve("lake");
    String[] options = {"--workers=1", "--allow-path=" + directory};
    try (TestCluster restored = startCluster(options)) {
      List<Path> files;
      try (TestCluster original = startCluster(options)) {
        original.queryRows(
            """
            CREATE TABLE ice USING iceberg LOCATION '%s' TBLPROPERTIES (
              'write.metadata.delete-after-commit.enabled' = 'true',
              'write.metadata.previous-versions-max' = '1') AS SELECT 1 AS id"""
                .formatted(lake));
        runOperation(original, BackupRequest.ofBackup(location, 0, false));
        assertThat(restored.tryCommand("cluster", "restore", location).errors())
            .contains("confirm-restore");
        original.queryRows("INSERT INTO ice VALUES (2)");
        files = BackupTest.listBackupFiles(lake);
        for (Path file : files) {
          Files.setLastModifiedTime(file, FileTime.fromMillis(0));
        }

        restored.queryRows("INSERT OVERWRITE ice VALUES (3); INSERT INTO ice VALUES (4)");
        List<TestCluster.CommandResult> cleanups =
            List.of(restored.tryCommand("sql", EXPIRY), restored.tryCommand("sql", ORPHAN_REMOVAL));
        assertThat(original.queryRows("SELECT sum(id) FROM ice")).containsExactly(List.of("3"));
        assertThat(files).allMatch(Files::exists);
        cleanups.forEach(result -> assertRefused(result, "willow cluster confirm-restore"));
      }

      restored.runCommand("cluster", "confirm-restore");
      restored.queryRows(EXPIRY + ";" + ORPHAN_REMOVAL);
      assertThat(files)
          .as("the data file of the restored backup")
          .filteredOn(file -> file.toString().endsWith(".parquet") && Files.exists(file))
          .hasSize(1);

      ClusterDirectory.deleteTree(Path.of(location, "catalogs"));
      restored.queryRows(ORPHAN_REMOVAL);
      assertThat(files)
          .filteredOn(file -> file.toString().endsWith(".parquet"))
          .isNotEmpty()
          .noneMatch(Files::exists);
      assertThat(restored.queryRows("SELECT sum(id) FROM ice")).containsExactly(List.of("7"));
    }
  }

  @Test
  void orphanRemovalSparesTheBackupOfAnEarlierTableWithItsMetadataElsewhere() throws IOException {
    Path lake = directory.resolve("lake");
    try (TestCluster cluster = startCluster("--workers=1", "--allow-path=" + directory)) {
      cluster.queryRows(
          "CREATE TABLE ice USING iceberg LOCATION '%s' TBLPROPERTIES ('write.metadata.path' = '%s') AS SELECT 1 AS id"
              .formatted(lake, directory.resolve("metadata")));
      runOperation(
          cluster, BackupRequest.ofBackup(directory.resolve("backups").toString(), 0, false));
      List<Path> files = BackupTest.listBackupFiles(lake);
      for (Path file : files) {
        Files.setLastModifiedTime(file, FileTime.fromMillis(0));
      }

      cluster.queryRows(
          "DROP TABLE ice; CREATE TABLE ice (id INT) USING iceberg LOCATION '%s'; %s"
              .formatted(lake, ORPHAN_REMOVAL));

      assertThat(files).allMatch(Files::exists);
    }
  }

  @Test
  void resumedJobOfAStandbyClusterKeepsTheFilesThatTheOriginalCommitted() {
    String location = directory.resolve("backups").toString();
    String[] options = {"--workers=1", "--allow-path=" + directory};
    try (TestCluster standby = startCluster(options);
        TestCluster original = startCluster(options)) {
      original.queryRows(
          "CREATE TABLE staging AS SELECT 7 AS id; CREATE TABLE ice (id INT) USING iceberg LOCATION '%s'"
              .formatted(directory.resolve("lake")));
      String runId = RestoreFixture.submitWithoutWorker(original, "INSERT INTO ice TABLE staging");
      original.queryRows("DROP TABLE staging");
      String operationId = startOperation(original, BackupRequest.ofBackup(location, 0, false));
      BackupFaultTest.awaitProgress(original, operationId);
      original.runCommand("cluster", "up");
      awaitSuccess(original, operationId);
      original.awaitRun(runId);

      runOperation(standby, BackupRequest.ofRestore(location, 0, false));
      standby.runCommand("job", "resume", RestoreFixture.awaitHeldJobId(standby, runId));
      standby.awaitRun(runId);

      assertThat(standby.queryRows("TABLE ice")).containsExactly(List.of("7"));
      assertThat(original.queryRows("TABLE ice")).containsExactly(List.of("7"));
    }
  }

  @Test
  void hostFromBeforeTheAdditionOfCoordinatorsDoesNotRunAlone() throws IOException {
    try (TestCluster cluster = startCluster("--workers=1", "--coordinator-heap=256m")) {
      Path first = cluster.getDirectory();
      cluster.queryRows("CREATE TABLE t AS SELECT 1 AS id");
      cluster.runCommand("cluster", "down");
      Path copy = SmallClusters.copyDirectory(cluster, first, directory.resolve("copy"));
      cluster.runCommand("cluster", "up");
      cluster.runCommand("cluster", "add-coordinator", "coordinator-2");
      cluster.runCommand("cluster", "add-coordinator", "coordinator-3");
      cluster.runCommand("cluster", "stop-node", "coordinator-1");
      cluster.queryRows("CREATE TABLE later AS SELECT 2 AS id");
      cluster.runCommand("cluster", "stop-node", "worker-1");

      // The running coordinators keep their lists in memory, as if they were on other hosts.
      byte[] currentList = Files.readAllBytes(first.resolve("coordinators"));
      Files.write(first.resolve("coordinators"), Files.readAllBytes(copy.resolve("coordinators")));
      Path catalog = RestoreFixture.getCatalogDirectory(cluster);
      ClusterDirectory.deleteTree(catalog);
      SmallClusters.copyDirectory(cluster, copy.resolve(first.relativize(catalog)), catalog);
      cluster.runCommand("cluster", "restart-node", "coordinator-1", "--no-wait");
      TestCluster.waitUntil(
          "coordinator-1 has stopped",
          () -> SmallClusters.listNodeProcesses(first, "coordinator-1").isEmpty());
      assertThat(first.resolve("nodes/coordinator-1/output.log"))
          .content()
          .contains("must not run as the only coordinator");

      Files.write(first.resolve("coordinators"), currentList);
      cluster.runCommand("cluster", "up");
      assertThat(cluster.queryRows("SELECT * FROM t, later")).containsExactly(List.of("1", "2"));
    }
  }
}
