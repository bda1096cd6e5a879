package io.willow.format.parquet.read;

import io.willow.format.MalformedDataException;
import io.willow.format.buffer.ByteWindow;
import io.willow.memory.Loops;
import io.willow.memory.NativeMemory;
import io.willow.memory.Scratch;

/** Decodes DELTA_BINARY_PACKED. After the last value, the input is at the end of the encoding. */
final class DeltaIntegerDecoder implements ValueDecoder {
  private static final int MAX_BLOCK_SIZE = 1 << 16;

  private final ByteWindow input;
  private final int valueBytes;
  private final int miniblockSize;
  private final byte[] miniblockWidths;
  private long remainingCount;
  private long previousValue;
  private long minDelta;
  private int nextMiniblock;
  private long packedAddress;
  private int packedWidth;
  private int packedIndex;

  DeltaIntegerDecoder(ByteWindow input, int valueBytes) {
    this.input = input;
    this.valueBytes = valueBytes;
    long blockSize = input.readVarLong();
    long miniblockCount = input.readVarLong();
    remainingCount = input.readVarLong();
    if (miniblockCount <= 0
        || miniblockCount > blockSize
        || blockSize > MAX_BLOCK_SIZE
        || blockSize % (8 * miniblockCount) != 0
        || remainingCount < 0) {
      throw new MalformedDataException(
          "invalid delta header: blockSize=%d, miniblockCount=%d, valueCount=%d"
              .formatted(blockSize, miniblockCount, remainingCount));
    }
    miniblockSize = (int) (blockSize / miniblockCount);
    miniblockWidths = new byte[(int) miniblockCount];
    nextMiniblock = miniblockWidths.length;
    // The header's first value is decoded as a delta of zero that ends a miniblock.
    previousValue = readZigZag();
    packedAddress = input.getPosition();
    packedIndex = miniblockSize - 1;
  }

  long getRemainingCount() {
    return remainingCount;
  }

  private long readZigZag() {
    long value = input.readVarLong();
    return (value >>> 1) ^ -(value & 1);
  }

  @Override
  public long decode(int count, Scratch scratch) {
    long target = scratch.allocate(getTargetBytes(count));
    decodeTo(count, target);
    return target;
  }

  /** Returns the size of the target that {@link #decodeTo} needs. */
  long getTargetBytes(long count) {
    return count * valueBytes + Long.BYTES;
  }

  void decodeTo(int count, long target) {
    if (count > remainingCount) {
      throw new MalformedDataException("a delta-encoded page has too few values");
    }
    remainingCount -= count;
    for (int done = 0; done < count; ) {
      if (packedIndex == miniblockSize) {
        startMiniblock();
      }
      int stepCount = Math.min(count - done, miniblockSize - packedIndex);
      long next = target + (long) done * valueBytes;
      if (packedWidth <= BitUnpacker.MAX_PAIR_WIDTH && stepCount > 1) {
        stepCount &= -2;
        accumulatePairs(stepCount, next);
      } else {
        accumulateDeltas(stepCount, next);
      }
      packedIndex += stepCount;
      done += stepCount;
    }
  }

  private void startMiniblock() {
    if (nextMiniblock == miniblockWidths.length) {
      minDelta = readZigZag();
      NativeMemory.copyToArray(input.take(nextMiniblock), miniblockWidths, 0, nextMiniblock);
      nextMiniblock = 0;
    }
    packedWidth = miniblockWidths[nextMiniblock++] & 0xFF;
    if (packedWidth > Long.SIZE) {
      throw new MalformedDataException("the delta bit width " + packedWidth + " exceeds 64");
    }
    packedAddress = input.take((long) miniblockSize / 8 * packedWidth);
    packedIndex = 0;
  }

  /** Stores 8 bytes per value; for INT32 the next store overwrites the high half. */
  private void accumulateDeltas(int count, long target) {
    int width = packedWidth;
    long mask = width == Long.SIZE ? -1 : (1L << width) - 1;
    long source = packedAddress;
    long bit = (long) packedIndex * width;
    long value = previousValue;
    long base = minDelta;
    long stride = valueBytes;
    for (long end = target + count * stride; Loops.continuesShortLoop(target, end); bit += width) {
      long bits =
          width <= BitUnpacker.MAX_LOAD_WIDTH
              ? BitUnpacker.loadBits(source, bit)
              : BitUnpacker.loadWord(source, bit);
      value += base + (bits & mask);
      NativeMemory.putLong(target, value);
      target += stride;
    }
    previousValue = value;
  }

  /** Like {@link #accumulateDeltas}, with one load for two deltas. {@code count} is even. */
  private void accumulatePairs(int count, long target) {
    int width = packedWidth;
    long mask = (1L << width) - 1;
    long source = packedAddress;
    long bit = (long) packedIndex * width;
    long value = previousValue;
    long base = minDelta;
    long stride = valueBytes;
    for (long end = target + count * stride; Loops.continuesShortLoop(target, end); ) {
      long pair = BitUnpacker.loadBits(source, bit);
      value += base + (pair & mask);
      NativeMemory.putLong(target, value);
      value += base + ((pair >>> width) & mask);
      NativeMemory.putLong(target + stride, value);
      target += 2 * stride;
      bit += 2L * width;
    }
    previousValue = value;
  }
}
