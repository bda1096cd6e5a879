package io.willow.format.orc.stream;

import io.willow.columnar.row.LongArrays;
import io.willow.format.Varints;
import io.willow.memory.NativeMemory;

/** Encodes values as whole runs, so that no state remains between two calls. */
public final class RunEncoder {
  private static final int MAX_BYTE_RUN = 128;

  private RunEncoder() {}

  /** Returns a bound on the encoding of {@code count} values of either kind, with its overwrite. */
  public static long getMaxBytes(int count) {
    return 9L * count + 64;
  }

  /** Returns the address after the encoded bytes. */
  public static long encodeBytes(long bytes, int count, long target) {
    long position = target;
    for (int start = 0; start < count; start += MAX_BYTE_RUN) {
      int length = Math.min(MAX_BYTE_RUN, count - start);
      boolean repeats =
          length >= ByteDecoder.MIN_REPEAT_COUNT
              && NativeMemory.equals(bytes + start, bytes + start + 1, length - 1L);
      NativeMemory.putByte(
          position, (byte) (repeats ? length - ByteDecoder.MIN_REPEAT_COUNT : -length));
      int storedBytes = repeats ? 1 : length;
      NativeMemory.copy(bytes + start, position + 1, storedBytes);
      position += 1 + storedBytes;
    }
    return position;
  }

  /** Uses the direct and the delta runs of version 2. Returns the address after them. */
  public static long encodeIntegers(long longs, int count, boolean isSigned, long target) {
    long position = target;
    for (int start = 0; start < count; start += RunDecoder.MAX_RUN_VALUES) {
      position =
          encodeRun(
              longs + 8L * start,
              Math.min(RunDecoder.MAX_RUN_VALUES, count - start),
              isSigned,
              position);
    }
    return position;
  }

  private static long encodeRun(long longs, int count, boolean isSigned, long target) {
    long first = LongArrays.get(longs, 0);
    long firstDelta = count < ByteDecoder.MIN_REPEAT_COUNT ? 0 : LongArrays.get(longs, 1) - first;
    long sign = firstDelta < 0 ? -1 : 1;
    long valueBits = Varints.encodeZigzag(first);
    long deltaBits = 0;
    long deltaChanges = 0;
    for (int index = 1; index < count; index++) {
      long value = LongArrays.get(longs, index);
      long delta = value - LongArrays.get(longs, index - 1);
      valueBits |= Varints.encodeZigzag(value);
      deltaBits |= sign * delta;
      deltaChanges |= delta ^ firstDelta;
    }
    int width = getAlignedWidth(isSigned ? valueBits : valueBits >>> 1);
    // The code of width 1 means equal deltas. The first delta gives the sign of the others.
    int deltaWidth = Math.max(2, getAlignedWidth(deltaBits));
    boolean mayOverflow = valueBits >>> (Long.SIZE - 2) != 0;
    if (count < ByteDecoder.MIN_REPEAT_COUNT
        || mayOverflow
        || (deltaChanges != 0 && (firstDelta == 0 || deltaWidth >= width))) {
      Packer packer =
          new Packer(
              writeHeader(IntegerDecoder.DIRECT, BitWidths.encodeWidth(width), count, target),
              width);
      for (int index = 0; index < count; index++) {
        long value = LongArrays.get(longs, index);
        packer.add(isSigned ? Varints.encodeZigzag(value) : value);
      }
      return packer.finish();
    }
    long position =
        writeHeader(
            IntegerDecoder.DELTA,
            deltaChanges == 0 ? 0 : BitWidths.encodeWidth(deltaWidth),
            count,
            target);
    position = Varints.encode(isSigned ? Varints.encodeZigzag(first) : first, position);
    Packer packer =
        new Packer(Varints.encode(Varints.encodeZigzag(firstDelta), position), deltaWidth);
    for (int index = 2; deltaChanges != 0 && index < count; index++) {
      packer.add(sign * (LongArrays.get(longs, index) - LongArrays.get(longs, index - 1)));
    }
    return packer.finish();
  }

  /** Values that do not straddle bytes compress better, and other readers decode them faster. */
  private static int getAlignedWidth(long bits) {
    int width = Long.SIZE - Long.numberOfLeadingZeros(bits | 1);
    return width <= 2 ? width : width <= 4 ? 4 : (width + 7) & -Byte.SIZE;
  }

  private static long writeHeader(int kind, int widthCode, int count, long target) {
    NativeMemory.putShort(
        target, Short.reverseBytes((short) (kind << 14 | widthCode << 9 | (count - 1))));
    return target + Short.BYTES;
  }

  /** Packs values of an aligned width, most significant bit first. */
  private static final class Packer {
    private final int width;
    private long position;
    private long word;
    private int bitCount;

    Packer(long position, int width) {
      this.position = position;
      this.width = width;
    }

    void add(long value) {
      word = word << width | value;
      bitCount += width;
      if (bitCount >= Byte.SIZE) {
        flush();
      }
    }

    long finish() {
      if (bitCount > 0) {
        flush();
      }
      return position;
    }

    private void flush() {
      NativeMemory.putLong(position, Long.reverseBytes(word << (Long.SIZE - bitCount)));
      position += (bitCount + 7) >>> 3;
      word = 0;
      bitCount = 0;
    }
  }
}
