package io.willow.tests.recovery;

import static io.willow.tests.recovery.SmallClusters.CREATE_TABLE;
import static io.willow.tests.recovery.SmallClusters.EXPECTED_SUM;
import static io.willow.tests.recovery.SmallClusters.startCluster;
import static org.assertj.core.api.Assertions.assertThat;

import io.willow.tests.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Checks which files of an Iceberg table a job deletes after a restore or a restart. */
class RestoredJobFilesTest extends RestoreFixture {

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoredJobKeepsTheFilesThatItHasCommittedOutside(boolean isVolumeSnapshot)
      throws Exception {
    assertThat(
            queryAfterRenameAndRestore("SELECT sum(id) FROM lake.db.published", isVolumeSnapshot))
        .isEqualTo(EXPECTED_SUM);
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
}
