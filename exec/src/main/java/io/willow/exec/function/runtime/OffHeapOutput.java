package io.willow.exec.function.runtime;

import io.willow.columnar.ByteWriter;
import io.willow.memory.NativeMemory;
import java.io.OutputStream;

/** Appends to the current value of a {@link ByteWriter}. */
public final class OffHeapOutput extends OutputStream {
  private final ByteWriter writer;

  public OffHeapOutput(ByteWriter writer) {
    this.writer = writer;
  }

  @Override
  public void write(int value) {
    writer.writeByte(value);
  }

  @Override
  public void write(byte[] source, int offset, int length) {
    NativeMemory.copyFromArray(source, offset, writer.reserve(length), length);
  }
}
