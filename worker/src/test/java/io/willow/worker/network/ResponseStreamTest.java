package io.willow.worker.network;

import static org.assertj.core.api.Assertions.assertThat;

import io.willow.rpc.TaskAttemptId;
import io.willow.rpc.WorkerAddress;
import io.willow.rpc.data.ChunkStream;
import io.willow.rpc.data.ConnectionPool;
import io.willow.rpc.data.DataRequest;
import io.willow.rpc.transport.RpcServer;
import io.willow.rpc.transport.Transport;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class ResponseStreamTest {
  private static final DataRequest REQUEST =
      new DataRequest.ReadResult(new TaskAttemptId(1, 0, 0, 0));

  @Test
  void repeatsARequestThatTimesOut() throws IOException {
    AtomicInteger connectionCount = new AtomicInteger();
    RpcServer.Handler silentOnFirstConnection =
        connection -> {
          boolean isFirst = connectionCount.incrementAndGet() == 1;
          do {
            connection.readMessage(DataRequest.CODEC);
          } while (isFirst);
          ChunkStream.writeChunk(connection, ByteBuffer.allocate(1));
          ChunkStream.writeEnd(connection);
        };
    try (Transport transport = new Transport("test-token", null);
        RpcServer server = transport.listen("127.0.0.1", 0, silentOnFirstConnection);
        Arena arena = Arena.ofShared()) {
      ConnectionPool pool = new ConnectionPool(transport, false);
      WorkerAddress source = new WorkerAddress("source", "127.0.0.1", server.getPort());
      try (ConnectionPool.Lease lease = pool.newLease(source)) {
        lease.sendRequest(REQUEST).setTimeout(Duration.ofMillis(100));
        lease.recycle();
      }
      try (ResponseStream stream =
          new ResponseStream(pool, source, _ -> REQUEST, CompletableFuture::join)) {
        assertThat(stream.read(arena.allocate(8).address(), 8)).isEqualTo(1);
      }
      assertThat(connectionCount).hasValue(2);
    }
  }
}
