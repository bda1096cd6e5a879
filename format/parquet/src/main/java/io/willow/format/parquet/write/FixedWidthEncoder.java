package io.willow.format.parquet.write;

import io.willow.columnar.CopyKernels;
import io.willow.columnar.PhysicalType;
import io.willow.columnar.Selection;
import io.willow.columnar.row.LongBounds;
import io.willow.format.buffer.Buffer;
import io.willow.memory.NativeMemory;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.Statistics;

/** Encodes integers as deltas, which leaves the codec little to do, and other numbers as PLAIN. */
final class FixedWidthEncoder implements ValueEncoder {
  private static final int INT96_BYTES = 12;
  private static final long MICROS_PER_DAY = 86_400_000_000L;
  private static final int JULIAN_DAY_OF_EPOCH = 2_440_588;

  private final PhysicalType type;
  private final int storedWidth;
  private final Buffer buffer;

  /** INT32 is buffered as longs, so that one delta encoder serves both integer types. */
  private final long bufferedWidth;

  private int valueCount;

  // Floating-point bounds are held as integers of the same order.
  private final LongBounds bounds = new LongBounds();

  /**
   * {@code storedWidth} is less than the width of {@code type} only for a decimal, and more for
   * INT96.
   */
  FixedWidthEncoder(PhysicalType type, int storedWidth, Buffer buffer) {
    this.storedWidth = storedWidth;
    this.type = type;
    this.buffer = buffer;
    bufferedWidth = type == PhysicalType.INT32 ? Long.BYTES : type.byteWidth();
  }

  @Override
  public int append(long values, long indexes, int count) {
    long usedBytes = valueCount * bufferedWidth;
    long requiredBytes = usedBytes + count * bufferedWidth;
    if ((valueCount + count) * Math.max(bufferedWidth, storedWidth)
            > CompressedPageBuffer.MAX_VALUE_BYTES
        || !buffer.tryEnsureCapacity(requiredBytes, usedBytes)) {
      return 0;
    }
    if (type == PhysicalType.INT32) {
      gatherWidening(values, indexes, count, buffer.getAddress() + usedBytes);
    } else {
      CopyKernels.gather(type, values, indexes, count, buffer.getAddress() + usedBytes);
    }
    valueCount += count;
    return count;
  }

  private static void gatherWidening(long values, long indexes, int count, long target) {
    for (int index = 0; index < count; index++) {
      NativeMemory.putLong(
          target + 8L * index, NativeMemory.getInt(values + 4L * Selection.get(indexes, index)));
    }
  }

  @Override
  public Encoding getEncoding() {
    boolean isInteger = type == PhysicalType.INT32 || type == PhysicalType.INT64;
    return isInteger && !isInt96() && valueCount > 0
        ? Encoding.DELTA_BINARY_PACKED
        : Encoding.PLAIN;
  }

  @Override
  public long encodePage(long target, long temporary) {
    long values = buffer.getAddress();
    int count = valueCount;
    valueCount = 0;
    if (count == 0) {
      return target;
    }
    if (isInt96()) {
      return encodeInt96(values, count, target);
    }
    return switch (type) {
      case BOOLEAN -> BitPacker.encodeBooleans(values, count, target);
      case INT32, INT64 -> {
        bounds.observe(values, count);
        yield BitPacker.encodeDeltas(values, count, 8 * storedWidth, temporary, target);
      }
      case FLOAT, DOUBLE -> {
        updateFloatingPointBounds(values, count);
        NativeMemory.copy(values, target, count * bufferedWidth);
        yield target + count * bufferedWidth;
      }
      case INT128 -> encodeBigEndian(values, count, target);
      case VIEW -> throw new IllegalStateException("VIEW has no fixed width");
    };
  }

  private boolean isInt96() {
    return type == PhysicalType.INT64 && storedWidth == INT96_BYTES;
  }

  /** The format defines no order for these values, so they have no bounds. */
  private static long encodeInt96(long values, int count, long target) {
    for (int index = 0; index < count; index++) {
      long micros = NativeMemory.getLong(values + 8L * index);
      long field = target + (long) INT96_BYTES * index;
      NativeMemory.putLong(field, 1000 * Math.floorMod(micros, MICROS_PER_DAY));
      NativeMemory.putInt(
          field + Long.BYTES, JULIAN_DAY_OF_EPOCH + (int) Math.floorDiv(micros, MICROS_PER_DAY));
    }
    return target + (long) INT96_BYTES * count;
  }

  private long encodeBigEndian(long values, int count, long target) {
    int omittedBits = Byte.SIZE * (16 - storedWidth);
    for (int index = 0; index < count; index++) {
      long value = values + 16L * index;
      long field = target + (long) storedWidth * index;
      NativeMemory.putLong(
          field, Long.reverseBytes(NativeMemory.getLong(value + Long.BYTES) << omittedBits));
      NativeMemory.putLong(
          field + storedWidth - Long.BYTES, Long.reverseBytes(NativeMemory.getLong(value)));
    }
    return target + (long) storedWidth * count;
  }

  private void updateFloatingPointBounds(long values, int count) {
    for (int index = 0; index < count; index++) {
      double value =
          type == PhysicalType.FLOAT
              ? NativeMemory.getFloat(values + 4L * index)
              : NativeMemory.getDouble(values + 8L * index);
      bounds.observe(flipNegative(Double.doubleToLongBits(value)));
    }
  }

  private static long flipNegative(long bits) {
    return bits ^ ((bits >> 63) >>> 1);
  }

  @Override
  public void takeBounds(Statistics statistics) {
    long min = bounds.getMinimum();
    long max = bounds.getMaximum();
    if (type == PhysicalType.FLOAT || type == PhysicalType.DOUBLE) {
      double minValue = Double.longBitsToDouble(flipNegative(min));
      double maxValue = Double.longBitsToDouble(flipNegative(max));
      // With a NaN, no bounds are safe for every reader. A zero bound must cover both zeros.
      if (min <= max && !Double.isNaN(maxValue)) {
        statistics.setMin_value(encodeFloatingPointBound(minValue == 0 ? -0.0 : minValue));
        statistics.setMax_value(encodeFloatingPointBound(maxValue + 0.0));
      }
    } else if (min <= max) {
      statistics.setMin_value(encodeBound(min)).setMax_value(encodeBound(max));
    }
    bounds.reset();
  }

  private byte[] encodeFloatingPointBound(double value) {
    return encodeBound(
        type == PhysicalType.FLOAT
            ? Float.floatToIntBits((float) value)
            : Double.doubleToLongBits(value));
  }

  private byte[] encodeBound(long bits) {
    ByteBuffer bytes = ByteBuffer.allocate(Long.BYTES).order(ByteOrder.LITTLE_ENDIAN);
    return Arrays.copyOf(bytes.putLong(bits).array(), storedWidth);
  }

  @Override
  public void freeBuffer() {
    buffer.free();
  }
}
