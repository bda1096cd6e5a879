package io.willow.columnar;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.willow.memory.NativeMemory;
import io.willow.memory.Scratch;

/**
 * Helpers for 16-byte string views. Every {@code view} parameter is the address of a view.
 *
 * <pre>
 * length &lt;= 12:  | length (4) | bytes, padded with zeros (12)           |
 * length &gt; 12:   | length (4) | first 4 bytes | address of all bytes (8) |
 * </pre>
 *
 * <p>The zero padding is required: short strings are compared and hashed as two words.
 */
public final class StringView {
  public static final int BYTES = 16;
  public static final int MAX_INLINE_LENGTH = 12;

  private StringView() {}

  public static int length(long view) {
    return NativeMemory.getInt(view);
  }

  public static boolean isInline(long view) {
    return length(view) <= MAX_INLINE_LENGTH;
  }

  /** Returns the address of the bytes, which lies within the view if the string is inline. */
  public static long dataAddress(long view) {
    return isInline(view) ? view + 4 : NativeMemory.getLong(view + 8);
  }

  /**
   * Makes {@code view} describe the {@code length} bytes at {@code data}. Short strings are copied
   * and long ones referenced. Reads no byte outside the string.
   */
  public static void set(long view, long data, int length) {
    long head = readHead(data, length);
    long rest = length > MAX_INLINE_LENGTH ? data : readInlineRest(data, length);
    NativeMemory.putLong(view, head);
    NativeMemory.putLong(view + 8, rest);
  }

  /**
   * Like {@link #set(long, long, int)}, for bytes in a page or in scratch, past whose end it may
   * read. It has no branch on the length of a short string, which would be unpredictable.
   */
  public static void setFromPool(long view, long data, int length) {
    long prefix = NativeMemory.getInt(data);
    long rest = data;
    if (length <= MAX_INLINE_LENGTH) {
      prefix &= getLowBytesMask(Math.min(length, 4));
      rest = NativeMemory.getLong(data + 4) & getLowBytesMask(Math.max(length - 4, 0));
    }
    NativeMemory.putLong(view, (prefix << 32) | length);
    NativeMemory.putLong(view + 8, rest);
  }

  /** Shifts twice, because one shift by 64 bits would have no effect. */
  private static long getLowBytesMask(int byteCount) {
    return ~(-1L << (4 * byteCount) << (4 * byteCount));
  }

  /** Returns the first word of the view of a string. */
  static long readHead(long data, int length) {
    long prefix = length >= 4 ? NativeMemory.getInt(data) : readUpToFourBytes(data, length);
    return (prefix << 32) | length;
  }

  /** Returns the second word of the view of a short string, with one load that ends at its end. */
  static long readInlineRest(long data, int length) {
    if (length <= 4) {
      return 0;
    }
    return length >= 8
        ? NativeMemory.getLong(data + length - 8) >>> (8 * (12 - length))
        : Integer.toUnsignedLong(NativeMemory.getInt(data + length - 4)) >>> (8 * (8 - length));
  }

  private static long readUpToFourBytes(long data, int length) {
    if (length < 2) {
      return length == 0 ? 0 : NativeMemory.getByte(data) & 0xFFL;
    }
    long last = NativeMemory.getShort(data + length - 2) & 0xFFFFL;
    return (NativeMemory.getShort(data) & 0xFFFFL) | (last << (8 * (length - 2)));
  }

  /** Copies {@code bytes} to {@code scratch} and makes {@code view} describe them. */
  public static void set(long view, byte[] bytes, Scratch scratch) {
    long data = scratch.allocate(bytes.length);
    NativeMemory.copyFromArray(bytes, 0, data, bytes.length);
    set(view, data, bytes.length);
  }

  /** Copies a view, but not the bytes that it references. */
  public static void copy(long sourceView, long targetView) {
    NativeMemory.putLong(targetView, NativeMemory.getLong(sourceView));
    NativeMemory.putLong(targetView + 8, NativeMemory.getLong(sourceView + 8));
  }

  public static boolean equals(long leftView, long rightView) {
    long head = NativeMemory.getLong(leftView);
    if (head != NativeMemory.getLong(rightView)) {
      return false;
    }
    long left = NativeMemory.getLong(leftView + 8);
    long right = NativeMemory.getLong(rightView + 8);
    int length = (int) head;
    return left == right
        || (length > MAX_INLINE_LENGTH && NativeMemory.equals(left, right, length));
  }

  /** Compares as unsigned bytes, which for UTF-8 is code point order. */
  public static int compare(long leftView, long rightView) {
    int leftPrefix = NativeMemory.getInt(leftView + 4);
    int rightPrefix = NativeMemory.getInt(rightView + 4);
    if (leftPrefix != rightPrefix) {
      return Integer.compareUnsigned(
          Integer.reverseBytes(leftPrefix), Integer.reverseBytes(rightPrefix));
    }
    return NativeMemory.compare(
        dataAddress(leftView), length(leftView), dataAddress(rightView), length(rightView));
  }

  public static byte[] toBytes(long view) {
    return NativeMemory.toByteArray(dataAddress(view), length(view));
  }

  /** Decodes the bytes as UTF-8. */
  public static String toString(long view) {
    return new String(toBytes(view), UTF_8);
  }
}
