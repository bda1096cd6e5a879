package io.willow.rpc.data;

import io.willow.rpc.BlockId;
import io.willow.rpc.TaskAttemptId;
import io.willow.rpc.WorkerAddress;
import io.willow.rpc.transport.Connection;
import io.willow.rpc.transport.Transport;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.function.Consumer;

/** Reads blocks and query results from workers through heap buffers. Blocking and thread-safe. */
public final class DataClient {

  private static final int BUFFER_BYTES = 32 << 10;

  private final Transport transport;

  public DataClient(Transport transport) {
    this.transport = transport;
  }

  /** Copies a range of a block to {@code target}. Bytes written before a failure are correct. */
  public void readBlock(
      WorkerAddress worker, BlockId blockId, long offset, long length, OutputStream target)
      throws IOException {
    readBlock(worker, blockId, offset, length, target, _ -> {});
  }

  /** As above. {@code observer} gets the connection before it blocks, and may close it to abort. */
  public void readBlock(
      WorkerAddress worker,
      BlockId blockId,
      long offset,
      long length,
      OutputStream target,
      Consumer<Connection> observer)
      throws IOException {
    copyResponse(
        worker,
        new DataRequest.ReadBlock("coordinator", blockId, offset, length),
        target,
        observer);
  }

  /** Copies a task's query result to {@code target}: one line with a JSON array for each row. */
  public void readResult(WorkerAddress worker, TaskAttemptId attemptId, OutputStream target)
      throws IOException {
    copyResponse(worker, new DataRequest.ReadResult(attemptId), target, _ -> {});
  }

  private void copyResponse(
      WorkerAddress worker, DataRequest request, OutputStream target, Consumer<Connection> observer)
      throws IOException {
    try (Connection connection = transport.connect(worker.host(), worker.port(), observer)) {
      connection.writeMessage(DataRequest.CODEC, request);
      byte[] buffer = new byte[BUFFER_BYTES];
      for (int remaining; (remaining = ChunkStream.readChunkLength(connection)) > 0; ) {
        while (remaining > 0) {
          int length = Math.min(remaining, buffer.length);
          connection.readFully(ByteBuffer.wrap(buffer, 0, length));
          target.write(buffer, 0, length);
          remaining -= length;
        }
      }
    }
  }
}
