package io.willow.format.parquet.write;

import io.willow.memory.NativeMemory;

/**
 * Parquet's integer encodings. Each method returns the address after its output, and may write up
 * to 8 bytes past that.
 */
final class BitPacker {
  /** Shorter runs cost the reader more than they save. */
  private static final int MIN_RUN_LENGTH = 32;

  private static final int DELTA_BLOCK_SIZE = 256;
  private static final int MINIBLOCK_SIZE = 64;
  private static final int MINIBLOCK_COUNT = DELTA_BLOCK_SIZE / MINIBLOCK_SIZE;

  private BitPacker() {}

  static int getBitWidth(long maxValue) {
    return Long.SIZE - Long.numberOfLeadingZeros(maxValue);
  }

  /** Encodes ints with the RLE and bit-packing hybrid. */
  static long encodeHybrid(long values, int count, int width, long target) {
    long position = target;
    int packedStart = 0;
    int index = 0;
    // A bit-packed run has whole groups of 8, so a repeated run starts only between groups.
    while (index + MIN_RUN_LENGTH <= count) {
      int runLength = measureRun(values + 4L * index, count - index);
      if (runLength < MIN_RUN_LENGTH) {
        index += 8;
        continue;
      }
      position = encodePackedRun(values + 4L * packedStart, index - packedStart, width, position);
      position =
          encodeRepeatedRun(NativeMemory.getInt(values + 4L * index), runLength, width, position);
      index += runLength;
      packedStart = index;
    }
    return encodePackedRun(values + 4L * packedStart, count - packedStart, width, position);
  }

  private static int measureRun(long values, int maxLength) {
    int value = NativeMemory.getInt(values);
    int length = 1;
    while (length < maxLength && NativeMemory.getInt(values + 4L * length) == value) {
      length++;
    }
    return length;
  }

  static long encodeRepeatedRun(int value, int count, int width, long target) {
    long position = encodeVarLong(2L * count, target);
    NativeMemory.putInt(position, value);
    return position + (width + 7) / 8;
  }

  private static long encodePackedRun(long values, int count, int width, long target) {
    if (count == 0) {
      return target;
    }
    int groupCount = (count + 7) / 8;
    long start = encodeVarLong(2L * groupCount + 1, target);
    long end = start + (long) groupCount * width;
    NativeMemory.fill(end - width, width, (byte) 0);
    packNarrow(values, Integer.BYTES, count, width, start);
    return end;
  }

  /** Packs values of at most 32 bits that lie {@code stride} bytes apart. */
  private static void packNarrow(long values, long stride, int count, int width, long target) {
    long position = target;
    long word = 0;
    int bitCount = 0;
    for (int index = 0; index < count; index++) {
      word |= Integer.toUnsignedLong(NativeMemory.getInt(values + index * stride)) << bitCount;
      NativeMemory.putLong(position, word);
      bitCount += width;
      position += bitCount >>> 3;
      word >>>= bitCount & ~7;
      bitCount &= 7;
    }
  }

  /** Packs one miniblock of longs. */
  private static void packWide(long values, int width, long target) {
    long position = target;
    long word = 0;
    int bitCount = 0;
    for (int index = 0; index < MINIBLOCK_SIZE; index++) {
      long value = NativeMemory.getLong(values + 8L * index);
      word |= value << bitCount;
      bitCount += width;
      if (bitCount >= Long.SIZE) {
        NativeMemory.putLong(position, word);
        position += Long.BYTES;
        bitCount -= Long.SIZE;
        word = bitCount == 0 ? 0 : value >>> (width - bitCount);
      }
    }
  }

  /** Packs bytes that are 0 or 1 into bits. */
  static long encodeBooleans(long values, int count, long target) {
    long position = target;
    for (int index = 0; index < count; index += 8) {
      long bytes = NativeMemory.getLong(values + index);
      bytes &= count - index >= 8 ? -1 : (1L << (8 * (count - index))) - 1;
      NativeMemory.putByte(position++, (byte) ((bytes * 0x0102_0408_1020_4080L) >>> 56));
    }
    return position;
  }

  /**
   * Encodes longs as DELTA_BINARY_PACKED.
   *
   * @param valueBits 32 or 64; deltas wrap around at this width, as the format requires
   */
  static long encodeDeltas(long values, int count, int valueBits, long workspace, long target) {
    long position = encodeVarLong(DELTA_BLOCK_SIZE, target);
    position = encodeVarLong(MINIBLOCK_COUNT, position);
    position = encodeVarLong(count, position);
    position = encodeZigZag(count == 0 ? 0 : NativeMemory.getLong(values), position);
    for (int start = 1; start < count; start += DELTA_BLOCK_SIZE) {
      int deltaCount = Math.min(DELTA_BLOCK_SIZE, count - start);
      long minDelta = computeDeltas(values + 8L * start, deltaCount, valueBits, workspace);
      position = encodeDeltaBlock(workspace, deltaCount, minDelta, position);
    }
    return position;
  }

  /** Returns the smallest delta. */
  private static long computeDeltas(long values, int count, int valueBits, long deltas) {
    int shift = Long.SIZE - valueBits;
    long minDelta = Long.MAX_VALUE;
    long previous = NativeMemory.getLong(values - 8);
    for (int index = 0; index < count; index++) {
      long value = NativeMemory.getLong(values + 8L * index);
      long delta = ((value - previous) << shift) >> shift;
      NativeMemory.putLong(deltas + 8L * index, delta);
      minDelta = Math.min(minDelta, delta);
      previous = value;
    }
    return minDelta;
  }

  private static long encodeDeltaBlock(long deltas, int count, long minDelta, long target) {
    for (int index = count; index < DELTA_BLOCK_SIZE; index++) {
      NativeMemory.putLong(deltas + 8L * index, minDelta);
    }
    long widths = encodeZigZag(minDelta, target);
    long position = widths + MINIBLOCK_COUNT;
    for (int index = 0; index < MINIBLOCK_COUNT; index++) {
      long miniblock = deltas + 8L * MINIBLOCK_SIZE * index;
      int width = getBitWidth(subtractMinimum(miniblock, minDelta));
      NativeMemory.putByte(widths + index, (byte) width);
      if (width <= Integer.SIZE) {
        packNarrow(miniblock, Long.BYTES, MINIBLOCK_SIZE, width, position);
      } else {
        packWide(miniblock, width, position);
      }
      position += (long) MINIBLOCK_SIZE / 8 * width;
    }
    return position;
  }

  /** Returns the bitwise OR of the results. */
  private static long subtractMinimum(long miniblock, long minDelta) {
    long bits = 0;
    for (int index = 0; index < MINIBLOCK_SIZE; index++) {
      long value = NativeMemory.getLong(miniblock + 8L * index) - minDelta;
      NativeMemory.putLong(miniblock + 8L * index, value);
      bits |= value;
    }
    return bits;
  }

  private static long encodeZigZag(long value, long target) {
    return encodeVarLong((value << 1) ^ (value >> 63), target);
  }

  private static long encodeVarLong(long value, long target) {
    long position = target;
    long rest = value;
    for (; (rest & ~0x7FL) != 0; rest >>>= 7) {
      NativeMemory.putByte(position++, (byte) (rest | 0x80));
    }
    NativeMemory.putByte(position, (byte) rest);
    return position + 1;
  }
}
