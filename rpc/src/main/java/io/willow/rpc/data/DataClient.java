package io.willow.rpc.data;

import io.willow.rpc.BlockId;
import io.willow.rpc.TaskAttemptId;
import io.willow.rpc.WorkerAddress;
import io.willow.rpc.transport.Connection;
import io.willow.rpc.transport.Transport;
import java.io.IOException;
import java.io.OutputStream;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Reads blocks and query results from workers through heap buffers. Blocking and thread-safe. */
public final class DataClient {

  private static final int BUFFER_BYTES = 32 << 10;

  /**
   * After a failover, planners request hundreds of footers at once. Virtual threads are not
   * preempted, so as many handshakes would delay Raft's messages and the heartbeats by seconds.
   */
  private static final int MAX_CONCURRENT_HANDSHAKES = 16;

  /** A handshake that takes longer probably waits for a failed host, and must not delay others. */
  private static final long MAX_PERMIT_MILLIS = 250;

  private final Semaphore handshakePermits = new Semaphore(MAX_CONCURRENT_HANDSHAKES, true);
  private final Transport transport;

  /** A TLS handshake costs far more than the read of a footer. */
  private final ConnectionPool blockConnections;

  public DataClient(Transport transport) {
    this.transport = transport;
    blockConnections = new ConnectionPool(transport, /* usesSmallBuffers= */ false);
  }

  /** Returns whether {@link #readBlock} would probably need no new connection to {@code worker}. */
  public boolean hasIdleConnection(WorkerAddress worker) {
    return blockConnections.hasIdleConnection(worker);
  }

  /** Copies a range of a block to {@code target}. Bytes written before a failure are correct. */
  public void readBlock(
      WorkerAddress worker, BlockId blockId, long offset, long length, OutputStream target)
      throws IOException {
    readBlock(worker, blockId, offset, length, target, _ -> {});
  }

  /** As above. Before it blocks, {@code observer} gets an action that aborts the read. */
  public void readBlock(
      WorkerAddress worker,
      BlockId blockId,
      long offset,
      long length,
      OutputStream target,
      Consumer<Runnable> observer)
      throws IOException {
    DataRequest request = new DataRequest.ReadBlock("coordinator", blockId, offset, length);
    try (ConnectionPool.Lease lease = blockConnections.newLease(worker)) {
      observer.accept(lease::close);
      // A connection that another read returns meanwhile has just worked.
      boolean mayBeStale = hasIdleConnection(worker);
      Connection connection;
      int chunkBytes;
      try {
        connection = mayBeStale ? lease.sendRequest(request) : sendWithPermit(lease, request);
        chunkBytes = ChunkStream.readChunkLength(connection);
      } catch (IOException e) {
        if (!mayBeStale
            || e instanceof RemoteFailureException
            || e instanceof SocketTimeoutException) {
          throw e;
        }
        // The worker may have been closing the idle connection.
        connection = sendWithPermit(lease, request);
        chunkBytes = ChunkStream.readChunkLength(connection);
      }
      copyChunks(connection, chunkBytes, target);
      lease.recycle();
    }
  }

  private Connection sendWithPermit(ConnectionPool.Lease lease, DataRequest request)
      throws IOException {
    handshakePermits.acquireUninterruptibly();
    CompletableFuture<Boolean> handshake = new CompletableFuture<>();
    var _ =
        handshake
            .completeOnTimeout(false, MAX_PERMIT_MILLIS, TimeUnit.MILLISECONDS)
            .thenRun(handshakePermits::release);
    try {
      return lease.sendRequest(request);
    } finally {
      handshake.complete(true);
    }
  }

  /** Copies a task's query result to {@code target}: one line with a JSON array for each row. */
  public void readResult(WorkerAddress worker, TaskAttemptId attemptId, OutputStream target)
      throws IOException {
    try (Connection connection = transport.connect(worker.host(), worker.port())) {
      connection.writeMessage(DataRequest.CODEC, new DataRequest.ReadResult(attemptId));
      copyChunks(connection, ChunkStream.readChunkLength(connection), target);
    }
  }

  private static void copyChunks(Connection connection, int firstChunkBytes, OutputStream target)
      throws IOException {
    byte[] buffer = new byte[BUFFER_BYTES];
    for (int remaining = firstChunkBytes;
        remaining > 0;
        remaining = ChunkStream.readChunkLength(connection)) {
      while (remaining > 0) {
        int length = Math.min(remaining, buffer.length);
        connection.readFully(ByteBuffer.wrap(buffer, 0, length));
        target.write(buffer, 0, length);
        remaining -= length;
      }
    }
  }
}
