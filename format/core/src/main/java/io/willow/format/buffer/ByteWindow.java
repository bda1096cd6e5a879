package io.willow.format.buffer;

import static java.util.Objects.requireNonNull;

import io.willow.format.MalformedDataException;
import io.willow.memory.NativeMemory;
import java.io.InputStream;
import org.jspecify.annotations.Nullable;

/**
 * A bounds-checked cursor over a byte sequence of known length, of which only a window need be in
 * memory. A call that refills the window invalidates the addresses that were returned before.
 */
public final class ByteWindow {
  private final @Nullable ByteSource source;
  private final @Nullable Buffer buffer;
  private final long readAheadBytes;
  private long position;
  private long limit;
  private long unreadBytes;

  /** Creates a cursor over bytes that are all in memory. */
  public ByteWindow(long address, long length) {
    source = null;
    buffer = null;
    readAheadBytes = 0;
    position = address;
    limit = address + length;
  }

  /** Creates a cursor whose refills leave at least {@code readAheadBytes} in {@code buffer}. */
  public ByteWindow(ByteSource source, long length, Buffer buffer, long readAheadBytes) {
    this.source = source;
    this.buffer = buffer;
    this.readAheadBytes = readAheadBytes;
    unreadBytes = length;
    position = buffer.ensureCapacity(Math.min(length, readAheadBytes));
    limit = position;
  }

  /** Returns the address of the next byte. */
  public long getPosition() {
    return position;
  }

  /** Returns the number of bytes that are in memory at {@link #getPosition}. */
  public long getBufferedBytes() {
    return limit - position;
  }

  public long getRemainingBytes() {
    return getBufferedBytes() + unreadBytes;
  }

  public boolean isFullyBuffered() {
    return unreadBytes == 0;
  }

  /** Brings the next {@code bytes} into memory, or all that remain. */
  public void fill(long bytes) {
    long retainedBytes = getBufferedBytes();
    if (bytes <= retainedBytes || buffer == null || unreadBytes == 0) {
      return;
    }
    long newBytes = Math.min(getRemainingBytes(), Math.max(bytes, readAheadBytes));
    NativeMemory.copy(position, buffer.getAddress(), retainedBytes);
    position = buffer.ensureCapacity(newBytes, retainedBytes);
    limit = position + newBytes;
    unreadBytes -= newBytes - retainedBytes;
    requireNonNull(source).readFully(position + retainedBytes, (int) (newBytes - retainedBytes));
  }

  /** Returns the address of the next {@code bytes}, which must exist, without consuming them. */
  public long peek(long bytes) {
    checkRemaining(bytes);
    fill(bytes);
    return position;
  }

  private void checkRemaining(long bytes) {
    if (bytes < 0 || bytes > getRemainingBytes()) {
      throw new MalformedDataException(
          "expected " + bytes + " more bytes, but " + getRemainingBytes() + " remain");
    }
  }

  /** Consumes the next {@code bytes} into {@code target} without growing the window. */
  public long copyTo(Buffer target, long bytes) {
    checkRemaining(bytes);
    readFully(target.ensureCapacity(bytes), bytes);
    return target.getAddress();
  }

  /** Like {@link #copyTo}, for memory at {@code address}. */
  public void readFully(long address, long bytes) {
    checkRemaining(bytes);
    for (long done = 0; done < bytes; ) {
      fill(1);
      long count = Math.min(bytes - done, getBufferedBytes());
      NativeMemory.copy(take(count), address + done, count);
      done += count;
    }
  }

  /** Discards the next {@code bytes} without growing the window. */
  public void skip(long bytes) {
    long rest = bytes;
    while (rest > getBufferedBytes()) {
      rest -= getBufferedBytes();
      position = limit;
      peek(1);
    }
    position += rest;
  }

  /** Consumes the next {@code bytes}, which must exist, and returns their address. */
  public long take(long bytes) {
    long address = peek(bytes);
    position = address + bytes;
    return address;
  }

  public int readUnsignedByte() {
    return NativeMemory.getByte(take(1)) & 0xFF;
  }

  public int readInt() {
    return NativeMemory.getInt(take(Integer.BYTES));
  }

  /** Reads a little-endian unsigned integer of 0 to 4 bytes. */
  public long readUnsigned(int bytes) {
    return NativeMemory.getInt(take(bytes)) & ((1L << (8 * bytes)) - 1);
  }

  /** Reads an unsigned LEB128 integer. */
  public long readVarLong() {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      int next = readUnsignedByte();
      value |= (next & 0x7FL) << shift;
      if (next < 0x80) {
        return value;
      }
    }
    throw new MalformedDataException("a variable-length integer has more than 10 bytes");
  }

  /** Returns a stream that consumes this cursor's bytes. */
  public InputStream asInputStream() {
    return new InputStream() {
      @Override
      public int read() {
        return getRemainingBytes() == 0 ? -1 : readUnsignedByte();
      }

      @Override
      public int read(byte[] target, int offset, int length) {
        fill(1);
        int count = (int) Math.min(length, getBufferedBytes());
        NativeMemory.copyToArray(take(count), target, offset, count);
        return count == 0 && length > 0 ? -1 : count;
      }

      @Override
      public int available() {
        return (int) getRemainingBytes();
      }
    };
  }
}
