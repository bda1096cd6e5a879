package io.willow.worker.shuffle;

import io.willow.memory.NativeMemory;
import io.willow.rpc.transport.Connection;
import java.io.IOException;
import java.nio.ByteBuffer;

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

  /** Sends one chunk stream, whose end stays buffered until {@link #finishStreams}. */
  public void appendStream(SliceCursor cursor) throws IOException {
    for (int chunkBytes; (chunkBytes = cursor.fillLookahead()) > 0; ) {
      pending.putInt(chunkBytes);
      while (chunkBytes > 0) {
        chunkBytes -= cursor.consumeSlice(this::offerBytes);
        cursor.fillLookahead();
        ensureHeaderFits();
      }
    }
    pending.putInt(0);
    ensureHeaderFits();
  }

  private void ensureHeaderFits() throws IOException {
    if (pending.remaining() < Integer.BYTES) {
      flushPending();
    }
  }

  private int offerBytes(long address, int length) throws IOException {
    ByteBuffer source = NativeMemory.asByteBuffer(address, length);
    if (length > pending.remaining()) {
      if (!isCoalescing && !connection.isWithinHost()) {
        isCoalescing = true;
        connection.setPacketCoalescing(true);
      }
      connection.tryWrite(pending.flip(), source);
      pending.compact();
    }
    pending.put(source.limit(Math.min(length, source.position() + pending.remaining())));
    return source.position();
  }

  public void finishStreams() throws IOException {
    flushPending();
    if (isCoalescing) {
      connection.setPacketCoalescing(false);
    }
  }

  private void flushPending() throws IOException {
    connection.writeFully(pending.flip());
    pending.clear();
  }
}
