package io.willow.rpc.codec;

import java.util.Arrays;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reads what {@link ByteWriter} wrote, from untrusted bytes. */
final class ByteReader {
  /** Deeper than any plan that the SQL limits allow, and shallow enough for a worker's stack. */
  private static final int MAX_DEPTH = 600;

  private final byte[] bytes;
  private final Map<Class<?>, RecordMigration<?, ?>> migrations;
  private int position;
  private int depth;

  ByteReader(byte[] bytes, Map<Class<?>, RecordMigration<?, ?>> migrations) {
    this.bytes = bytes;
    this.migrations = migrations;
  }

  @Nullable RecordMigration<?, ?> findMigration(Class<?> type) {
    return migrations.get(type);
  }

  int getRemainingBytes() {
    return bytes.length - position;
  }

  byte readByte() {
    if (position == bytes.length) {
      throw new MalformedMessageException("The message is truncated at offset " + position);
    }
    return bytes[position++];
  }

  long readLong() {
    long zigzag = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      byte next = readByte();
      zigzag |= (next & 0x7FL) << shift;
      if (next >= 0) {
        return (zigzag >>> 1) ^ -(zigzag & 1);
      }
    }
    throw new MalformedMessageException("A varint exceeds 64 bits at offset " + position);
  }

  int readInt() {
    long value = readLong();
    if (value != (int) value) {
      throw new MalformedMessageException("The value " + value + " exceeds 32 bits");
    }
    return (int) value;
  }

  /** Reads an element count. Each element takes a byte or more, which bounds the allocation. */
  int readCount() {
    int count = readInt();
    if (count < 0 || count > getRemainingBytes()) {
      throw new MalformedMessageException(
          "count=%d is invalid with remainingBytes=%d".formatted(count, getRemainingBytes()));
    }
    return count;
  }

  byte[] readBytes() {
    int length = readCount();
    position += length;
    return Arrays.copyOfRange(bytes, position - length, position);
  }

  void enterNested() {
    if (++depth > MAX_DEPTH) {
      throw new MalformedMessageException("The message is nested deeper than " + MAX_DEPTH);
    }
  }

  void exitNested() {
    depth--;
  }
}
