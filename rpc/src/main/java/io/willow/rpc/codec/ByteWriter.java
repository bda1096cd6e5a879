package io.willow.rpc.codec;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A buffer of encoded primitives, which grows unless it can be emptied into a stream. */
final class ByteWriter {
  private static final int STREAM_BUFFER_BYTES = 32 << 10;

  final int level;
  final SharedRecords sharedRecords;
  private final @Nullable OutputStream sink;
  private final int maxDepth;
  private final long maxBytes;
  private byte[] bytes = new byte[128];
  private int size;
  private long flushedBytes;
  private int depth;

  ByteWriter(int level) {
    this(level, null, SharedRecords.NONE, Integer.MAX_VALUE, Long.MAX_VALUE);
  }

  ByteWriter(
      int level,
      @Nullable OutputStream sink,
      SharedRecords sharedRecords,
      int maxDepth,
      long maxBytes) {
    this.level = level;
    this.sink = sink;
    this.sharedRecords = sharedRecords;
    this.maxDepth = maxDepth;
    this.maxBytes = maxBytes;
  }

  void checkLevel(Object declaration, int requiredLevel) {
    if (requiredLevel > level) {
      throw new FeatureLevelException(declaration, requiredLevel, level);
    }
  }

  void enterNested() {
    if (++depth > maxDepth) {
      throw new EncodingLimitException("has more than %,d levels of nesting".formatted(maxDepth));
    }
  }

  void exitNested() {
    depth--;
  }

  /** Empties the buffer into the stream, and returns the number of bytes written so far. */
  long flushBuffer() {
    flushedBytes += size;
    checkLength(flushedBytes);
    try {
      requireNonNull(sink).write(bytes, 0, size);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    size = 0;
    return flushedBytes;
  }

  private void checkLength(long totalBytes) {
    if (totalBytes > maxBytes) {
      throw new EncodingLimitException("has more than %,d bytes".formatted(maxBytes));
    }
  }

  void writeByte(int value) {
    ensureCapacity(1);
    bytes[size++] = (byte) value;
  }

  /** Writes a zigzag varint, so that small values of either sign take one byte. */
  void writeLong(long value) {
    long remaining = (value << 1) ^ (value >> 63);
    ensureCapacity(Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(remaining | 1), 7));
    while ((remaining & ~0x7FL) != 0) {
      bytes[size++] = (byte) (remaining | 0x80);
      remaining >>>= 7;
    }
    bytes[size++] = (byte) remaining;
  }

  void writeBytes(byte[] value) {
    writeLong(value.length);
    ensureCapacity(value.length);
    System.arraycopy(value, 0, bytes, size, value.length);
    size += value.length;
  }

  byte[] toByteArray() {
    checkLength(size);
    return Arrays.copyOf(bytes, size);
  }

  private void ensureCapacity(int additionalBytes) {
    if (sink != null && size + additionalBytes > STREAM_BUFFER_BYTES) {
      flushBuffer();
    }
    if (bytes.length - size < additionalBytes) {
      checkLength((long) size + additionalBytes);
      bytes = Arrays.copyOf(bytes, Math.max(2 * bytes.length, size + additionalBytes));
    }
  }
}
