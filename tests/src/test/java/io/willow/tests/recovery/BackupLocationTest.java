package io.willow.tests.recovery;

import static io.willow.tests.BackupOperations.runFailingOperation;
import static io.willow.tests.BackupOperations.runOperation;
import static io.willow.tests.recovery.SmallClusters.CREATE_TABLE;
import static io.willow.tests.recovery.SmallClusters.assertRefused;
import static io.willow.tests.recovery.SmallClusters.copyDirectory;
import static io.willow.tests.recovery.SmallClusters.startCluster;
import static org.assertj.core.api.Assertions.assertThat;

import io.willow.api.BackupRequest;
import io.willow.tests.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What else may change the files at a backup's location. */
class BackupLocationTest {
  @TempDir Path directory;

  @Test
  void rolledBackClusterLeavesLaterBackupsUnchanged() throws IOException {
    String location = directory.resolve("backups").toString();
    try (TestCluster cluster = startCluster("--workers=1", "--allow-path=" + directory)) {
      cluster.queryRows("CREATE TABLE t AS SELECT 1 AS id");
      runOperation(cluster, BackupRequest.ofBackup(location, 0, false));
      cluster.runCommand("cluster", "down");
      Path copy = copyDirectory(cluster, cluster.getDirectory(), directory.resolve("copy"));
      cluster.runCommand("cluster", "up");
      cluster.queryRows("INSERT INTO t VALUES (2)");
      runOperation(cluster, BackupRequest.ofBackup(location, 0, false));
      List<Path> files = BackupTest.listBackupFiles(Path.of(location));

      RestoreFixture.restoreBackup(cluster, copy);
      cluster.runCommand("cluster", "up");
      // The copy's job ids pass those of the backup, so only its epoch tells the two apart.
      cluster.queryRows("INSERT INTO t VALUES (3); INSERT INTO t VALUES (4)");
      for (BackupRequest request :
          List.of(
              BackupRequest.ofBackup(location, 1, false), BackupRequest.ofExpiry(location, 1))) {
        assertThat(runFailingOperation(cluster, request))
            .contains("Backup 2 ", "may have commits that this cluster lacks");
      }
      assertThat(BackupTest.listBackupFiles(Path.of(location))).isEqualTo(files);
      runOperation(cluster, BackupRequest.ofBackup(directory.resolve("new").toString(), 1, false));
    }
  }

  @Test
  void copyOfAClusterExpiresNoBackupOfTheOriginalUntilItIsConfirmed() throws IOException {
    String location = directory.resolve("backups").toString();
    String ownLocation = directory.resolve("own").toString();
    try (TestCluster cluster = startCluster("--workers=1", "--allow-path=" + directory)) {
      cluster.queryRows("CREATE TABLE t AS SELECT 1 AS id");
      runOperation(cluster, BackupRequest.ofBackup(location, 0, false));
      cluster.runCommand("cluster", "down");
      Path copy = copyDirectory(cluster, cluster.getDirectory(), directory.resolve("copy"));
      List<Path> files = BackupTest.listBackupFiles(Path.of(location));

      RestoreFixture.restoreBackup(cluster, copy);
      cluster.runCommand("cluster", "up");
      cluster.queryRows("INSERT OVERWRITE t VALUES (2)");
      cluster.runCommand("cluster", "restart-node", "coordinator-1");
      for (BackupRequest request :
          List.of(
              BackupRequest.ofBackup(location, 1, false), BackupRequest.ofExpiry(location, 1))) {
        assertThat(runFailingOperation(cluster, request)).contains("confirm-restore");
      }
      assertThat(BackupTest.listBackupFiles(Path.of(location))).isEqualTo(files);
      runOperation(cluster, BackupRequest.ofBackup(ownLocation, 1, false));

      cluster.runCommand("cluster", "confirm-restore");
      for (String confirmed : List.of(location, ownLocation)) {
        assertThat(
                runOperation(cluster, BackupRequest.ofBackup(confirmed, 1, false))
                    .expiredBackupCount())
            .isOne();
      }
    }
  }

  @Test
  void backupFailsIfItsLocationLooksUnmounted() throws IOException {
    Path location = directory.resolve("backups");
    try (TestCluster cluster = startCluster("--workers=1", "--allow-path=" + directory)) {
      runOperation(cluster, BackupRequest.ofBackup(location.toString(), 0, false));
      Files.move(location, directory.resolve("unmounted"));
      Files.createDirectory(location);

      // More than the cluster lists.
      for (int count = 0; count < 33; count++) {
        assertThat(
                runFailingOperation(cluster, BackupRequest.ofBackup(location.toString(), 0, false)))
            .contains("Mount that file system");
      }
      assertThat(location).isEmptyDirectory();
      Files.createFile(location.resolve("willow-backups"));
      assertThat(cluster.runCommand("cluster", "backup", location)).contains("Backup 1 ");
    }
  }

  @Test
  void backupOfManyFilesFailsAtOnceIfAWorkerDoesNotAllowItsLocation() {
    try (TestCluster cluster = startCluster("--workers=1")) {
      cluster.runCommand("cluster", "up", "--allow-path=" + directory);
      cluster.runCommand("cluster", "restart-node", "coordinator-1");
      // A worker confirms the location even if it has no file to copy.
      assertThat(
              runFailingOperation(cluster, BackupRequest.ofBackup(directory.toString(), 0, false)))
          .contains("worker-1: ", "is outside the allowed paths");
      cluster.queryRows("CREATE TABLE t PARTITIONED BY (p) AS SELECT id, id AS p FROM range(200)");

      assertThat(
              runFailingOperation(cluster, BackupRequest.ofBackup(directory.toString(), 0, false)))
          .contains("worker-1: ", "is outside the allowed paths");
    }
  }

  @Test
  void jobsDeleteNoBackupAboveTheirTarget() throws IOException {
    Path location = directory.resolve("backups");
    try (TestCluster cluster = startCluster("--workers=1", "--allow-path=" + directory)) {
      cluster.queryRows("CREATE TABLE t AS SELECT 1 AS id");
      runOperation(cluster, BackupRequest.ofBackup(location.toString(), 0, false));
      List<Path> files = BackupTest.listBackupFiles(location);
      Path blocks = location.resolve("blocks");
      Path link = Files.createSymbolicLink(directory.resolve("link"), blocks);
      cluster.queryRows(
          "CREATE TABLE plain (id INT) USING parquet LOCATION '%s/0'".formatted(blocks));

      List<String> statements = new ArrayList<>(List.of("INSERT OVERWRITE plain VALUES (2)"));
      for (Path target :
          List.of(blocks, link, location.resolve("manifests"), location.resolve("catalogs/1"))) {
        statements.add("INSERT OVERWRITE DIRECTORY '%s' USING csv SELECT 2".formatted(target));
      }
      for (String statement : statements) {
        assertRefused(cluster.tryCommand("sql", statement), "marks a location of cluster backups");
      }
      cluster.queryRows("CREATE TABLE ice (id INT) USING iceberg LOCATION '%s'".formatted(blocks));
      for (Path file : files) {
        Files.setLastModifiedTime(file, FileTime.fromMillis(0));
      }
      cluster.queryRows("CALL system.remove_orphan_files('ice')");
      assertThat(files).allMatch(Files::exists);

      Path unrelated = Files.createDirectories(directory.resolve("blocks/1"));
      Path replaced = Files.writeString(unrelated.resolve("old.csv"), "1\n");
      cluster.queryRows("INSERT OVERWRITE DIRECTORY '%s' USING csv SELECT 2".formatted(unrelated));
      assertThat(replaced).doesNotExist();
    }
  }

  @Test
  void jobsDeleteNoBackupBeneathTheirTarget() throws IOException {
    Path report = directory.resolve("report");
    Path lake = directory.resolve("lake");
    try (TestCluster cluster = startCluster("--workers=1", "--allow-path=" + directory)) {
      cluster.queryRows(
          CREATE_TABLE
              + "; CREATE TABLE ice USING iceberg LOCATION '%s' AS SELECT 1 AS id".formatted(lake));
      for (Path parent : List.of(report, lake)) {
        runOperation(
            cluster, BackupRequest.ofBackup(parent.resolve("backups").toString(), 0, false));
      }
      List<Path> files = new ArrayList<>(BackupTest.listBackupFiles(report));
      files.addAll(BackupTest.listBackupFiles(lake.resolve("backups")));
      files.add(Files.writeString(report.resolve("old.csv"), "1\n"));
      Path orphan = Files.writeString(lake.resolve("orphan.parquet"), "x");
      for (Path file : BackupTest.listBackupFiles(lake)) {
        Files.setLastModifiedTime(file, FileTime.fromMillis(0));
      }

      cluster.queryRows("CALL system.remove_orphan_files('ice')");
      assertThat(orphan).doesNotExist();
      assertThat(files).allMatch(Files::exists);
      assertRefused(
          cluster.tryCommand(
              "sql", "INSERT OVERWRITE DIRECTORY '%s' USING csv SELECT 2".formatted(report)),
          "marks a location of cluster backups");
      assertThat(files).allMatch(Files::exists);
    }
  }
}
