package io.willow.format.orc.stream;

import io.willow.format.buffer.Buffer;
import io.willow.memory.NativeMemory;

/** Decodes a stream run by run into a buffer, in which callers can look ahead. */
public abstract sealed class RunDecoder permits ByteDecoder, IntegerDecoder {
  public static final int MAX_RUN_VALUES = 512;

  final OrcStream stream;
  private final Buffer buffer;
  private final long valueBytes;

  /** Exceeds {@link #end} after a seek into a run. */
  private int start;

  private int end;

  RunDecoder(OrcStream stream, Buffer buffer, int valueBytes) {
    this.stream = stream;
    this.buffer = buffer;
    this.valueBytes = valueBytes;
  }

  /** Decodes one run to {@code target}, and returns its length. */
  abstract int readRun(long target);

  /** Returns the address of the next {@code count} values, which must exist. */
  public final long peek(int count) {
    if (count > 0 && end - start < count) {
      refill(count);
    }
    return buffer.getAddress() + start * valueBytes;
  }

  private void refill(int count) {
    if (start <= end) {
      NativeMemory.copy(
          buffer.getAddress() + start * valueBytes,
          buffer.getAddress(),
          (end - start) * valueBytes);
      end -= start;
      start = 0;
    }
    long address =
        buffer.ensureCapacity((start + count + MAX_RUN_VALUES) * valueBytes, end * valueBytes);
    while (end < start + count) {
      end += readRun(address + end * valueBytes);
    }
  }

  /** Like {@link #peek}, and consumes them. They are valid until the next call. */
  public final long take(int count) {
    long address = peek(count);
    start += count;
    return address;
  }

  public final void seek(Positions positions) {
    stream.seek(positions);
    start = (int) positions.takePosition(2 * MAX_RUN_VALUES);
    end = 0;
  }

  /** Frees the buffers. The decoder is then at the start of its stream. */
  public final void release() {
    stream.release();
    buffer.free();
    start = 0;
    end = 0;
  }
}
