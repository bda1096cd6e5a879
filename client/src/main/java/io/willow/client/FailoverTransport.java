package io.willow.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.willow.api.ApiException;
import io.willow.api.ApiException.Kind;
import io.willow.api.Json;
import io.willow.api.Liveness;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.URI;
import java.security.GeneralSecurityException;
import java.time.Duration;
import javax.net.ssl.HttpsURLConnection;
import org.jspecify.annotations.Nullable;

/**
 * Sends an idempotent request to the coordinators in turn until one answers.
 *
 * <p>Uses HttpURLConnection because java.net.http initializes TLS at construction, which would
 * dominate the run time of a short command.
 */
final class FailoverTransport {
  private static final int CONNECT_TIMEOUT_MILLIS = 2_000;
  private static final int PROBE_TIMEOUT_MILLIS = 3_000;
  private static final int RETRY_DELAY_MILLIS = 100;

  /** {@code timeoutMillis} bounds each read of the response; 0 waits indefinitely. */
  record Request(String method, String path, @Nullable Object body, int timeoutMillis) {}

  interface ResponseReader<T> {
    T read(InputStream body) throws IOException;
  }

  private final ClusterAddress address;
  private final Duration retryTimeout;
  private volatile int preferredIndex;

  FailoverTransport(ClusterAddress address, Duration retryTimeout) {
    this.address = address;
    this.retryTimeout = retryTimeout;
  }

  <T> T send(Request request, ResponseReader<T> reader) {
    int firstIndex = preferredIndex;
    long firstFailureNanos = 0;
    for (int attempt = 0; ; attempt++) {
      int index = (firstIndex + attempt) % address.urls.size();
      URI url = address.urls.get(index);
      Exception failure;
      try {
        T response =
            reader.read(
                request.timeoutMillis() == 0
                    ? openResponseWhileLive(url, request)
                    : openResponse(createConnection(url, request), request));
        preferredIndex = index;
        return response;
      } catch (IOException networkFailure) {
        if (networkFailure.getCause() instanceof GeneralSecurityException) {
          throw new ApiException(
              Kind.UNAUTHENTICATED,
              "the certificate of "
                  + url
                  + " is not trusted; set WILLOW_CERTIFICATE: "
                  + networkFailure.getMessage(),
              networkFailure);
        }
        failure = networkFailure;
      } catch (ApiException error) {
        if (error.getKind() != Kind.UNAVAILABLE) {
          throw error;
        }
        failure = error;
      }
      if (attempt == 0) {
        firstFailureNanos = System.nanoTime();
      }
      if ((attempt + 1) % address.urls.size() == 0) {
        if (System.nanoTime() - firstFailureNanos >= retryTimeout.toNanos()) {
          throw new ApiException(
              Kind.UNAVAILABLE,
              "no coordinator is available; " + url + ": " + failure.getMessage(),
              failure);
        }
        delayRetry();
      }
    }
  }

  private static void delayRetry() {
    try {
      Thread.sleep(RETRY_DELAY_MILLIS);
    } catch (InterruptedException interruption) {
      Thread.currentThread().interrupt();
      throw new ApiException(
          Kind.UNAVAILABLE, "interrupted while waiting for a coordinator", interruption);
    }
  }

  private InputStream openResponseWhileLive(URI url, Request request) throws IOException {
    String firstAnswer = probeCoordinator(url); // A short request never pays for parsing it.
    LivenessMonitor.Probe probe =
        () -> {
          // A power loss closes no connection, and the next process will never answer the request.
          if (isRestart(firstAnswer, probeCoordinator(url))) {
            throw new IOException("the coordinator has restarted");
          }
        };
    return new LivenessMonitor(probe)
        .openStream(() -> openResponse(createConnection(url, request), request));
  }

  private static boolean isRestart(String firstAnswer, String answer) {
    return !answer.equals(firstAnswer)
        && Json.GSON
            .fromJson(answer, Liveness.class)
            .isRestartOf(Json.GSON.fromJson(firstAnswer, Liveness.class));
  }

  private String probeCoordinator(URI url) throws IOException {
    Request probe = new Request("GET", "/health/live", null, PROBE_TIMEOUT_MILLIS);
    try (InputStream body = openResponse(createConnection(url, probe), probe)) {
      return new String(body.readAllBytes(), UTF_8);
    }
  }

  private HttpURLConnection createConnection(URI url, Request request) throws IOException {
    HttpURLConnection connection =
        (HttpURLConnection) url.resolve(request.path()).toURL().openConnection();
    if (address.socketFactory != null && connection instanceof HttpsURLConnection tlsConnection) {
      tlsConnection.setSSLSocketFactory(address.socketFactory);
    }
    connection.setConnectTimeout(CONNECT_TIMEOUT_MILLIS);
    connection.setReadTimeout(request.timeoutMillis());
    connection.setInstanceFollowRedirects(false);
    connection.setRequestMethod(request.method());
    connection.setRequestProperty("Authorization", "Bearer " + address.token);
    return connection;
  }

  private static InputStream openResponse(HttpURLConnection connection, Request request)
      throws IOException {
    if (request.body() != null) {
      connection.setRequestProperty("Content-Type", "application/json");
      connection.setDoOutput(true);
      try (OutputStream output = connection.getOutputStream()) {
        output.write(Json.GSON.toJson(request.body()).getBytes(UTF_8));
      }
    }
    if (connection.getResponseCode() != HttpURLConnection.HTTP_OK) {
      throw readError(connection);
    }
    return connection.getInputStream();
  }

  private static ApiException readError(HttpURLConnection connection) throws IOException {
    try (InputStream input = connection.getErrorStream()) {
      if (input == null || !"application/json".equals(connection.getContentType())) {
        throw new IOException("HTTP status " + connection.getResponseCode());
      }
      ApiException.Body body =
          Json.GSON.fromJson(new String(input.readAllBytes(), UTF_8), ApiException.Body.class);
      return new ApiException(body.kind(), body.error());
    }
  }
}
