package io.willow.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import io.willow.api.Json;
import io.willow.api.Liveness;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class FailoverTransportTest {
  private static final int RESPONSE_BYTE = 7;
  private static final int HOUR_MILLIS = 3_600_000;

  /** Two attempts, since the JDK itself repeats a request once if it gets no response. */
  private static final int INTERRUPTION_COUNT = 4;

  private final List<HttpServer> servers = new ArrayList<>();

  @AfterEach
  void stopServers() {
    servers.forEach(server -> server.stop(0));
  }

  @Test
  void failsOverWhenTheCoordinatorFreezesDuringARequestWithoutTimeout(@TempDir Path directory)
      throws IOException {
    AtomicBoolean isFrozen = new AtomicBoolean();
    assertFailover(directory, startFreezingServer(isFrozen), 0, isFrozen::get);

    assertThat(isFrozen).isTrue();
  }

  /** A power loss closes no connection, and the next process answers the probes. */
  @Test
  void failsOverWhenAnotherProcessAnswersTheProbes(@TempDir Path directory) throws IOException {
    AtomicInteger restartCount = new AtomicInteger();
    String restartingUrl =
        startServer(
            exchange -> {
              if (exchange.getRequestMethod().equals("POST")) {
                restartCount.incrementAndGet();
              } else {
                sendLiveness(exchange, restartCount.get());
              }
            });

    assertFailover(directory, restartingUrl, 0, () -> restartCount.get() > 0);

    assertThat(restartCount).hasPositiveValue();
  }

  @Test
  void sendsNoRequestToAFrozenCoordinator(@TempDir Path directory) throws IOException {
    AtomicInteger requestCount = new AtomicInteger();
    assertFailover(
        directory,
        startServer(
            exchange -> {
              if (exchange.getRequestMethod().equals("POST")) {
                requestCount.incrementAndGet();
              }
            }),
        HOUR_MILLIS,
        () -> true);
    assertThat(requestCount).hasValue(0);
  }

  @Test
  void failsOverLongBeforeTheTimeoutOfARequest(@TempDir Path directory) throws IOException {
    AtomicBoolean isFrozen = new AtomicBoolean();
    assertFailover(directory, startFreezingServer(isFrozen), HOUR_MILLIS, isFrozen::get);
  }

  /** As in a rolling restart, each attempt is served for longer than the retry timeout. */
  @Test
  void timeInServiceDoesNotCountAsAnOutage(@TempDir Path directory) throws IOException {
    AtomicInteger requestCount = new AtomicInteger();
    String url =
        startServer(
            exchange -> {
              if (!exchange.getRequestMethod().equals("POST")) {
                sendLiveness(exchange, 0);
              } else if (requestCount.incrementAndGet() > INTERRUPTION_COUNT) {
                sendResponse(exchange, new byte[] {RESPONSE_BYTE});
              } else {
                CompletableFuture.delayedExecutor(3, TimeUnit.SECONDS).execute(exchange::close);
              }
            });

    assertThat(sendRequest(directory, List.of(url), Duration.ofSeconds(2), 0))
        .isEqualTo(RESPONSE_BYTE);
  }

  private String startFreezingServer(AtomicBoolean isFrozen) throws IOException {
    return startServer(
        exchange -> {
          if (exchange.getRequestMethod().equals("POST")) {
            isFrozen.set(true);
          } else if (!isFrozen.get()) {
            sendLiveness(exchange, 0);
          }
        });
  }

  private void assertFailover(
      Path directory, String failingUrl, int timeoutMillis, BooleanSupplier isSecondServerUp)
      throws IOException {
    String healthyUrl =
        startServer(
            exchange -> {
              if (isSecondServerUp.getAsBoolean()) {
                sendResponse(exchange, new byte[] {RESPONSE_BYTE});
              }
            });

    assertThat(
            sendRequest(directory, List.of(failingUrl, healthyUrl), Duration.ZERO, timeoutMillis))
        .isEqualTo(RESPONSE_BYTE);
  }

  private static int sendRequest(
      Path directory, List<String> urls, Duration retryTimeout, int timeoutMillis)
      throws IOException {
    Files.write(directory.resolve(ClusterAddress.URLS_FILE), urls);
    Files.writeString(directory.resolve(ClusterAddress.TOKEN_FILE), "token");
    return new FailoverTransport(ClusterAddress.resolve(directory.toString(), null), retryTimeout)
        .send(new FailoverTransport.Request("POST", "/", "body", timeoutMillis), InputStream::read);
  }

  private String startServer(HttpHandler handler) throws IOException {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", handler);
    servers.add(server);
    server.start();
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }

  private static void sendLiveness(HttpExchange exchange, int restartCount) throws IOException {
    Liveness liveness = new Liveness("live", "host:1", Integer.toString(restartCount));
    sendResponse(exchange, Json.GSON.toJson(liveness).getBytes(UTF_8));
  }

  private static void sendResponse(HttpExchange exchange, byte[] body) throws IOException {
    try (exchange) {
      exchange.sendResponseHeaders(200, body.length);
      exchange.getResponseBody().write(body);
    }
  }
}
