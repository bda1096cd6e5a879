package io.willow.worker.store;

import io.willow.memory.MemoryManager;
import io.willow.memory.Page;
import io.willow.memory.Reservation;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;

/**
 * The reserved buffers of block transfers. A transfer holds one for a single chunk, and one peer
 * holds at most half of them, so a frozen peer cannot stop the others. Thread-safe.
 */
final class TransferBuffers implements AutoCloseable {
  static final int BUFFER_BYTES = 256 << 10;

  @FunctionalInterface
  interface BufferUse {
    void accept(long address) throws IOException;
  }

  private final Reservation reservation;
  private final int maxBuffersPerPeer;

  // Guarded by this.
  private final ArrayDeque<Page> freeBuffers = new ArrayDeque<>();
  private final Map<String, Integer> peerBufferCounts = new HashMap<>();
  private boolean isClosed;

  TransferBuffers(MemoryManager memory, String name, int bufferCount) {
    reservation = memory.newReservation(name, (long) bufferCount * BUFFER_BYTES);
    maxBuffersPerPeer = Math.max(1, bufferCount / 2);
    for (int index = 0; index < bufferCount; index++) {
      freeBuffers.add(reservation.allocate(BUFFER_BYTES));
    }
  }

  void useBuffer(String peerId, BufferUse use) throws IOException {
    Page buffer = acquireBuffer(peerId);
    try {
      use.accept(buffer.address());
    } finally {
      releaseBuffer(peerId, buffer);
    }
  }

  private synchronized Page acquireBuffer(String peerId) throws IOException {
    waitUntil(
        () ->
            isClosed
                || (!freeBuffers.isEmpty()
                    && peerBufferCounts.getOrDefault(peerId, 0) < maxBuffersPerPeer));
    if (isClosed) {
      throw new IOException("The block store is closed");
    }
    peerBufferCounts.merge(peerId, 1, Integer::sum);
    return freeBuffers.pop();
  }

  private synchronized void releaseBuffer(String peerId, Page buffer) {
    peerBufferCounts.computeIfPresent(peerId, (_, count) -> count == 1 ? null : count - 1);
    freeBuffers.push(buffer);
    notifyAll();
  }

  private synchronized void waitUntil(BooleanSupplier condition) throws InterruptedIOException {
    try {
      while (!condition.getAsBoolean()) {
        wait();
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("Interrupted while waiting for a transfer buffer");
    }
  }

  @Override
  public synchronized void close() throws IOException {
    isClosed = true;
    notifyAll();
    waitUntil(peerBufferCounts::isEmpty);
    freeBuffers.forEach(reservation::free);
    reservation.close();
  }
}
