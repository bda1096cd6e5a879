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
import io.willow.tests.iceberg.RestCatalogServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Starts workers' files together with a catalog that did not write them. */
class RestoreTest {
  private static final String REFUSAL = "from another cluster, or from a later state";

  @TempDir Path directory;

  private static void replaceCatalog(TestCluster cluster, Path backup) throws IOException {
    cluster.runCommand("cluster", "down");
    ClusterDirectory.deleteTree(getCatalogDirectory(cluster));
    copyDirectory(cluster, backup, getCatalogDirectory(cluster));
  }

  private static Path getCatalogDirectory(TestCluster cluster) {
    return cluster.getDirectory().resolve("data/coordinator-1");
  }

  private Path createBackup(TestCluster cluster, Path source, String name) {
    cluster.runCommand("cluster", "down");
    Path backup = copyDirectory(cluster, source, directory.resolve(name));
    cluster.runCommand("cluster", "up");
    return backup;
  }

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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoredJobKeepsTheFilesThatItHasCommittedOutside(boolean isVolumeSnapshot)
      throws Exception {
    assertThat(
            queryAfterRenameAndRestore("SELECT sum(id) FROM lake.db.published", isVolumeSnapshot))
        .isEqualTo(EXPECTED_SUM);
  }

  @Test
  void restoredJobDoesNotRecreateARenamedOutsideTable() throws Exception {
    assertThat(queryAfterRenameAndRestore("SHOW TABLES IN lake.db", /* isVolumeSnapshot= */ false))
        .hasSize(1);
  }

  @Test
  @ExpectedToFail("Without --restored, a snapshot of a volume looks like an ordinary restart")
  void jobOfAVolumeSnapshotDoesNotRecreateARenamedOutsideTable() throws Exception {
    assertThat(queryAfterRenameAndRestore("SHOW TABLES IN lake.db", /* isVolumeSnapshot= */ true))
        .hasSize(1);
  }

  private List<List<String>> queryAfterRenameAndRestore(String query, boolean isVolumeSnapshot)
      throws Exception {
    try (RestCatalogServer catalog = new RestCatalogServer();
        TestCluster cluster =
            startCluster("--workers=1", "--set=catalog.lake.uri=" + catalog.getUri())) {
      catalog.setWarehouse(cluster.getFilesDirectory().resolve("warehouse").toString());
      runBeforeAndAfterRestore(
          cluster,
          "CREATE TABLE lake.db.staging AS TABLE t",
          "ALTER TABLE lake.db.staging RENAME TO lake.db.published",
          isVolumeSnapshot);
      return cluster.queryRows(query);
    }
  }

  @Test
  void jobsThatWereQueuedInABackupCommitOutsideOnce() throws Exception {
    try (RestCatalogServer catalog = new RestCatalogServer();
        TestCluster cluster =
            startCluster("--workers=1", "--set=catalog.lake.uri=" + catalog.getUri())) {
      catalog.setWarehouse(cluster.getFilesDirectory().resolve("warehouse").toString());
      cluster.queryRows(
          "CREATE TABLE lake.db.appended (id BIGINT); CREATE TABLE replaced (id BIGINT) USING parquet LOCATION '%s'"
              .formatted(cluster.getFilesDirectory().resolve("replaced")));

      List<JobState> states =
          runBeforeAndAfterRestore(
              cluster,
              "CREATE TABLE copy AS TABLE t; INSERT INTO lake.db.appended VALUES (1); INSERT OVERWRITE replaced VALUES (1)",
              "INSERT OVERWRITE replaced VALUES (2)",
              /* isVolumeSnapshot= */ true);

      assertThat(states).containsOnly(JobState.COMMITTED);
      assertThat(cluster.queryRows("TABLE lake.db.appended")).containsExactly(List.of("1"));
      assertThat(cluster.queryRows("TABLE replaced")).containsExactly(List.of("2"));
    }
  }

  @ParameterizedTest
  @CsvSource({"1, false", "3, false", "3, true"})
  void onlyARestoreFailsUnfinishedJobsFromTheFirstThatUsesOutsideData(
      int coordinatorCount, boolean isVolumeSnapshot) throws IOException {
    try (TestCluster cluster =
        TestCluster.start(
            "--coordinators=" + coordinatorCount,
            "--workers=1",
            "--worker-memory=256m",
            "--worker-cores=1",
            "--aot-cache=off")) {
      Path location = cluster.getFilesDirectory().resolve("appended");
      cluster.queryRows(CREATE_TABLE);
      cluster.queryRows(
          "CREATE TABLE appended (id BIGINT) USING parquet LOCATION '" + location + "'");
      Path input =
          Files.writeString(cluster.getFilesDirectory().resolve("input.json"), "{\"id\": 7}");
      String insert = "INSERT INTO appended SELECT sum(id) FROM t";
      String runId =
          submitWithoutWorker(
              cluster,
              "CREATE TABLE copy AS TABLE t; CREATE TABLE loaded AS SELECT id FROM json.`%s`; %s"
                  .formatted(input, insert),
              "DROP TABLE t");
      Path backup = createBackup(cluster, cluster.getDirectory(), "backup");
      cluster.awaitRun(runId);
      ClusterDirectory.deleteTree(location);

      if (isVolumeSnapshot) {
        deleteIdentityFiles(backup);
        restoreBackup(cluster, backup);
        cluster.runCommand("cluster", "up", "--restored");
      } else {
        restoreBackup(cluster, backup);
        cluster.runCommand("cluster", "up");
      }

      assertThat(awaitJobStates(cluster, runId))
          .containsExactly(JobState.COMMITTED, JobState.FAILED, JobState.FAILED, JobState.FAILED);
      assertThat(cluster.getClient().getRun(runId, 0).jobs().get(2).error())
          .contains("restored backup, and may have committed");
      assertThat(location).doesNotExist();

      String laterRunId = submitWithoutWorker(cluster, insert);
      cluster.runCommand("cluster", "down");
      cluster.runCommand("cluster", "up");
      assertThat(awaitJobStates(cluster, laterRunId)).containsExactly(JobState.COMMITTED);
      assertThat(cluster.queryRows("TABLE appended")).isEqualTo(EXPECTED_SUM);
    }
  }

  @Test
  void movedClusterResumesAJobWhoseInputWasDropped() throws IOException {
    try (TestCluster cluster = startCluster("--workers=1")) {
      cluster.queryRows(
          CREATE_TABLE
              + "; CREATE TABLE archive (id BIGINT) USING parquet LOCATION '%s'"
                  .formatted(cluster.getFilesDirectory().resolve("archive")));
      cluster.queryRows("CREATE TABLE latest AS SELECT CAST(7 AS BIGINT) AS id");
      String runId = submitWithoutWorker(cluster, "INSERT INTO archive TABLE latest");
      String laterRunId =
          cluster.submitJobs(List.of("INSERT OVERWRITE latest SELECT sum(id) FROM t"));
      cluster.queryRows("DROP TABLE t");
      cluster.runCommand("cluster", "down");

      restoreBackup(
          cluster, copyDirectory(cluster, cluster.getDirectory(), directory.resolve("copy")));
      cluster.runCommand("cluster", "up");

      cluster.runCommand("job", "resume", awaitHeldJobId(cluster, runId));
      assertThat(awaitJobStates(cluster, runId)).containsExactly(JobState.COMMITTED);
      assertThat(awaitJobStates(cluster, laterRunId)).containsExactly(JobState.COMMITTED);
      assertThat(cluster.queryRows("TABLE archive")).containsExactly(List.of("7"));
      assertThat(cluster.queryRows("TABLE latest")).isEqualTo(EXPECTED_SUM);
    }
  }

  @Test
  void restoreFailsAnOutsideWriterIfNoWriterHasLostAnInputRow() throws IOException {
    try (TestCluster cluster = startCluster("--workers=1")) {
      cluster.queryRows(
          CREATE_TABLE
              + "; ALTER TABLE t SET TBLPROPERTIES ('willow.history.versions' = '5')"
              + "; INSERT INTO t VALUES (0, 0)"
              + "; CREATE TABLE archive (id BIGINT) USING parquet LOCATION '%s/archive'"
                  .formatted(cluster.getFilesDirectory())
              + "; CREATE TABLE events USING iceberg LOCATION '%s/events' AS SELECT 1 AS id"
                  .formatted(cluster.getFilesDirectory()));
      String runId =
          submitWithoutWorker(
              cluster,
              "INSERT OVERWRITE archive SELECT id FROM t WHERE p = 1 UNION ALL TABLE events",
              SUM_QUERY);
      TestCluster.waitUntil(
          "all jobs run",
          () ->
              cluster.getClient().getRun(runId, 0).jobs().stream()
                  .allMatch(job -> job.state() == JobState.RUNNING));
      cluster.queryRows(
          "ALTER TABLE t DROP PARTITION (p = 0); ALTER TABLE t ADD COLUMN added INT"
              + "; ALTER TABLE events SET TBLPROPERTIES ('note' = 'x')"
              + "; ALTER TABLE events ADD COLUMN added INT");
      cluster.runCommand("cluster", "down");

      cluster.runCommand("cluster", "up", "--restored");

      assertThat(awaitJobStates(cluster, runId)).containsOnly(JobState.FAILED);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "PARTITIONED BY (p), ALTER TABLE source DROP PARTITION (p = 1)",
    "'', ALTER TABLE source DROP COLUMN amount; ALTER TABLE source ADD COLUMN amount BIGINT",
    "USING iceberg LOCATION '%s', ALTER TABLE source DROP COLUMN amount; ALTER TABLE source ADD COLUMN amount BIGINT",
    "USING iceberg LOCATION '%s', TRUNCATE TABLE source",
    "USING iceberg LOCATION '%s', DROP TABLE source"
  })
  void movedClusterResumesAJobWhoseInputLostValues(String clauses, String removal)
      throws IOException {
    try (TestCluster cluster = startCluster("--workers=1")) {
      Path files = cluster.getFilesDirectory();
      cluster.queryRows(
          "CREATE TABLE source %s AS SELECT id, id AS amount, 1 AS p FROM range(4000)"
              .formatted(clauses.replace("%s", files + "/source")));
      cluster.queryRows(
          "CREATE TABLE archive (id BIGINT) USING parquet LOCATION '%s/archive'".formatted(files));
      String runId =
          submitWithoutWorker(cluster, "INSERT INTO archive SELECT amount FROM source WHERE p = 1");
      cluster.queryRows(removal);
      cluster.runCommand("cluster", "down");

      restoreBackup(
          cluster, copyDirectory(cluster, cluster.getDirectory(), directory.resolve("copy")));
      cluster.runCommand("cluster", "up");

      cluster.runCommand("job", "resume", awaitHeldJobId(cluster, runId));
      assertThat(awaitJobStates(cluster, runId)).containsExactly(JobState.COMMITTED);
      assertThat(cluster.queryRows("SELECT sum(id) FROM archive")).isEqualTo(EXPECTED_SUM);
    }
  }

  @Test
  void restoredJobWhoseInputWasDroppedDoesNotRecreateARenamedOutsideTable() throws Exception {
    try (RestCatalogServer catalog = new RestCatalogServer();
        TestCluster cluster =
            startCluster("--workers=1", "--set=catalog.lake.uri=" + catalog.getUri())) {
      catalog.setWarehouse(cluster.getFilesDirectory().resolve("warehouse").toString());
      cluster.queryRows(CREATE_TABLE);
      String runId = submitWithoutWorker(cluster, "CREATE TABLE lake.db.staging AS TABLE t");
      cluster.queryRows("DROP TABLE t");
      Path backup = createBackup(cluster, cluster.getDirectory(), "backup");
      cluster.awaitRun(runId);
      cluster.queryRows("ALTER TABLE lake.db.staging RENAME TO lake.db.published");

      restoreBackup(cluster, backup);
      cluster.runCommand("cluster", "up");
      awaitHeldJobId(cluster, runId);
      cluster.runCommand("cluster", "down");
      cluster.runCommand("cluster", "up");
      cluster.queryRows("CREATE TABLE later AS SELECT 7 AS id");
      cluster.runCommand("job", "cancel", awaitHeldJobId(cluster, runId));

      assertThat(awaitJobStates(cluster, runId)).containsExactly(JobState.CANCELLED);
      assertThat(cluster.queryRows("SHOW TABLES IN lake.db")).hasSize(1);
      assertThat(cluster.queryRows("SELECT sum(id) FROM lake.db.published"))
          .isEqualTo(EXPECTED_SUM);
    }
  }

  private static String awaitHeldJobId(TestCluster cluster, String runId) {
    String jobId = cluster.getClient().getRun(runId, 0).jobs().getFirst().id();
    TestCluster.waitUntil(
        "the job is held",
        () ->
            String.valueOf(cluster.getClient().getJob(jobId).status().waitReason())
                .startsWith("Held"));
    return jobId;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoredJobKeepsTheFilesThatItHasCommittedToAStoredIcebergTable(boolean isCancelled)
      throws IOException {
    try (TestCluster cluster = startCluster("--workers=1")) {
      Path location = cluster.getFilesDirectory().resolve("events");
      cluster.queryRows(
          CREATE_TABLE
              + "; CREATE TABLE events (id BIGINT) USING iceberg LOCATION '%s'"
                  .formatted(location));
      String runId = submitWithoutWorker(cluster, "INSERT INTO events SELECT id FROM range(4000)");
      cluster.runCommand("cluster", "up", "--workers=0");
      Path backup = createBackup(cluster, cluster.getDirectory(), "backup");
      cluster.runCommand("cluster", "up", "--workers=1");
      cluster.awaitRun(runId);
      String metadataLocation =
          cluster.queryRows("SHOW TBLPROPERTIES events").stream()
              .filter(row -> row.getFirst().equals("metadata_location"))
              .findFirst()
              .orElseThrow()
              .getLast();

      restoreBackup(cluster, backup);
      cluster.runCommand("cluster", "up");
      if (isCancelled) {
        cluster.getClient().cancelRun(runId);
        awaitDelayedDeletions(cluster);
      }
      cluster.runCommand("cluster", "up", "--workers=1");
      awaitJobStates(cluster, runId);

      cluster.queryRows(
          "CREATE TABLE original USING iceberg LOCATION '%s'".formatted(metadataLocation));
      assertThat(cluster.queryRows("SELECT sum(id) FROM original")).isEqualTo(EXPECTED_SUM);
      assertThat(cluster.queryRows("SELECT count(*) FROM events"))
          .containsExactly(List.of(isCancelled ? "0" : "4000"));
    }
  }

  @Test
  @ExpectedToFail("A job that is older than its coordinator's process may be from a backup")
  void jobThatIsCancelledAfterAnOrdinaryRestartLeavesNoFilesInAStoredIcebergTable() {
    try (TestCluster cluster = startCluster("--workers=1")) {
      cluster.queryRows(CREATE_TABLE);
      String runId = startEndlessInsert(cluster, "cancelled");
      cluster.runCommand("cluster", "down");
      cluster.runCommand("cluster", "up", "--workers=0");
      cluster.getClient().cancelRun(runId);
      awaitDelayedDeletions(cluster);
      assertThat(listDataFiles(cluster, "cancelled")).isEmpty();
    }
  }

  /** Needs a cluster without workers, in which the timer's job cannot end. */
  private static void awaitDelayedDeletions(TestCluster cluster) {
    String timerRunId = cluster.submitJobs(List.of(SUM_QUERY));
    TestCluster.waitUntil(
        "the deletion of abandoned output, after 10 s, is overdue",
        () -> cluster.getClient().getRun(timerRunId, 200).seconds() > 12);
  }

  /** Returns the run's id once its job has written a file to a new Iceberg table. */
  private static String startEndlessInsert(TestCluster cluster, String table) {
    cluster.queryRows(
        "CREATE TABLE %s (id BIGINT) USING iceberg LOCATION '%s'"
            .formatted(table, cluster.getFilesDirectory().resolve(table)));
    String runId =
        cluster.submitJobs(
            List.of(
                "INSERT INTO "
                    + table
                    + " SELECT id FROM range(1000000000000) WHERE id % 1000 = 0"));
    TestCluster.waitUntil("the job has a file", () -> !listDataFiles(cluster, table).isEmpty());
    return runId;
  }

  private static List<String> listDataFiles(TestCluster cluster, String table) {
    return listFiles(cluster.getFilesDirectory().resolve(table).resolve("data"), "");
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

  /**
   * Takes a backup while {@code script} is unfinished, and restores it after {@code statement}.
   * Returns the final states of the script's jobs.
   */
  private List<JobState> runBeforeAndAfterRestore(
      TestCluster cluster, String script, String statement, boolean isVolumeSnapshot)
      throws IOException {
    cluster.queryRows(CREATE_TABLE);
    String runId = submitWithoutWorker(cluster, script);
    Path backup = createBackup(cluster, cluster.getDirectory(), "backup");
    cluster.awaitRun(runId);
    cluster.queryRows(statement);

    if (isVolumeSnapshot) {
      deleteIdentityFiles(backup);
    }
    restoreBackup(cluster, backup);
    cluster.runCommand("cluster", "up");
    return awaitJobStates(cluster, runId);
  }

  private static String submitWithoutWorker(TestCluster cluster, String... scripts) {
    cluster.runCommand("cluster", "stop-node", "worker-1");
    String runId = cluster.submitJobs(List.of(scripts));
    TestCluster.waitUntil(
        "the first job runs",
        () ->
            cluster.getClient().getRun(runId, 1_000).jobs().getFirst().state() == JobState.RUNNING);
    return runId;
  }

  private static List<JobState> awaitJobStates(TestCluster cluster, String runId) {
    TestCluster.waitUntil(
        "the run ends", () -> cluster.getClient().getRun(runId, 1_000).finished());
    return cluster.getClient().getRun(runId, 0).jobs().stream().map(job -> job.state()).toList();
  }

  private static void restoreBackup(TestCluster cluster, Path backup) throws IOException {
    cluster.runCommand("cluster", "down");
    ClusterDirectory.deleteTree(cluster.getDirectory());
    copyDirectory(cluster, backup, cluster.getDirectory());
  }

  /**
   * The nodes then cannot tell {@code backup} from the original, as with a snapshot of a volume.
   */
  private static void deleteIdentityFiles(Path backup) throws IOException {
    try (Stream<Path> files = Files.walk(backup)) {
      for (Path file : files.filter(path -> path.endsWith("identity")).toList()) {
        Files.delete(file);
      }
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
