package io.willow.columnar;

import io.willow.memory.NativeMemory;
import io.willow.memory.Scratch;

/**
 * Helpers for validity bitmaps. Bit {@code i % 8} of byte {@code i / 8} is 1 if value {@code i} is
 * not NULL, as in Arrow. The address 0 means that no value is NULL. A bitmap is padded to whole
 * 64-bit words, and its padding bits are undefined.
 */
public final class Validity {
  private Validity() {}

  /** Returns the size of a bitmap of {@code count} bits, including padding. */
  public static int byteSize(int count) {
    return ((count + 63) >>> 6) << 3;
  }

  public static long allocateAllValid(int count, Scratch scratch) {
    return allocateFilled(count, -1L, scratch);
  }

  public static long allocateAllNull(int count, Scratch scratch) {
    return allocateFilled(count, 0L, scratch);
  }

  private static long allocateFilled(int count, long word, Scratch scratch) {
    int bytes = byteSize(count);
    long bitmap = scratch.allocate(bytes);
    for (int offset = 0; offset < bytes; offset += 8) {
      NativeMemory.putLong(bitmap + offset, word);
    }
    return bitmap;
  }

  /** Returns whether value {@code index} is not NULL. {@code bitmap} may be 0. */
  public static boolean isValid(long bitmap, int index) {
    return bitmap == 0 || isSet(bitmap, index);
  }

  /** Returns whether value {@code index} is NULL. {@code bitmap} may be 0. */
  public static boolean isNull(long bitmap, int index) {
    return !isValid(bitmap, index);
  }

  /** Returns whether bit {@code index} is 1. {@code bitmap} must not be 0. */
  public static boolean isSet(long bitmap, int index) {
    return getBit(bitmap, index) != 0;
  }

  /** Returns bit {@code index} as 0 or 1, for branch-free loops. {@code bitmap} must not be 0. */
  public static int getBit(long bitmap, int index) {
    return (NativeMemory.getByte(bitmap + (index >>> 3)) >>> (index & 7)) & 1;
  }

  public static void setValid(long bitmap, int index) {
    long address = bitmap + (index >>> 3);
    NativeMemory.putByte(address, (byte) (NativeMemory.getByte(address) | (1 << (index & 7))));
  }

  public static void setNull(long bitmap, int index) {
    long address = bitmap + (index >>> 3);
    NativeMemory.putByte(address, (byte) (NativeMemory.getByte(address) & ~(1 << (index & 7))));
  }

  /** Counts the NULLs among the first {@code count} values. {@code bitmap} may be 0. */
  public static int countNulls(long bitmap, int count) {
    if (bitmap == 0) {
      return 0;
    }
    int nullCount = 0;
    for (int start = 0; start < count; start += 64) {
      long nulls = ~NativeMemory.getLong(bitmap + (start >>> 3));
      nullCount += Long.bitCount(nulls & getWordMask(count - start));
    }
    return nullCount;
  }

  /**
   * Returns the bits of a word that are not padding if {@code remainingCount} values start in it.
   */
  public static long getWordMask(int remainingCount) {
    return remainingCount >= Long.SIZE ? -1L : (1L << remainingCount) - 1;
  }

  /**
   * Clears in {@code target} the bits of the NULLs among the first {@code count} of {@code source}.
   */
  public static void copyNulls(long source, int count, long target) {
    for (int start = 0; start < count; start += Long.SIZE) {
      long nulls = ~NativeMemory.getLong(source + (start >>> 3)) & getWordMask(count - start);
      long address = target + (start >>> 3);
      NativeMemory.putLong(address, NativeMemory.getLong(address) & ~nulls);
    }
  }

  /** Returns the AND of two bitmaps, either of which may be 0. The result may alias an input. */
  public static long intersect(long left, long right, int count, Scratch scratch) {
    if (left == 0 || right == 0 || left == right) {
      return left | right;
    }
    int bytes = byteSize(count);
    long result = scratch.allocate(bytes);
    for (int offset = 0; offset < bytes; offset += 8) {
      NativeMemory.putLong(
          result + offset,
          NativeMemory.getLong(left + offset) & NativeMemory.getLong(right + offset));
    }
    return result;
  }
}
