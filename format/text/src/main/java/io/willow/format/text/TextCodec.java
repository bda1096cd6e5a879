package io.willow.format.text;

import io.airlift.compress.v3.lz4.Lz4Decompressor;
import io.airlift.compress.v3.lz4.Lz4HadoopStreams;
import io.airlift.compress.v3.snappy.SnappyDecompressor;
import io.airlift.compress.v3.snappy.SnappyHadoopStreams;
import io.airlift.compress.v3.zstd.ZstdOutputStream;
import io.willow.format.FileOptions;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.GZIPOutputStream;
import org.apache.commons.compress.compressors.bzip2.BZip2CompressorInputStream;
import org.apache.commons.compress.compressors.bzip2.BZip2CompressorOutputStream;

/** The compression of a whole text file. Snappy and LZ4 have Hadoop's framing. */
public enum TextCodec {
  NONE("", "", 0),
  GZIP("gz|gzip", "1f8b", 0),
  DEFLATE("deflate|zlib", "", 0),
  ZSTD("zst|zstd", "28b52ffd", 9 << 20),
  BZIP2("bz2", "425a683[1-9]314159265359", 5 << 20),
  SNAPPY("snappy", "", 1 << 20),
  LZ4("lz4", "", 1 << 20);

  static final int MAX_MAGIC_BYTES = 10;
  private static final int BUFFER_BYTES = 8 << 10;

  /**
   * In hexadecimal: a UTF-16 byte order mark, or bytes without the zeros and the method code of a
   * gzip header.
   */
  private static final Pattern TEXT_START = Pattern.compile("(feff|fffe).*|((?!00|08)..)*");

  private final Pattern extensions;
  private final Pattern magic;
  private final int heapBytes;

  TextCodec(String extensions, String magic, int heapBytes) {
    this.extensions = Pattern.compile(extensions, Pattern.CASE_INSENSITIVE);
    this.magic = Pattern.compile(magic);
    this.heapBytes = heapBytes;
  }

  public static TextCodec ofName(String location) {
    String extension = location.substring(location.lastIndexOf('.') + 1);
    return Arrays.stream(values())
        .filter(codec -> codec.extensions.matcher(extension).matches())
        .findFirst()
        .orElse(NONE);
  }

  /** The content decides where a codec has a signature, because downloads drop or keep suffixes. */
  static TextCodec detect(String location, byte[] firstBytes) {
    String hex = HexFormat.of().formatHex(firstBytes);
    TextCodec named = ofName(location);
    return Arrays.stream(values())
        .filter(codec -> codec.hasMagic() && codec.magic.matcher(hex).lookingAt())
        .findFirst()
        .orElse(named == GZIP && TEXT_START.matcher(hex).matches() ? NONE : named);
  }

  private boolean hasMagic() {
    return !magic.pattern().isEmpty();
  }

  /** Returns the codec of written files, which Spark names by an alias or by Hadoop's class. */
  static TextCodec ofOptions(FileOptions options) {
    String value = options.get("compression").orElse("none");
    return switch (value
        .toLowerCase(Locale.ROOT)
        .replaceFirst("^org\\.apache\\.hadoop\\.io\\.compress\\.(\\w+)codec$", "$1")) {
      case "none", "uncompressed" -> NONE;
      case "gzip" -> GZIP;
      case "deflate", "default" -> DEFLATE;
      case "zstd", "zstandard" -> ZSTD;
      case "bzip2" -> BZIP2;
      case "snappy" -> SNAPPY;
      case "lz4" -> LZ4;
      default ->
          throw FileOptions.newOptionError(
              "compression",
              value,
              "the codecs are none, gzip, deflate, zstd, bzip2, snappy and lz4");
    };
  }

  String getSuffix() {
    return this == NONE ? "" : "." + extensions.pattern().split("\\|", 2)[0];
  }

  int getEncoderHeapBytes() {
    return this == BZIP2 ? 9 << 20 : heapBytes;
  }

  OutputStream createContent(OutputStream bytes) throws IOException {
    return switch (this) {
      case NONE -> bytes;
      case GZIP -> new GZIPOutputStream(bytes, BUFFER_BYTES);
      case DEFLATE -> new DeflaterOutputStream(bytes);
      case ZSTD -> new ZstdOutputStream(bytes);
      case BZIP2 -> new BZip2CompressorOutputStream(bytes);
      case SNAPPY -> new SnappyHadoopStreams().createOutputStream(bytes);
      case LZ4 -> new Lz4HadoopStreams().createOutputStream(bytes);
    };
  }

  int getHeapBytes() {
    return heapBytes;
  }

  InputStream openContent(InputStream bytes) throws IOException {
    return switch (this) {
      case NONE -> bytes;
      case GZIP -> new GzipMembersInputStream(bytes);
      case DEFLATE -> new ConcatenatedInflaterInputStream(bytes);
      case ZSTD -> new ZstdFramesInputStream(bytes);
      case BZIP2 -> new BZip2CompressorInputStream(bytes, /* decompressConcatenated= */ true);
      case SNAPPY -> new HadoopBlockInputStream(bytes, SnappyDecompressor.create());
      case LZ4 -> new HadoopBlockInputStream(bytes, Lz4Decompressor.create());
    };
  }
}
