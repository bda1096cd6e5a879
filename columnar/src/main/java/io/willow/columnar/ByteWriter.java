package io.willow.columnar;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.willow.memory.NativeMemory;
import io.willow.memory.Page;
import io.willow.memory.Scratch;

/**
 * Builds variable-length values of unknown size in scratch, one after another. The value under
 * construction is contiguous and may move; finished values stay valid until scratch is released.
 */
public final class ByteWriter {
  /** The largest value that can be built: the largest page, less room for the rest of a batch. */
  public static final int MAX_VALUE_BYTES = Page.MAX_BYTES - (24 << 20);

  private static final int MAX_CHUNK_BYTES = 4096;

  private final Scratch scratch;
  private long start;
  private long position;
  private long limit;
  private int chunkBytes = Scratch.ALIGNMENT;

  public ByteWriter(Scratch scratch) {
    this.scratch = scratch;
  }

  /** Returns the address of the current value, valid until the next write. */
  public long address() {
    return start;
  }

  /** Returns the length of the current value. */
  public int length() {
    return (int) (position - start);
  }

  /** Shortens the current value to {@code length} bytes. */
  public void truncate(int length) {
    position = start + length;
  }

  /** Appends {@code bytes} uninitialized bytes and returns their address. */
  public long reserve(long bytes) {
    if (bytes > limit - position) {
      grow(bytes);
    }
    long address = position;
    position += bytes;
    return address;
  }

  private void grow(long bytes) {
    int length = length();
    if (bytes > MAX_VALUE_BYTES - length) {
      throw new WillowException(
          ErrorCode.LIMIT_EXCEEDED,
          "A value of at least %d bytes exceeds the limit of %d bytes"
              .formatted(length + bytes, MAX_VALUE_BYTES));
    }
    long top = scratch.allocate(0);
    if (top == limit) {
      // Nothing was allocated after the chunk, so it grows without a copy.
      limit += allocateChunk(bytes - (limit - position));
      return;
    }
    // Without room in proportion to the value, its copies would take quadratic space.
    limit =
        top
            + allocateChunk(
                length + Math.max(bytes, Math.min(length / 2, scratch.availableBytes() / 8)));
    NativeMemory.copy(start, top, length);
    start = top;
    position = top + length;
  }

  private long allocateChunk(long minimumBytes) {
    long bytes = (Math.max(minimumBytes, chunkBytes) + Scratch.ALIGNMENT - 1) & -Scratch.ALIGNMENT;
    scratch.allocate(bytes);
    chunkBytes = Math.min(2 * chunkBytes, MAX_CHUNK_BYTES);
    return bytes;
  }

  public void writeByte(int value) {
    NativeMemory.putByte(reserve(1), (byte) value);
  }

  public void writeBytes(long source, long bytes) {
    NativeMemory.copy(source, reserve(bytes), bytes);
  }

  public void writeBytes(byte[] bytes) {
    NativeMemory.copyFromArray(bytes, 0, reserve(bytes.length), bytes.length);
  }

  /** Appends the bytes that the view at {@code view} describes. */
  public void writeView(long view) {
    writeBytes(StringView.dataAddress(view), StringView.length(view));
  }

  public void writeUtf8(String text) {
    writeBytes(text.getBytes(UTF_8));
  }

  /** Makes {@code view} describe the current value, and starts the next value. */
  public void finish(long view) {
    int length = length();
    StringView.set(view, start, length);
    if (length <= StringView.MAX_INLINE_LENGTH) {
      position = start;
    } else {
      start = position;
    }
  }
}
