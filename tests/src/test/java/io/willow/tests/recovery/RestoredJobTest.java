package io.willow.tests.recovery;

import static io.willow.tests.recovery.SmallClusters.CREATE_TABLE;
import static io.willow.tests.recovery.SmallClusters.EXPECTED_SUM;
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
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Restores a backup whose unfinished jobs may have committed to external tables since. */
class RestoredJobTest extends RestoreFixture {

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
}
