package io.willow.worker.network;

import io.willow.memory.NativeMemory;
import io.willow.rpc.WorkerAddress;
import io.willow.rpc.data.ChunkStream;
import io.willow.rpc.data.ConnectionPool;
import io.willow.rpc.data.DataRequest;
import io.willow.rpc.data.RemoteFailureException;
import io.willow.rpc.transport.Connection;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Reads a chunked response into a task's memory.
 *
 * <p>Bytes that have arrived are read on the task's own thread, into its own cache. Only when there
 * are none does a virtual thread do the blocking read while the task gives up its core.
 *
 * <p>A connection that breaks after delivering data is replaced, and the response resumes where it
 * stopped. So a server may drop the connection of a paused task at no cost.
 */
public final class ResponseStream implements AutoCloseable {
  /** A source that still completes a handshake after a timeout is overloaded, not lost. */
  private static final int MAX_TIMEOUTS = 3;

  private final ConnectionPool.Lease lease;
  private final LongFunction<DataRequest> requestFactory;
  private final Consumer<CompletableFuture<?>> waiter;

  // Accessed by the background operation while it is pending, and otherwise by the task.
  private final ByteBuffer header = ByteBuffer.allocate(Integer.BYTES);
  private @Nullable Connection connection;
  private @Nullable IOException failure;
  private long receivedBytes;
  private int chunkRemainingBytes;
  private int requestCount;
  private int timeoutCount;
  private boolean isResumable;
  private boolean isEnded;

  private CompletableFuture<?> pending;

  /**
   * Sends the request in the background.
   *
   * @param requestFactory returns the request for the response without its first given bytes
   * @param waiter waits for a future without holding the task's core
   */
  public ResponseStream(
      ConnectionPool pool,
      WorkerAddress worker,
      LongFunction<DataRequest> requestFactory,
      Consumer<CompletableFuture<?>> waiter) {
    this.lease = pool.newLease(worker);
    this.requestFactory = requestFactory;
    this.waiter = waiter;
    this.pending = startBlockingRead(ByteBuffer.allocate(0));
  }

  /** Reads 1 to {@code maxBytes} bytes and returns their number, or -1 at the end. */
  public int read(long address, int maxBytes) throws IOException {
    awaitPending();
    ByteBuffer target = NativeMemory.asByteBuffer(address, maxBytes);
    try {
      readWithoutBlocking(target);
    } catch (IOException _) {
      // The next blocking read fails too, and resumes the response or reports the failure.
    }
    if (target.position() == 0 && !isEnded) {
      pending = startBlockingRead(target);
      awaitPending();
    }
    return target.position() == 0 ? -1 : target.position();
  }

  private void awaitPending() throws IOException {
    if (!pending.isDone()) {
      waiter.accept(pending);
    }
    pending.join();
    if (failure != null) {
      throw failure;
    }
  }

  private void readWithoutBlocking(ByteBuffer target) throws IOException {
    while (connection != null && !isEnded) {
      if (chunkRemainingBytes == 0) {
        connection.tryRead(header);
        if (header.hasRemaining() || header.getInt(0) < 0) {
          return;
        }
        startChunk(connection);
      } else if (!target.hasRemaining() || !readChunk(connection, target, false)) {
        return;
      }
    }
  }

  private CompletableFuture<?> startBlockingRead(ByteBuffer target) {
    return CompletableFuture.runAsync(() -> readWithResumption(target), Thread::startVirtualThread);
  }

  private void readWithResumption(ByteBuffer target) {
    while (true) {
      try {
        readBlocking(target);
        return;
      } catch (IOException e) {
        boolean mayRetry =
            e instanceof SocketTimeoutException
                ? ++timeoutCount < MAX_TIMEOUTS
                : isResumable && !(e instanceof RemoteFailureException);
        if (!mayRetry) {
          failure = e;
          return;
        }
        connection = null;
      }
    }
  }

  private void readBlocking(ByteBuffer target) throws IOException {
    if (connection == null) {
      // The first connection may be a pooled one that the server is closing.
      isResumable = requestCount++ == 0;
      chunkRemainingBytes = 0;
      header.clear();
      connection = lease.sendRequest(requestFactory.apply(receivedBytes));
    }
    if (chunkRemainingBytes == 0) {
      connection.readFully(header);
      startChunk(connection);
    }
    if (!target.hasRemaining()) {
      isResumable = true; // The request was sent ahead, and may time out before the first read.
    } else if (!isEnded) {
      readChunk(connection, target, true);
    }
  }

  private void startChunk(Connection source) throws IOException {
    chunkRemainingBytes = ChunkStream.parseChunkHeader(source, header.getInt(0));
    header.clear();
    if (chunkRemainingBytes == 0) {
      isEnded = true;
      lease.recycle();
    }
  }

  /** Reads from the current chunk, and returns whether it is complete. */
  private boolean readChunk(Connection source, ByteBuffer target, boolean mayBlock)
      throws IOException {
    ByteBuffer window =
        target.slice(target.position(), Math.min(target.remaining(), chunkRemainingBytes));
    if (mayBlock) {
      source.readFully(window);
    } else {
      source.tryRead(window);
    }
    int count = window.position();
    target.position(target.position() + count);
    receivedBytes += count;
    chunkRemainingBytes -= count;
    isResumable |= count > 0;
    return chunkRemainingBytes == 0;
  }

  /** Ends the transfer. Afterwards nothing writes to the memory passed to {@link #read}. */
  @Override
  public void close() {
    lease.close();
    pending.join();
  }
}
