package io.willow.tests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.willow.api.JobState;
import io.willow.api.Json;
import io.willow.api.MemoryBudget;
import io.willow.api.MemorySample;
import io.willow.api.QueryRequest;
import io.willow.api.QueueStatus;
import io.willow.api.RunRequest;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Late copies of requests, and incomplete responses, as they appear on the wire. */
class RestRequestTest {
  private final TestCluster cluster = TestCluster.getShared();
  private final String id = "late_" + UUID.randomUUID().toString().replace("-", "");

  @Test
  void lateCopyOfARetryDoesNotReviveACancelledRun() throws IOException {
    String submission = formatCall("POST", "runs", createEndlessRun());
    assertThat(sendRequest(submission)).startsWith("HTTP/1.1 200");
    cluster.getClient().cancelRun(id);
    sendRequest(submission);
    boolean isFinished = cluster.getClient().getRun(id, 0).finished();
    cluster.getClient().cancelRun(id);
    assertThat(isFinished).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"runs/", "jobs/"})
  void lateCopyOfACancellationSparesTheNextAttempt(String path) throws IOException {
    String refused = formatCall("DELETE", path + id, Map.of());
    assertThat(sendRequest(refused)).startsWith("HTTP/1.1 404");
    cluster.getClient().submitRun(createEndlessRun());
    String accepted = formatCall("DELETE", path + id, Map.of());
    assertThat(sendRequest(accepted)).startsWith("HTTP/1.1 200");
    cluster.getClient().submitRun(createEndlessRun());
    sendRequest(refused);
    sendRequest(accepted);
    assertThat(cluster.getClient().getRun(id, 0).finished()).isFalse();
    cluster.getClient().cancelRun(id);
  }

  @Test
  void lateCopyOfAFailedScriptCommitsNothingButANewCallDoes() throws IOException {
    cluster.queryRows("CREATE TABLE " + id + " AS SELECT 1 AS v");
    QueryRequest script =
        new QueryRequest(id, "TABLE %s_archive; TRUNCATE TABLE %<s".formatted(id), Map.of());
    String call = formatCall("POST", "queries", script);
    assertThat(sendRequest(call)).startsWith("HTTP/1.1 404");
    cluster.queryRows("CREATE TABLE " + id + "_archive (v INT)");
    assertThat(sendRequest(call)).startsWith("HTTP/1.1 409");
    assertThat(cluster.queryRows("TABLE " + id)).hasSize(1);
    cluster.getClient().executeQuery(script).close();
    assertThat(cluster.queryRows("TABLE " + id)).isEmpty();
  }

  @Test
  void scriptThatIsCancelledBetweenStatementsDoesNotGoOn() {
    QueryRequest script =
        new QueryRequest(
            id,
            "CREATE TABLE %s AS SELECT 1 AS v; TABLE %<s_archive; TRUNCATE TABLE %<s".formatted(id),
            Map.of());
    assertThatThrownBy(() -> cluster.getClient().executeQuery(script))
        .hasMessageContaining("_archive");
    cluster.getClient().cancelRun(id);
    cluster.queryRows("CREATE TABLE " + id + "_archive (v INT)");
    assertThatThrownBy(() -> cluster.getClient().executeQuery(script))
        .hasMessageContaining("Cancelled");
    assertThat(cluster.queryRows("TABLE " + id)).hasSize(1);
  }

  @Test
  void lateCopyOfAWeightChangesNothing() throws IOException {
    String call = formatCall("PUT", "queues/" + id, new QueueStatus.Weight(5));
    assertThat(sendRequest(call)).startsWith("HTTP/1.1 200");
    cluster.getClient().setQueueWeight(id, new QueueStatus.Weight(1));
    sendRequest(call);
    assertThat(cluster.getClient().listQueues()).extracting(QueueStatus::name).doesNotContain(id);
  }

  @ParameterizedTest
  @ValueSource(strings = {"attachments", "imports", "runs", "queries"})
  void lateCopyOfACreationDoesNotRecreateADroppedTable(String path) throws IOException {
    Path file = cluster.getFilesDirectory().resolve(id + ".json");
    String sql = "CREATE TABLE %s AS SELECT * FROM json.`%s`".formatted(id, file);
    Function<String, Object> createBody =
        requestId ->
            Map.of(
                "id", requestId,
                "name", id,
                "path", file.toString(),
                "sql", sql,
                "jobs", List.of(new RunRequest.JobSource("job", sql)));
    String failed = formatCall("POST", path, createBody.apply(id + "_failed"));
    sendRequest(failed);
    cluster.awaitRun(id + "_failed");
    Files.writeString(file, "{\"v\": 1}");
    String accepted = formatCall("POST", path, createBody.apply(id));
    assertThat(sendRequest(accepted)).startsWith("HTTP/1.1 200");
    cluster.queryRows("DROP TABLE " + id);

    sendRequest(failed);
    assertThat(sendRequest(accepted)).startsWith("HTTP/1.1 200");
    // The drop waits for any queued writer of the table.
    assertThatThrownBy(() -> cluster.queryRows("DROP TABLE " + id))
        .hasMessageContaining("does not exist");
  }

  @Test
  void lateCopyOfAnExportWritesNothing() throws IOException {
    cluster.queryRows("CREATE TABLE " + id + " AS SELECT 1 AS v");
    Path directory = cluster.getFilesDirectory().resolve(id);
    String call =
        formatCall(
            "POST", "exports", Map.of("id", id, "name", id, "directory", directory.toString()));
    assertThat(sendRequest(call)).startsWith("HTTP/1.1 200");
    Files.move(directory, directory.resolveSibling(id + "_moved"));
    sendRequest(call);
    assertThat(directory).doesNotExist();
  }

  @Test
  void resultShowsItsEndOnAConnectionThatCloses() throws IOException {
    String call = formatCall("POST", "queries", new QueryRequest(id, "SELECT 1", Map.of()));
    assertThat(sendRequest(call)).contains("Transfer-Encoding: chunked").endsWith("0\r\n\r\n");
    assertThat(sendRequest(call.replace("HTTP/1.1", "HTTP/1.0")))
        .contains("Content-Length")
        .endsWith("[1]\n");
    call =
        formatCall(
            "POST", "queries", new QueryRequest(id, "SELECT id FROM range(1000000)", Map.of()));
    assertThat(sendRequest(call.replace("HTTP/1.1", "HTTP/1.0"))).contains("needs HTTP/1.1");
  }

  @Test
  void parameterWithoutAValueIsRefused() throws IOException {
    Map<String, Object> query =
        Map.of("id", id, "sql", "SELECT :day", "parameters", Collections.singletonMap("day", null));
    assertThat(sendRequest(formatCall("POST", "queries", query)))
        .startsWith("HTTP/1.1 400")
        .contains("parameters.day");
  }

  @Test
  void idWithAnUnpairedSurrogateIsRefused() throws IOException {
    String call =
        formatCall(
            "POST",
            "queries",
            new QueryRequest("MARKER", "CREATE TABLE " + id + " (v INT)", Map.of()));
    assertThat(sendRequest(call.replace("MARKER", "\\ud800"))).startsWith("HTTP/1.1 400");
  }

  @Test
  void cancellationSparesARunWhoseIdHasASuffix() {
    cluster.getClient().submitRun(createRun(id, "SELECT 1", 0));
    cluster.getClient().submitRun(createRun(id + "#2", TestCluster.ENDLESS_QUERY, 0));
    cluster.getClient().cancelRun(id);
    assertThat(cluster.getClient().getRun(id + "#2", 0).finished()).isFalse();
    cluster.getClient().cancelRun(id + "#2");
  }

  @Test
  void runPastItsDeadlineStartsNoJob() {
    cluster.getClient().submitRun(createRun(id, "CREATE TABLE " + id + " (v INT)", 1));
    assertThat(cluster.awaitRun(id).jobs())
        .allMatch(job -> job.state() == JobState.CANCELLED && job.seconds() == 0);
  }

  @Test
  void tableRequestsResolveTheDefaultDatabase() {
    cluster.queryRows(
        "CREATE TABLE %s AS SELECT 'old' AS v; CREATE TABLE %<s_new AS SELECT 'new' AS v"
            .formatted(id));
    cluster.runCommand(
        "table",
        "import",
        "default." + id,
        cluster.exportTable("default." + id + "_new"),
        "--replace");
    assertThat(cluster.queryRows("TABLE default." + id)).containsExactly(List.of("new"));
    assertThat(cluster.getClient().getTable("spark_catalog.default." + id).name()).isEqualTo(id);
  }

  @Test
  void lateCopiesOfWorkerSettingsChangeNothing() throws IOException {
    try (TestCluster own = TestCluster.start("--workers", "1", "--coordinators", "1")) {
      for (String path : List.of("drain", "forced-drain")) {
        String drain = formatCall(own, "PUT", "workers/worker-1/" + path, Map.of());
        assertThat(sendRequest(own, drain)).startsWith("HTTP/1.1 200");
        own.getClient().setDraining("worker-1", false);
        sendRequest(own, drain);
        assertThat(sendRequest(own, formatCall(own, "GET", "cluster", Map.of())))
            .contains("\"draining\":false");
      }
      String budget =
          formatCall(own, "PUT", "workers/worker-1/memory-budget", new MemoryBudget(40L << 20));
      assertThat(sendRequest(own, budget)).startsWith("HTTP/1.1 200");
      long firstLimitBytes = waitForLimitBytes(own);
      own.getClient().setMemoryBudget("worker-1", new MemoryBudget(80L << 20));
      sendRequest(own, budget);
      assertThat(waitForLimitBytes(own)).isGreaterThan(firstLimitBytes);

      String undrain = formatCall(own, "DELETE", "workers/worker-1/drain", Map.of());
      assertThat(sendRequest(own, undrain)).startsWith("HTTP/1.1 200");
      own.getClient().setDraining("worker-1", true);
      sendRequest(own, undrain);
      // This copy has no call id, and its client gives up while the coordinator is paused.
      long pid = own.listProcesses("coordinator").getFirst().pid();
      try (Socket socket = openSocket(own)) {
        own.sendSignal("STOP", pid);
        socket
            .getOutputStream()
            .write(undrain.replace("X-Willow-Call-Id", "X-Other").getBytes(UTF_8));
        socket.shutdownOutput();
        own.sendSignal("CONT", pid);
        socket.getInputStream().readAllBytes();
      }
      assertThat(sendRequest(own, formatCall(own, "GET", "cluster", Map.of())))
          .contains("\"draining\":true");
    }
  }

  /** Returns the only worker's memory limit once it has received every earlier command. */
  private static long waitForLimitBytes(TestCluster target) {
    // A worker handles commands in order, and sends its heartbeats on the same connection.
    target.queryRows("SELECT count(*) FROM range(10)");
    long endMillis = System.currentTimeMillis();
    Supplier<List<MemorySample>> laterSamples =
        () ->
            target.getClient().getMemoryTimeline("worker-1").stream()
                .filter(sample -> sample.timeMillis() > endMillis)
                .toList();
    TestCluster.waitUntil("there are three later samples", () -> laterSamples.get().size() >= 3);
    return laterSamples.get().getLast().limitBytes();
  }

  private RunRequest createEndlessRun() {
    return createRun(id, "CREATE TABLE " + id + " AS " + TestCluster.ENDLESS_QUERY, 0);
  }

  private static RunRequest createRun(String runId, String sql, long deadlineMillis) {
    return new RunRequest(
        runId,
        List.of(new RunRequest.JobSource("job", sql)),
        0,
        0,
        Map.of(),
        "default",
        deadlineMillis,
        0,
        true);
  }

  private String formatCall(String method, String path, Object body) throws IOException {
    return formatCall(cluster, method, path, body);
  }

  /** Returns an HTTP request with a new call id. */
  private static String formatCall(TestCluster target, String method, String path, Object body)
      throws IOException {
    String json = Json.GSON.toJson(body);
    return String.join(
        "\r\n",
        method + " /api/v1/" + path + " HTTP/1.1",
        "Host: localhost",
        "Connection: close",
        "Authorization: Bearer " + Files.readString(target.getDirectory().resolve("token")).strip(),
        "X-Willow-Call-Id: " + UUID.randomUUID(),
        "Content-Length: " + json.length(),
        "",
        json);
  }

  private String sendRequest(String request) throws IOException {
    return sendRequest(cluster, request);
  }

  private static String sendRequest(TestCluster target, String request) throws IOException {
    try (Socket socket = openSocket(target)) {
      socket.getOutputStream().write(request.getBytes(UTF_8));
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }

  private static Socket openSocket(TestCluster target) throws IOException {
    URI url =
        URI.create(
            Files.readAllLines(target.getDirectory().resolve("coordinator-urls")).getFirst());
    return new Socket(url.getHost(), url.getPort());
  }
}
