package io.willow.tests.recovery;

import static io.willow.tests.recovery.SmallClusters.CREATE_TABLE;
import static io.willow.tests.recovery.SmallClusters.EXPECTED_SUM;
import static io.willow.tests.recovery.SmallClusters.SUM_QUERY;
import static io.willow.tests.recovery.SmallClusters.copyDirectory;
import static io.willow.tests.recovery.SmallClusters.startCluster;
import static org.assertj.core.api.Assertions.assertThat;

import io.willow.api.JobState;
import io.willow.tests.TestCluster;
import io.willow.tests.iceberg.RestCatalogServer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Restores a backup with a running job that may have the last copy of its input. */
class RestoredInputTest extends RestoreFixture {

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
}
