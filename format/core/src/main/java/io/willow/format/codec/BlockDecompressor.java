package io.willow.format.codec;

import io.airlift.compress.v3.Decompressor;
import io.airlift.compress.v3.MalformedInputException;
import io.airlift.compress.v3.deflate.DeflateNativeDecompressor;
import io.airlift.compress.v3.lz4.Lz4NativeDecompressor;
import io.airlift.compress.v3.lzo.LzoDecompressor;
import io.airlift.compress.v3.snappy.SnappyNativeDecompressor;
import io.willow.format.MalformedDataException;
import io.willow.format.buffer.Buffer;
import io.willow.format.buffer.BufferAllocator;
import io.willow.format.buffer.ByteWindow;
import io.willow.memory.NativeMemory;
import org.jspecify.annotations.Nullable;

/** Decompresses blocks of which only an upper bound of the size is known. */
public final class BlockDecompressor {
  private final Buffer zstdWorkspace;
  private long zstdContext;
  private @Nullable DeflateNativeDecompressor inflater;

  public BlockDecompressor(BufferAllocator allocator) {
    zstdWorkspace = allocator.newBuffer();
  }

  /** Returns the decompressed length. A block that exceeds {@code capacity} is malformed. */
  public int decompress(BlockCodec codec, long source, int sourceBytes, long target, int capacity) {
    return switch (codec) {
      case NONE -> throw new IllegalArgumentException("codec is NONE");
      case DEFLATE -> decompress(getInflater(), source, sourceBytes, target, capacity);
      case SNAPPY ->
          decompress(new SnappyNativeDecompressor(), source, sourceBytes, target, capacity);
      case LZ4 -> decompress(new Lz4NativeDecompressor(), source, sourceBytes, target, capacity);
      case LZO -> decompress(new LzoDecompressor(), source, sourceBytes, target, capacity);
      case ZSTD -> (int) Zstd.decompress(getZstdContext(), source, sourceBytes, target, capacity);
      case BROTLI -> Brotli.decompressAtMost(new ByteWindow(source, sourceBytes), target, capacity);
    };
  }

  /** Returns the decompressed length. */
  public static int decompress(
      Decompressor codec, long source, int sourceBytes, long target, int capacity) {
    try {
      return codec.decompress(
          NativeMemory.asSegment(source, sourceBytes), NativeMemory.asSegment(target, capacity));
    } catch (MalformedInputException | IllegalArgumentException e) {
      throw new MalformedDataException("cannot decompress a block: " + e.getMessage(), e);
    }
  }

  /** Returns a context for the functions of {@link Zstd}. */
  public long getZstdContext() {
    if (zstdContext == 0) {
      long bytes = Zstd.DECOMPRESSION_WORKSPACE_BYTES;
      zstdContext = Zstd.initDecompressor(zstdWorkspace.ensureCapacity(bytes), bytes);
    }
    return zstdContext;
  }

  private Decompressor getInflater() {
    if (inflater == null) {
      inflater = new DeflateNativeDecompressor();
    }
    return inflater;
  }
}
