package io.willow.format.avro;

import io.willow.format.MalformedDataException;
import io.willow.format.Varints;
import io.willow.memory.NativeMemory;
import io.willow.memory.Scratch;
import org.jspecify.annotations.Nullable;

/**
 * A bounds-checked cursor over encoded values: those of one block, or a constant. A call that
 * refills its window invalidates the addresses that were returned before.
 */
final class AvroInput {
  static final int WINDOW_BYTES = 128 << 10;

  /** The decompressed bytes of a block that is too large to be in memory. */
  @FunctionalInterface
  interface Source {
    /** Writes 1 to {@code maxBytes} bytes and returns their count, or 0 at the end. */
    int read(long target, int maxBytes);
  }

  private @Nullable Source source;
  private long window;
  private long position;
  private long limit;

  void setBytes(long address, long length) {
    source = null;
    position = address;
    limit = address + length;
  }

  /** {@code windowAddress} has {@link #WINDOW_BYTES}. */
  void setSource(Source newSource, long windowAddress) {
    setBytes(windowAddress, 0);
    source = newSource;
    window = windowAddress;
  }

  boolean isAtEnd() {
    refill(1);
    return position == limit;
  }

  private void refill(int bytes) {
    if (source == null || limit - position >= bytes) {
      return;
    }
    NativeMemory.copy(position, window, limit - position);
    limit -= position - window;
    position = window;
    while (source != null && limit - position < bytes) {
      int count = source.read(limit, (int) (window + WINDOW_BYTES - limit));
      limit += count;
      source = count == 0 ? null : source;
    }
  }

  long readLong() {
    if (limit - position < Varints.MAX_BYTES) {
      refill(Varints.MAX_BYTES);
    }
    int length = Varints.getLength(position);
    return Varints.decodeZigzag(Varints.decode(take(length), length));
  }

  int readInt() {
    long value = readLong();
    if (value != (int) value) {
      throw new MalformedDataException("the int " + value + " exceeds 32 bits");
    }
    return (int) value;
  }

  int readLength() {
    int length = readInt();
    if (length < 0) {
      throw new MalformedDataException("a value has the negative length " + length);
    }
    return length;
  }

  /** Reads the index of a union's branch or an enum's symbol. */
  int readIndex(int count) {
    long index = readLong();
    if (index < 0 || index >= count) {
      throw new MalformedDataException(
          "a union or enum of %d members has the index %d".formatted(count, index));
    }
    return (int) index;
  }

  /** Reads the item count of the next block of an array or map, which is 0 after the last. */
  int readItemCount() {
    int count = readInt();
    if (count >= 0) {
      return count;
    }
    // A negative count is followed by the size of the block.
    var _ = readLong();
    return -Math.max(count, -Integer.MAX_VALUE);
  }

  /** Consumes at most {@link #WINDOW_BYTES}, which must exist, and returns their address. */
  long take(int bytes) {
    if (bytes > limit - position) {
      refill(bytes);
      if (bytes > limit - position) {
        throw new MalformedDataException("a block ends within a record");
      }
    }
    position += bytes;
    return position - bytes;
  }

  /** Returns whether {@link #takeValue} would copy {@code bytes} to scratch. */
  boolean needsCopy(int bytes) {
    return bytes > WINDOW_BYTES && source != null;
  }

  /** Like {@link #take}, for any size. */
  long takeValue(int bytes, Scratch scratch) {
    if (!needsCopy(bytes)) {
      return take(bytes);
    }
    if (bytes > scratch.availableBytes()) {
      // The allocation will make the task run again with more memory, unless the length is corrupt.
      skip(bytes);
    }
    long target = scratch.allocate(bytes);
    for (int done = 0, count; done < bytes; done += count) {
      count = Math.min(WINDOW_BYTES, bytes - done);
      NativeMemory.copy(take(count), target + done, count);
    }
    return target;
  }

  void skip(int bytes) {
    int remainingBytes = bytes;
    for (; remainingBytes > WINDOW_BYTES; remainingBytes -= WINDOW_BYTES) {
      take(WINDOW_BYTES);
    }
    take(remainingBytes);
  }
}
