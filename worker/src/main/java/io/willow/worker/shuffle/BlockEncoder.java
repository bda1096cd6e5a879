package io.willow.worker.shuffle;

import io.willow.columnar.Batch;
import io.willow.columnar.PhysicalType;
import io.willow.columnar.Validity;
import io.willow.memory.NativeMemory;
import io.willow.memory.Scratch;

/** Encodes the rows of a sorted {@link RowBuffer} in the {@link BlockFormat}. Lives in scratch. */
final class BlockEncoder {
  private static final int DEDUPLICATION_BITS = 12;

  private final BufferedRowLayout layout;
  private final RowBuffer buffer;
  private final Scratch scratch;
  private final int maxRowCount;

  /** The addresses of the current block's rows. */
  private final long rows;

  /** One 64-bit value for each row: the input of {@link PackedIntegers}. */
  private final long values;

  private final long bitmap;

  private int rowCount;
  private long rowBytes;

  BlockEncoder(BufferedRowLayout layout, RowBuffer buffer, Scratch scratch) {
    this.layout = layout;
    this.buffer = buffer;
    this.scratch = scratch;
    this.maxRowCount = Math.clamp(BlockFormat.TARGET_BYTES / layout.rowBytes(), 1, Batch.MAX_ROWS);
    this.rows = scratch.allocate(8L * maxRowCount);
    this.values = scratch.allocate(8L * maxRowCount);
    this.bitmap = scratch.allocate(Validity.byteSize(maxRowCount));
  }

  /** Returns a bound on the scratch that encoding needs. */
  static long getScratchBytes(BufferedRowLayout layout, int maxRowBytes) {
    long blockBytes =
        BlockFormat.getMaxBlockBytes(
            Math.max(maxRowBytes, BlockFormat.TARGET_BYTES), layout.columnCount());
    return blockBytes + 5 * 8L * Batch.MAX_ROWS;
  }

  /** Appends one block with a prefix of the sorted rows {@code [start, end)}; returns its end. */
  int encodeBlock(int start, int end, RunWriter output) {
    int limit = Math.min(end - start, maxRowCount);
    buffer.copyRowAddresses(start, limit, rows);
    selectRows(limit);
    long mark = scratch.mark();
    long block =
        scratch.allocate(
            BlockFormat.getMaxBlockBytes(rowBytes, layout.columnCount())
                + BufferedRowLayout.COPY_SLACK_BYTES);
    long position = block + BlockFormat.HEADER_BYTES;
    for (int column = 0; column < layout.columnCount(); column++) {
      position = encodeColumn(column, position);
    }
    int length = (int) (position - block);
    BlockFormat.writeHeader(block, length, rowCount);
    output.append(block, length);
    scratch.release(mark);
    return start + rowCount;
  }

  /** Sets the block's row count. Its independent loads also bring the rows into the cache. */
  private void selectRows(int limit) {
    long bytes = 0;
    int count = 0;
    for (; count < limit; count++) {
      int size = NativeMemory.getInt(getElement(rows, count) + BufferedRowLayout.SIZE_OFFSET);
      if (bytes + size > BlockFormat.TARGET_BYTES && count > 0) {
        break;
      }
      bytes += size;
    }
    rowCount = count;
    rowBytes = bytes;
  }

  private long encodeColumn(int column, long start) {
    long validity = buffer.mayHaveNulls(column) && writeValidity(column, bitmap) ? bitmap : 0;
    int validityBytes = validity == 0 ? 0 : (rowCount + 7) >>> 3;
    NativeMemory.putByte(start, (byte) (validity == 0 ? 0 : BlockFormat.HAS_NULLS));
    NativeMemory.copy(bitmap, start + 1, validityBytes);
    long target = start + 1 + validityBytes;
    int offset = layout.offset(column);
    PhysicalType type = layout.type(column);
    return switch (type) {
      case VIEW ->
          buffer.mayShareStrings(column)
              ? encodeSharedStrings(offset, start, target)
              : encodeStrings(rows, rowCount, offset, target);
      case INT128 ->
          encodeIntegers(offset + 8, 8, validity, encodeIntegers(offset, 8, validity, target));
      default -> encodeIntegers(offset, type.byteWidth(), validity, target);
    };
  }

  /** Writes the validity bitmap of {@code column}, and returns whether any row is NULL. */
  private boolean writeValidity(int column, long target) {
    long anyNulls = 0;
    for (int start = 0; start < rowCount; start += 64) {
      long nulls = gatherNullBits(rows + 8L * start, Math.min(64, rowCount - start), column);
      NativeMemory.putLong(target + (start >>> 3), ~nulls);
      anyNulls |= nulls;
    }
    return anyNulls != 0;
  }

  private static long gatherNullBits(long rows, int count, int column) {
    long nulls = 0;
    for (int i = 0; i < count; i++) {
      nulls |=
          (long) Validity.getBit(getElement(rows, i) + BufferedRowLayout.NULL_BITS_OFFSET, column)
              << i;
    }
    return nulls;
  }

  private long encodeIntegers(int offset, int width, long validity, long target) {
    gatherValues(rows, rowCount, offset, width, values);
    if (validity != 0) {
      replaceNulls(validity);
    }
    return PackedIntegers.encode(values, rowCount, target);
  }

  /** Loads the {@code width} bytes at {@code offset} of each row, sign-extended. */
  private static void gatherValues(long rows, int count, int offset, int width, long values) {
    // The load ends with the value and starts within the row, whose header has 8 bytes.
    int loadOffset = offset + width - 8;
    int shift = Long.SIZE - 8 * width;
    for (int i = 0; i < count; i++) {
      NativeMemory.putLong(
          values + 8L * i, NativeMemory.getLong(getElement(rows, i) + loadOffset) >> shift);
    }
  }

  /** Overwrites the undefined values of NULLs, so that they do not widen the encoding. */
  private void replaceNulls(long validity) {
    long replacement = findValidValue(validity);
    for (int start = 0; start < rowCount; start += 64) {
      for (long nulls = ~NativeMemory.getLong(validity + (start >>> 3));
          nulls != 0;
          nulls &= nulls - 1) {
        NativeMemory.putLong(
            values + 8L * (start + Long.numberOfTrailingZeros(nulls)), replacement);
      }
    }
  }

  private long findValidValue(long validity) {
    for (int i = 0; i < rowCount; i++) {
      if (Validity.isSet(validity, i)) {
        return getElement(values, i);
      }
    }
    return 0;
  }

  private long encodeStrings(long stringRows, int count, int offset, long target) {
    gatherValues(stringRows, count, offset + BufferedRowLayout.STRING_LENGTH_OFFSET, 4, values);
    return copyStrings(
        stringRows, count, offset, values, PackedIntegers.encode(values, count, target));
  }

  private static long copyStrings(long rows, int count, int offset, long lengths, long target) {
    for (int i = 0; i < count; i++) {
      int length = (int) getElement(lengths, i);
      BufferedRowLayout.copyString(
          NativeMemory.getLong(getElement(rows, i) + offset), target, length);
      target += length;
    }
    return target;
  }

  /** Encodes strings that came from a dictionary, as a dictionary if enough of them repeat. */
  private long encodeSharedStrings(int offset, long flags, long target) {
    long mark = scratch.mark();
    long entryRows = scratch.allocate(8L * rowCount);
    long indexes = scratch.allocate(8L * rowCount);
    int entryCount =
        deduplicateStrings(offset, scratch.allocate(2L << DEDUPLICATION_BITS), entryRows, indexes);
    long end;
    if (entryCount < rowCount - rowCount / 8) {
      NativeMemory.putByte(flags, (byte) (NativeMemory.getByte(flags) | BlockFormat.IS_DICTIONARY));
      NativeMemory.putShort(target, (short) entryCount);
      end =
          PackedIntegers.encode(
              indexes, rowCount, encodeStrings(entryRows, entryCount, offset, target + 2));
    } else {
      end = encodeStrings(rows, rowCount, offset, target);
    }
    scratch.release(mark);
    return end;
  }

  /**
   * Assigns one entry to the rows that share a string address, without a branch. {@code table} may
   * hold anything: a slot is only a guess, which is checked, and a wrong one costs an extra entry.
   */
  private int deduplicateStrings(int offset, long table, long entryRows, long indexes) {
    long entryAddresses = values;
    int entryCount = 0;
    for (int i = 0; i < rowCount; i++) {
      long row = getElement(rows, i);
      long address = NativeMemory.getLong(row + offset);
      NativeMemory.putLong(entryRows + 8L * entryCount, row);
      NativeMemory.putLong(entryAddresses + 8L * entryCount, address);
      long slot =
          table + 2 * ((address * 0x9E3779B97F4A7C15L) >>> (Long.SIZE - DEDUPLICATION_BITS));
      int guess = Math.min(NativeMemory.getShort(slot) & 0xFFFF, entryCount);
      int mismatchMask = (int) (-(getElement(entryAddresses, guess) ^ address) >> 63);
      int index = guess + ((entryCount - guess) & mismatchMask);
      NativeMemory.putShort(slot, (short) index);
      NativeMemory.putLong(indexes + 8L * i, index);
      entryCount = Math.max(entryCount, index + 1);
    }
    return entryCount;
  }

  private static long getElement(long array, int index) {
    return NativeMemory.getLong(array + 8L * index);
  }
}
