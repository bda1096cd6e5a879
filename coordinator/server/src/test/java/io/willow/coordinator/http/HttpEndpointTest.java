package io.willow.coordinator.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.willow.api.CoordinatorApi;
import io.willow.api.Json;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Instant;
import java.util.AbstractList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class HttpEndpointTest {
  private static final int BURST_SIZE = 40;

  @Test
  @Timeout(300)
  void threadsOfABurstEndWhileRequestsContinue() throws Exception {
    CountDownLatch burst = new CountDownLatch(BURST_SIZE);
    Set<Thread> threads = ConcurrentHashMap.newKeySet();
    CoordinatorApi api =
        (CoordinatorApi)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {CoordinatorApi.class},
                (_, _, _) -> {
                  threads.add(Thread.currentThread());
                  burst.countDown();
                  burst.await();
                  return List.of();
                });
    InetSocketAddress address = findFreeAddress();
    HttpRequest request =
        HttpRequest.newBuilder(
                URI.create("http://localhost:" + address.getPort() + "/api/v1/queues"))
            .header("Authorization", "Bearer secret")
            .build();
    try (HttpEndpoint _ = HttpEndpoint.start(address, "secret", null, api);
        HttpClient client = HttpClient.newHttpClient()) {
      assertThat(
              Stream.generate(() -> client.sendAsync(request, BodyHandlers.discarding()))
                  .limit(BURST_SIZE)
                  .toList())
          .allMatch(response -> response.join().statusCode() == 200);

      Instant deadline = Instant.now().plusSeconds(180);
      while (threads.stream().filter(Thread::isAlive).count() > BURST_SIZE * 3 / 4) {
        assertThat(Instant.now()).as("the time of the last poll").isBefore(deadline);
        client.send(request, BodyHandlers.discarding());
        Thread.sleep(20);
      }
    }
  }

  @Test
  @Timeout(300)
  void tableListIsSentBeforeItsLastTableIsDescribed() throws Exception {
    CompletableFuture<Boolean> headersReceived = new CompletableFuture<>();
    List<String> tables =
        new AbstractList<>() {
          @Override
          public String get(int index) {
            if (index == size() - 1) {
              headersReceived.join();
            }
            return "x".repeat(1_000);
          }

          @Override
          public int size() {
            return 1_000;
          }
        };
    CoordinatorApi api =
        (CoordinatorApi)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {CoordinatorApi.class},
                (_, _, _) -> tables);
    InetSocketAddress address = findFreeAddress();
    HttpRequest request =
        HttpRequest.newBuilder(
                URI.create("http://localhost:" + address.getPort() + "/api/v1/tables"))
            .header("Authorization", "Bearer secret")
            .build();
    try (HttpEndpoint _ = HttpEndpoint.start(address, "secret", null, api);
        HttpClient client = HttpClient.newHttpClient()) {
      var _ = headersReceived.completeOnTimeout(false, 60, TimeUnit.SECONDS);
      String body =
          client
              .send(
                  request,
                  response -> {
                    headersReceived.complete(true);
                    return BodyHandlers.ofString().apply(response);
                  })
              .body();

      assertThat(headersReceived).isCompletedWithValue(true);
      assertThat(Json.GSON.fromJson(body, String[].class)).hasSize(tables.size());
    }
  }

  private static InetSocketAddress findFreeAddress() throws IOException {
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      return (InetSocketAddress) socket.getLocalSocketAddress();
    }
  }
}
