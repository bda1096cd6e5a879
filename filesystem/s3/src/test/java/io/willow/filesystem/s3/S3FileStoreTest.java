package io.willow.filesystem.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.willow.columnar.WillowException;
import io.willow.filesystem.ExternalStorage;
import io.willow.filesystem.FileEntry;
import io.willow.plan.file.DataFile;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.List;
import java.util.Properties;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The failures that a real server does not produce on demand, from a scripted one. */
class S3FileStoreTest {
  private static final DataFile FILE = new DataFile("s3://bucket/logs/a", 6, "\"v1\"");

  private record Reply(int status, String body, int missingBytes) {}

  private final Queue<Reply> replies = new ConcurrentLinkedQueue<>();
  private final List<HttpExchange> requests = new CopyOnWriteArrayList<>();
  private volatile String entityTag = FILE.version();
  private final Properties configuration = new Properties();
  private volatile Runnable requestListener = () -> {};
  private HttpServer server;
  private ExternalStorage storage;

  @BeforeEach
  void startServer() throws IOException {
    server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0, "/", this::sendReply);
    server.start();
    configuration.setProperty("allowed.paths", "s3://bucket/logs");
    configuration.setProperty("s3.endpoint", "http://127.0.0.1:" + server.getAddress().getPort());
    configuration.setProperty("s3.access-key", "test");
    configuration.setProperty("s3.secret-key", "test");
    storage = new ExternalStorage(configuration);
  }

  @AfterEach
  void stopServer() {
    server.stop(0);
  }

  private void sendReply(HttpExchange exchange) throws IOException {
    requests.add(exchange);
    requestListener.run();
    Reply reply = replies.remove();
    if (entityTag != null) {
      exchange.getResponseHeaders().set("ETag", entityTag);
    }
    exchange.sendResponseHeaders(reply.status, reply.body.length() + (long) reply.missingBytes);
    exchange.getResponseBody().write(reply.body.getBytes(UTF_8));
    exchange.getResponseBody().flush();
    exchange.close();
  }

  @Test
  void repeatsRequestsThatAGatewayAnswersWithAPage() throws IOException {
    Reply page = new Reply(200, "<html>Maintenance</html>", 0);
    entityTag = null;
    replies.addAll(
        List.of(page, newListing("logs/a", false), page, newError(412, "PreconditionFailed")));
    assertThat(listFiles("s3://bucket/logs")).containsExactly(FILE);
    assertThat(storage.writeIfAbsent(FILE.location(), new byte[1])).isFalse();
  }

  @Test
  void repeatsADeletionAfterA404WithoutAnErrorCode() throws IOException {
    replies.addAll(List.of(new Reply(404, "no route", 0), newError(404, "NoSuchKey")));
    storage.deleteFile(FILE.location());
    assertThat(requests).hasSize(2);
  }

  @Test
  void persistentStatus401IsAWrongKey() {
    replies.addAll(Collections.nCopies(100, newError(401, "Unauthorized")));
    configuration.setProperty("s3.retry-timeout-seconds", "20");
    storage = new ExternalStorage(configuration);
    for (ThrowingCallable call :
        List.<ThrowingCallable>of(
            () -> storage.readFile(FILE),
            () -> storage.writeIfAbsent(FILE.location(), new byte[1]))) {
      assertThatThrownBy(call)
          .isInstanceOf(WillowException.class)
          .hasMessageContainingAll("status 401", "s3.secret-key");
    }
  }

  @Test
  void endpointThatHasNeverRepliedFailsQuickly() {
    dropNextRequests(Integer.MAX_VALUE);
    assertThatThrownBy(() -> storage.writeIfAbsent(FILE.location(), new byte[1]))
        .hasMessageContaining("failed 6 times");
  }

  @Test
  @ExpectedToFail(
      "A coordinator cannot tell an outage before its first reply from a wrong endpoint")
  void outlastsAnOutageBeforeTheFirstReply() throws IOException {
    dropNextRequests(6);
    replies.add(new Reply(200, "", 0));
    assertThat(storage.writeIfAbsent(FILE.location(), new byte[1])).isTrue();
  }

  private void dropNextRequests(int count) {
    requestListener =
        () -> {
          if (requests.size() <= count) {
            throw new IllegalStateException("The server closes the connection");
          }
        };
  }

  @Test
  void refusesALocationWithARepeatedSlash() {
    assertThatThrownBy(() -> storage.normalizeLocation("s3://bucket/logs//t"))
        .hasMessageContaining("repeated slash");
    assertThat(storage.normalizeLocation("s3a://bucket/logs/t/")).isEqualTo("s3://bucket/logs/t");
  }

  @Test
  void retriesAThrottledRequestAndResumesABrokenBody() throws IOException {
    replies.addAll(
        List.of(new Reply(503, "busy", 0), new Reply(206, "ab", 4), new Reply(206, "cdef", 0)));
    ByteBuffer target = ByteBuffer.allocate(6);

    storage.open(FILE).read(0, target);

    assertThat(UTF_8.decode(target.flip()).toString()).isEqualTo("abcdef");
    assertThat(requests.getLast().getRequestHeaders().getFirst("Range")).isEqualTo("bytes=2-5");
  }

  @Test
  void retriesThrottlingThatHasStatus400() throws IOException {
    replies.addAll(List.of(newError(400, "KMS.ThrottlingException"), newListing("logs/a", false)));
    assertThat(listFiles("s3://bucket/logs")).containsExactly(FILE);
  }

  @Test
  void reportsAChangedObject() {
    replies.add(new Reply(412, "changed", 0));

    assertThatThrownBy(() -> storage.open(FILE).read(0, ByteBuffer.allocate(6)))
        .hasMessageContaining("changed");
    assertThat(requests.getFirst().getRequestHeaders().getFirst("If-Match"))
        .isEqualTo(FILE.version());
  }

  @Test
  void reportsAnExpiredTokenWithoutRepeatingIt() {
    replies.add(
        new Reply(400, "<Error><Code>ExpiredToken</Code><Token-0>hidden</Token-0></Error>", 0));

    assertThatThrownBy(() -> listFiles("s3://bucket/logs"))
        .hasMessageContainingAll("ExpiredToken", "s3.session-token")
        .hasMessageNotContaining("hidden")
        .hasNoCause();
  }

  @Test
  void repeatsARequestWithRefreshedCredentials() throws IOException {
    configuration.setProperty("s3.credentials", "process");
    storage = new ExternalStorage(configuration);
    storage.offerCredentials(new S3Credentials("a", "s", "old").toStoreCredentials(1));
    replies.addAll(List.of(newError(400, "ExpiredToken"), newListing("logs/a", false)));
    requestListener =
        () -> {
          storage.offerCredentials(new S3Credentials("a", "s", "new").toStoreCredentials(3));
          storage.offerCredentials(
              new S3Credentials("a", "s", "of a slower coordinator").toStoreCredentials(2));
        };

    assertThat(listFiles("s3://bucket/logs")).containsExactly(FILE);
    assertThat(requests)
        .map(request -> request.getRequestHeaders().getFirst("X-Amz-Security-Token"))
        .containsExactly("old", "new");
  }

  @Test
  void followsContinuationTokens() throws IOException {
    replies.addAll(List.of(newListing("logs/", true), newListing("logs/a", false)));

    assertThat(listFiles("s3a://bucket/logs/")).containsExactly(FILE);
    assertThat(requests.getLast().getRequestURI()).hasParameter("continuation-token", "next");
  }

  @Test
  void refusesATruncatedListingWithoutAToken() {
    String page = newListing("logs/a", true).body.replaceAll("<NextContinuationToken>.*", "");
    replies.addAll(List.of(new Reply(200, page, 0), newListing("logs/a", false)));
    assertThatThrownBy(() -> listFiles("s3://bucket/logs"))
        .hasMessageContaining("continuation token");
  }

  @Test
  void comparesWholeTagsIfTheServerIgnoresIfMatch() {
    entityTag = "\"v10\"";
    replies.add(new Reply(206, "abcdef", 0));

    assertThatThrownBy(() -> storage.open(FILE).read(0, ByteBuffer.allocate(6)))
        .hasMessageContaining("changed");
  }

  @Test
  void reportsAnArchivedObject() {
    replies.add(newError(403, "InvalidObjectState"));

    assertThatThrownBy(() -> storage.open(FILE).read(0, ByteBuffer.allocate(6)))
        .hasMessageContaining("restore the archived object");
  }

  @Test
  void retriesAListingWithInvalidXml() throws IOException {
    replies.addAll(
        List.of(new Reply(200, "<ListBucketResult><Is", 0), newListing("logs/a", false)));

    assertThat(listFiles("s3://bucket/logs")).containsExactly(FILE);
  }

  @Test
  void decodesKeysOnlyIfTheServerEncodedThem() throws IOException {
    Reply plain = newListing("logs/a%2B+", false);
    String encoded = plain.body.replace("<Contents>", "<EncodingType>url</EncodingType><Contents>");
    replies.addAll(List.of(plain, new Reply(200, encoded, 0)));

    assertThat(listFiles("s3://bucket/logs").getFirst().location()).endsWith("/a%2B+");
    assertThat(listFiles("s3://bucket/logs").getFirst().location()).endsWith("/a+ ");
    assertThat(requests.getLast().getRequestURI()).hasParameter("encoding-type", "url");
  }

  @Test
  void findsASingleObjectAfterAnEmptyPage() throws IOException {
    replies.add(new Reply(200, newListing("", true).body.replaceAll("<Contents>.*", ""), 0));
    replies.add(newListing("logs/a", true));

    assertThat(storage.findEntry(FILE.location()).toDataFile()).isEqualTo(FILE);
  }

  @Test
  void retriesTransientErrorsThatOnlyTheBodyReports() throws IOException {
    replies.addAll(
        List.of(
            newError(400, "RequestTimeout"),
            new Reply(200, " ", 0),
            newError(200, "InternalError"),
            new Reply(200, "  <CopyObjectResult/>", 0),
            new Reply(200, " ", 0)));

    assertThat(storage.moveFile(FILE.location(), "s3://bucket/logs/b")).isTrue();

    assertThat(replies).isEmpty();
  }

  @Test
  void sendsAChecksumAndRepeatsARejectedUpload() throws IOException {
    replies.addAll(List.of(newError(400, "BadDigest"), new Reply(200, " ", 0)));

    storage.writeFile(FILE.location(), new ByteArrayInputStream("123456789".getBytes(UTF_8)));

    // 0xE3069283 is the check value of CRC-32C.
    assertThat(requests)
        .map(request -> request.getRequestHeaders().getFirst("x-amz-checksum-crc32c"))
        .containsExactly("4waSgw==", "4waSgw==");
  }

  @Test
  void sendsNoRequestOutsideTheAllowedPrefix() {
    for (String location :
        List.of("s3://bucket/logs2", "s3://bucket/logs/../x", "s3://other/logs")) {
      assertThatThrownBy(() -> listFiles(location)).hasMessageContaining("--allow-path");
    }
    assertThat(requests).isEmpty();
  }

  private List<DataFile> listFiles(String directory) throws IOException {
    return storage.listDirectory(directory).map(FileEntry::toDataFile).toList();
  }

  private static Reply newError(int status, String code) {
    return new Reply(status, "<Error><Code>" + code + "</Code></Error>", 0);
  }

  private static Reply newListing(String key, boolean isTruncated) {
    String body =
        """
        <ListBucketResult><IsTruncated>%s</IsTruncated>
        <NextContinuationToken>next</NextContinuationToken>
        <Contents><Key>%s</Key><Size>6</Size><LastModified>2026-03-01T00:00:00.000Z</LastModified><ETag>&quot;v1&quot;</ETag></Contents>
        </ListBucketResult>
        """
            .formatted(isTruncated, key);
    return new Reply(200, body, 0);
  }

  @Test
  void failedUploadAbortsOnlyItself() throws Exception {
    replies.addAll(
        List.of(
            new Reply(200, "<Result><UploadId>own</UploadId></Result>", 0),
            newError(403, "AccessDenied"),
            new Reply(200, "", 0)));
    CompletableFuture<HttpExchange> deletion = new CompletableFuture<>();
    requestListener =
        () -> {
          if (requests.getLast().getRequestMethod().equals("DELETE")) {
            deletion.complete(requests.getLast());
          }
        };

    assertThatThrownBy(
            () -> storage.writeStagedFile("s3://bucket/logs/staged", FILE.location(), new byte[1]))
        .hasMessageContaining("AccessDenied");

    assertThat(deletion.get(1, TimeUnit.MINUTES).getRequestURI()).hasQuery("uploadId=own");
  }
}
