package io.willow.format.orc.stream;

import io.willow.columnar.Validity;
import io.willow.memory.NativeMemory;
import io.willow.memory.Scratch;

/** Decodes booleans: runs of bytes, whose most significant bit is the first. */
public final class BitDecoder {
  private final ByteDecoder bytes;
  private int bitOffset;

  public BitDecoder(ByteDecoder bytes) {
    this.bytes = bytes;
  }

  /** Returns how many of the next {@code count} bits are set, without consuming them. */
  public int countSetBits(int count) {
    long source = peekBytes(count);
    int setCount = 0;
    for (int start = 0; start < count; start += Long.SIZE) {
      setCount += Long.bitCount(loadWord(source, start) & Validity.getWordMask(count - start));
    }
    return setCount;
  }

  /** Consumes {@code count} bits, and returns them as a {@link Validity} bitmap. */
  public long readBitmap(int count, Scratch scratch) {
    long source = peekBytes(count);
    long bitmap = scratch.allocate(Validity.byteSize(count));
    for (int start = 0; start < count; start += Long.SIZE) {
      NativeMemory.putLong(bitmap + (start >>> 3), loadWord(source, start));
    }
    bytes.take((bitOffset + count) >>> 3);
    bitOffset = (bitOffset + count) & 7;
    return bitmap;
  }

  private long peekBytes(int count) {
    return bytes.peek(Math.ceilDiv(bitOffset + count, Byte.SIZE));
  }

  private long loadWord(long source, int firstBit) {
    long address = source + (firstBit >>> 3);
    long head = Long.reverseBytes(NativeMemory.getLong(address));
    long tail = NativeMemory.getByte(address + Long.BYTES) & 0xFF;
    return Long.reverse(head << bitOffset | tail >>> (Byte.SIZE - bitOffset));
  }

  public void seek(Positions positions) {
    bytes.seek(positions);
    bitOffset = (int) positions.takePosition(Byte.SIZE);
  }
}
