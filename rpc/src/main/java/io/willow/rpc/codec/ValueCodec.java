package io.willow.rpc.codec;

import org.jspecify.annotations.Nullable;

/** Encodes the non-null values of one Java type. */
interface ValueCodec {
  void write(ByteWriter output, Object value);

  Object read(ByteReader input);

  default void writeNullable(ByteWriter output, @Nullable Object value) {
    output.writeByte(value == null ? 0 : 1);
    if (value != null) {
      write(output, value);
    }
  }

  default @Nullable Object readNullable(ByteReader input) {
    return input.readByte() == 0 ? null : read(input);
  }
}
