package io.willow.rpc.codec;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reads what {@link ByteWriter} wrote, from untrusted bytes. */
final class ByteReader {
  /** Shallow enough for a worker's stack. */
  static final int MAX_DEPTH = 600;

  private static final int STREAM_BUFFER_BYTES = 8 << 10;

  final int level;
  final SharedRecords sharedRecords;
  private final Map<Class<?>, RecordMigration<?, ?>> migrations;
  private final @Nullable InputStream source;
  private byte[] bytes;
  private int position;
  private int depth;

  ByteReader(int level, byte[] bytes, int offset) {
    this.level = level;
    this.bytes = bytes;
    position = offset;
    migrations = Map.of();
    sharedRecords = SharedRecords.NONE;
    source = null;
  }

  /** Trusts {@code source}, and so limits neither its counts nor its depth. */
  ByteReader(
      int level,
      InputStream source,
      Map<Class<?>, RecordMigration<?, ?>> migrations,
      SharedRecords sharedRecords) {
    this.level = level;
    this.source = source;
    this.migrations = migrations;
    this.sharedRecords = sharedRecords;
    bytes = new byte[0];
  }

  @Nullable RecordMigration<?, ?> findMigration(Class<?> type) {
    return migrations.get(type);
  }

  /** For a stream, returns a lower bound that is 0 only at its end. */
  int getRemainingBytes() {
    if (position == bytes.length) {
      fillBuffer(STREAM_BUFFER_BYTES);
    }
    return bytes.length - position;
  }

  /** Buffers {@code length} unread bytes of a stream, or all that it has left. */
  private void fillBuffer(int length) {
    if (source == null) {
      return;
    }
    int bufferedBytes = bytes.length - position;
    bytes = Arrays.copyOfRange(bytes, position, position + length);
    position = 0;
    try {
      bufferedBytes += source.readNBytes(bytes, bufferedBytes, length - bufferedBytes);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    bytes = bufferedBytes < length ? Arrays.copyOf(bytes, bufferedBytes) : bytes;
  }

  byte readByte() {
    return position < bytes.length ? bytes[position++] : refillAndReadByte();
  }

  private byte refillAndReadByte() {
    if (getRemainingBytes() == 0) {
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
    if (count < 0 || (source == null && count > getRemainingBytes())) {
      throw new MalformedMessageException(
          "count=%d is invalid with remainingBytes=%d".formatted(count, getRemainingBytes()));
    }
    return count;
  }

  byte[] readBytes() {
    int length = readCount();
    if (length > getRemainingBytes()) {
      fillBuffer(length);
      if (length > getRemainingBytes()) {
        throw new MalformedMessageException(
            "The stream ends within a value of " + length + " bytes");
      }
    }
    position += length;
    return Arrays.copyOfRange(bytes, position - length, position);
  }

  void enterNested() {
    if (++depth > MAX_DEPTH && source == null) {
      throw new MalformedMessageException("The message is nested deeper than " + MAX_DEPTH);
    }
  }

  void exitNested() {
    depth--;
  }
}
