package io.willow.format.codec;

import io.willow.format.MalformedDataException;
import io.willow.format.buffer.Buffer;
import io.willow.format.buffer.ByteSource;
import io.willow.format.buffer.ByteWindow;
import io.willow.memory.NativeMemory;

/**
 * Incremental decompression of LZ4 blocks, which libraries only decompress whole. A block is a
 * series of literals, each followed by a match within the last 64 KB, except for the last.
 */
public final class Lz4Stream implements ByteSource {
  private static final int HISTORY_BYTES = 64 << 10;
  private static final int BUFFER_BYTES = 256 << 10;
  private static final int MIN_MATCH_BYTES = 4;
  private static final int NO_TOKEN = -1;

  private final ByteWindow input;
  private final long buffer;
  private long position;

  /** The input that remains at the end of the current block. */
  private long blockEndRemainingBytes;

  private long frameRemainingBytes;

  /** The token whose match follows the pending literals. */
  private int token = NO_TOKEN;

  private long pendingBytes;

  /** The distance of the pending match, or 0 if literals are pending. */
  private int matchOffset;

  /** With {@code isFramed}, the input is Hadoop's frames; otherwise it is one block. */
  public Lz4Stream(ByteWindow input, boolean isFramed, Buffer workspace) {
    this.input = input;
    buffer = workspace.ensureCapacity(BUFFER_BYTES);
    position = buffer;
    blockEndRemainingBytes = isFramed ? input.getRemainingBytes() : 0;
  }

  @Override
  public void readFully(long target, int length) {
    for (long done = 0; done < length; ) {
      if (position == buffer + BUFFER_BYTES) {
        NativeMemory.copy(position - HISTORY_BYTES, buffer, HISTORY_BYTES);
        position = buffer + HISTORY_BYTES;
      }
      long count = Math.min(length - done, buffer + BUFFER_BYTES - position);
      decodeUntil(position + count);
      NativeMemory.copy(position - count, target + done, count);
      done += count;
    }
  }

  private void decodeUntil(long limit) {
    while (position < limit) {
      while (pendingBytes == 0) {
        readElement();
      }
      long count = Math.min(pendingBytes, limit - position);
      if (matchOffset == 0) {
        input.readFully(position, count);
      } else {
        copyMatch(count);
      }
      position += count;
      pendingBytes -= count;
      frameRemainingBytes -= count;
    }
  }

  /** A match that overlaps its output repeats a pattern, which each copy doubles. */
  private void copyMatch(long bytes) {
    for (long done = 0; done < bytes; ) {
      long count = Math.min(bytes - done, matchOffset + done);
      NativeMemory.copy(position - matchOffset, position + done, count);
      done += count;
    }
  }

  private void readElement() {
    if (input.getRemainingBytes() <= blockEndRemainingBytes) {
      startBlock();
    }
    if (token == NO_TOKEN) {
      token = input.readUnsignedByte();
      matchOffset = 0;
      pendingBytes = readLength(token >>> 4);
      return;
    }
    matchOffset = (int) input.readUnsigned(Short.BYTES);
    if (matchOffset == 0 || matchOffset > position - buffer) {
      throw new MalformedDataException("LZ4: invalid match offset " + matchOffset);
    }
    pendingBytes = readLength(token & 0xF) + MIN_MATCH_BYTES;
    token = NO_TOKEN;
  }

  private void startBlock() {
    if (input.getRemainingBytes() < blockEndRemainingBytes) {
      throw new MalformedDataException("LZ4: an element exceeds its block");
    }
    if (frameRemainingBytes == 0) {
      frameRemainingBytes = Integer.reverseBytes(input.readInt());
    }
    int blockBytes = Integer.reverseBytes(input.readInt());
    blockEndRemainingBytes = input.getRemainingBytes() - blockBytes;
    token = NO_TOKEN;
  }

  private long readLength(int nibble) {
    long length = nibble;
    for (boolean continues = nibble == 0xF; continues; ) {
      int next = input.readUnsignedByte();
      length += next;
      continues = next == 0xFF;
    }
    return length;
  }
}
