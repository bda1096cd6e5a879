package io.willow.worker.shuffle.packet;

import io.willow.memory.NativeMemory;
import io.willow.memory.RangeChecksum;
import org.jspecify.annotations.Nullable;

/**
 * The layout of a shuffle packet. It lives no longer than the worker that wrote it, so the
 * transport's protocol version covers it.
 *
 * <pre>
 * packet    = length (4) | inverted length (4) | CRC32C of the rest (4) | row count (2)
 *            | decoded size (4) | ID of the stage dictionary, or 0 (4)
 *            | its size in words (2) | column...
 * column   = flags (1) | validity bitmap, if HAS_NULLS | values
 * values   = packed                                 fixed-width types; INT128 has two
 *          | codes, if HAS_CODES | literals         strings; literals are those without a code
 * codes    = {@link EmbeddedDictionary}, if HAS_ENTRIES | packed
 * literals = packed lengths | common prefix length (1) | common prefix | suffixes
 *          | packed lengths | IS_COMPRESSED (1) | compressed
 *          | packed lengths | code of a symbol table (2) | symbols, if HAS_SYMBOLS
 * </pre>
 *
 * where {@code packed} is {@link PackedIntegers} and {@code compressed} is {@link
 * LiteralCompressor}.
 */
public final class PacketFormat {
  private static final int INVERTED_LENGTH_OFFSET = 4;
  private static final int CHECKSUM_OFFSET = 8;
  private static final int ROW_COUNT_OFFSET = 12;
  private static final int DECODED_SIZE_OFFSET = 14;
  private static final int DICTIONARY_ID_OFFSET = 18;
  private static final int DICTIONARY_SIZE_OFFSET = 22;
  public static final int HEADER_BYTES = 24;

  public static final int HAS_NULLS = 1;
  public static final int HAS_CODES = 2;
  public static final int HAS_SYMBOLS = 4;
  public static final int HAS_ENTRIES = 8;

  public static final int MAX_PREFIX_BYTES = 32;

  /** Replaces the prefix length of compressed literals. */
  public static final byte IS_COMPRESSED = -1;

  /** The decoded size of a packet's rows stays below this, unless it has only one row. */
  public static final int TARGET_BYTES = 96 << 10;

  private PacketFormat() {}

  /** Returns a bound on the length of a packet whose rows have {@code rowBytes} when buffered. */
  public static long getMaxPacketBytes(long rowBytes, int columnCount) {
    return HEADER_BYTES + rowBytes + columnCount * (6L + 2 * PackedIntegers.HEADER_BYTES);
  }

  public static int getLength(long packet) {
    return NativeMemory.getInt(packet);
  }

  public static int getRowCount(long packet) {
    return NativeMemory.getShort(packet + ROW_COUNT_OFFSET);
  }

  public static int getDecodedBytes(long packet) {
    return NativeMemory.getInt(packet + DECODED_SIZE_OFFSET);
  }

  public static int getDictionaryId(long packet) {
    return NativeMemory.getInt(packet + DICTIONARY_ID_OFFSET);
  }

  /** Returns how much of the dictionary existed when the packet was written. */
  public static int getDictionaryBytes(long packet) {
    return Long.BYTES * Short.toUnsignedInt(NativeMemory.getShort(packet + DICTIONARY_SIZE_OFFSET));
  }

  public static void writeHeader(
      long packet,
      int length,
      int rowCount,
      int decodedBytes,
      @Nullable StageDictionary dictionary,
      RangeChecksum checksum) {
    NativeMemory.putInt(packet, length);
    NativeMemory.putInt(packet + INVERTED_LENGTH_OFFSET, ~length);
    NativeMemory.putShort(packet + ROW_COUNT_OFFSET, (short) rowCount);
    NativeMemory.putInt(packet + DECODED_SIZE_OFFSET, decodedBytes);
    NativeMemory.putInt(packet + DICTIONARY_ID_OFFSET, dictionary == null ? 0 : dictionary.getId());
    NativeMemory.putShort(
        packet + DICTIONARY_SIZE_OFFSET,
        (short) (dictionary == null ? 0 : dictionary.getUsedBytes() / Long.BYTES));
    NativeMemory.putInt(packet + CHECKSUM_OFFSET, computeChecksum(packet, checksum));
  }

  /**
   * The length has a check of its own, because a reader needs it before it has the whole packet.
   */
  public static boolean hasValidLength(long packet) {
    return getLength(packet) >= HEADER_BYTES
        && getLength(packet) == ~NativeMemory.getInt(packet + INVERTED_LENGTH_OFFSET);
  }

  public static boolean hasValidChecksum(long packet, RangeChecksum checksum) {
    return NativeMemory.getInt(packet + CHECKSUM_OFFSET) == computeChecksum(packet, checksum);
  }

  private static int computeChecksum(long packet, RangeChecksum checksum) {
    return checksum.computeChecksum(
        packet + ROW_COUNT_OFFSET, getLength(packet) - ROW_COUNT_OFFSET);
  }
}
