package io.willow.coordinator.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.ratis.protocol.exceptions.TimeoutIOException;
import org.junit.jupiter.api.Test;

class SnapshotRequestsTest {
  @Test
  void requestIsRepeatedOnlyAfterATimeout() {
    AtomicInteger requestCount = new AtomicInteger();

    SnapshotRequests.sendRequest(
        () -> {
          throw requestCount.incrementAndGet() < 3
              ? new TimeoutIOException("the timer of an earlier request")
              : new IOException("the server is closed");
        });

    assertThat(requestCount).hasValue(3);
  }
}
