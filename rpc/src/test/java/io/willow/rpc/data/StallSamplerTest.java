package io.willow.rpc.data;

import static org.assertj.core.api.Assertions.assertThat;

import io.willow.rpc.BlockId;
import io.willow.rpc.TaskAttemptId;
import io.willow.rpc.WorkerAddress;
import io.willow.rpc.transport.Connection;
import io.willow.rpc.transport.RpcServer;
import io.willow.rpc.transport.Transport;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class StallSamplerTest {
  /** Clients connect from 127.0.0.1, so this counts as another host. */
  private static final String PEER_HOST = "127.0.0.2";

  private static final DataRequest REQUEST =
      new DataRequest.ReadBlock("reader", new BlockId(new TaskAttemptId(1, 0, 0, 0), 0), 0, 1);
  private static final long STEP_NANOS = Duration.ofMillis(20).toNanos();

  @Test
  @Timeout(120)
  void reportsAResponseThatArrivesSlowly() throws IOException {
    Map<String, Long> stalls = sampleSlowResponse(Runnable::run, Integer.MAX_VALUE);

    assertThat(stalls).containsOnlyKeys(PEER_HOST);
    assertThat(stalls.get(PEER_HOST)).isLessThan(1 << 20);
  }

  @Test
  void reportsNothingWhileNewThreadsDoNotStart() throws IOException {
    assertThat(sampleSlowResponse(_ -> {}, 100)).isEmpty();
  }

  /** Returns the first stalls within {@code maxStepCount} parts of the response. */
  private static Map<String, Long> sampleSlowResponse(Executor executor, int maxStepCount)
      throws IOException {
    try (Transport transport = new Transport("token", null);
        RpcServer server =
            transport.listen(
                PEER_HOST,
                0,
                connection -> {
                  while (true) {
                    connection.writeFully(ByteBuffer.allocate(100));
                    LockSupport.parkNanos(STEP_NANOS);
                  }
                })) {
      ConnectionPool pool = new ConnectionPool(transport, false);
      StallSampler sampler = new StallSampler(pool, executor);
      try (ConnectionPool.Lease lease =
          pool.newLease(new WorkerAddress("peer", PEER_HOST, server.getPort()))) {
        Connection connection = lease.sendRequest(REQUEST);
        Map<String, Long> stalls = Map.of();
        for (int step = 0; step < maxStepCount && stalls.isEmpty(); step++) {
          connection.readFully(ByteBuffer.allocate(100));
          stalls = sampler.sampleStalls();
        }
        return stalls;
      }
    }
  }
}
