package io.willow.format.orc.stream;

import io.willow.format.buffer.Buffer;
import io.willow.memory.NativeMemory;

/** Decodes runs of 3 to 130 equal bytes, and sequences of up to 128 others. */
public final class ByteDecoder extends RunDecoder {
  public static final int MIN_REPEAT_COUNT = 3;

  public ByteDecoder(OrcStream stream, Buffer buffer) {
    super(stream, buffer, Byte.BYTES);
  }

  @Override
  int readRun(long target) {
    int header = NativeMemory.getByte(stream.take(1));
    if (header < 0) {
      NativeMemory.copy(stream.take(-header), target, -header);
      return -header;
    }
    long word = (NativeMemory.getByte(stream.take(1)) & 0xFFL) * 0x0101_0101_0101_0101L;
    int count = header + MIN_REPEAT_COUNT;
    for (int offset = 0; offset < count; offset += Long.BYTES) {
      NativeMemory.putLong(target + offset, word);
    }
    return count;
  }
}
