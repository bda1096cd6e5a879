package io.willow.format.orc.stream;

import io.willow.filesystem.Prefetcher.Range;
import io.willow.format.MalformedDataException;
import io.willow.format.buffer.Buffer;
import io.willow.format.codec.BlockCodec;
import io.willow.memory.NativeMemory;
import java.io.InputStream;

/**
 * A cursor over the decompressed bytes of a stream. A call that loads a chunk invalidates the
 * addresses that were returned before.
 */
public final class OrcStream {
  /** The length of a chunk times two, plus one if it is stored without compression. */
  public static final int HEADER_BYTES = 3;

  /** Holds the end of the previous chunk, such as an incomplete run. */
  private static final int SLACK_BYTES = 8 << 10;

  private static final int UNCOMPRESSED_READ_BYTES = (64 << 10) - SLACK_BYTES;

  /** A stream below this fraction of a block gets a buffer of its exact size. */
  private static final int SMALL_STREAM_DIVISOR = 16;

  private static final int NO_HEADER = -1;

  private final ChunkReader chunks;
  private final Range range;
  private final Buffer buffer;
  private long nextOffset;
  private int nextHeader = NO_HEADER;
  private long position;
  private long limit;

  OrcStream(ChunkReader chunks, Range range, Buffer buffer) {
    this.chunks = chunks;
    this.range = range;
    this.buffer = buffer;
    nextOffset = range.start();
  }

  /** Returns the address of the next byte. */
  public long getPosition() {
    return position;
  }

  public long getBufferedBytes() {
    return limit - position;
  }

  public void seek(Positions positions) {
    long offset = positions.takePosition(range.end() - range.start());
    rewind();
    nextOffset += offset;
    if (chunks.codec != BlockCodec.NONE) {
      take(positions.takePosition(chunks.blockBytes));
    }
  }

  public void rewind() {
    nextOffset = range.start();
    nextHeader = NO_HEADER;
    position = limit;
  }

  /** Frees the buffer. The stream is then at its start. */
  public void release() {
    rewind();
    buffer.free();
  }

  /** Brings the next {@code bytes} into memory, or all that remain, and returns their address. */
  public long fill(long bytes) {
    while (limit - position < bytes && nextOffset < range.end()) {
      loadChunk(bytes);
    }
    return position;
  }

  /** Returns the address of the next {@code bytes}, which must exist, without consuming them. */
  public long peek(long bytes) {
    if (bytes > limit - position) {
      if (bytes > chunks.blockBytes) {
        checkRemaining(bytes);
      }
      fill(bytes);
      if (bytes > limit - position) {
        throw newTruncationError();
      }
    }
    return position;
  }

  /** Consumes the next {@code bytes}, which must exist, and returns their address. */
  public long take(long bytes) {
    long address = peek(bytes);
    position = address + bytes;
    return address;
  }

  /** Consumes the bytes that a decoder has read up to {@code address} after a {@link #fill}. */
  public void advanceTo(long address) {
    checkBuffered(address);
    position = address;
  }

  /** Throws unless the bytes before {@code address} are in memory. */
  public void checkBuffered(long address) {
    if (address > limit) {
      throw newTruncationError();
    }
  }

  /** Consumes the next {@code bytes} into {@code target} without growing the buffer. */
  public void readFully(long target, long bytes) {
    for (long done = 0; done < bytes; ) {
      peek(1);
      long count = Math.min(bytes - done, limit - position);
      NativeMemory.copy(take(count), target + done, count);
      done += count;
    }
  }

  /** Rejects a corrupt length before memory is allocated for it, by the headers of the chunks. */
  public void checkRemaining(long bytes) {
    long maxBytes = limit - position;
    if (chunks.codec == BlockCodec.NONE) {
      maxBytes += range.end() - nextOffset;
    } else {
      for (long offset = nextOffset; maxBytes < bytes && offset < range.end(); ) {
        offset += HEADER_BYTES + (readHeader(offset) >>> 1);
        maxBytes += chunks.blockBytes;
      }
    }
    if (maxBytes < bytes) {
      throw newTruncationError();
    }
  }

  private int readHeader(long offset) {
    if (range.end() - offset < HEADER_BYTES) {
      throw newTruncationError();
    }
    return decodeHeader(chunks.readStoredBytes(offset, HEADER_BYTES));
  }

  private static int decodeHeader(long address) {
    return NativeMemory.getInt(address) & 0xFF_FFFF;
  }

  private void loadChunk(long requiredBytes) {
    long remainingBytes = range.end() - nextOffset;
    if (chunks.codec == BlockCodec.NONE) {
      long bytes =
          Math.min(
              remainingBytes,
              Math.max(UNCOMPRESSED_READ_BYTES, requiredBytes - getBufferedBytes()));
      chunks.file.copyRange(nextOffset, reserve(bytes, 0), bytes);
      limit += bytes;
      nextOffset += bytes;
      return;
    }
    int header = nextHeader == NO_HEADER ? readHeader(nextOffset) : nextHeader;
    int storedBytes = header >>> 1;
    long laterBytes = remainingBytes - HEADER_BYTES - storedBytes;
    if (laterBytes < 0 || storedBytes == 0 || storedBytes > chunks.blockBytes) {
      throw new MalformedDataException(
          "the chunk at byte %d has the invalid length %d".formatted(nextOffset, storedBytes));
    }
    // One read also brings the next header.
    boolean hasNext = laterBytes >= HEADER_BYTES;
    long source =
        chunks.readStoredBytes(
            nextOffset + HEADER_BYTES, storedBytes + (hasNext ? HEADER_BYTES : 0));
    int followingHeader = hasNext ? decodeHeader(source + storedBytes) : NO_HEADER;
    long maxBufferBytes = hasNext ? requiredBytes + chunks.blockBytes : 0;
    if ((header & 1) != 0) {
      append(source, storedBytes, maxBufferBytes);
    } else if (range.end() - range.start() < chunks.blockBytes / SMALL_STREAM_DIVISOR) {
      long staging = chunks.getStagingAddress();
      append(staging, chunks.decompress(source, storedBytes, staging), maxBufferBytes);
    } else {
      int bytes =
          chunks.decompress(source, storedBytes, reserve(chunks.blockBytes, maxBufferBytes));
      limit += bytes;
    }
    nextOffset += HEADER_BYTES + storedBytes;
    nextHeader = followingHeader;
  }

  private void append(long source, int bytes, long maxBufferBytes) {
    NativeMemory.copy(source, reserve(bytes, maxBufferBytes), bytes);
    limit += bytes;
  }

  /**
   * Returns the address of room for {@code bytes} after the buffered ones. A buffer that must grow
   * takes {@code maxBufferBytes} at once, so that a large value is not copied repeatedly.
   */
  private long reserve(long bytes, long maxBufferBytes) {
    long retainedBytes = limit - position;
    if (position != buffer.getAddress()) {
      NativeMemory.copy(position, buffer.getAddress(), retainedBytes);
    }
    position = buffer.getAddress();
    if (retainedBytes + bytes > buffer.getCapacity()) {
      long slackBytes = bytes >= UNCOMPRESSED_READ_BYTES ? SLACK_BYTES : 0;
      position =
          buffer.resize(
              Math.max(retainedBytes + bytes + slackBytes, maxBufferBytes), retainedBytes);
    }
    limit = position + retainedBytes;
    return limit;
  }

  private MalformedDataException newTruncationError() {
    return new MalformedDataException("the stream at byte " + range.start() + " is too short");
  }

  /** Returns a stream that consumes this cursor's bytes. */
  public InputStream asInputStream() {
    return new InputStream() {
      @Override
      public int read() {
        fill(1);
        return getBufferedBytes() == 0 ? -1 : NativeMemory.getByte(take(1)) & 0xFF;
      }

      @Override
      public int read(byte[] target, int offset, int length) {
        fill(1);
        int count = (int) Math.min(length, getBufferedBytes());
        NativeMemory.copyToArray(take(count), target, offset, count);
        return count == 0 && length > 0 ? -1 : count;
      }
    };
  }
}
