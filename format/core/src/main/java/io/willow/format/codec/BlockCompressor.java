package io.willow.format.codec;

import io.airlift.compress.v3.Compressor;
import io.airlift.compress.v3.lz4.Lz4NativeCompressor;
import io.airlift.compress.v3.lzo.LzoCompressor;
import io.airlift.compress.v3.snappy.SnappyNativeCompressor;
import io.willow.memory.NativeMemory;
import java.nio.ByteBuffer;
import java.util.zip.Deflater;
import org.jspecify.annotations.Nullable;

/** Compresses whole blocks with one codec, at its fastest usual level. */
public final class BlockCompressor implements AutoCloseable {
  /** Holds zstd's context for a block of any size. */
  public static final int WORKSPACE_BYTES = 768 << 10;

  private static final int ZSTD_LEVEL = 1;
  private static final int DEFLATE_LEVEL = 3;

  private final BlockCodec codec;
  private final long zstdContext;
  private @Nullable Deflater deflater;
  private @Nullable Compressor compressor;

  /** {@code workspace} is the address of {@link #WORKSPACE_BYTES}. */
  public BlockCompressor(BlockCodec codec, long workspace) {
    this.codec = codec;
    zstdContext = codec == BlockCodec.ZSTD ? Zstd.initCompressor(workspace, WORKSPACE_BYTES) : 0;
  }

  /** Returns a bound for every codec. */
  public static long getMaxCompressedBytes(long bytes) {
    return bytes + bytes / 6 + 1024;
  }

  /** Returns the compressed length. {@code target} has {@link #getMaxCompressedBytes}. */
  public int compress(long source, int bytes, long target) {
    int capacity = (int) getMaxCompressedBytes(bytes);
    return switch (codec) {
      case NONE -> {
        NativeMemory.copy(source, target, bytes);
        yield bytes;
      }
      case ZSTD -> (int) Zstd.compress(zstdContext, source, bytes, target, capacity, ZSTD_LEVEL);
      case DEFLATE ->
          deflate(
              NativeMemory.asByteBuffer(source, bytes),
              NativeMemory.asByteBuffer(target, capacity));
      default ->
          getCompressor()
              .compress(
                  NativeMemory.asSegment(source, bytes), NativeMemory.asSegment(target, capacity));
    };
  }

  private Compressor getCompressor() {
    if (compressor == null) {
      compressor =
          switch (codec) {
            case SNAPPY -> new SnappyNativeCompressor();
            case LZ4 -> new Lz4NativeCompressor();
            case LZO -> new LzoCompressor();
            default -> throw new IllegalStateException("No compressor for " + codec);
          };
    }
    return compressor;
  }

  private int deflate(ByteBuffer source, ByteBuffer target) {
    if (deflater == null) {
      deflater = new Deflater(DEFLATE_LEVEL, /* nowrap= */ true);
    }
    deflater.reset();
    deflater.setInput(source);
    deflater.finish();
    while (!deflater.finished()) {
      deflater.deflate(target);
    }
    return target.position();
  }

  @Override
  public void close() {
    if (deflater != null) {
      deflater.end();
    }
  }
}
