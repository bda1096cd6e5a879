package io.willow.worker.shuffle;

import static io.willow.worker.shuffle.BufferedRowLayout.STRING_LENGTH_OFFSET;

import io.willow.columnar.row.LongArrays;
import io.willow.memory.NativeMemory;
import io.willow.memory.Scratch;

/** Encodes a string column of buffered rows in the {@link BlockFormat}. Lives in scratch. */
final class StringEncoder {
  /** Removing a shorter prefix does not repay the reader's copy. */
  private static final int MIN_PREFIX_BYTES = 8;

  // One 64-bit element per row.
  private final long addresses;
  private final long lengths;
  private final long codes;

  private final PackedIntegers integers = new PackedIntegers();
  private final LiteralCompressor compressor;
  private long literalBytes;

  StringEncoder(int maxRowCount, Scratch scratch, LiteralCompressor compressor) {
    this.compressor = compressor;
    this.addresses = scratch.allocate(8L * maxRowCount);
    this.lengths = scratch.allocate(8L * maxRowCount);
    this.codes = scratch.allocate(8L * maxRowCount);
  }

  /**
   * Encodes the strings at {@code offset} of {@code count} rows, and returns the end address.
   *
   * @param dictionary the address of the stage dictionary's entries, or 0
   * @param flags the address of the column's flags
   */
  long encodeColumn(
      int column, long rows, int count, int offset, long dictionary, long flags, long target) {
    int literalCount = separateLiterals(rows, count, offset, dictionary);
    if (literalCount < count) {
      NativeMemory.putByte(flags, (byte) (NativeMemory.getByte(flags) | BlockFormat.HAS_CODES));
      target = integers.encode(codes, count, target);
    }
    if (literalCount == 0) {
      return target;
    }
    target = integers.encode(lengths, literalCount, target);
    int prefixLength = findCommonPrefix(literalCount);
    if (compressor.shouldCompress(column, literalCount, literalBytes)) {
      long end = copySuffixes(literalCount, 0, target + 1);
      long compressedEnd = compressor.compressInPlace(column, target + 1, end);
      NativeMemory.putByte(target, compressedEnd < end ? BlockFormat.IS_COMPRESSED : 0);
      return compressedEnd;
    }
    NativeMemory.putByte(target, (byte) prefixLength);
    BufferedRowLayout.copyString(LongArrays.get(addresses, 0), target + 1, prefixLength);
    return copySuffixes(literalCount, prefixLength, target + 1 + prefixLength);
  }

  /** Sets each row's code, lists the strings that have none, and returns their number. */
  private int separateLiterals(long rows, int count, int offset, long dictionary) {
    int literalCount = 0;
    long bytes = 0;
    for (int i = 0; i < count; i++) {
      long slot = LongArrays.get(rows, i) + offset;
      long address = NativeMemory.getLong(slot);
      int code = StageDictionary.getCode(dictionary, address);
      LongArrays.set(codes, i, code);
      LongArrays.set(addresses, literalCount, address);
      int length = NativeMemory.getInt(slot + STRING_LENGTH_OFFSET);
      LongArrays.set(lengths, literalCount, length);
      bytes += length & ((code - 1) >> 31);
      literalCount += (code - 1) >>> 31;
    }
    literalBytes = bytes;
    return literalCount;
  }

  /**
   * Returns the length of the prefix to remove. This loop also prefetches the strings: its cache
   * misses overlap, whereas in the copy loop each length is a mispredicted branch.
   */
  private int findCommonPrefix(int count) {
    long first = LongArrays.get(addresses, 0);
    long difference0 = 0;
    long difference1 = 0;
    long difference2 = 0;
    long difference3 = 0;
    int limit = BlockFormat.MAX_PREFIX_BYTES;
    int lastBytes = 0;
    for (int i = 0; i < count; i++) {
      long address = LongArrays.get(addresses, i);
      int length = (int) LongArrays.get(lengths, i);
      difference0 |= NativeMemory.getLong(address) ^ NativeMemory.getLong(first);
      difference1 |= NativeMemory.getLong(address + 8) ^ NativeMemory.getLong(first + 8);
      difference2 |= NativeMemory.getLong(address + 16) ^ NativeMemory.getLong(first + 16);
      difference3 |= NativeMemory.getLong(address + 24) ^ NativeMemory.getLong(first + 24);
      limit = Math.min(limit, length);
      lastBytes += NativeMemory.getByte(address + length);
    }
    LongArrays.set(codes, 0, lastBytes); // Keeps the loads alive; the codes are encoded already.
    limit = limitToEqualBytes(limitToEqualBytes(limit, difference0, 0), difference1, 8);
    limit = limitToEqualBytes(limitToEqualBytes(limit, difference2, 16), difference3, 24);
    return limit < MIN_PREFIX_BYTES || count == 1 ? 0 : limit;
  }

  private static int limitToEqualBytes(int limit, long difference, int offset) {
    return difference == 0
        ? limit
        : Math.min(limit, offset + Long.numberOfTrailingZeros(difference) / 8);
  }

  private long copySuffixes(int count, int prefixLength, long target) {
    for (int i = 0; i < count; i++) {
      int length = (int) LongArrays.get(lengths, i) - prefixLength;
      BufferedRowLayout.copyString(LongArrays.get(addresses, i) + prefixLength, target, length);
      target += length;
    }
    return target;
  }
}
