package io.willow.exec.function.runtime;

import io.willow.memory.NativeMemory;
import java.io.InputStream;

/** Reads a range of off-heap memory, so that a library needs no heap copy of it. */
public final class OffHeapInput extends InputStream {
  private final long end;
  private long position;

  public OffHeapInput(long data, int length) {
    position = data;
    end = data + length;
  }

  @Override
  public int read() {
    return position == end ? -1 : NativeMemory.getByte(position++) & 0xFF;
  }

  @Override
  public int read(byte[] target, int offset, int maxLength) {
    if (position == end) {
      return -1;
    }
    int length = (int) Math.min(maxLength, end - position);
    NativeMemory.copyToArray(position, target, offset, length);
    position += length;
    return length;
  }
}
