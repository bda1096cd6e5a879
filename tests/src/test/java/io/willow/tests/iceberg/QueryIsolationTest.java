package io.willow.tests.iceberg;

import static io.willow.tests.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.willow.api.JobState;
import io.willow.tests.TestCluster;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A query sees no commit without the earlier commits to its other tables. */
class QueryIsolationTest extends IcebergFixture {
  private static final Duration TIMEOUT = Duration.ofMinutes(3);

  enum Storage {
    MANAGED,
    ICEBERG,
    DIRECTORY,
    REST
  }

  /** {@code source} reads a directory by path, which is pinned in the order of the query's text. */
  private record TestTable(String name, String source) {
    String formatInsert() {
      return "INSERT INTO " + name + " VALUES (2)";
    }
  }

  private final AtomicInteger tableCount = new AtomicInteger();
  private CompletableFuture<Boolean> isReleased = new CompletableFuture<>();

  @BeforeEach
  void resetRelease() {
    isReleased = new CompletableFuture<>();
  }

  @AfterEach
  void releasePlanning() {
    server.setLoadListener(() -> {});
    isReleased.complete(true);
  }

  @ParameterizedTest
  @CsvSource({
    "MANAGED, DIRECTORY",
    "ICEBERG, DIRECTORY",
    "REST, DIRECTORY",
    "MANAGED, REST",
    "DIRECTORY, REST",
    "REST, REST"
  })
  void appendWaitsForThePlanningOfAQuery(Storage firstStorage, Storage secondStorage) {
    TestTable first = createTable(firstStorage);
    TestTable second = createTable(secondStorage);
    CompletableFuture<List<List<String>>> counts = startHeldQuery(first, second);

    CompletableFuture<?> script = startSql(first.formatInsert() + ";" + second.formatInsert());
    waitUntil("the script waits or has ended", () -> script.isDone() || isCommitWaiting());
    releasePlanning();

    assertThat(counts).succeedsWithin(TIMEOUT).asString().isIn("[[1, 1]]", "[[2, 1]]", "[[2, 2]]");
    assertThat(script).succeedsWithin(TIMEOUT);
  }

  @Test
  void appendRestartsAQueryWhosePlanningOutlastsTheTimeout() {
    TestTable first = createTable(Storage.MANAGED);
    TestTable second = createTable(Storage.DIRECTORY);
    CompletableFuture<List<List<String>>> counts = startHeldQuery(first, second);
    // Otherwise the restarted query could be planned before the second commit.
    server.setLoadListener(isReleased::join);

    execute(first.formatInsert(), second.formatInsert());
    releasePlanning();

    assertThat(counts).succeedsWithin(TIMEOUT).hasToString("[[2, 2]]");
  }

  @Test
  void appendLeavesAPlannedQueryRunning() {
    TestTable first = createTable(Storage.MANAGED);
    TestTable second = createTable(Storage.DIRECTORY);
    var _ =
        startSql(
            "%s UNION ALL TABLE %s UNION ALL TABLE %s"
                .formatted(TestCluster.ENDLESS_QUERY, first.name, second.name));
    waitUntil(
        "the query is planned",
        () ->
            cluster.getClient().listJobs(1).stream()
                .anyMatch(
                    job ->
                        job.name().equals("query")
                            && job.startedTaskCount() > 0
                            && job.state() == JobState.RUNNING));
    String queryId = cluster.getClient().listJobs(1).getFirst().id();
    try {
      execute(first.formatInsert(), second.formatInsert());
      assertThat(cluster.getClient().getJob(queryId).status().state()).isEqualTo(JobState.RUNNING);
    } finally {
      cluster.getClient().cancelJob(queryId);
    }
  }

  private TestTable createTable(Storage storage) {
    String name = (storage == Storage.REST ? "lake.db.t" : "t") + tableCount.incrementAndGet();
    String location = cluster.getFilesDirectory().resolve(name).toString();
    String clauses =
        switch (storage) {
          case MANAGED, REST -> "";
          case ICEBERG -> "USING iceberg LOCATION '" + location + "'";
          case DIRECTORY -> "USING parquet LOCATION '" + location + "'";
        };
    execute("CREATE TABLE %s %s AS SELECT 1L AS id".formatted(name, clauses));
    return new TestTable(name, storage == Storage.DIRECTORY ? "parquet.`" + location + "`" : name);
  }

  /** Returns once the query's planning has loaded {@code first}, and not yet {@code second}. */
  private CompletableFuture<List<List<String>>> startHeldQuery(TestTable first, TestTable second) {
    TestTable held = createTable(Storage.REST);
    AtomicInteger remainingLoadCount = new AtomicInteger(first.name.startsWith("lake.") ? 2 : 1);
    CompletableFuture<Boolean> release = isReleased;
    server.setLoadListener(
        () -> {
          if (remainingLoadCount.decrementAndGet() == 0) {
            release.join();
          }
        });
    CompletableFuture<List<List<String>>> counts =
        startSql(
            "SELECT a.n, b.n FROM (SELECT count(*) AS n FROM %s) a, %s, (SELECT count(*) AS n FROM %s) b"
                .formatted(first.source, held.name, second.source));
    waitUntil("the planning is held", () -> remainingLoadCount.get() <= 0);
    return counts;
  }

  private CompletableFuture<List<List<String>>> startSql(String sql) {
    return CompletableFuture.supplyAsync(() -> cluster.queryRows(sql), Thread::startVirtualThread);
  }

  private boolean isCommitWaiting() {
    return cluster.getClient().listJobs(1).stream()
        .anyMatch(job -> String.valueOf(job.waitReason()).startsWith("Its commit waits"));
  }
}
