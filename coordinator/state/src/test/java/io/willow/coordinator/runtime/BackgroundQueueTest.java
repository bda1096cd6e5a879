package io.willow.coordinator.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class BackgroundQueueTest {
  @Test
  void laterEventOvertakesBurstWhichKeepsItsOrder() {
    CompletableFuture<List<String>> result = new CompletableFuture<>();
    try (ThreadEventLoop loop = new ThreadEventLoop(result::completeExceptionally)) {
      loop.execute(
          () -> {
            List<String> order = new ArrayList<>();
            BackgroundQueue queue = new BackgroundQueue(loop);
            List.of("first", "second", "third")
                .forEach(name -> queue.addAction(() -> order.add(name)));
            queue.addAction(() -> result.complete(order));
            loop.execute(() -> order.add("event"));
          });
      assertThat(result.join()).containsExactly("first", "event", "second", "third");
    }
  }
}
