package io.willow.format.avro;

import io.willow.columnar.StringView;
import io.willow.format.buffer.Buffer;
import io.willow.memory.NativeMemory;
import java.util.function.Supplier;

/** The pool memory of a split's decoders: one staged value, and the symbols and defaults. */
final class Constants {
  private final Buffer buffer;
  private long length = StringView.BYTES;

  Constants(Buffer buffer) {
    this.buffer = buffer;
    buffer.ensureCapacity(length);
  }

  /** Returns memory for one value in the layout of a vector. */
  long getStagingAddress() {
    return buffer.getAddress();
  }

  /**
   * Stores {@code bytes}. The result opens them; it must not be called before the last are added.
   */
  Supplier<AvroInput> addBytes(byte[] bytes) {
    long offset = length;
    int byteCount = bytes.length;
    length += byteCount;
    NativeMemory.copyFromArray(bytes, 0, buffer.ensureCapacity(length, offset) + offset, byteCount);
    AvroInput input = new AvroInput();
    return () -> {
      input.setBytes(buffer.getAddress() + offset, byteCount);
      return input;
    };
  }
}
