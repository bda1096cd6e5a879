package io.willow.tests.recovery;

import static io.willow.tests.recovery.SmallClusters.CREATE_TABLE;
import static io.willow.tests.recovery.SmallClusters.SUM_QUERY;
import static io.willow.tests.recovery.SmallClusters.copyDirectory;
import static io.willow.tests.recovery.SmallClusters.listFiles;
import static io.willow.tests.recovery.SmallClusters.startCluster;

import io.willow.api.JobState;
import io.willow.cli.launcher.ClusterDirectory;
import io.willow.tests.TestCluster;
import io.willow.tests.iceberg.RestCatalogServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;

/** Creates and restores the backups of the restore tests. */
abstract class RestoreFixture {
  @TempDir Path directory;

  static void replaceCatalog(TestCluster cluster, Path backup) throws IOException {
    cluster.runCommand("cluster", "down");
    ClusterDirectory.deleteTree(getCatalogDirectory(cluster));
    copyDirectory(cluster, backup, getCatalogDirectory(cluster));
  }

  static Path getCatalogDirectory(TestCluster cluster) {
    return cluster.getDirectory().resolve("data/coordinator-1");
  }

  Path createBackup(TestCluster cluster, Path source, String name) {
    cluster.runCommand("cluster", "down");
    Path backup = copyDirectory(cluster, source, directory.resolve(name));
    cluster.runCommand("cluster", "up");
    return backup;
  }

  List<List<String>> queryAfterRenameAndRestore(String query, boolean isVolumeSnapshot)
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

  static String awaitHeldJobId(TestCluster cluster, String runId) {
    String jobId = cluster.getClient().getRun(runId, 0).jobs().getFirst().id();
    TestCluster.waitUntil(
        "the job is held",
        () ->
            String.valueOf(cluster.getClient().getJob(jobId).status().waitReason())
                .startsWith("Held"));
    return jobId;
  }

  /** Needs a cluster without workers, in which the timer's job cannot end. */
  static void awaitDelayedDeletions(TestCluster cluster) {
    String timerRunId = cluster.submitJobs(List.of(SUM_QUERY));
    TestCluster.waitUntil(
        "the deletion of abandoned output, after 10 s, is overdue",
        () -> cluster.getClient().getRun(timerRunId, 200).seconds() > 12);
  }

  /** Returns the run's id once its job has written a file to a new Iceberg table. */
  static String startEndlessInsert(TestCluster cluster, String table) {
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

  static List<String> listDataFiles(TestCluster cluster, String table) {
    return listFiles(cluster.getFilesDirectory().resolve(table).resolve("data"), "");
  }

  /**
   * Takes a backup while {@code script} is unfinished, and restores it after {@code statement}.
   * Returns the final states of the script's jobs.
   */
  List<JobState> runBeforeAndAfterRestore(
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

  static String submitWithoutWorker(TestCluster cluster, String... scripts) {
    cluster.runCommand("cluster", "stop-node", "worker-1");
    String runId = cluster.submitJobs(List.of(scripts));
    TestCluster.waitUntil(
        "the first job runs",
        () ->
            cluster.getClient().getRun(runId, 1_000).jobs().getFirst().state() == JobState.RUNNING);
    return runId;
  }

  static List<JobState> awaitJobStates(TestCluster cluster, String runId) {
    TestCluster.waitUntil(
        "the run ends", () -> cluster.getClient().getRun(runId, 1_000).finished());
    return cluster.getClient().getRun(runId, 0).jobs().stream().map(job -> job.state()).toList();
  }

  static void restoreBackup(TestCluster cluster, Path backup) throws IOException {
    cluster.runCommand("cluster", "down");
    ClusterDirectory.deleteTree(cluster.getDirectory());
    copyDirectory(cluster, backup, cluster.getDirectory());
  }

  /**
   * The nodes then cannot tell {@code backup} from the original, as with a snapshot of a volume.
   */
  static void deleteIdentityFiles(Path backup) throws IOException {
    try (Stream<Path> files = Files.walk(backup)) {
      for (Path file : files.filter(path -> path.endsWith("identity")).toList()) {
        Files.delete(file);
      }
    }
  }
}
