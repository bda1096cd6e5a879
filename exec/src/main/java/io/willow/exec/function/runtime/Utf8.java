package io.willow.exec.function.runtime;

import io.willow.columnar.ByteWriter;
import io.willow.memory.Loops;
import io.willow.memory.NativeMemory;

/**
 * Searches and measures off-heap UTF-8, eight bytes at a time where possible. Malformed input never
 * causes an out-of-bounds read.
 */
public final class Utf8 {

  private static final long HIGH_BITS = 0x8080808080808080L;

  private Utf8() {}

  public static boolean isContinuation(long address) {
    return (NativeMemory.getByte(address) & 0xC0) == 0x80;
  }

  public static boolean isAscii(long data, int length) {
    long bits = 0;
    if (length < 8) {
      for (int offset = 0; offset < length; offset++) {
        bits |= NativeMemory.getByte(data + offset);
      }
    } else {
      long lastWord = data + length - 8;
      long address = data;
      do {
        bits |=
            NativeMemory.getLong(Math.min(address, lastWord))
                | NativeMemory.getLong(Math.min(address + 8, lastWord))
                | NativeMemory.getLong(Math.min(address + 16, lastWord))
                | NativeMemory.getLong(Math.min(address + 24, lastWord));
        address += NativeMemory.STEP_BYTES;
      } while (Loops.continuesShortLoop(address, data + length));
    }
    return (bits & HIGH_BITS) == 0;
  }

  public static int countCharacters(long data, int length) {
    if (isAscii(data, length)) {
      return length;
    }
    int count = 0;
    for (int offset = 0; offset < length; ) {
      int asciiCount = countLeadingAscii(data, length, offset);
      offset += asciiCount > 0 ? asciiCount : getDeclaredLength(data + offset);
      count += Math.max(1, asciiCount);
    }
    return count;
  }

  /** Returns how many of the next bytes, up to 8, are ASCII. {@code offset} is in the string. */
  private static int countLeadingAscii(long data, int length, int offset) {
    if (length < Long.BYTES) {
      return ~NativeMemory.getByte(data + offset) >>> 31;
    }
    int start = Math.min(offset, length - Long.BYTES);
    long highBits =
        (NativeMemory.getLong(data + start) & HIGH_BITS) >>> (Byte.SIZE * (offset - start));
    return Math.min(Long.numberOfTrailingZeros(highBits) >>> 3, length - offset);
  }

  /**
   * Like Spark, measures a character by its first byte alone, also if the next ones are malformed.
   */
  private static int getDeclaredLength(long address) {
    int lead = NativeMemory.getByte(address) & 0xFF;
    return lead < 0xC2 || lead > 0xF4 ? 1 : lead < 0xE0 ? 2 : lead < 0xF0 ? 3 : 4;
  }

  /**
   * Returns whether the bytes are well-formed: no overlong form, surrogate or truncated character.
   */
  public static boolean isValid(long data, int length) {
    if (isAscii(data, length)) {
      return true;
    }
    for (int offset = 0; offset < length; ) {
      int asciiCount = countLeadingAscii(data, length, offset);
      if (asciiCount > 0) {
        offset += asciiCount;
        continue;
      }
      int byteCount = getDeclaredLength(data + offset);
      if (byteCount == 1 || findNextCharacter(data, length, offset) != offset + byteCount) {
        return false;
      }
      int codePoint = readCodePoint(data + offset, byteCount);
      if ((byteCount == 3 && (codePoint < 0x800 || Character.isSurrogate((char) codePoint)))
          || (byteCount == 4 && codePoint < 0x10000)) {
        return false;
      }
      offset += byteCount;
    }
    return true;
  }

  /** Returns the offset of the character that follows the one at {@code offset}. */
  public static int findNextCharacter(long data, int length, int offset) {
    int next = offset + 1;
    while (next < length && isContinuation(data + next)) {
      next++;
    }
    return next;
  }

  /** Returns the offset of the character that ends at {@code offset}, which must be positive. */
  public static int findPreviousCharacter(long data, int offset) {
    int previous = offset - 1;
    while (previous > 0 && isContinuation(data + previous)) {
      previous--;
    }
    return previous;
  }

  /** Returns the offset {@code count} characters after {@code start}, at most {@code length}. */
  public static int skipCharacters(long data, int length, int start, long count) {
    int remaining = Math.clamp(count, 0, length - start);
    if (isAscii(data + start, remaining)) {
      return start + remaining;
    }
    int offset = start;
    for (; remaining > 0 && offset < length; remaining--) {
      offset += getDeclaredLength(data + offset);
    }
    return Math.min(offset, length);
  }

  public static boolean matchesAt(long address, byte[] expected) {
    for (int index = 0; index < expected.length; index++) {
      if (NativeMemory.getByte(address + index) != expected[index]) {
        return false;
      }
    }
    return true;
  }

  /** Like {@link SubstringSearch#indexOf(long, int, int, long, int)}, for a single search. */
  public static int indexOf(long data, int length, int start, long needle, int needleLength) {
    return new SubstringSearch().indexOf(data, length, start, needle, needleLength);
  }

  /** Like {@link #indexOf(long, int, int, long, int)}, for a non-empty needle on the heap. */
  public static int indexOf(long data, int length, int start, byte[] needle) {
    return new SubstringSearch().indexOf(data, length, start, needle);
  }

  /** Returns the last offset up to {@code maxOffset} at which the needle occurs, or -1. */
  public static int lastIndexOf(long data, int maxOffset, long needle, int needleLength) {
    for (int offset = maxOffset; offset >= 0; offset--) {
      if (NativeMemory.equals(data + offset, needle, needleLength)) {
        return offset;
      }
    }
    return -1;
  }

  /** Decodes the character of {@code byteCount} bytes at {@code address}; U+FFFD if malformed. */
  public static int readCodePoint(long address, int byteCount) {
    int lead = NativeMemory.getByte(address);
    if (lead >= 0) {
      return lead;
    }
    int codePoint = lead & (0x7F >> byteCount);
    for (int offset = 1; offset < byteCount; offset++) {
      codePoint = (codePoint << 6) | (NativeMemory.getByte(address + offset) & 0x3F);
    }
    boolean wellFormed = byteCount > 1 && Integer.numberOfLeadingZeros(~lead) - 24 == byteCount;
    return wellFormed && Character.isValidCodePoint(codePoint) ? codePoint : 0xFFFD;
  }

  public static void writeCodePoint(int codePoint, ByteWriter writer) {
    if (codePoint < 0x80) {
      writer.writeByte(codePoint);
    } else {
      writer.writeUtf8(Character.toString(codePoint));
    }
  }

  /** Counts a supplementary character twice, as the positions of Java's strings do. */
  public static int countUtf16Units(long data, int length) {
    int count = countCharacters(data, length);
    for (int offset = 0; offset < length; offset++) {
      count += (NativeMemory.getByte(data + offset) & 0xF8) == 0xF0 ? 1 : 0;
    }
    return count;
  }
}
