package io.willow.tests.files;

import static io.willow.tests.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.willow.api.JobState;
import io.willow.api.JobStatus;
import io.willow.api.QueryRequest;
import io.willow.tests.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Readers of a directory table that start after a job which overwrites it. */
class ConcurrentOverwriteTest {
  private static final int OVERWRITE_COUNT = 4;
  private static final int LATER_QUERY_COUNT = 4;

  private final TestCluster cluster = TestCluster.getShared();
  private final String table = "t" + UUID.randomUUID().toString().replace("-", "");
  private final Path root = cluster.getFilesDirectory().resolve(table);
  private final String overwrite =
      "SET spark.sql.sources.partitionOverwriteMode = static; INSERT OVERWRITE %s SELECT id, string(id %% 20) FROM range(100)"
          .formatted(table);

  @BeforeEach
  void createTable() {
    cluster.queryRows(
        "CREATE TABLE %s (id BIGINT, day STRING) USING parquet PARTITIONED BY (day) LOCATION '%s'; %s"
            .formatted(table, root, overwrite));
  }

  /** The client ends each query only after it has started the next one. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void overwriteKeepsTheFilesOfQueriesThatStartDuringItsWait(boolean readsPath) throws IOException {
    String source = readsPath ? "parquet.`" + root + "`" : table;
    Path oldFile;
    try (Stream<Path> files = Files.list(root.resolve("day=0"))) {
      oldFile = files.findFirst().orElseThrow();
    }
    Deque<String> queryIds = new ArrayDeque<>();
    String runId;
    try {
      startEndlessQuery(source, queryIds);
      // An append waits for no query.
      String appendId = cluster.submitUrgentJob("INSERT INTO " + table + " VALUES (0, '1')");
      assertThat(cluster.awaitRun(appendId).jobs().getFirst().state())
          .isEqualTo(JobState.COMMITTED);
      runId =
          cluster.submitUrgentJob(
              "INSERT OVERWRITE " + table + " PARTITION (day = '0') VALUES (0)");
      waitUntil(
          "the overwrite has written its file",
          () ->
              cluster.getClient().listJobs(100).stream()
                  .anyMatch(job -> job.runId().equals(runId) && job.cpuSeconds() > 0));
      for (int index = 0; index < LATER_QUERY_COUNT; index++) {
        startEndlessQuery(source, queryIds);
        assertThat(oldFile).exists();
        cluster.getClient().cancelJob(queryIds.removeFirst());
      }
    } finally {
      queryIds.forEach(cluster.getClient()::cancelJob);
    }
    assertThat(cluster.awaitRun(runId).jobs().getFirst().state()).isEqualTo(JobState.COMMITTED);
    assertThat(oldFile).doesNotExist();
  }

  /** Adds the job's id to {@code queryIds}, and returns once it has listed the table. */
  private void startEndlessQuery(String source, Deque<String> queryIds) {
    QueryRequest request =
        new QueryRequest(
            UUID.randomUUID().toString(),
            TestCluster.ENDLESS_QUERY + " UNION ALL SELECT id FROM " + source,
            Map.of());
    Thread.startVirtualThread(new FutureTask<>(() -> cluster.getClient().executeQuery(request)));
    waitUntil(
        "the query is planned",
        () ->
            queryIds.addAll(
                cluster.getClient().listJobs(100).stream()
                    .filter(
                        job ->
                            job.state() == JobState.RUNNING && job.runId().startsWith(request.id()))
                    .map(JobStatus::id)
                    .filter(id -> !cluster.getClient().getJob(id).stages().isEmpty())
                    .toList()));
  }

  @Test
  void overlappingQueriesAndOverwritesAllSucceed() {
    AtomicBoolean isDone = new AtomicBoolean();
    List<CompletableFuture<Void>> readers =
        Stream.of("SELECT sum(id) FROM " + table, "SELECT sum(id) FROM parquet.`" + root + "`")
            .map(
                sql ->
                    CompletableFuture.runAsync(
                        () -> {
                          do {
                            assertThat(cluster.queryRows(sql)).hasToString("[[4950]]");
                          } while (!isDone.get());
                        },
                        Thread::startVirtualThread))
            .toList();
    try {
      for (int index = 0; index < OVERWRITE_COUNT; index++) {
        cluster.queryRows(overwrite);
      }
    } finally {
      isDone.set(true);
    }
    readers.forEach(CompletableFuture::join);
  }

  /** The unreadable file stands for one that an overwrite of its unlocked partition has deleted. */
  @Test
  @ExpectedToFail(
      "A condition on a USING column does not prune a table that has another type for it")
  void joinUsingAColumnOfTwoTypesReadsOnlyItsLockedPartitions() throws IOException {
    Files.writeString(root.resolve("day=5/deleted.parquet"), "unreadable");
    assertThat(
            cluster.queryRows(
                "SELECT sum(id) FROM (SELECT int(id) AS day FROM range(20)) JOIN %s USING (day) WHERE day < 2"
                    .formatted(table)))
        .hasToString("[[405]]");
  }
}
