package io.willow.tests;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonObject;
import io.willow.api.ApiException;
import io.willow.api.JobState;
import io.willow.api.JobStatus;
import io.willow.api.Json;
import io.willow.api.QueryRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Starts the clusters that bin/create-release-fixture archived with earlier releases. */
class ReleaseCompatibilityTest {
  static List<Path> listArchives() throws IOException {
    return listFiles(TestCluster.HOME.resolve("tests/src/test/resources/compatibility"));
  }

  @ParameterizedTest
  @MethodSource("listArchives")
  void opensClusterOfEarlierReleaseAndFinishesItsJobs(Path archive) throws IOException {
    try (TestCluster cluster = TestCluster.restore(archive)) {
      Path root = cluster.getDirectory().getParent();
      cluster.awaitRun("log");
      for (Path run : listFiles(root.resolve("runs"))) {
        Path report = root.resolve(run.getFileName() + ".json");
        cluster.tryCommand(
            "run", run, "--id", run.getFileName(), "--param", "label=night", "--report", report);
        assertThat(report).as("report of the repeated run").exists();
      }

      repeatWrites(cluster, "snapshot_events");
      repeatWrites(cluster, "log_events");

      assertRecordedFields(cluster.getClient().listJobs(100), root.resolve("jobs.json"));
      assertRecordedFields(cluster.getClient().listTables(), root.resolve("tables.json"));
      for (Path expected : listFiles(root.resolve("expected"))) {
        String query = "SELECT * FROM " + expected.getFileName();
        assertThat(cluster.runCommand("sql", "--format", "jsonl", query).lines())
            .as(query)
            .containsExactlyInAnyOrderElementsOf(Files.readAllLines(expected));
      }

      cluster.queryRows(
          "SET spark.sql.sources.partitionOverwriteMode=dynamic; INSERT OVERWRITE snapshot_events VALUES (7, 'new', 0), (8, 'new', NULL)");
      assertThat(cluster.queryRows("SELECT id FROM snapshot_events ORDER BY id"))
          .map(List::getFirst)
          .containsExactly("-4", "-3", "-1", "7", "8");

      for (String runId : List.of("snapshot", "log")) {
        assertRetryRunsOnlyUncommittedJobs(cluster, root.resolve("runs").resolve(runId));
      }
    }
  }

  /** Sends the table's append and its last overwrite again, under the ids that they had. */
  private static void repeatWrites(TestCluster cluster, String table) throws IOException {
    List<String> ids =
        cluster.getClient().listJobs(100).reversed().stream()
            .filter(job -> job.name().equals(table))
            .map(JobStatus::runId)
            .toList();
    String append = "INSERT INTO " + table + " VALUES (-1, 'appended', 3), (-2, NULL, NULL)";
    String overwrite =
        "SET spark.sql.sources.partitionOverwriteMode=dynamic; INSERT OVERWRITE "
            + table
            + " VALUES (-4, 'dynamic', 2)";
    cluster.getClient().executeQuery(new QueryRequest(ids.get(1), append, Map.of())).close();
    try {
      cluster.getClient().executeQuery(new QueryRequest(ids.get(3), overwrite, Map.of())).close();
    } catch (ApiException refusal) {
      // Version 0.1 logged another text for a statement that follows a setting.
      assertThat(refusal).hasMessageContaining("already used");
    }
  }

  /** A committed job keeps its id, and would fail if it ran again, because its table exists. */
  private static void assertRetryRunsOnlyUncommittedJobs(TestCluster cluster, Path directory) {
    String runId = directory.getFileName().toString();
    List<JobStatus> earlierJobs = cluster.awaitRun(runId).jobs();
    List<String> committedIds =
        earlierJobs.stream()
            .filter(job -> job.state() == JobState.COMMITTED)
            .map(JobStatus::id)
            .toList();
    assertThat(committedIds).isNotEmpty().hasSizeLessThan(earlierJobs.size());
    for (int attempt = 0; attempt < 2; attempt++) {
      cluster.runCommand(
          "run", directory, "--id", runId, "--param", "label=night", "--retry-failed");
      assertThat(cluster.awaitRun(runId).jobs())
          .hasSameSizeAs(earlierJobs)
          .allMatch(job -> job.state() == JobState.COMMITTED)
          .extracting(JobStatus::id)
          .containsAll(committedIds);
    }
  }

  /** Ignores the fields that were added since, and those that depend on how a job was executed. */
  private static void assertRecordedFields(List<?> actual, Path expectedFile) throws IOException {
    JsonObject[] expected = Json.GSON.fromJson(Files.readString(expectedFile), JsonObject[].class);
    assertThat(actual).hasSameSizeAs(expected);
    for (int index = 0; index < expected.length; index++) {
      List.of(
              "seconds",
              "queued_seconds",
              "cpu_seconds",
              "minimum_seconds",
              "started_task_count",
              "size_bytes",
              "file_count")
          .forEach(expected[index]::remove);
      assertThat(Json.GSON.toJsonTree(actual.get(index)).getAsJsonObject().asMap())
          .containsAllEntriesOf(expected[index].asMap());
    }
  }

  private static List<Path> listFiles(Path directory) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.toList();
    }
  }
}
