package io.willow.format;

import io.willow.memory.NativeMemory;

/** Base-128 integers, least significant group first, and their zigzag form. */
public final class Varints {
  public static final int MAX_BYTES = 10;

  private static final long CONTINUATION_BITS = 0x8080_8080_8080_8080L;

  private Varints() {}

  /** Returns the length of the integer at {@code address}. Reads up to 16 bytes. */
  public static int getLength(long address) {
    long lastBytes = ~NativeMemory.getLong(address) & CONTINUATION_BITS;
    return lastBytes != 0
        ? (Long.numberOfTrailingZeros(lastBytes) >>> 3) + 1
        : getLongLength(address);
  }

  private static int getLongLength(long address) {
    for (int length = Long.BYTES + 1; length <= MAX_BYTES; length++) {
      if (NativeMemory.getByte(address + length - 1) >= 0) {
        return length;
      }
    }
    throw new MalformedDataException("a variable-length integer has more than 10 bytes");
  }

  /** {@code length} is the result of {@link #getLength}. */
  public static long decode(long address, int length) {
    long low = Long.compress(NativeMemory.getLong(address), ~CONTINUATION_BITS);
    if (length <= Long.BYTES) {
      return low & ~(-1L << (7 * length));
    }
    long high =
        Long.compress(
            NativeMemory.getLong(address + Long.BYTES), length == MAX_BYTES ? 0x7F7F : 0x7F);
    return low | high << 56;
  }

  /** Stores {@code value} at {@code address}, and returns the address after it. */
  public static long encode(long value, long address) {
    long position = address;
    long rest = value;
    for (; (rest & ~0x7FL) != 0; rest >>>= 7) {
      NativeMemory.putByte(position++, (byte) (rest | 0x80));
    }
    NativeMemory.putByte(position, (byte) rest);
    return position + 1;
  }

  public static long decodeZigzag(long value) {
    return (value >>> 1) ^ -(value & 1);
  }

  public static long encodeZigzag(long value) {
    return (value << 1) ^ (value >> 63);
  }
}
