package io.willow.format.codec;

import io.willow.format.MalformedDataException;
import io.willow.format.buffer.Buffer;
import io.willow.format.buffer.ByteSource;
import io.willow.format.buffer.ByteWindow;
import io.willow.memory.NativeMemory;
import java.util.function.Supplier;

/**
 * Incremental decompression of a raw Snappy block, which libraries only decompress whole.
 *
 * <p>The reference compressor never refers further back than 64 KB, so that much history is kept.
 * The format allows more: such a reference restarts the block with its entire history.
 */
public final class SnappyStream implements ByteSource {
  private static final int HISTORY_BYTES = 64 << 10;
  private static final int STEP_BYTES = 128 << 10;

  /** Covers a tag with its longest copy or short literal, rounded up to whole words. */
  private static final int MARGIN_BYTES = 80;

  private static final int MAX_SHORT_LITERAL = 60;

  private final Supplier<ByteWindow> inputOpener;
  private final Buffer output;
  private final long totalBytes;
  private ByteWindow input;
  private boolean keepsAllHistory;
  private long pendingLiteralBytes;

  // Offsets in the decompressed block.
  private long bufferStart;
  private long producedBytes;
  private long deliveredBytes;

  public SnappyStream(Supplier<ByteWindow> inputOpener, long totalBytes, Buffer output) {
    this.inputOpener = inputOpener;
    this.totalBytes = totalBytes;
    this.output = output;
    output.ensureCapacity(HISTORY_BYTES + STEP_BYTES + 2 * MARGIN_BYTES);
    input = openInput();
  }

  private ByteWindow openInput() {
    ByteWindow window = inputOpener.get();
    MalformedDataException.checkDecompressedLength(window.readVarLong(), totalBytes);
    return window;
  }

  @Override
  public void readFully(long target, int length) {
    for (long done = 0; done < length; ) {
      while (producedBytes <= deliveredBytes) {
        decodeStep();
      }
      long count = Math.min(length - done, producedBytes - deliveredBytes);
      NativeMemory.copy(toAddress(deliveredBytes), target + done, count);
      deliveredBytes += count;
      done += count;
    }
  }

  private long toAddress(long offset) {
    return output.getAddress() + offset - bufferStart;
  }

  private void decodeStep() {
    if (!keepsAllHistory && producedBytes - bufferStart > HISTORY_BYTES) {
      NativeMemory.copy(
          toAddress(producedBytes - HISTORY_BYTES), output.getAddress(), HISTORY_BYTES);
      bufferStart = producedBytes - HISTORY_BYTES;
    }
    long stepEnd = Math.min(totalBytes, producedBytes + STEP_BYTES);
    while (producedBytes < stepEnd) {
      input.peek(1);
      if (pendingLiteralBytes > 0) {
        long count =
            Math.min(
                Math.min(pendingLiteralBytes, stepEnd - producedBytes), input.getBufferedBytes());
        NativeMemory.copy(input.take(count), toAddress(producedBytes), count);
        producedBytes += count;
        pendingLiteralBytes -= count;
      } else {
        input.fill(2 * MARGIN_BYTES);
        decodeElements(toAddress(stepEnd));
      }
    }
  }

  /** Decodes until the buffered input ends, the output is full or a long literal starts. */
  private void decodeElements(long targetLimit) {
    long source = input.getPosition();
    long sourceEnd = source + input.getBufferedBytes();
    long sourceLimit = input.isFullyBuffered() ? sourceEnd : sourceEnd - MARGIN_BYTES;
    long historyStart = output.getAddress();
    long target = toAddress(producedBytes);
    while (source < sourceLimit && target < targetLimit) {
      int tag = NativeMemory.getByte(source++) & 0xFF;
      long operand = Integer.toUnsignedLong(NativeMemory.getInt(source));
      int kind = tag & 3;
      int length = (tag >>> 2) + 1;
      if (kind == 0) {
        if (length > MAX_SHORT_LITERAL) {
          int lengthBytes = length - MAX_SHORT_LITERAL;
          pendingLiteralBytes = (operand & ((1L << (8 * lengthBytes)) - 1)) + 1;
          source += lengthBytes;
          break;
        }
        copyWords(source, target, length);
        source += length;
      } else {
        int offsetBytes = kind == 3 ? 4 : kind;
        long offset = operand & ((1L << (8 * offsetBytes)) - 1);
        source += offsetBytes;
        if (kind == 1) {
          offset |= (long) (tag >>> 5) << 8;
          length = ((tag >>> 2) & 7) + 4;
        }
        if (offset == 0 || offset > target - historyStart) {
          restartWithAllHistory(offset);
          return;
        }
        copyMatch(target, offset, length);
      }
      target += length;
    }
    input.take(source - input.getPosition());
    producedBytes = bufferStart + target - historyStart;
  }

  private static void copyMatch(long target, long offset, int length) {
    if (offset >= Long.BYTES) {
      copyWords(target - offset, target, length);
      return;
    }
    for (int index = 0; index < length; index++) {
      NativeMemory.putByte(target + index, NativeMemory.getByte(target - offset + index));
    }
  }

  private static void copyWords(long source, long target, int length) {
    long index = 0;
    do {
      NativeMemory.putLong(target + index, NativeMemory.getLong(source + index));
      NativeMemory.putLong(target + index + 8, NativeMemory.getLong(source + index + 8));
      index += 16;
    } while (index < length);
  }

  private void restartWithAllHistory(long offset) {
    if (bufferStart == 0 || offset == 0 || offset > producedBytes + STEP_BYTES) {
      throw new MalformedDataException("Snappy: invalid copy offset " + offset);
    }
    keepsAllHistory = true;
    output.ensureCapacity(totalBytes + 2 * MARGIN_BYTES);
    input = openInput();
    bufferStart = 0;
    producedBytes = 0;
  }
}
