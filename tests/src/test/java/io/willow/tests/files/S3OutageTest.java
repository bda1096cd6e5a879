package io.willow.tests.files;

import static io.willow.tests.TestCluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.willow.api.JobState;
import io.willow.api.JobStatus;
import io.willow.tests.TestCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A started job outlasts an outage on nodes that have had no reply from S3 since their start. */
class S3OutageTest {
  /** One more than the attempts at an endpoint that may be wrong. */
  private static final int ATTEMPT_COUNT = 7;

  private final AtomicInteger droppedUploadCount = new AtomicInteger();
  private final Map<String, Integer> droppedReadCounts = new ConcurrentHashMap<>();
  private final HttpServer server;
  private volatile boolean dropsReads;

  S3OutageTest() throws IOException {
    server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0, "/", this::sendReply);
    server.start();
  }

  @AfterEach
  void stopServer() {
    server.stop(0);
  }

  /** Serves an empty bucket, and closes the connection of each upload. */
  private void sendReply(HttpExchange exchange) throws IOException {
    try (exchange) {
      String uri = exchange.getRequestURI().toString();
      if (List.of("PUT", "POST").contains(exchange.getRequestMethod())) {
        droppedUploadCount.incrementAndGet();
      } else if (dropsReads) {
        droppedReadCounts.merge(uri, 1, Integer::sum);
      } else if (exchange.getRequestMethod().equals("HEAD")) {
        exchange.sendResponseHeaders(404, -1);
      } else {
        boolean isListing = uri.contains("list-type");
        String body =
            isListing
                ? "<ListBucketResult><IsTruncated>false</IsTruncated></ListBucketResult>"
                : "<Error><Code>NoSuchKey</Code></Error>";
        exchange.sendResponseHeaders(isListing ? 200 : 404, body.length());
        exchange.getResponseBody().write(body.getBytes(UTF_8));
      }
    }
  }

  @Test
  void newWorkerAndNewDriverKeepRetrying() {
    try (TestCluster cluster = startCluster()) {
      cluster.submitJobs(
          List.of("CREATE TABLE t USING parquet LOCATION 's3://bucket/t' AS SELECT 1 AS id"));
      waitUntil("the upload starts", () -> droppedUploadCount.get() > 0);
      long startedTaskCount = getJob(cluster).startedTaskCount();
      waitUntil("the worker repeats its upload", () -> droppedUploadCount.get() >= ATTEMPT_COUNT);
      assertThat(getJob(cluster).startedTaskCount()).isEqualTo(startedTaskCount);

      dropsReads = true;
      for (ProcessHandle coordinator : cluster.listProcesses("coordinator")) {
        coordinator.destroyForcibly();
        coordinator.onExit().join();
      }
      cluster.runCommand("cluster", "up");
      // The JDK sends a GET twice if its connection is closed.
      waitUntil(
          "the next driver repeats a request",
          () -> droppedReadCounts.values().stream().anyMatch(count -> count >= 2 * ATTEMPT_COUNT));
      JobStatus job = getJob(cluster);
      assertThat(job.state()).isEqualTo(JobState.RUNNING);
      assertThat(job.waitReason()).isEqualTo("Not planned yet");
    }
  }

  @Test
  void wrongEndpointFailsThePlanningOfAWrite() {
    dropsReads = true;
    try (TestCluster cluster = startCluster()) {
      cluster.submitJobs(
          List.of("CREATE TABLE t USING iceberg LOCATION 's3://bucket/t' AS SELECT 1 AS id"));
      waitUntil(
          "the planning fails or an upload starts",
          () ->
              droppedUploadCount.get() > 0
                  || String.valueOf(getJob(cluster).waitReason()).contains("failed 6 times"));
      assertThat(droppedUploadCount).hasValue(0);
    }
  }

  @Test
  @ExpectedToFail("A worker does not report that it repeats a request")
  void jobNamesTheEndpointThatOnlyItsWorkerCannotReach() {
    try (TestCluster cluster = startCluster()) {
      cluster.submitJobs(
          List.of("CREATE TABLE t USING parquet LOCATION 's3://bucket/t' AS SELECT 1 AS id"));
      waitUntil("the worker repeats its upload", () -> droppedUploadCount.get() >= ATTEMPT_COUNT);
      assertThat(getJob(cluster).waitReason()).contains("S3");
    }
  }

  private TestCluster startCluster() {
    return TestCluster.start(
        "--workers=1",
        "--coordinators=1",
        "--worker-memory=256m",
        "--allow-path=s3://bucket",
        "--set=s3.endpoint=http://127.0.0.1:" + server.getAddress().getPort(),
        "--set=s3.access-key=test",
        "--set=s3.secret-key=test");
  }

  private static JobStatus getJob(TestCluster cluster) {
    return cluster.getClient().listJobs(1).getFirst();
  }
}
