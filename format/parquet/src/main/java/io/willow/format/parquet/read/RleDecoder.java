package io.willow.format.parquet.read;

import io.willow.columnar.Selection;
import io.willow.columnar.Validity;
import io.willow.format.MalformedDataException;
import io.willow.format.buffer.ByteWindow;
import io.willow.memory.Loops;
import io.willow.memory.NativeMemory;
import io.willow.memory.Scratch;

/** Decodes the RLE and bit-packing hybrid of levels, dictionary indices and booleans. */
final class RleDecoder {
  private static final int BITS_PER_STEP = 56;

  /**
   * Runs are filled in whole steps, so that most need no loop. The next run overwrites the rest.
   */
  private static final int FILL_STEP_BYTES = 64;

  /** The bits of a header's first byte that mark a further byte or a bit-packed run. */
  private static final int LONG_OR_PACKED_RUN = 0x81;

  private final ByteWindow input;
  private final int width;
  private long runRemaining;
  private int repeatedValue;

  /** The bytes of the current bit-packed run, or 0 in a repeated run. */
  private long packedAddress;

  private long packedIndex;

  RleDecoder(ByteWindow input, int width) {
    if (width > Integer.SIZE) {
      throw new MalformedDataException("the RLE bit width " + width + " exceeds 32");
    }
    this.input = input;
    this.width = width;
  }

  /** Returns how many of the next {@code maxCount} values are in the current run; at least 1. */
  private int prepareRun(int maxCount) {
    while (runRemaining == 0) {
      long header = input.readVarLong() & 0xFFFF_FFFFL;
      long length = header >>> 1;
      if ((header & 1) == 0) {
        runRemaining = length;
        repeatedValue = (int) (input.readUnsigned((width + 7) / 8) & ((1L << width) - 1));
        packedAddress = 0;
      } else {
        // Some writers leave out the padding of the last group.
        long bytes = Math.min(length * width, input.getRemainingBytes());
        runRemaining = bytes == length * width ? length * 8 : bytes * 8 / width;
        packedAddress = input.take(bytes);
        packedIndex = 0;
      }
    }
    return (int) Math.min(maxCount, runRemaining);
  }

  private void advance(int count) {
    runRemaining -= count;
    packedIndex += count;
  }

  /** If the next {@code count} values are in one repeated run, returns the value; otherwise -1. */
  int peekRepeatedValue(int count) {
    return prepareRun(count) == count && packedAddress == 0 ? repeatedValue : -1;
  }

  void skip(int count) {
    for (int done = skipShortRuns(count); done < count; done += skipShortRuns(count - done)) {
      int runCount = prepareRun(count - done);
      advance(runCount);
      done += runCount;
    }
  }

  /** Returns the address of the next {@code count} values as ints, with room for 16 more. */
  long readInts(int count, Scratch scratch) {
    return readSelectedInts(count, Selection.ALL, count, scratch);
  }

  /** Like {@link #readInts}, but only the values at the ascending {@code positions} are defined. */
  long readSelectedInts(int count, long positions, int positionCount, Scratch scratch) {
    long target = scratch.allocate(4L * count + FILL_STEP_BYTES);
    int nextPosition = 0;
    int done = fillShortRuns(target, count);
    while (done < count) {
      int runCount = prepareRun(count - done);
      if (packedAddress == 0) {
        fillInts(target + 4L * done, runCount, repeatedValue);
      } else if (positions == Selection.ALL) {
        BitUnpacker.unpackInts(packedAddress, width, packedIndex, runCount, target + 4L * done);
      } else {
        nextPosition =
            unpackSelected(positions, nextPosition, positionCount, done, done + runCount, target);
      }
      advance(runCount);
      done += runCount;
      done += fillShortRuns(target + 4L * done, count - done);
    }
    return target;
  }

  /**
   * Unpacks the positions in the current run, which spans {@code start} to {@code end} of the
   * target. Returns the index of the first later position.
   */
  private int unpackSelected(
      long positions, int firstIndex, int positionCount, int start, int end, long target) {
    int index = firstIndex;
    while (index < positionCount && Selection.get(positions, index) < start) {
      index++;
    }
    long mask = (1L << width) - 1;
    long firstValue = packedIndex - start;
    for (int position;
        index < positionCount && (position = Selection.get(positions, index)) < end;
        index++) {
      long bits = BitUnpacker.loadBits(packedAddress, (firstValue + position) * width);
      Selection.set(target, position, (int) (bits & mask));
    }
    return index;
  }

  /**
   * Decodes whole repeated runs with one-byte headers, up to {@code maxCount} values, and returns
   * their count. Such runs have one size, so no load depends on the one before.
   */
  private int fillShortRuns(long target, int maxCount) {
    long runBytes = 1L + (width + 7) / 8;
    long mask = (1L << width) - 1;
    long position = input.getPosition();
    long limit = runRemaining > 0 ? 0 : position + input.getBufferedBytes() - runBytes;
    int done = 0;
    for (; position <= limit; position += runBytes) {
      long run = NativeMemory.getLong(position);
      int length = ((int) run & 0xFF) >>> 1;
      if ((run & LONG_OR_PACKED_RUN) != 0 || length > maxCount - done) {
        break;
      }
      fillInts(target + 4L * done, length, (int) ((run >>> Byte.SIZE) & mask));
      done += length;
    }
    input.take(position - input.getPosition());
    return done;
  }

  /** Like {@link #fillShortRuns}, without output. */
  private int skipShortRuns(int maxCount) {
    long runBytes = 1L + (width + 7) / 8;
    long position = input.getPosition();
    long limit = runRemaining > 0 ? 0 : position + input.getBufferedBytes() - runBytes;
    int done = 0;
    for (; position <= limit; position += runBytes) {
      int header = NativeMemory.getByte(position) & 0xFF;
      if ((header & LONG_OR_PACKED_RUN) != 0 || header >>> 1 > maxCount - done) {
        break;
      }
      done += header >>> 1;
    }
    input.take(position - input.getPosition());
    return done;
  }

  private static void fillInts(long target, int count, int value) {
    long pair = Integer.toUnsignedLong(value) * 0x1_0000_0001L;
    long address = target;
    do {
      NativeMemory.putLong(address, pair);
      NativeMemory.putLong(address + 8, pair);
      NativeMemory.putLong(address + 16, pair);
      NativeMemory.putLong(address + 24, pair);
      NativeMemory.putLong(address + 32, pair);
      NativeMemory.putLong(address + 40, pair);
      NativeMemory.putLong(address + 48, pair);
      NativeMemory.putLong(address + 56, pair);
      address += FILL_STEP_BYTES;
    } while (Loops.continuesShortLoop(address, target + 4L * count));
  }

  /** Returns the next {@code count} values, whose width must be 1, as a bitmap. */
  long readBitmap(int count, Scratch scratch) {
    long bitmap = Validity.allocateAllNull(count + Long.SIZE, scratch);
    for (int done = copyShortBitRuns(bitmap, 0, count);
        done < count;
        done = copyShortBitRuns(bitmap, done, count)) {
      int stepCount = prepareRun(Math.min(BITS_PER_STEP, count - done));
      long bits =
          packedAddress == 0 ? -repeatedValue : BitUnpacker.loadBits(packedAddress, packedIndex);
      appendBits(bitmap, done, bits, stepCount);
      advance(stepCount);
      done += stepCount;
    }
    return bitmap;
  }

  /**
   * Appends whole runs with one-byte headers to the {@code start} bits of {@code bitmap}, up to
   * {@code end}, and returns the new bit count. Scattered NULLs give a few such runs for each NULL.
   */
  private int copyShortBitRuns(long bitmap, int start, int end) {
    long position = input.getPosition();
    long limit = runRemaining > 0 ? 0 : position + input.getBufferedBytes();
    int done = start;
    while (position < limit) {
      int header = NativeMemory.getByte(position);
      int isPacked = header & 1;
      int length = (header >> 1) << (3 * isPacked);
      int dataBytes = isPacked == 0 ? 1 : header >> 1;
      if (header < 0 || length > end - done || position + 1 + dataBytes > limit) {
        break;
      }
      long repeatedBits = -(NativeMemory.getByte(position + 1) & 1L);
      for (int bit = 0; Loops.continuesShortLoop(bit, length); bit += BITS_PER_STEP) {
        long bits = isPacked == 0 ? repeatedBits : NativeMemory.getLong(position + 1 + (bit >>> 3));
        appendBits(bitmap, done + bit, bits, Math.min(BITS_PER_STEP, length - bit));
      }
      position += 1 + dataBytes;
      done += length;
    }
    input.take(position - input.getPosition());
    return done;
  }

  private static void appendBits(long bitmap, int start, long bits, int count) {
    long address = bitmap + (start >>> 3);
    long word = (bits & ((1L << count) - 1)) << (start & 7);
    NativeMemory.putLong(address, word | (NativeMemory.getByte(address) & 0xFF));
  }
}
