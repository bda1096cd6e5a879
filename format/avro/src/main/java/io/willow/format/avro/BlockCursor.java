package io.willow.format.avro;

import io.willow.filesystem.InputFile;
import io.willow.format.MalformedDataException;
import io.willow.format.Varints;
import io.willow.format.buffer.Buffer;
import io.willow.format.buffer.ByteSource;
import io.willow.format.buffer.ByteWindow;
import io.willow.format.buffer.RangeCopier;
import io.willow.memory.NativeMemory;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** Walks over the blocks that start in a byte range of a file, and checks their sync markers. */
final class BlockCursor {
  /** A block of up to this size can be taken whole. */
  static final int WINDOW_BYTES = 256 << 10;

  private static final int READ_AHEAD_BYTES = 128 << 10;

  private final RangeCopier file;
  private final long fileBytes;
  private final long syncHead;
  private final long syncTail;
  private final Buffer buffer;
  private ByteWindow input = new ByteWindow(0, 0);
  private long blockOffset;
  private long dataOffset;
  private int dataBytes;
  private int rowCount;

  BlockCursor(InputFile file, long fileBytes, FileHeader header, Buffer buffer) {
    this.file = RangeCopier.ofFile(file);
    this.fileBytes = fileBytes;
    this.buffer = buffer;
    ByteBuffer sync = ByteBuffer.wrap(header.sync()).order(ByteOrder.LITTLE_ENDIAN);
    syncHead = sync.getLong();
    syncTail = sync.getLong();
    buffer.ensureCapacity(Math.min(fileBytes, WINDOW_BYTES));
    // The header ends with a marker, like a block.
    dataOffset = header.length() - FileHeader.SYNC_BYTES;
  }

  /**
   * Makes the first block from {@code start} on the next one, or returns false if none is before
   * {@code end}.
   */
  boolean findBlock(long start, long end, Runnable safePoint) {
    seek(Math.max(dataOffset, start - FileHeader.SYNC_BYTES));
    while (input.getRemainingBytes() >= FileHeader.SYNC_BYTES
        && getOffset() + FileHeader.SYNC_BYTES < end) {
      long address = input.peek(FileHeader.SYNC_BYTES);
      long candidateCount = input.getBufferedBytes() - FileHeader.SYNC_BYTES + 1;
      for (long index = 0; index < candidateCount; index++) {
        if (isSync(address + index)) {
          dataOffset = getOffset() + index;
          return true;
        }
      }
      input.take(candidateCount);
      safePoint.run();
    }
    return false;
  }

  private boolean isSync(long address) {
    return NativeMemory.getLong(address) == syncHead
        && NativeMemory.getLong(address + Long.BYTES) == syncTail;
  }

  /** Moves to the next block, or returns false if none starts before {@code end}. */
  boolean advance(long end) {
    seek(dataOffset + dataBytes);
    if (!isSync(input.take(FileHeader.SYNC_BYTES))) {
      throw new MalformedDataException(
          "the block at byte " + blockOffset + " does not end with the sync marker");
    }
    blockOffset = getOffset();
    if (blockOffset >= Math.min(end, fileBytes)) {
      return false;
    }
    if (input.getRemainingBytes() < 2 + FileHeader.SYNC_BYTES) {
      throw new MalformedDataException("the block at byte " + blockOffset + " is truncated");
    }
    long count = Varints.decodeZigzag(input.readVarLong());
    long bytes = Varints.decodeZigzag(input.readVarLong());
    if (count < 0
        || count > Integer.MAX_VALUE
        || bytes < 0
        || bytes > Math.min(Integer.MAX_VALUE, input.getRemainingBytes() - FileHeader.SYNC_BYTES)) {
      throw new MalformedDataException(
          "the block at byte %d is truncated or invalid: it has %d records in %d bytes"
              .formatted(blockOffset, count, bytes));
    }
    rowCount = (int) count;
    dataBytes = (int) bytes;
    dataOffset = getOffset();
    return true;
  }

  private long getOffset() {
    return fileBytes - input.getRemainingBytes();
  }

  private void seek(long offset) {
    long distance = offset - getOffset();
    if (distance >= 0 && distance <= input.getBufferedBytes()) {
      input.take(distance);
    } else {
      input = openRange(offset, Math.max(0, fileBytes - offset), buffer);
    }
  }

  private ByteWindow openRange(long offset, long length, Buffer window) {
    return new ByteWindow(ByteSource.startingAt(file, offset), length, window, READ_AHEAD_BYTES);
  }

  long getBlockOffset() {
    return blockOffset;
  }

  /** Returns the offset after the block's marker. */
  long getEndOffset() {
    return dataOffset + dataBytes + FileHeader.SYNC_BYTES;
  }

  int getRowCount() {
    return rowCount;
  }

  int getDataBytes() {
    return dataBytes;
  }

  /** Returns the address of the block's stored bytes, which are at most {@link #WINDOW_BYTES}. */
  long peekData() {
    return input.peek(dataBytes);
  }

  /** Returns a new cursor over {@code length} of the block's stored bytes. */
  ByteWindow openData(int offset, int length, Buffer window) {
    return openRange(dataOffset + offset, length, window);
  }
}
