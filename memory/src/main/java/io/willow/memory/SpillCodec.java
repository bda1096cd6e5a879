package io.willow.memory;

import java.lang.foreign.MemorySegment;

/** A block codec, such as LZ4, applied while the spill disk is the bottleneck. Thread-safe. */
public interface SpillCodec {
  /** Returns the output capacity that {@link #compress} needs for {@code inputBytes}. */
  int getMaxCompressedBytes(int inputBytes);

  /**
   * Compresses all of {@code input} and returns the compressed length. The input may change during
   * the call, in which case the output is discarded.
   */
  int compress(MemorySegment input, MemorySegment output);

  /** Decompresses all of {@code input} into {@code output}, which has the original length. */
  void decompress(MemorySegment input, MemorySegment output);
}
