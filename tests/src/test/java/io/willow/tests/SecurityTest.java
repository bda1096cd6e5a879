package io.willow.tests;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.willow.api.ApiException;
import io.willow.api.ExportRequest;
import io.willow.api.NodeStatus;
import io.willow.client.ClusterAddress;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Checks the guards of a cluster that the test starts. After each case every node must be up. */
class SecurityTest {
  private final TestCluster cluster = TestCluster.getShared();
  private final List<NodeStatus> nodes = cluster.getClient().getClusterStatus().nodes();

  @AfterEach
  void checkThatNoNodeWentDown() {
    assertThat(cluster.queryRows("SELECT 1")).containsExactly(List.of("1"));
    assertThat(cluster.runCommand("cluster", "status", "--json")).doesNotContain("\"down\"");
  }

  @Test
  void httpRefusesAMissingOrWrongToken() throws IOException {
    for (String url : readUrls()) {
      for (String path : List.of("/", "/app.js", "/metrics", "/health/live", "/api/v1/jobs")) {
        assertThat(sendRequest(url + path, null, null)).isEqualTo(401);
        assertThat(sendRequest(url + path, "Bearer wrong", null)).isEqualTo(401);
        assertThat(sendRequest(url + path, "Bearer " + readToken(), null)).isEqualTo(200);
      }
    }
  }

  @Test
  void browserCredentialsCannotChangeState() throws IOException {
    String header =
        "Basic " + Base64.getEncoder().encodeToString(("user:" + readToken()).getBytes(UTF_8));
    assertThat(sendRequest(readUrls().getFirst() + "/api/v1/tables", header, null)).isEqualTo(200);
    assertThat(sendRequest(readUrls().getFirst() + "/api/v1/queries", header, "{}")).isEqualTo(401);
  }

  @Test
  void malformedAndOversizedRequestsAreRefused() throws IOException {
    String url = readUrls().getFirst() + "/api/v1/runs";
    for (String body : List.of("", "{", "[]", "{}", "{\"id\": \"a\", \"jobs\": [{}]}")) {
      assertThat(sendRequest(url, "Bearer " + readToken(), body)).as(body).isEqualTo(400);
    }
    assertThat(sendRequest(url, "Bearer " + readToken(), " ".repeat((64 << 20) + 1)))
        .isEqualTo(413);
  }

  @Test
  void pathsOutsideTheAllowedOnesAreRefused(@TempDir Path outside) throws Exception {
    try (DuckDbOracle oracle = new DuckDbOracle(cluster)) {
      Files.copy(
          oracle.createTable("security_source", "SELECT 1 AS n"),
          outside.resolve("private.parquet"));
    }
    cluster.queryRows("CREATE TABLE security_stored AS SELECT * FROM security_source");
    Path allowed = cluster.getFilesDirectory();
    for (Path path :
        List.of(
            outside,
            allowed.resolve(allowed.relativize(outside)),
            Files.createSymbolicLink(allowed.resolve("security-link"), outside))) {
      assertThatThrownBy(() -> cluster.attachTable("security_outside", path))
          .hasMessageContaining("allow");
      assertThatThrownBy(
              () ->
                  cluster
                      .getClient()
                      .exportTable(
                          new ExportRequest("security_stored", path.resolve("export").toString())))
          .hasMessageContaining("allow");
    }
    Path linkDirectory = Files.createDirectory(allowed.resolve("security-file-links"));
    Files.createSymbolicLink(
        linkDirectory.resolve("part.parquet"), outside.resolve("private.parquet"));
    assertThatThrownBy(() -> cluster.attachTable("security_outside", linkDirectory))
        .hasMessageContaining("allow");
    assertThat(outside.resolve("export")).doesNotExist();
  }

  @Test
  void clusterFilesAreOutOfReachUnderAnAllowedAncestor(@TempDir Path disk) throws IOException {
    try (TestCluster exposed =
        TestCluster.start(
            "--coordinators=1",
            "--workers=1",
            "--worker-memory=256m",
            "--allow-path=" + TestCluster.HOME,
            "--allow-path=" + disk,
            "--data-dir=" + disk)) {
      Path directory = exposed.getDirectory();
      exposed.queryRows("CREATE TABLE kept AS SELECT 1 AS n");
      Path link = Files.createSymbolicLink(disk.resolve("link"), directory.resolve("token"));
      for (Path file :
          List.of(
              link,
              directory.resolve("willow.properties"),
              directory.resolve("nodes/worker-1/node.properties"),
              TestCluster.HOME.resolve("bin/willow"))) {
        assertThatThrownBy(() -> exposed.queryRows("SELECT * FROM text.`" + file + "`"))
            .hasMessageContaining("the cluster's own");
      }
      for (Path target : List.of(directory.resolve("data"), directory, disk)) {
        assertThatThrownBy(
                () ->
                    exposed.queryRows(
                        "INSERT OVERWRITE DIRECTORY '" + target + "' USING csv SELECT 1"))
            .hasMessageContaining("the cluster's own");
      }
      assertThat(
              exposed.queryRows(
                  "CREATE TABLE beside USING csv LOCATION '"
                      + disk
                      + "/beside' AS TABLE kept; TABLE beside"))
          .containsExactly(List.of("1"));
    }
  }

  @Test
  void deeplyNestedSqlIsRefused() {
    for (String expression :
        List.of(
            "(".repeat(50_000) + "1" + ")".repeat(50_000),
            "NOT ".repeat(100_000) + "TRUE",
            "1" + "+1".repeat(200_000))) {
      assertThatThrownBy(() -> cluster.queryRows("SELECT " + expression))
          .isInstanceOfSatisfying(
              ApiException.class,
              error ->
                  assertThat(error.getKind())
                      .isIn(ApiException.Kind.INVALID_REQUEST, ApiException.Kind.TOO_LARGE));
    }
  }

  @Test
  void tokenIsPrivateAndAbsentFromLogsAndArguments() throws IOException {
    assertThat(
            PosixFilePermissions.toString(
                Files.getPosixFilePermissions(cluster.getDirectory().resolve("token"))))
        .isEqualTo("rw-------");
    List<Path> files = new ArrayList<>();
    try (Stream<Path> paths = Files.walk(cluster.getDirectory().resolve("nodes"))) {
      paths.filter(Files::isRegularFile).forEach(files::add);
    }
    nodes.forEach(node -> files.add(Path.of("/proc/" + node.pid() + "/cmdline")));
    for (Path file : files) {
      assertThat(Files.readString(file, ISO_8859_1)).as("%s", file).doesNotContain(readToken());
    }
  }

  private String readToken() throws IOException {
    return Files.readString(cluster.getDirectory().resolve(ClusterAddress.TOKEN_FILE));
  }

  private List<String> readUrls() throws IOException {
    return Files.readAllLines(cluster.getDirectory().resolve(ClusterAddress.URLS_FILE));
  }

  private static int sendRequest(String url, String authorization, String body) throws IOException {
    HttpURLConnection connection = (HttpURLConnection) URI.create(url).toURL().openConnection();
    if (authorization != null) {
      connection.setRequestProperty("Authorization", authorization);
    }
    if (body != null) {
      connection.setDoOutput(true);
      connection.getOutputStream().write(body.getBytes(UTF_8));
    }
    try {
      return connection.getResponseCode();
    } finally {
      connection.disconnect();
    }
  }
}
