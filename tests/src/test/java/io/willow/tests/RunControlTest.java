package io.willow.tests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.willow.api.JobState;
import io.willow.api.JobStatus;
import io.willow.api.QueryRequest;
import io.willow.api.RunAnalysis;
import io.willow.api.RunReport;
import io.willow.api.RunRequest;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Idempotency keys, retries, cancellation and time limits. */
class RunControlTest {

  /** Has more tasks than the cluster has slots. */
  private static final String ENDLESS_SCAN = "SELECT max(hash(id)) FROM range(10000000000000)";

  private final TestCluster cluster = TestCluster.getShared();

  @Test
  void anotherScriptUnderTheSameIdHasNoEffect() throws IOException {
    cluster.queryRows("CREATE TABLE repeated_script_rows (id INT)");
    String insert = "INSERT INTO repeated_script_rows VALUES (1);";
    List<String> scripts =
        List.of(insert, insert + insert, "SELECT 1;" + insert, insert + "SELECT 1");
    for (String first : scripts) {
      String id = UUID.randomUUID().toString();
      executeScript(id, first);
      executeScript(id, first);
      for (String second : scripts) {
        if (!second.equals(first)) {
          assertThatThrownBy(() -> executeScript(id, second)).hasMessageContaining("already used");
        }
      }
    }
    assertThat(cluster.queryRows("SELECT count(*) FROM repeated_script_rows"))
        .containsExactly(List.of("5"));
  }

  private void executeScript(String id, String sql) throws IOException {
    cluster.getClient().executeQuery(new QueryRequest(id, sql, Map.of())).close();
  }

  @Test
  void retryRunsOnlyTheJobsThatDidNotCommit(@TempDir Path directory) throws IOException {
    cluster.queryRows("CREATE TABLE retry_log (id INT)");
    Path file = directory.resolve("night.sql");
    String script =
        """
        INSERT INTO retry_log VALUES (%d);
        CREATE TABLE retry_middle AS %s;
        INSERT INTO retry_log VALUES (%1$d);
        """;
    Files.writeString(file, script.formatted(1, "SELECT * FROM retry_absent"));
    Object[] command = {"run", file, "--id", "retried", "--retry-failed"};
    assertThat(cluster.tryCommand(command).exitCode()).isOne();

    Files.writeString(file, script.formatted(2, "SELECT 1 AS id"));
    assertThat(cluster.tryCommand(command).errors())
        .contains("committed a statement for retry_log");

    Files.writeString(file, "\n" + script.formatted(1, "SELECT\n1 AS id"));
    cluster.runCommand(command);
    cluster.runCommand(command);
    assertThat(cluster.queryRows("SELECT id FROM retry_log"))
        .containsExactly(List.of("1"), List.of("1"));
    assertThat(cluster.awaitRun("retried").jobs())
        .extracting(JobStatus::state)
        .containsExactly(JobState.COMMITTED, JobState.COMMITTED, JobState.COMMITTED);
  }

  @Test
  void queryIsCancelledWhenItsClientDisconnects() throws InterruptedException {
    String id = UUID.randomUUID().toString();
    Thread client =
        Thread.ofPlatform()
            .uncaughtExceptionHandler((_, _) -> {})
            .start(
                () ->
                    cluster
                        .getClient()
                        .executeQuery(new QueryRequest(id, TestCluster.ENDLESS_QUERY, Map.of())));
    Supplier<Stream<JobStatus>> jobs =
        () -> cluster.getClient().listJobs(100).stream().filter(job -> job.runId().startsWith(id));
    TestCluster.waitUntil(
        "the query runs", () -> jobs.get().anyMatch(job -> job.startedTaskCount() > 0));
    client.interrupt();
    client.join();
    TestCluster.waitUntil(
        "the query is cancelled",
        () -> jobs.get().allMatch(job -> job.state() == JobState.CANCELLED));
  }

  @Test
  void tableThatIsNamedLikeMetadataDoesNotDependOnItsDatabasesName() {
    cluster.queryRows("CREATE TABLE implied_sales.history AS SELECT 1 AS v");
    assertThat(
            cluster
                .runJobs(
                    "CREATE TABLE implied_cleaned AS SELECT * FROM implied_sales.history",
                    "CREATE TABLE implied_sales AS SELECT * FROM implied_cleaned",
                    "CREATE TABLE implied_snapshots AS SELECT * FROM implied_sales.snapshots")
                .jobs())
        .allSatisfy(job -> assertThat(job.error()).isNull());
  }

  @Test
  void runReportCountsTheTasksOfACancelledJob() {
    String runId = cluster.submitJobs(List.of(TestCluster.ENDLESS_QUERY));
    TestCluster.waitUntil(
        "a task has started",
        () -> cluster.getClient().getRun(runId, 0).jobs().getFirst().startedTaskCount() > 0);
    cluster.getClient().cancelRun(runId);
    TestCluster.waitUntil(
        "the driver has logged its counters",
        () -> cluster.awaitRun(runId).jobs().getFirst().startedTaskCount() > 0);
    JobStatus job = cluster.awaitRun(runId).jobs().getFirst();
    assertThat(cluster.getClient().getJob(job.id()).status()).isEqualTo(job);
  }

  @Test
  void runIdMayContainAnyCharacter() {
    String id = "night/2027-03-01 a+b;c%20/../é?#";
    cluster
        .getClient()
        .submitRun(
            new RunRequest(
                id, List.of(new RunRequest.JobSource("check", "SELECT 1")), 0, 0, Map.of()));
    assertThat(cluster.awaitRun(id).id()).isEqualTo(id);
  }

  @Test
  void jobOfAnotherQueueCommitsBehindAnEndlessBacklog(@TempDir Path directory) throws IOException {
    String backlogId =
        cluster.submitJobs(
            IntStream.range(0, 140)
                .mapToObj(
                    index -> "CREATE TABLE backlog_" + index + " AS " + TestCluster.ENDLESS_QUERY)
                .toList());
    try {
      cluster.runCommand("queue", "set", "finance", "--weight", "2");
      assertThat(cluster.runCommand("queue", "list"))
          .containsPattern("default\\W+1\\W+128\\W+12")
          .containsPattern("finance\\W+2");
      cluster.runCommand(
          "run",
          Files.writeString(
              directory.resolve("report.sql"),
              "CREATE TABLE queue_report AS SELECT id % 7 AS digit, count(*) AS total FROM range(100000) GROUP BY 1"),
          "--queue",
          "finance");
    } finally {
      cluster.getClient().cancelRun(backlogId);
    }
  }

  @Test
  void statementsWaitForTheCapOfTheirQueueUntilItIsRemoved() throws Exception {
    cluster.runCommand("queue", "set", "capped", "--max-cores", "1");
    assertThat(cluster.runCommand("queue", "list")).containsPattern("capped\\W+1\\W+0\\W+0\\W+1");
    Properties properties = new Properties();
    properties.setProperty("queue", "capped");
    try (Connection connection =
            DriverManager.getConnection("jdbc:willow:" + cluster.getDirectory(), properties);
        Statement endless = connection.createStatement();
        ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      // The queue outlasts a change of the session.
      endless.execute("SET spark.sql.ansi.enabled=true");
      var _ = executor.submit(() -> endless.execute(TestCluster.ENDLESS_QUERY));
      String id = UUID.randomUUID().toString();
      try {
        TestCluster.waitUntil("the statement runs in the queue", () -> countCappedJobs() == 1);
        TestCluster.waitUntil("the statement fills the cap", () -> countWorkerTasks() == 1);
        assertThat(cluster.runCommand("sql", "--queue=capped", "SELECT sum(id) FROM range(100)"))
            .contains("4950");

        TestCluster.waitUntil("the short statement has ended", () -> countCappedJobs() == 1);
        var _ =
            executor.submit(
                () ->
                    cluster.tryCommand(
                        "sql", "--id", id, "--queue=capped", TestCluster.ENDLESS_QUERY));
        TestCluster.waitUntil("both statements run in the queue", () -> countCappedJobs() == 2);
        assertThat(cluster.queryRows("SELECT sum(id) FROM range(10)"))
            .containsExactly(List.of("45"));
        TestCluster.waitUntil(
            "the workers have the cap's task, and at most one of a new statement",
            () -> List.of(1L, 2L).contains(countWorkerTasks()));

        cluster.runCommand("queue", "set", "capped", "--max-cores", "0");
        TestCluster.waitUntil("the workers have more tasks", () -> countWorkerTasks() > 2);
      } finally {
        endless.cancel();
        cluster.getClient().cancelRun(id);
      }
    }
  }

  private int countCappedJobs() {
    return cluster.getClient().listQueues().stream()
        .filter(queue -> queue.name().equals("capped"))
        .mapToInt(queue -> queue.runningJobCount())
        .sum();
  }

  private long countWorkerTasks() {
    return cluster.getClient().getClusterStatus().nodes().stream()
        .filter(node -> node.load() != null)
        .mapToLong(node -> node.load().runningTaskCount() + node.load().queuedTaskCount())
        .sum();
  }

  @Test
  void smallQueryEndsBesideAnEarlierEndlessOne() {
    String endlessId =
        cluster.submitUrgentJob("CREATE TABLE endless AS " + TestCluster.ENDLESS_QUERY);
    try {
      TestCluster.waitUntil(
          "every core is busy",
          () ->
              cluster.getClient().getClusterStatus().nodes().stream()
                  .filter(node -> node.id().startsWith("worker"))
                  .allMatch(node -> node.load() != null && node.load().runningTaskCount() >= 2));

      assertThat(cluster.queryRows("SELECT count(DISTINCT id % 7) FROM range(100000)"))
          .containsExactly(List.of("7"));
    } finally {
      cluster.getClient().cancelRun(endlessId);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {TestCluster.ENDLESS_QUERY, ENDLESS_SCAN})
  void ordinaryJobCommitsBesideAnEndlessJobOfAHigherPriority(String endlessQuery) {
    String endlessId = cluster.submitUrgentJob(endlessQuery);
    try {
      TestCluster.waitUntil("every core has a task", () -> countWorkerTasks() >= 6);

      RunReport report = cluster.runJobs("SELECT sum(id) FROM range(1000)");

      assertThat(report.jobs()).allMatch(job -> job.state() == JobState.COMMITTED);
      assertThat(cluster.getClient().getRun(endlessId, 0).finished()).isFalse();
    } finally {
      cluster.getClient().cancelRun(endlessId);
    }
  }

  @Test
  void waitReasonNamesTheCapAndEndsWithTheJob() {
    cluster.runCommand("queue", "set", "narrow", "--max-cores", "1");
    String runId = UUID.randomUUID().toString();
    cluster
        .getClient()
        .submitRun(
            new RunRequest(
                runId,
                IntStream.range(0, 8)
                    .mapToObj(
                        index ->
                            new RunRequest.JobSource(
                                "scan_" + index, ENDLESS_SCAN + " WHERE id <> " + index / 2))
                    .toList(),
                0,
                0,
                Map.of(),
                "narrow",
                0,
                0,
                false,
                Map.of(),
                List.of()));
    Supplier<Stream<String>> stageReasons =
        () ->
            cluster.getClient().getRun(runId, 0).jobs().stream()
                .flatMap(job -> cluster.getClient().getJob(job.id()).stages().stream())
                .flatMap(stage -> stage.waitReasons().keySet().stream());
    try {
      // Each coordinator runs one task, and the second job of a pair copies the first one's stage.
      TestCluster.waitUntil(
          "a job waits for the cap, and every job without a task has a reason",
          () -> {
            List<JobStatus> jobs = cluster.getClient().getRun(runId, 0).jobs();
            return jobs.stream()
                    .allMatch(job -> job.startedTaskCount() > 0 || job.waitReason() != null)
                && jobs.stream()
                    .anyMatch(job -> String.valueOf(job.waitReason()).contains("queue narrow"));
          });
      TestCluster.waitUntil(
          "a stage waits for the cap",
          () -> stageReasons.get().anyMatch(reason -> reason.contains("--max-cores")));
    } finally {
      cluster.getClient().cancelRun(runId);
    }
    TestCluster.waitUntil("no stage waits", () -> stageReasons.get().findAny().isEmpty());
  }

  @Test
  void cancelEndsEveryJobOfARun() {
    String runId =
        cluster.submitJobs(
            List.of(
                "CREATE TABLE cancel_first AS " + TestCluster.ENDLESS_QUERY,
                "CREATE TABLE cancel_second AS SELECT * FROM cancel_first"));
    cluster.runCommand("job", "cancel", "--run", runId);
    assertThat(cluster.getClient().getRun(runId, 0).jobs())
        .extracting(JobStatus::state)
        .containsExactly(JobState.CANCELLED, JobState.CANCELLED);
    assertThat(cluster.tryCommand("job", "cancel", "--run", "absent").errors())
        .contains("Run absent does not exist");
  }

  @ParameterizedTest
  @CsvSource({"--deadline,passed its deadline", "--job-timeout,exceeded its timeout of 0.5 s"})
  void timeLimitCancelsAJob(String option, String expectedError, @TempDir Path directory)
      throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("endless.sql"),
            "CREATE TABLE limited AS " + TestCluster.ENDLESS_QUERY);
    TestCluster.CommandResult result = cluster.tryCommand("run", file, option, "0.5s");
    assertThat(result.exitCode()).isOne();
    assertThat(result.errors()).contains("limited cancelled", expectedError);
  }

  @Test
  void retriedRunKeepsItsStartTime(@TempDir Path directory) throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("night.sql"),
            "CREATE TABLE retried_first AS SELECT 1 AS v; CREATE TABLE retried_last AS TABLE retried_first UNION TABLE retried_input");
    Object[] command = {"run", file, "--id", "retried-start", "--retry-failed"};
    cluster.tryCommand(command);
    RunAnalysis first = cluster.getClient().analyzeRun("retried-start");

    cluster.tryCommand(command);
    cluster.queryRows("CREATE TABLE retried_input (v INT)");
    cluster.runCommand(command);

    RunAnalysis last = cluster.getClient().analyzeRun("retried-start");
    assertThat(last.summary().submittedAtMillis())
        .isEqualTo(first.summary().submittedAtMillis())
        .isLessThan(last.jobs().getLast().submittedAtMillis());
    assertThat(last.summary().seconds()).isGreaterThan(first.summary().seconds());
    assertThat(last.criticalPath()).containsExactly(first.jobs().getFirst(), last.jobs().getLast());
  }

  @Test
  void retryOrdersJobsByTheViewThatItsRunHasRenamed(@TempDir Path directory) throws IOException {
    cluster.queryRows(
        "USE renamed; CREATE TABLE sales AS SELECT 1 AS v; CREATE VIEW next AS TABLE sales");
    Files.writeString(
        directory.resolve("1.sql"),
        "USE renamed; ALTER VIEW next RENAME TO live; CREATE TABLE report AS TABLE live");
    Files.writeString(
        directory.resolve("2.sql"), "USE renamed; INSERT OVERWRITE sales TABLE input");
    Object[] command = {"run", directory, "--id", "renamed-view", "--retry-failed"};
    cluster.tryCommand(command);
    cluster.queryRows("CREATE TABLE renamed.input AS SELECT 2 AS v");
    cluster.runCommand(command);
    assertThat(cluster.queryRows("TABLE renamed.report")).containsExactly(List.of("2"));
  }

  @ParameterizedTest
  @CsvSource({
    "day=1, '', true, SKIPPED",
    "year=1/day=1, '', true, SKIPPED",
    "day=1, '', day = 1, SKIPPED",
    "day=1, '', day = 2, COMMITTED",
    "latest, /l*, true, SKIPPED",
    "part.parquet, '', true, SKIPPED",
    "day=1/part.parquet, '', day = 1, SKIPPED",
    "day=1/part.parquet, '', day = 2, COMMITTED",
    "day=1/plain, '', true, SKIPPED"
  })
  void readerOfALinkedPartitionDependsOnTheWriterOfItsTarget(
      String link, String pattern, String condition, JobState expected) throws IOException {
    assertThat(readLinkAfterFailedWriter(link, "parquet.`%s" + pattern + "` WHERE " + condition))
        .isEqualTo(expected);
  }

  @Test
  void pathReadOfThePreviousDayClosesNoCycle() throws IOException {
    Path root = Files.createTempDirectory(cluster.getFilesDirectory(), "previous_day");
    for (String table : List.of("day_totals", "day_balances")) {
      cluster.queryRows(
          "CREATE TABLE %s USING parquet PARTITIONED BY (day) LOCATION '%s' AS SELECT 1 AS id, DATE '2026-03-01' AS day"
              .formatted(table, root.resolve(table)));
    }
    String runId =
        cluster.submitJobs(
            List.of(
                "INSERT OVERWRITE day_totals PARTITION (day = '2026-03-02') SELECT id FROM parquet.`%s` WHERE day = DATE '2026-03-02' - INTERVAL 1 DAY"
                    .formatted(root.resolve("day_balances")),
                "INSERT OVERWRITE day_balances PARTITION (day = '2026-03-02') SELECT id FROM day_totals WHERE day = '2026-03-02'"));
    assertThat(cluster.awaitRun(runId).jobs()).extracting(JobStatus::error).containsOnlyNulls();
  }

  /** Returns the state of a reader of {@code source}, in which %s is the directory of the link. */
  private JobState readLinkAfterFailedWriter(String linkName, String source) throws IOException {
    Path root = Files.createTempDirectory(cluster.getFilesDirectory(), "linked");
    String table = String.valueOf(root.getFileName());
    Path location = root.resolve("day");
    cluster.queryRows(
        "CREATE TABLE %s USING parquet LOCATION '%s' AS SELECT 1 AS v".formatted(table, location));
    Path published = root.resolve("published");
    Path link = published.resolve(linkName);
    Files.createDirectories(link.getParent());
    try (DirectoryStream<Path> files = Files.newDirectoryStream(location, "*.parquet")) {
      Files.createSymbolicLink(
          link, linkName.endsWith(".parquet") ? files.iterator().next() : location);
    }
    String runId =
        cluster.submitJobs(
            List.of(
                "INSERT OVERWRITE " + table + " TABLE absent_input",
                "CREATE TABLE "
                    + table
                    + "_report AS SELECT * FROM "
                    + source.formatted(published)));
    return cluster.awaitRun(runId).jobs().getLast().state();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          setting       | PARTITIONED BY (p) | dynamic | VALUES ('b', 2)                | SKIPPED
          static        | PARTITIONED BY (p) | static  | VALUES ('b', 2)                | COMMITTED
          constant      | PARTITIONED BY (p) | dynamic | PARTITION (p = 1) VALUES ('b') | COMMITTED
          unpartitioned | ''                 | dynamic | VALUES ('b', 2)                | COMMITTED
          property      | PARTITIONED BY (p) TBLPROPERTIES (partitionOverwriteMode = 'dynamic') | static | VALUES ('b', 2) | SKIPPED
          """)
  void dynamicOverwriteDoesNotMakeUpForACancelledWriter(
      String name, String clauses, String mode, String overwrite, JobState expected) {
    String table = "overwritten_" + name;
    cluster.queryRows("CREATE TABLE " + table + " (v STRING, p INT) " + clauses);
    String rows = clauses.isEmpty() ? " VALUES ('a', 1)" : " PARTITION (p = 1) VALUES ('a')";
    String writerId =
        cluster.submitJobs(List.of(TestCluster.ENDLESS_QUERY + "; INSERT INTO " + table + rows));
    cluster.submitJobs(
        List.of(
            "SET spark.sql.sources.partitionOverwriteMode=%s; INSERT OVERWRITE %s %s"
                .formatted(mode, table, overwrite)));
    String readerId =
        cluster.submitJobs(List.of("CREATE TABLE %s_report AS TABLE %<s".formatted(table)));
    cluster.getClient().cancelRun(writerId);
    assertThat(cluster.awaitRun(readerId).jobs().getFirst().state()).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"INTO, SKIPPED", "OVERWRITE, COMMITTED"})
  void readerOfACancelledWriterRunsOnlyIfTheRowsAreReplacedBeforeIt(
      String mode, JobState expected) {
    String table = "intervening_" + mode;
    cluster.queryRows("CREATE TABLE " + table + " (v STRING)");
    String writerId =
        cluster.submitJobs(
            List.of(TestCluster.ENDLESS_QUERY + "; INSERT INTO " + table + " VALUES ('a')"));
    cluster.submitJobs(List.of("INSERT " + mode + " " + table + " VALUES ('b')"));
    String readerId =
        cluster.submitJobs(List.of("CREATE TABLE %s_report AS TABLE %<s".formatted(table)));
    cluster.getClient().cancelRun(writerId);
    assertThat(cluster.awaitRun(readerId).jobs().getFirst().state()).isEqualTo(expected);
  }

  @Test
  void expiryDoesNotCountAnAutomaticCompaction() {
    cluster.queryRows(
        "CREATE TABLE merged_history (v INT) TBLPROPERTIES ('willow.history.versions' = '5');"
            + "INSERT INTO merged_history VALUES (1);".repeat(32));
    TestCluster.waitUntil(
        "the table is compacted",
        () -> cluster.getClient().getTable("merged_history").fileCount() < 32);
    cluster.queryRows("CALL system.expire_snapshots('merged_history', TIMESTAMP '2999-01-01', 2)");
    assertThat(cluster.queryRows("SELECT min(total_records) FROM merged_history.snapshots"))
        .containsExactly(List.of("31"));
  }
}
