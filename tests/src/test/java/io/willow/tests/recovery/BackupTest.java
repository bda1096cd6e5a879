package io.willow.tests.recovery;

import static io.willow.tests.BackupOperations.runFailingOperation;
import static io.willow.tests.BackupOperations.runOperation;
import static io.willow.tests.recovery.SmallClusters.CREATE_TABLE;
import static io.willow.tests.recovery.SmallClusters.EXPECTED_SUM;
import static io.willow.tests.recovery.SmallClusters.SUM_QUERY;
import static io.willow.tests.recovery.SmallClusters.assertRefused;
import static io.willow.tests.recovery.SmallClusters.awaitReplication;
import static io.willow.tests.recovery.SmallClusters.listCopies;
import static io.willow.tests.recovery.SmallClusters.listTableFiles;
import static io.willow.tests.recovery.SmallClusters.startCluster;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.willow.api.BackupInfo;
import io.willow.api.BackupOperation;
import io.willow.api.BackupRequest;
import io.willow.api.Json;
import io.willow.api.RunRequest;
import io.willow.client.ClusterAddress;
import io.willow.client.WillowClient;
import io.willow.tests.TestCluster;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Backups and restores without failures of nodes. */
class BackupTest {
  @TempDir Path directory;

  private TestCluster startWithWorkers(int workerCount) {
    return startCluster("--workers=" + workerCount, "--allow-path=" + directory);
  }

  static List<Path> listBackupFiles(Path location) throws IOException {
    try (Stream<Path> files = Files.walk(location)) {
      return files.filter(Files::isRegularFile).sorted().toList();
    }
  }

  private static void flipBit(Path file) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    bytes[bytes.length / 2] ^= 1;
    Files.write(file, bytes);
  }

  @Test
  void restoresAChosenBackupWithItsCatalogAndRunIds() throws IOException {
    Path location = directory.resolve("backups");
    RunRequest night =
        new RunRequest(
            "night",
            List.of(new RunRequest.JobSource("load", "INSERT INTO t VALUES (5, 1)")),
            0,
            0,
            Map.of());
    List<String> queries =
        new ArrayList<>(
            List.of(
                "TABLE sales.total",
                "SELECT sales.twice(4)",
                "SHOW DATABASES",
                "SELECT count(*) FROM t.snapshots"));
    List<List<List<String>>> expectedRows;
    String userToken;
    try (TestCluster cluster = startWithWorkers(3)) {
      cluster.queryRows(
          CREATE_TABLE
              + "; ALTER TABLE t SET TBLPROPERTIES ('willow.history.versions' = '5'); CREATE DATABASE sales; CREATE DATABASE unused;"
              + " CREATE VIEW sales.total AS SELECT sum(id) AS total FROM t; CREATE FUNCTION sales.twice(x INT) RETURNS INT RETURN 2 * x; CREATE TABLE dropped AS SELECT 1 AS id");
      cluster.getClient().createUser("ann");
      userToken = cluster.getClient().createToken("ann").token();
      cluster.queryRows("GRANT SELECT ON TABLE t TO ann");
      assertThat(cluster.runCommand("cluster", "backup", location)).contains("Backup 1 ");
      cluster.queryRows("INSERT OVERWRITE t PARTITION (p = 0) VALUES (1); DROP TABLE dropped");
      cluster.getClient().submitRun(night);
      cluster.awaitRun(night.id());
      queries.add(
          "SELECT sum(id) FROM t VERSION AS OF "
              + cluster
                  .queryRows("SELECT min(snapshot_id) FROM t.snapshots")
                  .getFirst()
                  .getFirst());
      expectedRows = queries.stream().map(cluster::queryRows).toList();
      assertThat(
              runOperation(cluster, BackupRequest.ofBackup(location.toString(), 0, false))
                  .copiedFileCount())
          .isEqualTo(2);
      cluster.queryRows("DROP TABLE t");
      assertThat(cluster.runCommand("cluster", "backup", location, "--keep=2"))
          .contains("1 backups expired, 1 files deleted");
      assertThat(cluster.getClient().getBackupApi().listBackups(location.toString()))
          .extracting(BackupInfo::id)
          .containsExactly(2L, 3L);
      assertRefused(
          cluster.tryCommand("cluster", "restore", location), "a restore never replaces anything");
      assertRefused(
          cluster.tryCommand("cluster", "backup", directory), "needs an empty or a new directory");
      assertRefused(
          cluster.tryCommand("cluster", "backup", directory.resolveSibling("other")),
          "--allow-path");
      String token = Files.readString(cluster.getDirectory().resolve("token")).strip();
      for (Path file : listBackupFiles(location.resolve("catalogs"))) {
        byte[] bytes = Files.readAllBytes(file);
        try (InputStream content =
            new GZIPInputStream(new ByteArrayInputStream(bytes, Integer.BYTES, bytes.length))) {
          assertThat(new String(content.readAllBytes(), UTF_8)).doesNotContain(token, userToken);
        }
      }
    }

    try (TestCluster cluster = startWithWorkers(2)) {
      assertThat(cluster.runCommand("cluster", "list-backups", location).lines()).hasSize(4);
      assertRefused(
          cluster.tryCommand("cluster", "restore", location, "--backup=1"), "no complete backup 1");
      cluster.runCommand("cluster", "restore", location, "--backup=2");
      cluster.getClient().submitRun(night);
      cluster.awaitRun(night.id());
      assertThat(queries.stream().map(cluster::queryRows).toList()).isEqualTo(expectedRows);
      assertThat(
              runFailingOperation(cluster, BackupRequest.ofBackup(location.toString(), 0, false)))
          .contains("another cluster");
      assertThat(runFailingOperation(cluster, BackupRequest.ofExpiry(location.toString(), 1)))
          .contains("another cluster");

      String url =
          Files.readString(cluster.getDirectory().resolve(ClusterAddress.URLS_FILE)).strip();
      WillowClient formerUser =
          new WillowClient(ClusterAddress.resolve(url, userToken), Duration.ofMinutes(2));
      assertThatThrownBy(() -> TestCluster.queryRows(formerUser, SUM_QUERY))
          .as("a token that may have been revoked after the backup")
          .hasMessageContaining("token");
      String newToken = cluster.getClient().createToken("ann").token();
      WillowClient user =
          new WillowClient(ClusterAddress.resolve(url, newToken), Duration.ofMinutes(2));
      assertThat(TestCluster.queryRows(user, SUM_QUERY)).isEqualTo(expectedRows.getFirst());
      assertThatThrownBy(() -> TestCluster.queryRows(user, "DROP TABLE t"))
          .hasMessageContaining("ann");

      cluster.runCommand("cluster", "down");
      cluster.runCommand("cluster", "up");
      assertThat(queries.stream().map(cluster::queryRows).toList()).isEqualTo(expectedRows);
      awaitReplication(cluster);
      List<String> files = listTableFiles(cluster, "t");
      cluster.queryRows("DROP TABLE t");
      TestCluster.waitUntil(
          "the restored files are deleted",
          () -> listCopies(cluster.getDirectory().resolve("data"), "blocks", files).isEmpty());
    }
  }

  @Test
  void successfulBackupRestoresDespiteLongPartitionValuesAndADamagedSharedFile()
      throws IOException {
    Path location = directory.resolve("backups");
    String query = "SELECT sum(id), max(p0), min(p31) FROM t";
    List<List<String>> expectedRows;
    try (TestCluster cluster = startWithWorkers(1)) {
      List<String> columns = IntStream.range(0, 32).mapToObj(index -> "p" + index).toList();
      cluster.queryRows(
          "CREATE TABLE t (id BIGINT) PARTITIONED BY (%s STRING)"
              .formatted(String.join(" STRING, ", columns)));
      // The values have over 8 MB after compression, which exceeds one command.
      String values =
          columns.stream()
              .map(
                  "array_join(transform(sequence(1, 8), k -> sha2(concat(id, '%s-', k), 512)), '')"
                      ::formatted)
              .collect(Collectors.joining(", "));
      for (int start = 0; start < 512; start += 64) {
        cluster.queryRows(
            "INSERT INTO t SELECT id, %s FROM range(%d, %d)".formatted(values, start, start + 64));
      }
      expectedRows = cluster.queryRows(query);
      cluster.runCommand("cluster", "backup", location);
      Path sharedFile = listBackupFiles(location.resolve("blocks")).getFirst();
      flipBit(sharedFile);
      BackupRequest withoutVerify =
          Json.GSON.fromJson(
              Json.GSON.toJson(
                  Map.of("id", "rest", "kind", "backup", "location", location.toString())),
              BackupRequest.class);
      assertThat(runOperation(cluster, withoutVerify).damagedFileCount()).isOne();
      flipBit(sharedFile);
      cluster.runCommand("cluster", "backup", location, "--keep=1");
    }

    try (TestCluster cluster = startWithWorkers(1)) {
      Path zoneFile = cluster.getDirectory().resolve("host-time-zone");
      String originalZone = Files.readString(zoneFile);
      Files.writeString(zoneFile, "Pacific/Chatham");
      cluster.runCommand("cluster", "restart-node", "coordinator-1");
      assertRefused(
          cluster.tryCommand("cluster", "restore", location), "but this one has Pacific/Chatham");
      Files.writeString(zoneFile, originalZone);
      cluster.runCommand("cluster", "restart-node", "coordinator-1");
      cluster.runCommand("cluster", "restore", location);
      assertThat(cluster.queryRows(query)).isEqualTo(expectedRows);
    }
  }

  @Test
  void reportsDamageAndRestoresTheRest() throws IOException {
    Path location = directory.resolve("backups");
    List<Path> files;
    try (TestCluster cluster = startWithWorkers(1)) {
      cluster.queryRows("CREATE TABLE lost AS SELECT 1 AS id;" + CREATE_TABLE);
      runOperation(cluster, BackupRequest.ofBackup(location.toString(), 0, false));
      files = listBackupFiles(location.resolve("blocks"));
      flipBit(files.getLast());
      Files.delete(files.getFirst());
      BackupOperation.Progress repair =
          runOperation(cluster, BackupRequest.ofBackup(location.toString(), 0, true));
      assertThat(repair.copiedFileCount()).isEqualTo(2);
      assertThat(repair.damagedFileCount()).isOne();
      flipBit(location.resolve("catalogs/2/records-0"));
      assertThat(runFailingOperation(cluster, BackupRequest.ofExpiry(location.toString(), 1)))
          .contains("No backup has expired", "records-0 is damaged");
    }
    byte[] intactBytes = Files.readAllBytes(files.getLast());
    flipBit(files.getLast());
    Files.delete(files.getFirst());

    try (TestCluster cluster = startWithWorkers(2)) {
      assertThat(
              runFailingOperation(cluster, BackupRequest.ofRestore(location.toString(), 0, false)))
          .contains("records-0 is damaged");
      assertThat(
              runFailingOperation(cluster, BackupRequest.ofRestore(location.toString(), 1, false)))
          .contains(files.getFirst() + " is missing", files.getLast() + " fails its checksum");
      assertRefused(cluster.tryCommand("sql", SUM_QUERY), "until its restore is complete");
      assertThat(
              runFailingOperation(cluster, BackupRequest.ofRestore(location.toString(), 2, false)))
          .contains("has begun to restore backup 1");
      Files.write(files.getLast(), intactBytes);
      assertRefused(
          cluster.tryCommand("cluster", "restore", location, "--skip-damaged-files"),
          "has begun to restore backup 1, but the newest is 2");
      assertThat(
              cluster.runCommand(
                  "cluster", "restore", location, "--backup=1", "--skip-damaged-files"))
          .contains("1 missing or damaged");
      assertThat(cluster.queryRows(SUM_QUERY)).isEqualTo(EXPECTED_SUM);
      String otherLocation = directory.resolve("other").toString();
      assertThat(runFailingOperation(cluster, BackupRequest.ofBackup(otherLocation, 0, false)))
          .contains("the table lost");
      cluster.queryRows("INSERT OVERWRITE lost VALUES (2)");
      runOperation(cluster, BackupRequest.ofBackup(otherLocation, 0, false));
    }
  }
}
