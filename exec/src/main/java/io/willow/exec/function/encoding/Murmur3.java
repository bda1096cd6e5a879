package io.willow.exec.function.encoding;

import io.willow.memory.NativeMemory;

/** MurmurHash3 x86_32 over native memory. */
final class Murmur3 {
  private Murmur3() {}

  static int hashBytes(long data, int length) {
    int hash = 0;
    int offset = 0;
    for (; offset + Integer.BYTES <= length; offset += Integer.BYTES) {
      hash = addBlock(hash, NativeMemory.getInt(data + offset));
    }
    int tail = 0;
    for (int index = length - 1; index >= offset; index--) {
      tail = tail << Byte.SIZE | (NativeMemory.getByte(data + index) & 0xFF);
    }
    return finishHash(hash ^ mixBlock(tail), length);
  }

  static int hashLong(long value) {
    return finishHash(
        addBlock(addBlock(0, (int) value), (int) (value >>> Integer.SIZE)), Long.BYTES);
  }

  private static int mixBlock(int block) {
    return Integer.rotateLeft(block * 0xCC9E2D51, 15) * 0x1B873593;
  }

  static int addBlock(int hash, int block) {
    return Integer.rotateLeft(hash ^ mixBlock(block), 13) * 5 + 0xE6546B64;
  }

  static int finishHash(int state, int length) {
    int hash = state ^ length;
    hash = (hash ^ (hash >>> 16)) * 0x85EBCA6B;
    hash = (hash ^ (hash >>> 13)) * 0xC2B2AE35;
    return hash ^ (hash >>> 16);
  }
}
