package io.willow.worker.store;

import io.willow.rpc.WorkerAddress;
import io.willow.rpc.data.ChunkStream;
import io.willow.rpc.data.ConnectionPool;
import io.willow.rpc.data.DataRequest;
import io.willow.rpc.transport.Connection;
import io.willow.rpc.transport.Transport;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** The sending side of one {@link DataRequest.WriteBlock}. Its methods block on the network. */
final class ReplicaUpload implements AutoCloseable {
  /** Covers a sync on a slow disk. */
  private static final Duration SYNC_TIMEOUT = Duration.ofMinutes(2);

  private final DataRequest.WriteBlock request;
  private final ConnectionPool.Lease lease;
  private @Nullable Connection connection;

  ReplicaUpload(ConnectionPool pool, DataRequest.WriteBlock request, WorkerAddress target) {
    this.request = request;
    this.lease = pool.newLease(target);
  }

  private Connection getConnection() throws IOException {
    if (connection == null) {
      connection = lease.sendRequest(request);
    }
    return connection;
  }

  void setTimeout(Duration timeout) throws IOException {
    getConnection().setTimeout(timeout);
  }

  void sendChunk(ByteBuffer chunk) throws IOException {
    ChunkStream.writeChunk(getConnection(), chunk);
  }

  /** Returns once the target has verified its copy against {@code blockChecksum} and synced it. */
  void finish(int blockChecksum) throws IOException {
    Connection target = getConnection();
    target.writeWithHeader(0, ByteBuffer.allocate(Integer.BYTES).putInt(0, blockChecksum));
    target.setTimeout(SYNC_TIMEOUT);
    if (ChunkStream.readChunkLength(target) != 0) {
      throw new IOException(target.getPeerName() + " answered " + request + " with data");
    }
    target.setTimeout(Transport.DEFAULT_TIMEOUT);
    lease.recycle();
  }

  /** Aborts an unfinished upload. Thread-safe. */
  @Override
  public void close() {
    lease.close();
  }
}
