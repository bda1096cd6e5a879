package io.willow.connector.directory;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.willow.filesystem.ExternalStorage;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URLDecoder;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Properties;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * The part of S3 that a commit uses, for text objects of one part in the bucket {@code b}. Like
 * MinIO, it ignores {@code If-Match} on {@code DELETE}.
 */
final class MemoryS3Server implements AutoCloseable {
  record Reply(int status, String body) {}

  /** Runs in place of each request that may change something. Null closes the connection. */
  interface Interceptor {
    /**
     * @param startedRequest has already read the source of a copy, like a stalled server
     */
    Reply handleRequest(Supplier<Reply> request, Supplier<Reply> startedRequest);
  }

  private record Request(
      String method,
      String key,
      Map<String, String> parameters,
      boolean isConditional,
      String body) {}

  private static final String TAG = "\"1\"";
  private static final Reply EMPTY = new Reply(200, "");

  private final HttpServer server;
  private final NavigableMap<String, String> objects = new TreeMap<>();
  private final Map<String, String> uploads = new HashMap<>();
  private volatile Interceptor interceptor = (request, _) -> request.get();
  private volatile boolean rejectsPresignedRequests;

  /** Without an executor, the server handles one request at a time. */
  MemoryS3Server() throws IOException {
    server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0, "/b", this::sendReply);
    server.start();
  }

  ExternalStorage createStorage() {
    return createStorage(/* deletionExpirySeconds= */ 1);
  }

  ExternalStorage createStorage(int deletionExpirySeconds) {
    Properties configuration = new Properties();
    configuration.setProperty("allowed.paths", "s3://b");
    configuration.setProperty("s3.endpoint", "http://127.0.0.1:" + server.getAddress().getPort());
    configuration.setProperty(
        "s3.deletion-expiry-seconds", Integer.toString(deletionExpirySeconds));
    configuration.setProperty("s3.access-key", "test");
    configuration.setProperty("s3.secret-key", "test");
    return new ExternalStorage(configuration);
  }

  void setInterceptor(Interceptor newInterceptor) {
    interceptor = newInterceptor;
  }

  /** Acts like a lifecycle rule. */
  synchronized void abortUploads() {
    uploads.clear();
  }

  /** Returns the contents of the objects that a reader would take for data, in key order. */
  synchronized List<String> readDataFiles() {
    return objects.keySet().stream()
        .filter(key -> !key.matches(".*/[._].*"))
        .map(objects::get)
        .toList();
  }

  private void sendReply(HttpExchange exchange) throws IOException {
    try (exchange) {
      Map<String, String> parameters = new HashMap<>();
      for (String pair : String.valueOf(exchange.getRequestURI().getRawQuery()).split("&", -1)) {
        String[] parts = (pair + "=").split("=", -1);
        parameters.put(parts[0], URLDecoder.decode(parts[1], UTF_8));
      }
      String key = toKey(exchange.getRequestURI().getPath());
      String method = exchange.getRequestMethod();
      boolean isConditional = exchange.getRequestHeaders().containsKey("If-None-Match");
      String source = exchange.getRequestHeaders().getFirst("x-amz-copy-source");
      String body = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
      Supplier<Request> reader =
          () ->
              source == null
                  ? new Request(method, key, parameters, isConditional, body)
                  : new Request("COPY", key, parameters, false, findObject(toKey(source)));
      Request started = reader.get();
      Reply reply =
          method.equals("GET") || method.equals("HEAD")
              ? applyRequest(started)
              : interceptor.handleRequest(
                  () -> applyRequest(reader.get()), () -> applyRequest(started));
      if (reply != null) {
        byte[] content = method.equals("HEAD") ? new byte[0] : reply.body().getBytes(UTF_8);
        exchange.getResponseHeaders().set("ETag", computeTag(findObject(key)));
        exchange.sendResponseHeaders(reply.status(), content.length == 0 ? -1 : content.length);
        exchange.getResponseBody().write(content);
      }
    }
  }

  /** Acts like a bucket policy on {@code s3:authType}, or a gateway whose clock is behind. */
  void rejectPresignedRequests() {
    rejectsPresignedRequests = true;
  }

  private static String computeTag(String content) {
    return "\"" + Objects.hashCode(content) + "\"";
  }

  private static boolean isExpired(Map<String, String> parameters) {
    return parameters.get("X-Amz-Expires") instanceof String seconds
        && Instant.now().getEpochSecond()
            > DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmssX")
                    .parse(parameters.get("X-Amz-Date"), Instant::from)
                    .getEpochSecond()
                + Long.parseLong(seconds);
  }

  private static String toKey(String path) {
    return path.replaceFirst("^/b/?", "");
  }

  private synchronized String findObject(String key) {
    return objects.get(key);
  }

  private synchronized Reply applyRequest(Request request) {
    String key = request.key();
    if (isExpired(request.parameters())
        || (rejectsPresignedRequests && request.parameters().containsKey("X-Amz-Expires"))) {
      return createError(403, "AccessDenied");
    }
    if (request.parameters().containsKey("list-type")) {
      return listObjects(request.parameters().get("prefix"));
    }
    if (request.parameters().containsKey("uploads")) {
      String id = UUID.randomUUID().toString();
      uploads.put(id, "");
      return new Reply(200, "<Result><UploadId>" + id + "</UploadId></Result>");
    }
    if (request.parameters().get("uploadId") instanceof String id) {
      if (!uploads.containsKey(id)) {
        return createError(404, "NoSuchUpload");
      }
      switch (request.method()) {
        case "PUT", "COPY" -> {
          if (request.body() == null) {
            return createError(404, "NoSuchKey");
          }
          uploads.put(id, request.body());
        }
        case "POST" -> objects.put(key, uploads.remove(id));
        default -> uploads.remove(id);
      }
      return new Reply(200, "<Result><ETag>" + TAG + "</ETag></Result>");
    }
    return switch (request.method()) {
      case "GET", "HEAD" ->
          objects.containsKey(key)
              ? new Reply(200, objects.get(key))
              : createError(404, "NoSuchKey");
      case "DELETE" -> {
        objects.remove(key);
        yield EMPTY;
      }
      default -> {
        if (request.body() == null) {
          yield createError(404, "NoSuchKey");
        }
        if (request.isConditional() && objects.containsKey(key)) {
          yield createError(412, "PreconditionFailed");
        }
        objects.put(key, request.body());
        yield new Reply(200, "<Result/>");
      }
    };
  }

  private Reply listObjects(String prefix) {
    String entries =
        objects.keySet().stream()
            .filter(key -> key.startsWith(prefix))
            .map(
                key ->
                    key.indexOf('/', prefix.length()) >= 0
                        ? "<CommonPrefixes><Prefix>%s</Prefix></CommonPrefixes>"
                            .formatted(key.substring(0, key.indexOf('/', prefix.length()) + 1))
                        : "<Contents><Key>%s</Key><Size>%d</Size><ETag>%s</ETag><LastModified>2026-03-01T00:00:00Z</LastModified></Contents>"
                            .formatted(
                                key, objects.get(key).length(), computeTag(objects.get(key))))
            .distinct()
            .collect(Collectors.joining());
    return new Reply(200, "<Result><IsTruncated>false</IsTruncated>" + entries + "</Result>");
  }

  private static Reply createError(int status, String code) {
    return new Reply(status, "<Error><Code>" + code + "</Code></Error>");
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
