package io.willow.rpc.codec;

import java.util.Arrays;

/** A growable buffer of encoded primitives. */
final class ByteWriter {
  private byte[] bytes = new byte[128];
  private int size;

  void writeByte(int value) {
    ensureCapacity(1);
    bytes[size++] = (byte) value;
  }

  /** Writes a zigzag varint, so that small values of either sign take one byte. */
  void writeLong(long value) {
    long remaining = (value << 1) ^ (value >> 63);
    while ((remaining & ~0x7FL) != 0) {
      writeByte((int) remaining | 0x80);
      remaining >>>= 7;
    }
    writeByte((int) remaining);
  }

  void writeBytes(byte[] value) {
    writeLong(value.length);
    ensureCapacity(value.length);
    System.arraycopy(value, 0, bytes, size, value.length);
    size += value.length;
  }

  byte[] toByteArray() {
    return Arrays.copyOf(bytes, size);
  }

  private void ensureCapacity(int additionalBytes) {
    if (bytes.length - size < additionalBytes) {
      bytes = Arrays.copyOf(bytes, Math.max(2 * bytes.length, size + additionalBytes));
    }
  }
}
