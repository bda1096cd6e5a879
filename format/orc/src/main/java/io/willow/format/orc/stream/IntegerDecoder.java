package io.willow.format.orc.stream;

import io.willow.columnar.row.LongArrays;
import io.willow.format.MalformedDataException;
import io.willow.format.Varints;
import io.willow.format.buffer.Buffer;
import io.willow.memory.Loops;
import io.willow.memory.NativeMemory;

/** Decodes both versions of the run-length encoding of integers to longs. */
public final class IntegerDecoder extends RunDecoder {
  public static final int DIRECT = 1;
  public static final int DELTA = 3;
  private static final int SHORT_REPEAT = 0;

  /** A patched run of 64-bit values, with its header, base and 31 patches. */
  private static final int MAX_RUN_BYTES = 4 + 8 + 8 * (MAX_RUN_VALUES + 31);

  private final boolean isSigned;
  private final boolean isVersion2;

  /** The next byte of the current run. */
  private long position;

  public IntegerDecoder(OrcStream stream, Buffer buffer, boolean isSigned, boolean isVersion2) {
    super(stream, buffer, Long.BYTES);
    this.isSigned = isSigned;
    this.isVersion2 = isVersion2;
  }

  @Override
  int readRun(long target) {
    position = stream.fill(MAX_RUN_BYTES);
    stream.checkBuffered(position + 1);
    int header = readByte();
    int count;
    if (!isVersion2) {
      count = readVersion1Run((byte) header, target);
    } else if (header >>> 6 == SHORT_REPEAT) {
      count = (header & 7) + ByteDecoder.MIN_REPEAT_COUNT;
      fillSequence(decodeSign(readBigEndian((header >>> 3) + 1)), 0, count, target);
    } else {
      int widthCode = (header >>> 1) & 0x1F;
      count = ((header & 1) << 8 | readByte()) + 1;
      switch (header >>> 6) {
        case DIRECT -> readDirectRun(BitWidths.decodeWidth(widthCode), count, target);
        case DELTA -> readDeltaRun(widthCode, count, target);
        default -> readPatchedRun(BitWidths.decodeWidth(widthCode), count, target);
      }
    }
    stream.advanceTo(position);
    return count;
  }

  private int readVersion1Run(int header, long target) {
    if (header >= 0) {
      long delta = (byte) readByte();
      fillSequence(decodeSign(readVarint()), delta, header + ByteDecoder.MIN_REPEAT_COUNT, target);
      return header + ByteDecoder.MIN_REPEAT_COUNT;
    }
    for (int index = 0; index < -header; index++) {
      LongArrays.set(target, index, decodeSign(readVarint()));
    }
    return -header;
  }

  private void readDirectRun(int width, int count, long target) {
    unpack(takeBits(width, count), width, count, target);
    if (isSigned) {
      decodeSigns(count, target);
    }
  }

  private void readDeltaRun(int widthCode, int count, long target) {
    long value = decodeSign(readVarint());
    long firstDelta = Varints.decodeZigzag(readVarint());
    if (widthCode == 0) {
      fillSequence(value, firstDelta, count, target);
      return;
    }
    if (count < 2) {
      throw new MalformedDataException("a run of varying deltas has only one value");
    }
    int width = BitWidths.decodeWidth(widthCode);
    long source = takeBits(width, count - 2);
    long sign = firstDelta < 0 ? -1 : 1;
    LongArrays.set(target, 0, value);
    value += firstDelta;
    LongArrays.set(target, 1, value);
    for (int index = 2; index < count; index++) {
      value += sign * loadValue(source, width, index - 2);
      LongArrays.set(target, index, value);
    }
  }

  private void readPatchedRun(int width, int count, long target) {
    int sizes = readByte();
    int patchSizes = readByte();
    int baseBytes = (sizes >>> 5) + 1;
    int patchWidth = BitWidths.decodeWidth(sizes & 0x1F);
    int entryBits = patchWidth + (patchSizes >>> 5) + 1;
    int patchCount = patchSizes & 0x1F;
    if (entryBits > Long.SIZE) {
      throw new MalformedDataException("a patch has " + entryBits + " bits");
    }
    // The base has a sign bit, not two's complement.
    long signBit = 1L << (Byte.SIZE * baseBytes - 1);
    long storedBase = readBigEndian(baseBytes);
    long base = (storedBase & signBit) == 0 ? storedBase : -(storedBase & ~signBit);
    unpack(takeBits(width, count), width, count, target);
    int entryWidth = BitWidths.decodeWidth(BitWidths.encodeWidth(entryBits));
    long patches = takeBits(entryWidth, patchCount);
    long patchedIndex = 0;
    for (int patch = 0; patch < patchCount; patch++) {
      long entry = loadValue(patches, entryWidth, patch);
      patchedIndex += entry >>> patchWidth;
      if (patchedIndex >= count) {
        throw new MalformedDataException("a patch lies beyond its run of " + count + " values");
      }
      long address = target + Long.BYTES * patchedIndex;
      NativeMemory.putLong(
          address, NativeMemory.getLong(address) | (entry & ~(-1L << patchWidth)) << width);
    }
    for (int index = 0, end = Loops.boundCount(count); index < end; index++) {
      LongArrays.set(target, index, base + LongArrays.get(target, index));
    }
  }

  private static void fillSequence(long first, long delta, int count, long target) {
    long value = first;
    for (int index = 0, end = Loops.boundCount(count); index < end; index++, value += delta) {
      LongArrays.set(target, index, value);
    }
  }

  /** Writes {@code count} rounded up to a multiple of 8, for which a run's buffer has room. */
  private static void unpack(long source, int width, int count, long target) {
    if (width <= Byte.SIZE) {
      unpackNarrow(source, width, count, target);
    } else if (width % Byte.SIZE == 0) {
      unpackBytes(source, width, count, target);
    } else {
      unpackSingly(source, width, count, target);
    }
  }

  /** Eight values fit in one load. */
  private static void unpackNarrow(long source, int width, int count, long target) {
    long mask = (1L << width) - 1;
    for (int group = 0, end = Loops.boundCount((count + 7) >>> 3); group < end; group++) {
      long word = Long.reverseBytes(NativeMemory.getLong(source + (long) group * width));
      for (int index = 0; index < 8; index++) {
        word = Long.rotateLeft(word, width);
        NativeMemory.putLong(target + 64L * group + 8L * index, word & mask);
      }
    }
  }

  private static void unpackBytes(long source, int width, int count, long target) {
    long position = source;
    for (int index = 0, end = Loops.boundCount(count);
        index < end;
        index++, position += width >>> 3) {
      LongArrays.set(
          target, index, Long.reverseBytes(NativeMemory.getLong(position)) >>> (Long.SIZE - width));
    }
  }

  private static void unpackSingly(long source, int width, int count, long target) {
    for (int index = 0, end = Loops.boundCount(count); index < end; index++) {
      LongArrays.set(target, index, loadValue(source, width, index));
    }
  }

  private static void decodeSigns(int count, long values) {
    for (int index = 0, end = Loops.boundCount(count); index < end; index++) {
      LongArrays.set(values, index, Varints.decodeZigzag(LongArrays.get(values, index)));
    }
  }

  /** Values are packed most significant bit first. Every width above 32 is whole bytes. */
  private static long loadValue(long source, int width, int index) {
    long bit = (long) index * width;
    return Long.reverseBytes(NativeMemory.getLong(source + (bit >>> 3)))
        << (bit & 7)
        >>> (Long.SIZE - width);
  }

  private long takeBits(int width, int count) {
    long source = position;
    position += (width * count + 7) >>> 3;
    stream.checkBuffered(position);
    return source;
  }

  private int readByte() {
    return NativeMemory.getByte(position++) & 0xFF;
  }

  private long readBigEndian(int bytes) {
    return loadValue(takeBits(Byte.SIZE * bytes, 1), Byte.SIZE * bytes, 0);
  }

  private long readVarint() {
    int length = Varints.getLength(position);
    return Varints.decode(takeBits(Byte.SIZE, length), length);
  }

  private long decodeSign(long value) {
    return isSigned ? Varints.decodeZigzag(value) : value;
  }
}
