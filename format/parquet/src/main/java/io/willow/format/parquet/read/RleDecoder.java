package io.willow.format.parquet.read;

import io.willow.columnar.Validity;
import io.willow.format.MalformedDataException;
import io.willow.format.buffer.ByteWindow;
import io.willow.memory.NativeMemory;
import io.willow.memory.Scratch;

/** Decodes the RLE and bit-packing hybrid of levels, dictionary indices and booleans. */
final class RleDecoder {
  private static final int BITS_PER_STEP = 56;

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
    for (int done = 0; done < count; ) {
      int runCount = prepareRun(count - done);
      advance(runCount);
      done += runCount;
    }
  }

  /** Returns the address of the next {@code count} values as ints. */
  long readInts(int count, Scratch scratch) {
    long target = scratch.allocate(4L * count);
    for (int done = 0; done < count; ) {
      int runCount = prepareRun(count - done);
      if (packedAddress == 0) {
        fillInts(target + 4L * done, runCount, repeatedValue);
      } else {
        BitUnpacker.unpackInts(packedAddress, width, packedIndex, runCount, target + 4L * done);
      }
      advance(runCount);
      done += runCount;
    }
    return target;
  }

  private static void fillInts(long target, int count, int value) {
    for (int index = 0; index < count; index++) {
      NativeMemory.putInt(target + 4L * index, value);
    }
  }

  /** Returns the next {@code count} values, whose width must be 1, as a bitmap. */
  long readBitmap(int count, Scratch scratch) {
    long bitmap = Validity.allocateAllNull(count + Long.SIZE, scratch);
    for (int done = 0; done < count; ) {
      int stepCount = prepareRun(Math.min(BITS_PER_STEP, count - done));
      long bits =
          packedAddress == 0 ? -repeatedValue : BitUnpacker.loadBits(packedAddress, packedIndex);
      long address = bitmap + (done >>> 3);
      long word = (bits & ((1L << stepCount) - 1)) << (done & 7);
      NativeMemory.putLong(address, word | (NativeMemory.getByte(address) & 0xFF));
      advance(stepCount);
      done += stepCount;
    }
    return bitmap;
  }
}
