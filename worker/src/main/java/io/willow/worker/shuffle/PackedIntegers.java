package io.willow.worker.shuffle;

import io.willow.memory.NativeMemory;

/**
 * Frame-of-reference encoding of 64-bit integers: a width byte, the 8-byte minimum, and each
 * value's difference from the minimum in {@code width} bytes. Whole bytes make each value one
 * unaligned access. Encoding writes, and decoding reads, up to 8 bytes past the end.
 */
final class PackedIntegers {
  static final int HEADER_BYTES = 9;

  private PackedIntegers() {}

  /** Encodes {@code values[0, count)} at {@code target}, and returns the end address. */
  static long encode(long values, int count, long target) {
    long min = Long.MAX_VALUE;
    long max = Long.MIN_VALUE;
    for (int i = 0; i < count; i++) {
      long value = NativeMemory.getLong(values + 8L * i);
      min = Math.min(min, value);
      max = Math.max(max, value);
    }
    return encode(values, count, min, max, target);
  }

  /** Encodes values whose minimum and maximum the caller has computed. */
  static long encode(long values, int count, long min, long max, long target) {
    int width = (Long.SIZE + 7 - Long.numberOfLeadingZeros(max - min)) >>> 3;
    NativeMemory.putByte(target, (byte) width);
    NativeMemory.putLong(target + 1, min);
    return packDifferences(values, count, min, width, target + HEADER_BYTES);
  }

  private static long packDifferences(long values, int count, long min, int width, long target) {
    for (int i = 0; i < count; i++) {
      NativeMemory.putLong(target, NativeMemory.getLong(values + 8L * i) - min);
      target += width;
    }
    return target;
  }

  /**
   * Decodes {@code count} values, and returns the end address of the encoding.
   *
   * @param stride the distance between values at {@code target}; 1 and 4 truncate them to that size
   */
  static long decode(long source, int count, long target, int stride) {
    int width = NativeMemory.getByte(source);
    long min = NativeMemory.getLong(source + 1);
    long mask = width == Long.BYTES ? -1 : (1L << (8 * width)) - 1;
    long packed = source + HEADER_BYTES;
    switch (stride) {
      case 1 -> unpackBytes(packed, width, mask, min, count, target);
      case 4 -> unpackInts(packed, width, mask, min, count, target);
      default -> unpackLongs(packed, width, mask, min, count, target, stride);
    }
    return packed + (long) width * count;
  }

  private static void unpackBytes(
      long packed, int width, long mask, long min, int count, long target) {
    for (int i = 0; i < count; i++) {
      NativeMemory.putByte(target + i, (byte) (min + (NativeMemory.getLong(packed) & mask)));
      packed += width;
    }
  }

  private static void unpackInts(
      long packed, int width, long mask, long min, int count, long target) {
    for (int i = 0; i < count; i++) {
      NativeMemory.putInt(target + 4L * i, (int) (min + (NativeMemory.getLong(packed) & mask)));
      packed += width;
    }
  }

  private static void unpackLongs(
      long packed, int width, long mask, long min, int count, long target, int stride) {
    for (int i = 0; i < count; i++) {
      NativeMemory.putLong(target, min + (NativeMemory.getLong(packed) & mask));
      packed += width;
      target += stride;
    }
  }
}
