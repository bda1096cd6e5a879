package io.willow.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Reads from a server that stalls in the middle of its response. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LivenessMonitorTest {
  private static final int RESPONSE_BYTES = 1_000_000;

  private final CompletableFuture<HttpExchange> stalledExchange = new CompletableFuture<>();
  private HttpServer server;

  @BeforeEach
  void startServer() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          exchange.sendResponseHeaders(200, 0);
          exchange.getResponseBody().write(new byte[RESPONSE_BYTES]);
          stalledExchange.complete(exchange);
        });
    server.start();
  }

  @AfterEach
  void stopServer() {
    server.stop(0);
  }

  @Test
  void readFailsAndCloseReturnsWhenProbesFail() throws IOException {
    try (InputStream response =
        openResponse(
            () -> {
              if (stalledExchange.isDone()) {
                throw new SocketTimeoutException();
              }
            })) {
      assertThatThrownBy(response::readAllBytes).hasMessageContaining("stopped responding");
    }
  }

  @Test
  void readReportsAClosedConnectionAsAnIncompleteResponse() throws IOException {
    try (InputStream response = openResponse(() -> {})) {
      server.stop(0);
      assertThatThrownBy(response::readAllBytes).hasMessageContaining("response is incomplete");
    }
  }

  @Test
  void readWaitsWhileProbesSucceed() throws IOException {
    AtomicInteger probeCount = new AtomicInteger();
    try (InputStream response =
        openResponse(
            () -> {
              if (stalledExchange.isDone() && probeCount.incrementAndGet() == 20) {
                stalledExchange.join().close();
              }
            })) {
      assertThat(response.readAllBytes()).hasSize(RESPONSE_BYTES);
    }
  }

  /** Uses {@code probe} only after the response has started. */
  private InputStream openResponse(LivenessMonitor.Probe probe) throws IOException {
    URI url = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    AtomicReference<LivenessMonitor.Probe> currentProbe = new AtomicReference<>(() -> {});
    InputStream response =
        new LivenessMonitor(() -> currentProbe.get().checkLiveness(), 10)
            .openStream(url.toURL()::openStream, () -> false);
    currentProbe.set(probe);
    return response;
  }
}
