package io.willow.worker;

import io.airlift.compress.v3.lz4.Lz4NativeCompressor;
import io.airlift.compress.v3.lz4.Lz4NativeDecompressor;
import io.willow.memory.SpillCodec;
import java.lang.foreign.MemorySegment;

/** Compresses spilled pages with the native LZ4 library, which is loaded on first use. */
public final class Lz4SpillCodec implements SpillCodec {
  /** A compressor holds a hash table. Only the few spill I/O threads use one. */
  private static final ThreadLocal<Lz4NativeCompressor> COMPRESSOR =
      ThreadLocal.withInitial(Lz4NativeCompressor::new);

  @Override
  public int getMaxCompressedBytes(int inputBytes) {
    return COMPRESSOR.get().maxCompressedLength(inputBytes);
  }

  @Override
  public int compress(MemorySegment input, MemorySegment output) {
    return COMPRESSOR.get().compress(input, output);
  }

  @Override
  public void decompress(MemorySegment input, MemorySegment output) {
    new Lz4NativeDecompressor().decompress(input, output);
  }
}
