package io.willow.worker.shuffle.chunk;

import io.willow.memory.NativeMemory;
import io.willow.memory.RangeChecksum;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.stream.Stream;

/**
 * The form in which a {@link StageDictionary} is sent. The buffers are valid while it is retained.
 *
 * <pre>
 * response = size of the entries (4) | their CRC32C (4) | entries
 * preamble = id (4) | response
 *          | {@link #NO_ID} (4)
 * </pre>
 */
public final class DictionaryTransfer {
  public static final int HEADER_BYTES = 2 * Integer.BYTES;
  public static final int NO_ID = 0;

  /** Sending more takes longer than a round trip, and the reader's chunks may not need it. */
  private static final int MAX_PREAMBLE_ENTRY_BYTES = 64 << 10;

  private DictionaryTransfer() {}

  static List<ByteBuffer> createResponse(StageDictionary dictionary) {
    int length = dictionary.getUsedBytes();
    int checksum = new RangeChecksum().computeChecksum(dictionary.getAddress(), length);
    return List.of(
        encodeInt(length),
        encodeInt(checksum),
        NativeMemory.asByteBuffer(dictionary.getAddress(), length));
  }

  public static List<ByteBuffer> createPreamble(StageDictionary dictionary) {
    if (dictionary.getPage() == null
        || dictionary.isEmbedded()
        || dictionary.getUsedBytes() > MAX_PREAMBLE_ENTRY_BYTES) {
      return List.of(encodeInt(NO_ID));
    }
    return Stream.concat(
            Stream.of(encodeInt(dictionary.getId())), createResponse(dictionary).stream())
        .toList();
  }

  private static ByteBuffer encodeInt(int value) {
    return ByteBuffer.allocate(Integer.BYTES).order(ByteOrder.LITTLE_ENDIAN).putInt(0, value);
  }

  /** Advances {@code buffers} by up to {@code count} bytes, and returns the rest of that count. */
  public static long skipBytes(List<ByteBuffer> buffers, long count) {
    for (ByteBuffer buffer : buffers) {
      int skipped = Math.clamp(count, 0, buffer.remaining());
      buffer.position(buffer.position() + skipped);
      count -= skipped;
    }
    return count;
  }
}
