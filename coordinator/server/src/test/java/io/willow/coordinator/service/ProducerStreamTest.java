package io.willow.coordinator.service;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class ProducerStreamTest {
  @Test
  void largeWriteWaitsForTheReader() throws IOException {
    byte[] content = new byte[1_000_000];
    new Random(1).nextBytes(content);
    CompletableFuture<Thread> producer = new CompletableFuture<>();
    AtomicBoolean isWritten = new AtomicBoolean();
    try (ProducerStream stream =
        new ProducerStream(
            target -> {
              producer.complete(Thread.currentThread());
              target.write(content);
              isWritten.set(true);
            })) {
      while (!Set.of(Thread.State.WAITING, Thread.State.TERMINATED)
          .contains(producer.join().getState())) {
        Thread.onSpinWait();
      }
      assertThat(isWritten).isFalse();
      assertThat(stream.readAllBytes()).isEqualTo(content);
    }
  }
}
