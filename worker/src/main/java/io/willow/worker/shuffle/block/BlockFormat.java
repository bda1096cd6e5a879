package io.willow.worker.shuffle.block;

import io.willow.memory.NativeMemory;
import io.willow.memory.RangeChecksum;
import org.jspecify.annotations.Nullable;

/**
 * The layout of a shuffle block. It lives no longer than the worker that wrote it, so the
 * transport's protocol version covers it.
 *
 * <pre>
 * block    = length (4) | inverted length (4) | CRC32C of the rest (4) | row count (2)
 *            | decoded size (4) | ID of the stage dictionary, or 0 (4)
 *            | its size in words (2) | column...
 * column   = flags (1) | validity bitmap, if HAS_NULLS | values
 * values   = packed                                 fixed-width types; INT128 has two
 *          | packed codes, if HAS_CODES | literals  strings; literals are those without a code
 * literals = packed lengths | common prefix length (1) | common prefix | suffixes
 *          | packed lengths | IS_COMPRESSED (1) | compressed
 *          | packed lengths | code of a symbol table (2) | symbols, if HAS_SYMBOLS
 * </pre>
 *
 * where {@code packed} is {@link PackedIntegers} and {@code compressed} is {@link
 * LiteralCompressor}.
 */
public final class BlockFormat {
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

  public static final int MAX_PREFIX_BYTES = 32;

  /** Replaces the prefix length of compressed literals. */
  public static final byte IS_COMPRESSED = -1;

  /** The decoded size of a block's rows stays below this, unless it has only one row. */
  public static final int TARGET_BYTES = 96 << 10;

  private BlockFormat() {}

  /** Returns a bound on the length of a block whose rows have {@code rowBytes} when buffered. */
  public static long getMaxBlockBytes(long rowBytes, int columnCount) {
    return HEADER_BYTES + rowBytes + columnCount * (6L + 2 * PackedIntegers.HEADER_BYTES);
  }

  public static int getLength(long block) {
    return NativeMemory.getInt(block);
  }

  public static int getRowCount(long block) {
    return NativeMemory.getShort(block + ROW_COUNT_OFFSET);
  }

  public static int getDecodedBytes(long block) {
    return NativeMemory.getInt(block + DECODED_SIZE_OFFSET);
  }

  public static int getDictionaryId(long block) {
    return NativeMemory.getInt(block + DICTIONARY_ID_OFFSET);
  }

  /** Returns how much of the dictionary existed when the block was written. */
  public static int getDictionaryBytes(long block) {
    return Long.BYTES * Short.toUnsignedInt(NativeMemory.getShort(block + DICTIONARY_SIZE_OFFSET));
  }

  public static void writeHeader(
      long block,
      int length,
      int rowCount,
      int decodedBytes,
      @Nullable StageDictionary dictionary,
      RangeChecksum checksum) {
    NativeMemory.putInt(block, length);
    NativeMemory.putInt(block + INVERTED_LENGTH_OFFSET, ~length);
    NativeMemory.putShort(block + ROW_COUNT_OFFSET, (short) rowCount);
    NativeMemory.putInt(block + DECODED_SIZE_OFFSET, decodedBytes);
    NativeMemory.putInt(block + DICTIONARY_ID_OFFSET, dictionary == null ? 0 : dictionary.getId());
    NativeMemory.putShort(
        block + DICTIONARY_SIZE_OFFSET,
        (short) (dictionary == null ? 0 : dictionary.getUsedBytes() / Long.BYTES));
    NativeMemory.putInt(block + CHECKSUM_OFFSET, computeChecksum(block, checksum));
  }

  /** The length has a check of its own, because a reader needs it before it has the whole block. */
  public static boolean hasValidLength(long block) {
    return getLength(block) >= HEADER_BYTES
        && getLength(block) == ~NativeMemory.getInt(block + INVERTED_LENGTH_OFFSET);
  }

  public static boolean hasValidChecksum(long block, RangeChecksum checksum) {
    return NativeMemory.getInt(block + CHECKSUM_OFFSET) == computeChecksum(block, checksum);
  }

  private static int computeChecksum(long block, RangeChecksum checksum) {
    return checksum.computeChecksum(block + ROW_COUNT_OFFSET, getLength(block) - ROW_COUNT_OFFSET);
  }
}
