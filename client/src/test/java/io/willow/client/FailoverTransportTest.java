package io.willow.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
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
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class FailoverTransportTest {
  private static final int RESPONSE_BYTE = 7;

  private final List<HttpServer> servers = new ArrayList<>();

  @AfterEach
  void stopServers() {
    servers.forEach(server -> server.stop(0));
  }

  @Test
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void failsOverWhenTheCoordinatorFreezesDuringARequestWithoutTimeout(@TempDir Path directory)
      throws IOException {
    AtomicBoolean isFrozen = new AtomicBoolean();
    String freezingUrl =
        startServer(
            exchange -> {
              if (exchange.getRequestMethod().equals("POST")) {
                isFrozen.set(true);
              } else if (!isFrozen.get()) {
                sendResponse(exchange);
              }
            });
    String healthyUrl = startServer(FailoverTransportTest::sendResponse);
    Files.write(directory.resolve(ClusterAddress.URLS_FILE), List.of(freezingUrl, healthyUrl));
    Files.writeString(directory.resolve(ClusterAddress.TOKEN_FILE), "token");

    int response =
        new FailoverTransport(ClusterAddress.resolve(directory.toString(), null), Duration.ZERO)
            .send(new FailoverTransport.Request("POST", "/", "body", 0), InputStream::read);

    assertThat(isFrozen).isTrue();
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

  private static void sendResponse(HttpExchange exchange) throws IOException {
    try (exchange) {
      exchange.sendResponseHeaders(200, 1);
      exchange.getResponseBody().write(RESPONSE_BYTE);
    }
  }
}
