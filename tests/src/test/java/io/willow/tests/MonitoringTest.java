package io.willow.tests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import com.sun.net.httpserver.HttpServer;
import io.willow.client.ClusterAddress;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A real Prometheus, and a receiver of lineage events. */
class MonitoringTest {
  private static final Path DEPLOY = TestCluster.HOME.resolve("deploy");

  /** By job name and event type. */
  private static final Map<String, JsonObject> EVENTS = new ConcurrentHashMap<>();

  private static volatile int receiverStatus = 201;
  private static HttpServer receiver;
  @AutoClose static TestCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    receiver = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    receiver.createContext(
        "/lineage",
        exchange -> {
          try (exchange) {
            JsonObject event = parseJson(exchange.getRequestBody());
            int status =
                "Bearer secret".equals(exchange.getRequestHeaders().getFirst("Authorization"))
                    ? receiverStatus
                    : 401;
            if (status == 201) {
              EVENTS.put(
                  event.getAsJsonObject("job").get("name").getAsString()
                      + " "
                      + event.get("eventType").getAsString(),
                  event);
            }
            exchange.sendResponseHeaders(status, -1);
          }
        });
    receiver.start();
    cluster =
        TestCluster.start(
            "--workers=1",
            "--worker-memory=256m",
            "--worker-cores=1",
            "--set=lineage.url=http://127.0.0.1:" + receiver.getAddress().getPort() + "/lineage",
            "--set=lineage.token-file="
                + Files.writeString(directory.resolve("token"), "secret\n"));
  }

  @AfterAll
  static void stopReceiver() {
    receiver.stop(0);
  }

  private static JsonObject parseJson(InputStream input) throws IOException {
    try (input) {
      return JsonParser.parseString(new String(input.readAllBytes(), UTF_8)).getAsJsonObject();
    }
  }

  private static JsonObject awaitEvent(String key) {
    TestCluster.waitUntil("the receiver has " + key, () -> EVENTS.containsKey(key));
    return EVENTS.get(key);
  }

  private static List<String> listDatasets(JsonObject event, String field) {
    return event.getAsJsonArray(field).asList().stream()
        .map(JsonElement::getAsJsonObject)
        .map(
            dataset ->
                dataset.get("namespace").getAsString() + " " + dataset.get("name").getAsString())
        .toList();
  }

  @Test
  void eventsNameTheTablesBehindViewsAndPaths() {
    Path path = cluster.getFilesDirectory().resolve("numbers");
    cluster.queryRows(
        """
        CREATE TABLE base AS SELECT id FROM range(5);
        CREATE VIEW base_view AS TABLE base;
        CREATE FUNCTION twice(x BIGINT) RETURNS BIGINT RETURN 2 * x;
        INSERT OVERWRITE DIRECTORY '%1$s' USING parquet TABLE base;
        CREATE TABLE joined AS SELECT twice(id) AS id FROM base_view JOIN parquet.`%1$s` USING (id)"""
            .formatted(path));
    cluster.runJobs("CREATE TABLE broken AS SELECT raise_error('no rows') || '' AS id FROM base");

    JsonObject event = awaitEvent("joined COMPLETE");
    assertThat(listDatasets(event, "inputs"))
        .containsExactly("file " + path, "willow base", "willow base_view");
    assertThat(listDatasets(event, "outputs")).containsExactly("willow joined");
    assertThat(event.getAsJsonObject("run").get("runId"))
        .isEqualTo(awaitEvent("joined START").getAsJsonObject("run").get("runId"));
    assertThat(listDatasets(awaitEvent(path + " COMPLETE"), "outputs"))
        .containsExactly("file " + path);
    assertThat(awaitEvent("broken FAIL").get("run").toString()).contains("no rows");
    assertThat(cluster.getClient().getJob("joined").outputs()).containsExactly("joined");
  }

  @Test
  void jobThatNeverStartedHasEvents() {
    cluster.runJobs(
        "CREATE TABLE failing AS SELECT raise_error('no rows') || '' AS id",
        "CREATE TABLE skipped AS TABLE failing",
        "CREATE TABLE invalid AS SELEC 1");

    assertThat(listDatasets(awaitEvent("skipped ABORT"), "inputs"))
        .containsExactly("willow failing");
    assertThat(awaitEvent("skipped START").get("eventTime"))
        .isEqualTo(awaitEvent("skipped ABORT").get("eventTime"));
    assertThat(listDatasets(awaitEvent("invalid FAIL"), "outputs"))
        .containsExactly("willow invalid");
  }

  @Test
  void eventsNameTheInputsOfACacheInsteadOfItsTable() {
    cluster.queryRows(
        """
        CREATE TABLE cache_input AS SELECT id FROM range(5);
        CACHE TABLE cached AS SELECT id + 1 AS id FROM cache_input;
        CREATE TABLE cache_reader AS TABLE cached;
        CREATE TABLE unrelated AS SELECT 1 AS id""");

    assertThat(listDatasets(awaitEvent("cache_reader COMPLETE"), "inputs"))
        .containsExactly("willow cache_input");
    assertThat(listDatasets(awaitEvent("unrelated COMPLETE"), "inputs")).isEmpty();
    assertThat(EVENTS.values().toString()).doesNotContain("$cache_");
  }

  @Test
  void eventOutlastsAnOutageOfTheReceiver() {
    receiverStatus = 503;
    cluster.queryRows("CREATE TABLE delayed AS SELECT 1 AS id");
    cluster.queryRows("TABLE delayed");
    assertThat(EVENTS).doesNotContainKey("delayed START");
    receiverStatus = 201;

    assertThat(listDatasets(awaitEvent("delayed COMPLETE"), "outputs"))
        .containsExactly("willow delayed");
  }

  @Test
  void prometheusLoadsTheRulesAndAnswersEveryPanel(@TempDir Path directory) throws Exception {
    String coordinator =
        Files.readAllLines(cluster.getDirectory().resolve(ClusterAddress.URLS_FILE)).getLast();
    Files.writeString(
        directory.resolve("willow-token"), cluster.runCommand("user", "create", "prometheus"));
    Files.copy(DEPLOY.resolve("alerts.yml"), directory.resolve("alerts.yml"));
    Path config =
        Files.writeString(
            directory.resolve("prometheus.yml"),
            Files.readString(DEPLOY.resolve("prometheus.yml"))
                .replace("30s", "5s")
                .replaceFirst(
                    "coordinator.example.com:\\d+", URI.create(coordinator).getAuthority()));
    // An idle queue is listed only if it has a setting.
    cluster.runCommand("queue", "set", "default", "--weight=2");
    String address = "127.0.0.1:" + TestPorts.allocatePort();
    Process prometheus =
        new ProcessBuilder(
                TestCluster.HOME.resolve(".tools/prometheus/bin/prometheus").toString(),
                "--config.file=" + config,
                "--storage.tsdb.path=" + directory.resolve("data"),
                "--web.listen-address=" + address)
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("log").toFile())
            .start();
    try {
      JsonObject dashboard =
          parseJson(Files.newInputStream(DEPLOY.resolve("grafana-dashboard.json")));
      for (JsonElement panel : dashboard.getAsJsonArray("panels")) {
        String query =
            panel
                .getAsJsonObject()
                .getAsJsonArray("targets")
                .get(0)
                .getAsJsonObject()
                .get("expr")
                .getAsString();
        TestCluster.waitUntil(
            query + " has a result",
            () -> {
              assertThat(prometheus.isAlive()).as("Prometheus accepts its configuration").isTrue();
              cluster.queryRows("SELECT sum(id) FROM range(10)");
              return !queryPrometheus(address, query).isEmpty();
            });
      }
      for (String name :
          Pattern.compile("willow_\\w+")
              .matcher(Files.readString(DEPLOY.resolve("alerts.yml")))
              .results()
              .map(match -> match.group())
              .toList()) {
        TestCluster.waitUntil(name + " exists", () -> !queryPrometheus(address, name).isEmpty());
      }
    } finally {
      prometheus.destroyForcibly().waitFor();
    }
  }

  /** Returns no series while Prometheus starts. */
  private static JsonArray queryPrometheus(String address, String query) {
    URI url =
        URI.create("http://" + address + "/api/v1/query?query=" + URLEncoder.encode(query, UTF_8));
    try {
      return parseJson(url.toURL().openStream()).getAsJsonObject("data").getAsJsonArray("result");
    } catch (IOException _) {
      return new JsonArray();
    }
  }
}
