package io.willow.format.parquet.read;

import io.willow.memory.NativeMemory;

/** Unpacks little-endian bit-packed integers. Reads up to 16 bytes past the packed values. */
final class BitUnpacker {
  /** Two values of up to this width fit in one 64-bit load at any bit offset. */
  static final int MAX_PAIR_WIDTH = 28;

  /** The number of bits that {@link #loadBits} returns at any bit offset. */
  static final int MAX_LOAD_WIDTH = 57;

  private BitUnpacker() {}

  /** Unpacks values {@code first} to {@code first + count - 1} of 0 to 32 bits into ints. */
  static void unpackInts(long source, int width, long first, int count, long target) {
    int headCount = width > MAX_PAIR_WIDTH ? count : (int) Math.min(count, -first & 7);
    int groupCount = (count - headCount) >>> 3;
    int tailStart = headCount + 8 * groupCount;
    unpackSingly(source, width, first, headCount, target);
    unpackGroups(
        source + ((first + headCount) >>> 3) * width, width, groupCount, target + 4L * headCount);
    unpackSingly(source, width, first + tailStart, count - tailStart, target + 4L * tailStart);
  }

  private static void unpackSingly(long source, int width, long first, int count, long target) {
    long mask = (1L << width) - 1;
    long bit = first * width;
    for (int index = 0; index < count; index++, bit += width) {
      NativeMemory.putInt(target + 4L * index, (int) (loadBits(source, bit) & mask));
    }
  }

  /** A group of 8 values starts at a byte boundary, so its shifts are loop invariants. */
  private static void unpackGroups(long source, int width, int groupCount, long target) {
    long lowMask = (1L << width) - 1;
    long highMask = lowMask << 32;
    int highShift = 32 - width;
    long group = source;
    for (int index = 0; index < groupCount; index++, group += width) {
      long output = target + 32L * index;
      long pair = NativeMemory.getLong(group);
      NativeMemory.putLong(output, (pair & lowMask) | ((pair << highShift) & highMask));
      pair = loadBits(group, 2L * width);
      NativeMemory.putLong(output + 8, (pair & lowMask) | ((pair << highShift) & highMask));
      pair = loadBits(group, 4L * width);
      NativeMemory.putLong(output + 16, (pair & lowMask) | ((pair << highShift) & highMask));
      pair = loadBits(group, 6L * width);
      NativeMemory.putLong(output + 24, (pair & lowMask) | ((pair << highShift) & highMask));
    }
  }

  /** Returns at least 57 bits that start at bit offset {@code bit}. */
  static long loadBits(long source, long bit) {
    return NativeMemory.getLong(source + (bit >>> 3)) >>> (bit & 7);
  }

  /** Returns the 64 bits that start at bit offset {@code bit}. */
  static long loadWord(long source, long bit) {
    return (loadBits(source, bit) & 0xFFFF_FFFFL) | (loadBits(source, bit + 32) << 32);
  }

  /** Unpacks bits into bytes. Writes {@code count} rounded up to a multiple of 8. */
  static void unpackBooleans(long source, long first, int count, long target) {
    for (int index = 0; index < count; index += 8) {
      long bits = loadBits(source, first + index) & 0xFF;
      long isolated = (bits * 0x0101_0101_0101_0101L) & 0x8040_2010_0804_0201L;
      long bytes = ((isolated + 0x7F7F_7F7F_7F7F_7F7FL) >>> 7) & 0x0101_0101_0101_0101L;
      NativeMemory.putLong(target + index, bytes);
    }
  }
}
