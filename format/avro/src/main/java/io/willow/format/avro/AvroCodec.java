package io.willow.format.avro;

import io.willow.format.FileOptions;
import io.willow.format.buffer.ByteWindow;
import io.willow.format.codec.BlockCodec;
import io.willow.format.codec.BlockCompressor;
import io.willow.format.codec.InputStreamSource;
import io.willow.memory.HeapLease;
import io.willow.memory.NativeMemory;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Locale;
import java.util.zip.CRC32;
import org.apache.commons.compress.compressors.bzip2.BZip2CompressorInputStream;
import org.apache.commons.compress.compressors.bzip2.BZip2CompressorOutputStream;
import org.jspecify.annotations.Nullable;
import org.tukaani.xz.LZMA2Options;
import org.tukaani.xz.XZInputStream;
import org.tukaani.xz.XZOutputStream;

/** The codecs of the specification. The name in a file is the constant's in lower case. */
enum AvroCodec {
  NULL(BlockCodec.NONE, ""),
  DEFLATE(BlockCodec.DEFLATE, ".deflate"),
  /** A block ends with the big-endian CRC-32 of its content. */
  SNAPPY(BlockCodec.SNAPPY, ".snappy"),
  ZSTANDARD(BlockCodec.ZSTD, ".zstandard"),
  BZIP2(BlockCodec.NONE, ".bzip2"),
  XZ(BlockCodec.NONE, ".xz");

  /** The tables of bzip2 for its largest block. */
  private static final int LIBRARY_HEAP_BYTES = 5 << 20;

  private static final int XZ_WRITE_DICTIONARY_BYTES = 128 << 10;
  private static final int XZ_HEADER_BYTES = 12;
  private static final int XZ_BLOCK_HEADER_BYTES = 12;

  /** The header's size, no flags, and the filter LZMA2 with one byte for the dictionary size. */
  private static final int XZ_PLAIN_LZMA2_BLOCK = 0x01_21_00_02;

  private static final byte XZ_DICTIONARY_OF_2_MB = 18;

  final BlockCodec blockCodec;
  final String suffix;

  AvroCodec(BlockCodec blockCodec, String suffix) {
    this.blockCodec = blockCodec;
    this.suffix = suffix;
  }

  static @Nullable AvroCodec findCodec(String name) {
    return Arrays.stream(values())
        .filter(codec -> codec.getName().equals(name))
        .findFirst()
        .orElse(null);
  }

  /** Returns the codec of written files. */
  static AvroCodec ofOptions(FileOptions options) {
    String name = options.get("compression").orElse("snappy").toLowerCase(Locale.ROOT);
    AvroCodec codec =
        findCodec(
            name.replaceFirst("^(uncompressed|none)$", "null").replaceFirst("^zstd$", "zstandard"));
    if (codec == null) {
      throw FileOptions.newOptionError(
          "compression",
          name,
          "Avro is written with uncompressed, deflate, snappy, zstandard, bzip2 or xz");
    }
    return codec;
  }

  String getName() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Returns whether the codec's library works on the heap, and so only on whole blocks. */
  boolean usesHeap() {
    return this == BZIP2 || this == XZ;
  }

  /** For a codec that {@link #usesHeap}. Returns the decompressed length. */
  int decompressOnHeap(long source, int bytes, long target, int capacity) {
    try (HeapLease lease = new HeapLease()) {
      if (this == XZ) {
        limitDictionary(NativeMemory.asByteBuffer(source, bytes));
      }
      lease.ensureBytes(this == XZ ? HeapLease.CAPACITY_BYTES : LIBRARY_HEAP_BYTES);
      return InputStreamSource.readAll(
          input ->
              this == XZ
                  ? new XZInputStream(input, HeapLease.CAPACITY_BYTES >> 10)
                  : new BZip2CompressorInputStream(input),
          new ByteWindow(source, bytes),
          target,
          capacity);
    }
  }

  /**
   * Lowers the dictionary size in the first block header of an xz {@code stream} to 2 MB. The
   * library allocates the stated size, but no match reaches back beyond the start of the output.
   */
  private static void limitDictionary(ByteBuffer stream) {
    if (stream.limit() < XZ_HEADER_BYTES + XZ_BLOCK_HEADER_BYTES) {
      return;
    }
    ByteBuffer header =
        stream.slice(XZ_HEADER_BYTES, XZ_BLOCK_HEADER_BYTES).order(ByteOrder.LITTLE_ENDIAN);
    if (header.getInt(0) == XZ_PLAIN_LZMA2_BLOCK
        && header.get(4) > XZ_DICTIONARY_OF_2_MB
        && header.getInt(8) == computeChecksum(header.slice(0, 8))) {
      header.put(4, XZ_DICTIONARY_OF_2_MB).putInt(8, computeChecksum(header.slice(0, 8)));
    }
  }

  private static int computeChecksum(ByteBuffer bytes) {
    CRC32 checksum = new CRC32();
    checksum.update(bytes);
    return (int) checksum.getValue();
  }

  /** For a codec that {@link #usesHeap}, with the contract of {@link BlockCompressor#compress}. */
  int compressOnHeap(long source, int bytes, long target) {
    ByteBuffer output =
        NativeMemory.asByteBuffer(target, (int) BlockCompressor.getMaxCompressedBytes(bytes));
    OutputStream sink =
        new OutputStream() {
          @Override
          public void write(int value) {
            output.put((byte) value);
          }
        };
    try (HeapLease lease = new HeapLease()) {
      lease.ensureBytes(LIBRARY_HEAP_BYTES);
      LZMA2Options xzOptions = new LZMA2Options(1);
      xzOptions.setDictSize(XZ_WRITE_DICTIONARY_BYTES);
      try (OutputStream stream =
          this == XZ
              ? new XZOutputStream(sink, xzOptions)
              : new BZip2CompressorOutputStream(sink, 1)) {
        new ByteWindow(source, bytes).asInputStream().transferTo(stream);
      }
    } catch (IOException e) {
      throw new IllegalStateException("Compressing to memory failed", e);
    }
    return output.position();
  }
}
