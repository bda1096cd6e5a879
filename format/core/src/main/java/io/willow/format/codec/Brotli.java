package io.willow.format.codec;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.format.buffer.Buffer;
import io.willow.format.buffer.ByteSource;
import io.willow.format.buffer.ByteWindow;
import io.willow.memory.HeapLease;
import io.willow.memory.NativeMemory;
import org.brotli.dec.BrotliInputStream;

/** Budgets the Brotli library, which keeps its window of up to 16 MB on the heap. */
public final class Brotli {
  /** About the ratio of a small worker's pool to the heap that libraries may take. */
  private static final int POOL_BYTES_PER_HEAP_BYTE = 12;

  /** The pool memory of a stream with the encoder's default window. */
  public static final int DEFAULT_STREAM_BYTES = POOL_BYTES_PER_HEAP_BYTE * (4 << 20);

  private Brotli() {}

  public static void decompress(ByteWindow input, long target, int totalBytes) {
    try (HeapLease lease = new HeapLease()) {
      lease.ensureBytes(checkWindowBytes(input, totalBytes));
      new InputStreamSource(BrotliInputStream::new, input, totalBytes)
          .readFully(target, totalBytes);
    }
  }

  /** Returns the decompressed length. */
  static int decompressAtMost(ByteWindow input, long target, int capacity) {
    try (HeapLease lease = new HeapLease()) {
      lease.ensureBytes(checkWindowBytes(input, capacity));
      return InputStreamSource.readAll(BrotliInputStream::new, input, target, capacity);
    }
  }

  /** A stream outlives safe points, so it cannot have a lease. Pool memory limits their number. */
  public static ByteSource openStream(ByteWindow input, int totalBytes, Buffer workspace) {
    workspace.ensureCapacity(POOL_BYTES_PER_HEAP_BYTE * checkWindowBytes(input, totalBytes));
    return new InputStreamSource(BrotliInputStream::new, input, totalBytes);
  }

  /**
   * Decodes WBITS from the stream's first byte, and returns the part of the window that is used.
   */
  private static long checkWindowBytes(ByteWindow input, int totalBytes) {
    int header = NativeMemory.getByte(input.peek(1));
    int windowBits = (header & 1) == 0 ? 16 : 17 + ((header >> 1) & 7);
    long windowBytes = Math.min(totalBytes, 1L << windowBits);
    if (windowBytes > HeapLease.CAPACITY_BYTES) {
      throw new WillowException(
          ErrorCode.LIMIT_EXCEEDED,
          "A Brotli page has a window of %d bytes, but this worker's limit is %d; increase --worker-memory"
              .formatted(windowBytes, HeapLease.CAPACITY_BYTES));
    }
    return windowBytes;
  }
}
