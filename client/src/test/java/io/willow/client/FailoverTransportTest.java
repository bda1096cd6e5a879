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
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class FailoverTransportTest {
  private static final int RESPONSE_BYTE = 7;

  private final List<HttpServer> servers = new ArrayList<>();

  @AfterEach
  void stopServers() {
    servers.forEach(server -> server.stop(0));
  }

  @Test
  void failsOverWhenTheCoordinatorFreezesDuringARequestWithoutTimeout(@TempDir Path directory)
      throws IOException {
    AtomicBoolean isFrozen = new AtomicBoolean();
    String freezingUrl =
        startServer(
            exchange -> {
              if (exchange.getRequestMethod().equals("POST")) {
                isFrozen.set(true);
              } else if (!isFrozen.get()) {
                sendLiveness(exchange, 0);
              }
            });

    assertFailover(directory, freezingUrl);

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

    assertFailover(directory, restartingUrl);

    assertThat(restartCount).hasPositiveValue();
  }

  private void assertFailover(Path directory, String failingUrl) throws IOException {
    String healthyUrl = startServer(exchange -> sendResponse(exchange, new byte[] {RESPONSE_BYTE}));
    Files.write(directory.resolve(ClusterAddress.URLS_FILE), List.of(failingUrl, healthyUrl));
    Files.writeString(directory.resolve(ClusterAddress.TOKEN_FILE), "token");

    int response =
        new FailoverTransport(ClusterAddress.resolve(directory.toString(), null), Duration.ZERO)
            .send(new FailoverTransport.Request("POST", "/", "body", 0), InputStream::read);

    assertThat(response).isEqualTo(RESPONSE_BYTE);
  }

  private String startServer(HttpHandler handler) throws IOException {
    HttpServer server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0, "/", handler);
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
