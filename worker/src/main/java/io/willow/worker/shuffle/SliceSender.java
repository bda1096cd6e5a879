package io.willow.worker.shuffle;

import io.willow.memory.NativeMemory;
import io.willow.rpc.transport.Connection;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * Sends a cursor's slices as a chunk stream, straight from the pool while the socket accepts them.
 * It waits for the socket only with a small heap buffer and no pinned page, so a slow or paused
 * reader cannot keep pages from other readers. The same buffer combines short slices.
 */
public final class SliceSender {
  private static final int BUFFER_BYTES = 8 << 10;

  private final Connection connection;
  private final ByteBuffer pending = ByteBuffer.allocate(BUFFER_BYTES);
  private boolean isCoalescing;

  public SliceSender(Connection connection) {
    this.connection = connection;
  }

  /** Starts the next stream with one chunk of the remaining bytes of {@code parts}, if any. */
  void appendChunk(List<ByteBuffer> parts) throws IOException {
    int chunkBytes = parts.stream().mapToInt(ByteBuffer::remaining).sum();
    if (chunkBytes > 0) {
      pending.putInt(chunkBytes);
    }
    for (ByteBuffer part : parts) {
      while (part.hasRemaining()) {
        offerBytes(part, ByteBuffer.allocate(0));
        ensureHeaderFits();
      }
    }
  }

  /** Sends one chunk stream, whose end may stay buffered until {@link #finishStreams}. */
  public void appendStream(SliceCursor cursor) throws IOException {
    ByteBuffer endMarker = ByteBuffer.allocate(Integer.BYTES);
    for (int chunkBytes; (chunkBytes = cursor.fillLookahead()) > 0; ) {
      pending.putInt(chunkBytes);
      while (chunkBytes > 0) {
        // By itself, the end would cost a packet and another wake-up of the reader.
        chunkBytes -=
            cursor.consumeSlice(
                (address, length) ->
                    offerBytes(
                        NativeMemory.asByteBuffer(address, length),
                        cursor.endsAfter(length) ? endMarker : ByteBuffer.allocate(0)));
        cursor.fillLookahead();
        ensureHeaderFits();
      }
    }
    pending.put(endMarker);
    ensureHeaderFits();
  }

  private void ensureHeaderFits() throws IOException {
    if (pending.remaining() < Integer.BYTES) {
      flushPending();
    }
  }

  /** Consumes a prefix of {@code source} and {@code trailer}; returns the position in the first. */
  private int offerBytes(ByteBuffer source, ByteBuffer trailer) throws IOException {
    if (source.remaining() > pending.remaining()) {
      if (!isCoalescing && !trailer.hasRemaining() && !connection.isWithinHost()) {
        isCoalescing = true;
        connection.setPacketCoalescing(true);
      }
      connection.tryWrite(pending.flip(), source, trailer);
      pending.compact();
    }
    int count = Math.min(source.remaining(), pending.remaining());
    pending.put(source.slice(source.position(), count));
    return source.position(source.position() + count).position();
  }

  public void finishStreams() throws IOException {
    flushPending();
    connection.flushBuffers();
    if (isCoalescing) {
      connection.setPacketCoalescing(false);
    }
  }

  private void flushPending() throws IOException {
    connection.writeFully(pending.flip());
    pending.clear();
  }
}
