package io.willow.tests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.willow.api.JobState;
import io.willow.api.Json;
import io.willow.api.RunRequest;
import io.willow.client.ClusterAddress;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Large submissions and plans end in a commit or a refusal, on a coordinator with a small heap. */
class CoordinatorLimitsTest {
  /** Its jobs have 15 million characters. */
  private static final String LARGE_SCRIPT =
      "CREATE TEMPORARY VIEW v AS SELECT '"
          + "x".repeat(100_000)
          + "';"
          + "INSERT INTO endless SELECT 1;".repeat(150);

  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() {
    cluster =
        TestCluster.start(
            "--workers=1",
            "--coordinators=1",
            "--worker-memory=2g",
            "--worker-cores=2",
            "--coordinator-heap=512m");
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void textOfQueuedJobsIsLimited() {
    List<String> runIds = new ArrayList<>();
    try {
      runIds.add(
          cluster.submitJobs(List.of("CREATE TABLE endless AS " + TestCluster.ENDLESS_QUERY)));
      runIds.add(cluster.submitJobs(List.of(LARGE_SCRIPT, LARGE_SCRIPT)));

      assertThatThrownBy(() -> runIds.add(cluster.submitJobs(List.of(LARGE_SCRIPT))))
          .hasMessageContaining("more characters would exceed the limit");
      assertThat(cluster.queryRows("SELECT 1")).containsExactly(List.of("1"));
    } finally {
      runIds.reversed().forEach(cluster.getClient()::cancelRun);
    }
  }

  @Test
  void locksOfQueuedJobsAreLimited() throws Exception {
    String view =
        IntStream.range(0, 1_000)
            .mapToObj(" UNION ALL SELECT * FROM day_%d"::formatted)
            .collect(joining("", "CREATE VIEW days AS SELECT * FROM locked", ""));
    // The limit of this heap is about two million locks.
    List<String> readers =
        IntStream.range(0, 2_400)
            .mapToObj("CREATE TABLE reader_%d AS SELECT * FROM days"::formatted)
            .toList();
    Deque<String> runIds = new ConcurrentLinkedDeque<>();
    runIds.add(
        cluster.submitJobs(List.of("CREATE TABLE locked AS " + TestCluster.ENDLESS_QUERY, view)));
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      assertThatThrownBy(() -> runIds.add(cluster.submitJobs(readers)))
          .hasMessageContaining("The locks of the run's jobs take more than");

      var submissions =
          executor.invokeAll(
              Collections.<Callable<Boolean>>nCopies(
                  4, () -> runIds.add(cluster.submitJobs(readers.subList(0, 1_200)))));

      assertThat(submissions)
          .filteredOn(submission -> submission.state() == Future.State.FAILED)
          .hasSize(3)
          .allSatisfy(
              refused ->
                  assertThat(refused.exceptionNow())
                      .hasMessageContaining("more bytes of locks would exceed the limit"));
      assertThat(cluster.runJobs("DROP TABLE IF EXISTS unrelated").jobs().getFirst().state())
          .isEqualTo(JobState.COMMITTED);
      String cancelledRunId = runIds.removeLast();
      cluster.getClient().cancelRun(cancelledRunId);
      cluster.awaitRun(cancelledRunId);
      runIds.add(cluster.submitJobs(readers.subList(0, 1_200)));
    } finally {
      runIds.reversed().forEach(cluster.getClient()::cancelRun);
    }
  }

  @Test
  void fullCatalogRefusesANewTableButNotADroppedOne() {
    // A quarter of this heap holds 32 such tables.
    String statement =
        "CREATE TABLE %s (id INT) TBLPROPERTIES ('note' = '" + "x".repeat(1 << 20) + "')";
    try (TestCluster full =
        TestCluster.start("--workers=1", "--coordinators=1", "--coordinator-heap=128m")) {
      int tableCount = 0;
      var job = full.runJobs(statement.formatted("t_0")).jobs().getFirst();
      while (job.state() == JobState.COMMITTED && ++tableCount < 36) {
        job = full.runJobs(statement.formatted("t_" + tableCount)).jobs().getFirst();
      }
      assertThat(job.state()).as(job.error()).isEqualTo(JobState.REFUSED);
      assertThat(job.error()).contains("a quarter of --coordinator-heap");
      assertThat(tableCount).isBetween(27, 32);

      // Another table takes the heap that the drop frees.
      for (String sql :
          List.of("DROP TABLE t_0", statement.formatted("other"), statement.formatted("t_0"))) {
        job = full.runJobs(sql).jobs().getFirst();
        assertThat(job.state()).as(job.error()).isEqualTo(JobState.COMMITTED);
      }
    }
  }

  @Test
  void concurrentSubmissionsOfShortScriptsWithLongJobsKeepTheLimit() throws Exception {
    // Each script has 55,000 characters, and its jobs 9 million.
    String script =
        "CREATE TEMPORARY VIEW v AS SELECT '"
            + "x".repeat(50_000)
            + "';"
            + "INSERT INTO blocked SELECT 1;".repeat(180);
    Deque<String> runIds = new ConcurrentLinkedDeque<>();
    runIds.add(cluster.submitJobs(List.of("CREATE TABLE blocked AS " + TestCluster.ENDLESS_QUERY)));
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      executor.invokeAll(
          Collections.<Callable<Boolean>>nCopies(
              6, () -> runIds.add(cluster.submitJobs(List.of(script)))));

      assertThat(runIds)
          .as("the blocker, and the runs that fit 33 million characters")
          .hasSizeBetween(2, 4);
    } finally {
      runIds.reversed().forEach(cluster.getClient()::cancelRun);
    }
  }

  @Test
  void concurrentQueriesHoldTheTextOfOneStatementEach() throws Exception {
    String script = LARGE_SCRIPT.replace("endless", "missing");
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      assertThat(
              executor.invokeAll(
                  Collections.<Callable<Object>>nCopies(96, () -> cluster.queryRows(script))))
          .allSatisfy(query -> assertThat(query.exceptionNow()).hasMessageContaining("missing"));
    }
  }

  @Test
  void concurrentMultiInsertsKeepTheLimit() throws Exception {
    // The statement has 55,000 characters, and its jobs 9 million.
    String statement =
        "FROM (SELECT '" + "x".repeat(50_000) + "')" + " INSERT INTO branches SELECT 1".repeat(180);
    Deque<String> runIds = new ConcurrentLinkedDeque<>();
    runIds.add(
        cluster.submitJobs(List.of("CREATE TABLE branches AS " + TestCluster.ENDLESS_QUERY)));
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      executor.invokeAll(
          Collections.<Callable<Boolean>>nCopies(
              60, () -> runIds.add(cluster.submitJobs(List.of(statement)))));

      assertThat(runIds).hasSizeBetween(2, 4);
    } finally {
      runIds.reversed().forEach(cluster.getClient()::cancelRun);
    }
  }

  @Test
  void concurrentLargeRequestsTakeTurns() throws Exception {
    HttpRequest request =
        createChunkedQuery("large-body", "SELECT '€" + "x".repeat(24 << 20) + "'");
    try (HttpClient client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
        ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      assertThat(
              executor.invokeAll(
                  Collections.<Callable<Integer>>nCopies(
                      16,
                      () ->
                          client
                              .send(request, HttpResponse.BodyHandlers.discarding())
                              .statusCode())))
          .allSatisfy(status -> assertThat(status.resultNow()).isIn(400, 503));
    }
    assertThat(cluster.queryRows("SELECT length('" + "x".repeat(100_000) + "')"))
        .containsExactly(List.of("100000"));
  }

  @Test
  void chunkedRequestRunsBesideAnUnfinishedLargeOne() throws Exception {
    int largeBodyBytes = 28 << 20;
    HttpRequest request =
        createChunkedQuery("chunked-body", "SELECT length('" + "x".repeat(100_000) + "')");
    try (HttpClient client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
        Socket upload = new Socket(request.uri().getHost(), request.uri().getPort())) {
      String headers =
          "POST /api/v1/queries HTTP/1.1\r\nHost: localhost\r\nAuthorization: %s\r\nContent-Length: %d\r\n\r\n"
              .formatted(
                  request.headers().firstValue("Authorization").orElseThrow(), largeBodyBytes);
      upload.getOutputStream().write(headers.getBytes(UTF_8));
      // This exceeds the socket's buffers, so it returns only after the body has been reserved.
      upload.getOutputStream().write(new byte[largeBodyBytes - 1]);

      HttpResponse<String> response = client.send(request, HttpResponse.BodyHandlers.ofString());

      assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
      assertThat(response.body()).contains("100000");
    }
  }

  private static HttpRequest createChunkedQuery(String id, String script) throws IOException {
    byte[] body = Json.GSON.toJson(Map.of("id", id, "sql", script)).getBytes(UTF_8);
    Path directory = cluster.getDirectory();
    String url = Files.readAllLines(directory.resolve(ClusterAddress.URLS_FILE)).getFirst();
    return HttpRequest.newBuilder(URI.create(url + "/api/v1/queries"))
        .header(
            "Authorization",
            "Bearer " + Files.readString(directory.resolve(ClusterAddress.TOKEN_FILE)).strip())
        .POST(HttpRequest.BodyPublishers.ofInputStream(() -> new ByteArrayInputStream(body)))
        .build();
  }

  @Test
  void longNameOfAJobIsRefused() {
    RunRequest request =
        new RunRequest(
            "long-name",
            List.of(new RunRequest.JobSource("q".repeat(1_025), "SELECT 1")),
            0,
            0,
            Map.of());

    assertThatThrownBy(() -> cluster.getClient().submitRun(request))
        .hasMessageContaining("has 1,025 characters, but the limit is 1,024");
  }

  @Test
  void runWhoseJobsExceedTheHeapIsRefused() {
    assertThatThrownBy(() -> cluster.submitJobs(Collections.nCopies(100, LARGE_SCRIPT)))
        .hasMessageContaining("The jobs of the run have more than");
  }

  @Test
  void stageOfManyWindowsCommits() {
    String ranks =
        IntStream.range(0, 140)
            .mapToObj(
                "rank() OVER (PARTITION BY id %% 7 ORDER BY hash(id, %1$d)) AS r%1$d"::formatted)
            .collect(joining(", "));
    var job =
        cluster
            .runJobs("CREATE TABLE ranks AS SELECT " + ranks + " FROM range(100)")
            .jobs()
            .getFirst();

    assertThat(job.state()).as(job.error()).isIn(JobState.COMMITTED, JobState.REFUSED);
  }

  @Test
  void longChainOfUnionsCommitsOrNamesALimit() {
    String query =
        IntStream.range(0, 365).mapToObj("SELECT %d AS id"::formatted).collect(joining(" UNION "));
    var job = cluster.runJobs("CREATE TABLE unions AS " + query).jobs().getFirst();

    assertThat(String.valueOf(job.error())).doesNotContain("Internal error");
  }

  @Test
  void cancelledJobsFreeTheirPlannerThreads() {
    String statement =
        "CREATE TEMPORARY FUNCTION clean(x STRING) RETURNS STRING RETURN"
            + " CASE WHEN x IS NULL OR x = '' OR x = '-' THEN NULL WHEN x LIKE ' _' THEN trim(x) ELSE x END;"
            + " CREATE TABLE t%d AS SELECT "
            + "clean(".repeat(16)
            + "string(id)"
            + ")".repeat(16)
            + " AS v FROM range(1)";
    try (TestCluster blocked = TestCluster.start("--workers=1", "--coordinators=1")) {
      String runId =
          blocked.submitJobs(IntStream.range(0, 8).mapToObj(statement::formatted).toList());
      TestCluster.waitUntil(
          "the jobs are admitted",
          () ->
              blocked.getClient().getRun(runId, 0).jobs().stream()
                  .noneMatch(job -> job.state() == JobState.QUEUED));
      blocked.getClient().cancelRun(runId);
      String laterRunId = blocked.submitJobs(List.of("CREATE TABLE later AS SELECT 1 AS id"));

      assertThat(blocked.awaitRun(laterRunId).jobs().getFirst().state())
          .isEqualTo(JobState.COMMITTED);
    }
  }
}
