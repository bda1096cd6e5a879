package io.willow.format.orc.metadata;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.willow.filesystem.InputFile;
import io.willow.filesystem.Prefetcher.Range;
import io.willow.format.MalformedDataException;
import io.willow.format.buffer.BufferAllocator;
import io.willow.format.codec.BlockCodec;
import io.willow.format.orc.stream.ChunkReader;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.apache.orc.OrcProto;
import org.apache.orc.protobuf.InvalidProtocolBufferException;
import org.jspecify.annotations.Nullable;

/**
 * The uncompressed end of a file, which locates the rest.
 *
 * @param blockBytes the largest decompressed size of a chunk
 * @param stripeStatistics the section that ORC calls metadata
 */
public record PostScript(
    BlockCodec codec, int blockBytes, Range footer, Range stripeStatistics, int writerVersion) {
  public static final String MAGIC = "ORC";

  /** The last byte is the length of the postscript. */
  private static final int MAX_BYTES = 256;

  private static final int DEFAULT_BLOCK_BYTES = 256 << 10;

  /** A chunk's header has 23 bits for its length. */
  private static final int MAX_BLOCK_BYTES = 1 << 23;

  public static PostScript read(InputFile file, long fileBytes) throws IOException {
    byte[] tail = new byte[(int) Math.min(fileBytes, MAX_BYTES)];
    file.read(fileBytes - tail.length, ByteBuffer.wrap(tail));
    OrcProto.PostScript message = parseMessage(tail);
    // Version 0.11 may have the magic only at the start.
    if (message == null
        || !(message.getMagic().equals(MAGIC) || (!message.hasMagic() && startsWithMagic(file)))) {
      throw new MalformedDataException(
          "the file is truncated or not ORC: it does not end with a postscript");
    }
    if (message.getVersionCount() > 0 && message.getVersion(0) != 0) {
      throw new MalformedDataException(
          "the ORC version " + message.getVersionList() + " is not supported");
    }
    long footerEnd = fileBytes - 1 - Byte.toUnsignedInt(tail[tail.length - 1]);
    long footerBytes = message.getFooterLength();
    long statisticsBytes = message.getMetadataLength();
    BlockCodec codec = getCodec(message);
    long blockBytes =
        codec != BlockCodec.NONE && message.hasCompressionBlockSize()
            ? message.getCompressionBlockSize()
            : DEFAULT_BLOCK_BYTES;
    if (footerBytes <= 0
        || footerBytes > footerEnd
        || statisticsBytes < 0
        || statisticsBytes > footerEnd - footerBytes
        || blockBytes <= 0
        || blockBytes > MAX_BLOCK_BYTES) {
      throw new MalformedDataException(
          "the postscript has invalid sizes: footerLength=%d, metadataLength=%d, compressionBlockSize=%d"
              .formatted(footerBytes, statisticsBytes, blockBytes));
    }
    long footerStart = footerEnd - footerBytes;
    return new PostScript(
        codec,
        (int) blockBytes,
        new Range(footerStart, footerEnd),
        new Range(footerStart - statisticsBytes, footerStart),
        message.getWriterVersion());
  }

  /** Returns how many of the last bytes of a file are metadata, or 0 if {@code tail} lacks some. */
  public static int findMetadataBytes(byte[] tail) {
    if (!(parseMessage(tail) instanceof OrcProto.PostScript message)) {
      return 0;
    }
    long bytes = message.getFooterLength() + message.getMetadataLength() + MAX_BYTES;
    return bytes < MAX_BYTES || bytes > tail.length ? 0 : (int) bytes;
  }

  private static OrcProto.@Nullable PostScript parseMessage(byte[] tail) {
    int length = tail.length == 0 ? 0 : Byte.toUnsignedInt(tail[tail.length - 1]);
    if (length < MAGIC.length() || length >= tail.length) {
      return null;
    }
    try {
      return OrcProto.PostScript.parser().parseFrom(tail, tail.length - 1 - length, length);
    } catch (InvalidProtocolBufferException _) {
      return null;
    }
  }

  private static boolean startsWithMagic(InputFile file) throws IOException {
    byte[] head = new byte[MAGIC.length()];
    file.read(0, ByteBuffer.wrap(head));
    return new String(head, UTF_8).equals(MAGIC);
  }

  private static BlockCodec getCodec(OrcProto.PostScript message) {
    if (message.getUnknownFields().hasField(OrcProto.PostScript.COMPRESSION_FIELD_NUMBER)) {
      throw new MalformedDataException("its codec is unknown");
    }
    return toBlockCodec(message.getCompression());
  }

  public static BlockCodec toBlockCodec(OrcProto.CompressionKind kind) {
    return kind == OrcProto.CompressionKind.ZLIB
        ? BlockCodec.DEFLATE
        : BlockCodec.valueOf(kind.name());
  }

  public ChunkReader openChunks(InputFile file, BufferAllocator allocator) {
    return new ChunkReader(file, codec, blockBytes, allocator);
  }
}
