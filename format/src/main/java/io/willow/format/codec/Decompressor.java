package io.willow.format.codec;

import io.airlift.compress.v3.MalformedInputException;
import io.airlift.compress.v3.lz4.Lz4NativeDecompressor;
import io.airlift.compress.v3.snappy.SnappyNativeDecompressor;
import io.willow.format.MalformedDataException;
import io.willow.format.buffer.Buffer;
import io.willow.format.buffer.BufferAllocator;
import io.willow.format.buffer.ByteSource;
import io.willow.format.buffer.ByteWindow;
import io.willow.memory.NativeMemory;
import java.io.IOException;
import java.io.InputStream;
import java.util.function.Supplier;
import java.util.zip.GZIPInputStream;
import org.apache.parquet.format.CompressionCodec;
import org.brotli.dec.BrotliInputStream;

/** Decompresses Parquet pages, whole or incrementally. One instance serves all of a scan. */
public final class Decompressor {
  private final Buffer zstdWorkspace;
  private long zstdContext;

  public Decompressor(BufferAllocator allocator) {
    zstdWorkspace = allocator.newBuffer();
  }

  public static boolean supportsStreaming(CompressionCodec codec) {
    return switch (codec) {
      case ZSTD, SNAPPY, GZIP -> true;
      default -> false;
    };
  }

  /**
   * Starts an incremental decompression that keeps its state in {@code workspace}.
   *
   * @param inputOpener returns a new cursor over exactly the compressed bytes
   */
  public static ByteSource openStream(
      CompressionCodec codec, Supplier<ByteWindow> inputOpener, int totalBytes, Buffer workspace) {
    return switch (codec) {
      case ZSTD -> new ZstdStream(inputOpener.get(), workspace);
      case SNAPPY -> new SnappyStream(inputOpener, totalBytes, workspace);
      case GZIP -> new InputStreamSource(Decompressor::openGzip, inputOpener.get(), totalBytes);
      default -> throw new IllegalArgumentException(codec + " does not support streaming");
    };
  }

  /** Decompresses {@code source}, which must yield exactly {@code targetBytes}. */
  public void decompress(
      CompressionCodec codec, long source, int sourceBytes, long target, int targetBytes) {
    ByteWindow input = new ByteWindow(source, sourceBytes);
    switch (codec) {
      case ZSTD ->
          checkLength(
              Zstd.decompress(getZstdContext(), source, sourceBytes, target, targetBytes),
              targetBytes);
      case SNAPPY ->
          decompressBlock(new SnappyNativeDecompressor(), source, sourceBytes, target, targetBytes);
      case LZ4_RAW ->
          decompressBlock(new Lz4NativeDecompressor(), source, sourceBytes, target, targetBytes);
      case LZ4 -> decompressLegacyLz4(source, sourceBytes, target, targetBytes);
      case GZIP ->
          new InputStreamSource(Decompressor::openGzip, input, targetBytes)
              .readFully(target, targetBytes);
      case BROTLI ->
          new InputStreamSource(BrotliInputStream::new, input, targetBytes)
              .readFully(target, targetBytes);
      default -> throw new MalformedDataException("the " + codec + " codec is not supported");
    }
  }

  private long getZstdContext() {
    if (zstdContext == 0) {
      long bytes = Zstd.DECOMPRESSION_WORKSPACE_BYTES;
      zstdContext = Zstd.initDecompressor(zstdWorkspace.ensureCapacity(bytes), bytes);
    }
    return zstdContext;
  }

  private static InputStream openGzip(InputStream compressed) throws IOException {
    return new GZIPInputStream(compressed, InputStreamSource.TRANSFER_BYTES);
  }

  private static void decompressBlock(
      io.airlift.compress.v3.Decompressor codec,
      long source,
      int sourceBytes,
      long target,
      int targetBytes) {
    try {
      checkLength(
          codec.decompress(
              NativeMemory.asSegment(source, sourceBytes),
              NativeMemory.asSegment(target, targetBytes)),
          targetBytes);
    } catch (MalformedInputException | IllegalArgumentException e) {
      throw new MalformedDataException("cannot decompress a page: " + e.getMessage(), e);
    }
  }

  /** Under this codec id, parquet-java writes Hadoop's framing and old Arrow a raw block. */
  private void decompressLegacyLz4(long source, int sourceBytes, long target, int targetBytes) {
    if (!hasHadoopFraming(new ByteWindow(source, sourceBytes), targetBytes)) {
      decompress(CompressionCodec.LZ4_RAW, source, sourceBytes, target, targetBytes);
      return;
    }
    ByteWindow input = new ByteWindow(source, sourceBytes);
    for (long position = target; input.remainingBytes() > 0; ) {
      int frameBytes = Integer.reverseBytes(input.readInt());
      int blockBytes = Integer.reverseBytes(input.readInt());
      decompress(
          CompressionCodec.LZ4_RAW, input.take(blockBytes), blockBytes, position, frameBytes);
      position += frameBytes;
    }
  }

  private static boolean hasHadoopFraming(ByteWindow input, int targetBytes) {
    long totalBytes = 0;
    while (input.remainingBytes() >= 2 * Integer.BYTES) {
      totalBytes += Integer.toUnsignedLong(Integer.reverseBytes(input.readInt()));
      long blockBytes = Integer.toUnsignedLong(Integer.reverseBytes(input.readInt()));
      if (blockBytes > input.remainingBytes()) {
        return false;
      }
      input.take(blockBytes);
    }
    return input.remainingBytes() == 0 && totalBytes == targetBytes;
  }

  static void checkLength(long actualBytes, long expectedBytes) {
    if (actualBytes != expectedBytes) {
      throw new MalformedDataException(
          "a page decompresses to " + actualBytes + " bytes, but its header says " + expectedBytes);
    }
  }
}
