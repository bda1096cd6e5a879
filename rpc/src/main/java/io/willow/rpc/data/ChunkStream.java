package io.willow.rpc.data;

import io.willow.rpc.codec.RecordCodec;
import io.willow.rpc.transport.Connection;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * The framing of bulk data. Each chunk is a positive 32-bit length and that many bytes. Length 0
 * ends the stream. A negative length ends it with a {@link RemoteFailure} of that many bytes.
 */
public final class ChunkStream {
  private static final RecordCodec<RemoteFailure> FAILURE_CODEC =
      RecordCodec.of(RemoteFailure.class);

  private ChunkStream() {}

  public static void writeChunk(Connection connection, ByteBuffer chunk) throws IOException {
    if (chunk.hasRemaining()) {
      connection.writeWithHeader(chunk.remaining(), chunk);
    }
  }

  public static void writeEnd(Connection connection) throws IOException {
    connection.writeFully(ByteBuffer.allocate(Integer.BYTES));
  }

  public static void writeFailure(Connection connection, RemoteFailure failure) throws IOException {
    byte[] bytes = FAILURE_CODEC.encode(failure, connection.getFeatureLevel());
    connection.writeWithHeader(-bytes.length, ByteBuffer.wrap(bytes));
  }

  /**
   * Returns the length of the next chunk, which the caller then reads, or 0 at the end.
   *
   * @throws RemoteFailureException if the sender ended the stream with a failure
   */
  public static int readChunkLength(Connection connection) throws IOException {
    return parseChunkHeader(connection, connection.readInt());
  }

  /** Like {@link #readChunkLength}, for a caller that has read the {@code length} field. */
  public static int parseChunkHeader(Connection connection, int length) throws IOException {
    if (length < 0) {
      throw new RemoteFailureException(connection.readMessageBody(FAILURE_CODEC, -length));
    }
    return length;
  }
}
