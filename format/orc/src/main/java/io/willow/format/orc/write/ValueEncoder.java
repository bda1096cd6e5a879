package io.willow.format.orc.write;

import io.willow.columnar.Decimals;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.Int128;
import io.willow.columnar.PhysicalType;
import io.willow.columnar.Selection;
import io.willow.columnar.StringView;
import io.willow.columnar.TypeKind;
import io.willow.columnar.Validity;
import io.willow.columnar.Values;
import io.willow.columnar.Vector;
import io.willow.columnar.WillowException;
import io.willow.columnar.row.LongArrays;
import io.willow.format.LegacyValues;
import io.willow.format.Varints;
import io.willow.format.buffer.PagedBytes;
import io.willow.format.orc.metadata.Timestamps;
import io.willow.memory.NativeMemory;
import io.willow.memory.Scratch;
import java.time.ZoneId;
import java.util.List;
import java.util.TimeZone;

/**
 * Encodes the values of leaf columns that are not NULL. Each vector is flat and has such values.
 */
final class ValueEncoder {
  private static final int STAGING_BYTES = 16 << 10;
  private static final int MAX_DECIMAL_BYTES = 19;

  private final Scratch scratch;
  private final TimeZone zone;
  private final long baseSeconds;
  private final LegacyValues calendar;

  ValueEncoder(ZoneId zone, Scratch scratch) {
    this.scratch = scratch;
    this.zone = TimeZone.getTimeZone(zone);
    baseSeconds = Timestamps.getBaseSeconds(this.zone);
    calendar = new LegacyValues(zone);
  }

  /** Returns the name of the zone for the footer of a stripe. */
  String getZoneName() {
    return zone.getID();
  }

  /** {@code streams} are those of the column after PRESENT. */
  void encodeValues(Vector values, int count, List<StreamWriter> streams, Statistics statistics) {
    StreamWriter data = streams.getFirst();
    switch (values.type().kind()) {
      case BOOLEAN -> encodeBooleans(values, count, data, statistics);
      case FLOAT, DOUBLE -> encodeFloats(values, count, data, statistics);
      case DECIMAL -> encodeDecimals(values, count, data, streams.getLast(), statistics);
      case TIMESTAMP -> encodeTimestamps(values, count, data, streams.getLast(), statistics);
      case VARCHAR, BINARY -> encodeStrings(values, count, data, streams.getLast(), statistics);
      default -> encodeIntegers(values, count, data, statistics);
    }
  }

  private void encodeBooleans(Vector values, int count, StreamWriter data, Statistics statistics) {
    long bitmap = Validity.allocateAllNull(count, scratch);
    for (int index = 0; index < count; index++) {
      if (values.getBoolean(index)) {
        Validity.setValid(bitmap, index);
      }
    }
    statistics.addSum(count - Validity.countNulls(bitmap, count));
    data.writeBits(bitmap, count, scratch);
  }

  private void encodeIntegers(Vector values, int count, StreamWriter data, Statistics statistics) {
    TypeKind kind = values.type().kind();
    long longs = values.values();
    if (values.physicalType() == PhysicalType.INT32) {
      longs = scratch.allocate(8L * count);
      for (int index = 0; index < count; index++) {
        int value = Selection.get(values.values(), index);
        LongArrays.set(longs, index, kind == TypeKind.DATE ? calendar.convertDay(value) : value);
      }
    }
    statistics.addLongs(longs, count);
    if (kind != TypeKind.TINYINT) {
      data.writeIntegers(longs, count, /* isSigned= */ true, scratch);
      return;
    }
    long bytes = scratch.allocate(count);
    for (int index = 0; index < count; index++) {
      NativeMemory.putByte(bytes + index, (byte) LongArrays.get(longs, index));
    }
    data.writeByteRuns(bytes, count, scratch);
  }

  private static void encodeFloats(
      Vector values, int count, StreamWriter data, Statistics statistics) {
    boolean isFloat = values.physicalType() == PhysicalType.FLOAT;
    double low = Double.POSITIVE_INFINITY;
    double high = Double.NEGATIVE_INFINITY;
    double sum = 0;
    for (int index = 0; index < count; index++) {
      double value = isFloat ? values.getFloat(index) : values.getDouble(index);
      low = value < low ? value : low;
      high = value > high ? value : high;
      sum += value;
    }
    // Java's reader orders -0.0 before 0.0.
    statistics.addRange(low == 0 ? -0.0 : low, high == 0 ? 0.0 : high);
    statistics.addFloatingSum(sum);
    data.getBytes().append(values.values(), (long) count * values.physicalType().byteWidth());
  }

  private void encodeDecimals(
      Vector values, int count, StreamWriter data, StreamWriter scales, Statistics statistics) {
    boolean isShort = values.physicalType() == PhysicalType.INT64;
    long start = scratch.allocate((long) MAX_DECIMAL_BYTES * count);
    long scaleValues = scratch.allocate(8L * count);
    long position = start;
    long least = values.values();
    long greatest = least;
    for (int index = 0; index < count; index++) {
      long address = values.valueAddress(index);
      long low = NativeMemory.getLong(address);
      position =
          encodeUnscaled(
              isShort ? low >> 63 : NativeMemory.getLong(address + Long.BYTES), low, position);
      least =
          (isShort ? low < NativeMemory.getLong(least) : Int128.compare(address, least) < 0)
              ? address
              : least;
      greatest =
          (isShort ? low > NativeMemory.getLong(greatest) : Int128.compare(address, greatest) > 0)
              ? address
              : greatest;
      LongArrays.set(scaleValues, index, values.type().scale());
    }
    statistics.addRange(
        Decimals.read(values.type(), least), Decimals.read(values.type(), greatest));
    data.getBytes().append(start, position - start);
    scales.writeIntegers(scaleValues, count, /* isSigned= */ true, scratch);
  }

  /** Stores a zigzag integer of 128 bits, and returns the address after it. */
  private static long encodeUnscaled(long high, long low, long target) {
    long sign = high >> 63;
    long restHigh = (high << 1 | low >>> 63) ^ sign;
    long restLow = (low << 1) ^ sign;
    long position = target;
    for (; restHigh != 0; restHigh >>>= 7) {
      NativeMemory.putByte(position++, (byte) (restLow | 0x80));
      restLow = restLow >>> 7 | restHigh << 57;
    }
    return Varints.encode(restLow, position);
  }

  private void encodeTimestamps(
      Vector values, int count, StreamWriter data, StreamWriter secondary, Statistics statistics) {
    long seconds = scratch.allocate(8L * count);
    long nanos = scratch.allocate(8L * count);
    long localMillis = scratch.allocate(8L * count);
    for (int index = 0; index < count; index++) {
      long instant = values.getLong(index);
      if (!Timestamps.canEncode(instant)) {
        throw new WillowException(
            ErrorCode.UNSUPPORTED,
            "Cannot write %s UTC: an ORC timestamp cannot be within the last second before 1970, or at the ends of the range. Use TIMESTAMP_NTZ or Parquet"
                .formatted(Values.toLocalDateTime(instant)));
      }
      long micros = calendar.convertMicros(instant);
      long millis = Math.floorDiv(micros, 1000);
      LongArrays.set(seconds, index, Timestamps.encodeSeconds(micros, baseSeconds));
      LongArrays.set(nanos, index, Timestamps.encodeNanos(micros));
      LongArrays.set(localMillis, index, millis + zone.getOffset(millis));
    }
    statistics.addLongs(localMillis, count);
    data.writeIntegers(seconds, count, /* isSigned= */ true, scratch);
    secondary.writeIntegers(nanos, count, /* isSigned= */ false, scratch);
  }

  private void encodeStrings(
      Vector values, int count, StreamWriter data, StreamWriter lengths, Statistics statistics) {
    PagedBytes bytes = data.getBytes();
    long startLength = bytes.getLength();
    long lengthValues = scratch.allocate(8L * count);
    long staging = scratch.allocate(STAGING_BYTES);
    long stagedBytes = 0;
    long least = values.values();
    long greatest = least;
    for (int index = 0; index < count; index++) {
      long view = values.valueAddress(index);
      int length = StringView.length(view);
      LongArrays.set(lengthValues, index, length);
      least = StringView.compare(view, least) < 0 ? view : least;
      greatest = StringView.compare(view, greatest) > 0 ? view : greatest;
      if (stagedBytes + length > STAGING_BYTES) {
        bytes.append(staging, stagedBytes);
        stagedBytes = 0;
      }
      if (length > STAGING_BYTES) {
        bytes.append(StringView.dataAddress(view), length);
      } else {
        NativeMemory.copy(StringView.dataAddress(view), staging + stagedBytes, length);
        stagedBytes += length;
      }
    }
    bytes.append(staging, stagedBytes);
    statistics.addRange(copyPrefix(least), copyPrefix(greatest));
    statistics.addSum(bytes.getLength() - startLength);
    lengths.writeIntegers(lengthValues, count, /* isSigned= */ false, scratch);
  }

  private static byte[] copyPrefix(long view) {
    return NativeMemory.toByteArray(
        StringView.dataAddress(view),
        Math.min(StringView.length(view), Statistics.MAX_STRING_BYTES + 1));
  }
}
