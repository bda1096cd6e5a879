package io.willow.format.orc.read;

import io.willow.columnar.DataType;
import io.willow.columnar.Decimals;
import io.willow.columnar.Int128;
import io.willow.columnar.PhysicalType;
import io.willow.columnar.Vector;
import io.willow.columnar.row.LongArrays;
import io.willow.format.MalformedDataException;
import io.willow.format.Varints;
import io.willow.format.orc.stream.IntegerDecoder;
import io.willow.format.orc.stream.OrcStream;
import io.willow.format.orc.stream.Positions;
import io.willow.memory.NativeMemory;
import io.willow.memory.Scratch;

/** Decimals: zigzag integers of any length, each with its own scale. */
record DecimalValues(DataType type, OrcStream digits, IntegerDecoder scales)
    implements ValueReader {
  /** Holds 128 bits. */
  private static final int MAX_VALUE_BYTES = 19;

  private static final int MAX_SCALE = 255;

  @Override
  public Vector read(int count, Scratch scratch) {
    Vector vector = Vector.allocate(type, count, scratch);
    long storedScales = scales.take(count);
    Int128 value = new Int128();
    for (int index = 0; index < count; index++) {
      if (type.physicalType() == PhysicalType.INT64) {
        index = readShortValues(storedScales, index, count, vector.values());
      }
      if (index < count) {
        readValue(LongArrays.get(storedScales, index), value, vector.valueAddress(index));
      }
    }
    return vector;
  }

  /** Returns the index of the first value that is not buffered, or that needs wide arithmetic. */
  private int readShortValues(long storedScales, int firstIndex, int count, long target) {
    long position = digits.getPosition();
    long safeEnd = position + digits.getBufferedBytes() - MAX_VALUE_BYTES;
    long bound = Decimals.getPowerOfTen(type.precision());
    int index = firstIndex;
    for (; index < count && position < safeEnd; index++) {
      // The Java library drops trailing zeros.
      long missingDigits = type.scale() - LongArrays.get(storedScales, index);
      if (missingDigits < 0 || missingDigits > type.scale()) {
        break;
      }
      int length = Varints.getLength(position);
      long unscaled = Varints.decodeZigzag(Varints.decode(position, length));
      long factor = Decimals.getPowerOfTen((int) missingDigits);
      long value = unscaled * factor;
      if (length == Varints.MAX_BYTES
          || Math.multiplyHigh(unscaled, factor) != value >> 63
          || value >= bound
          || value <= -bound) {
        break;
      }
      LongArrays.set(target, index, value);
      position += length;
    }
    digits.advanceTo(position);
    return index;
  }

  private void readValue(long scale, Int128 value, long target) {
    long start = digits.fill(MAX_VALUE_BYTES);
    digits.checkBuffered(start + 1);
    long low = 0;
    long high = 0;
    int length = 0;
    for (long next = -1; next < 0; length++) {
      if (length == MAX_VALUE_BYTES) {
        throw new MalformedDataException("a decimal has more than 128 bits");
      }
      next = NativeMemory.getByte(start + length);
      int shift = 7 * length;
      low |= shift < Long.SIZE ? (next & 0x7F) << shift : 0;
      high |=
          shift >= Long.SIZE
              ? (next & 0x7F) << (shift - Long.SIZE)
              : shift == 63 ? (next & 0x7F) >>> 1 : 0;
    }
    digits.advanceTo(start + length);
    long sign = -(low & 1);
    value.set((high >>> 1) ^ sign, (low >>> 1 | high << 63) ^ sign);
    if (scale < -MAX_SCALE
        || scale > MAX_SCALE
        || !Decimals.tryRescale(value, type.scale() - (int) scale)
        || !Decimals.tryStore(type, target, value)) {
      throw new MalformedDataException("a value exceeds its type " + type);
    }
  }

  @Override
  public void seek(Positions positions, long rowGroup) {
    digits.seek(positions);
    scales.seek(positions);
  }
}
