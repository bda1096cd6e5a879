package io.willow.rpc.transport;

import java.nio.ByteBuffer;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;

/**
 * The record buffers of a process's TLS connections, which hold one only while bytes are in
 * transit. They are on the heap, because the JDK's AES-GCM intrinsics need arrays. Thread-safe.
 */
final class TlsBuffers {
  /** The largest TLS record that the JDK sends or accepts. */
  static final int RECORD_BYTES = 16_709;

  private static final long HEAP_BYTES_PER_RECORD = 32L << 20;
  private static final int MAX_FREE_BUFFERS = 32;

  private final int bufferBytes;
  private final BlockingQueue<ByteBuffer> freeBuffers = new ArrayBlockingQueue<>(MAX_FREE_BUFFERS);

  /** A larger {@code heapBytes} gives larger buffers, and so fewer system calls and packets. */
  TlsBuffers(long heapBytes) {
    bufferBytes = Math.clamp(heapBytes / HEAP_BYTES_PER_RECORD, 2, 8) * RECORD_BYTES;
  }

  ByteBuffer acquireBuffer() {
    ByteBuffer buffer = freeBuffers.poll();
    return buffer == null ? ByteBuffer.allocate(bufferBytes) : buffer.clear();
  }

  /** Optional: the buffers of a failed connection are left to the garbage collector. */
  void releaseBuffer(ByteBuffer buffer) {
    var _ = freeBuffers.offer(buffer);
  }
}
