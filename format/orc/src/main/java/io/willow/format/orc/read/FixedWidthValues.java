package io.willow.format.orc.read;

import io.willow.columnar.DataType;
import io.willow.columnar.LegacyCalendar;
import io.willow.columnar.PhysicalType;
import io.willow.columnar.Selection;
import io.willow.columnar.Vector;
import io.willow.columnar.row.LongArrays;
import io.willow.format.MalformedDataException;
import io.willow.format.ValueConversions;
import io.willow.format.orc.stream.BitDecoder;
import io.willow.format.orc.stream.ByteDecoder;
import io.willow.format.orc.stream.IntegerDecoder;
import io.willow.format.orc.stream.OrcStream;
import io.willow.format.orc.stream.Positions;
import io.willow.memory.Loops;
import io.willow.memory.NativeMemory;
import io.willow.memory.Scratch;
import org.jspecify.annotations.Nullable;

/** The readers of the types that have one stream of values. */
final class FixedWidthValues {
  private FixedWidthValues() {}

  record Booleans(BitDecoder bits) implements ValueReader {
    @Override
    public Vector read(int count, Scratch scratch) {
      long bitmap = bits.readBitmap(count, scratch);
      Vector vector = Vector.allocate(DataType.BOOLEAN, count, scratch);
      long values = vector.values();
      // Scratch is aligned, so whole words fit.
      for (int index = 0; index < count; index += Byte.SIZE) {
        NativeMemory.putLong(
            values + index,
            Long.expand(NativeMemory.getByte(bitmap + (index >>> 3)), 0x0101_0101_0101_0101L));
      }
      return vector;
    }

    @Override
    public void seek(Positions positions, long rowGroup) {
      bits.seek(positions);
    }
  }

  record Bytes(ByteDecoder bytes) implements ValueReader {
    @Override
    public Vector read(int count, Scratch scratch) {
      long source = bytes.take(count);
      Vector vector = Vector.allocate(DataType.TINYINT, count, scratch);
      long values = vector.values();
      for (int index = 0; index < count; index++) {
        Selection.set(values, index, NativeMemory.getByte(source + index));
      }
      return vector;
    }

    @Override
    public void seek(Positions positions, long rowGroup) {
      bytes.seek(positions);
    }
  }

  record Integers(DataType type, IntegerDecoder integers) implements ValueReader {
    @Override
    public Vector read(int count, Scratch scratch) {
      long longs = integers.take(count);
      return Vector.flat(
          type,
          type.physicalType() == PhysicalType.INT64 ? longs : narrowLongs(longs, count, scratch),
          0);
    }

    @Override
    public void seek(Positions positions, long rowGroup) {
      integers.seek(positions);
    }
  }

  /** Returns the address of the same values as ints. */
  static long narrowLongs(long longs, int count, Scratch scratch) {
    long ints = scratch.allocate(4L * count);
    long overflow = 0;
    for (int index = 0, end = Loops.boundCount(count); index < end; index++) {
      long value = LongArrays.get(longs, index);
      Selection.set(ints, index, (int) value);
      overflow |= value - Integer.MIN_VALUE;
    }
    if (overflow >>> Integer.SIZE != 0) {
      throw new MalformedDataException("an integer exceeds 32 bits");
    }
    return ints;
  }

  record LegacyDates(ValueReader days, LegacyCalendar calendar) implements ValueReader {
    @Override
    public Vector read(int count, Scratch scratch) {
      Vector vector = days.read(count, scratch);
      long values = vector.values();
      for (int index = 0; index < count; index++) {
        int day = Selection.get(values, index);
        if (day < LegacyCalendar.FIRST_COMMON_DAY) {
          Selection.set(values, index, (int) calendar.toProlepticDay(day));
        }
      }
      return vector;
    }

    @Override
    public void seek(Positions positions, long rowGroup) {
      days.seek(positions, rowGroup);
    }
  }

  record Floats(DataType type, OrcStream stream) implements ValueReader {
    @Override
    public Vector read(int count, Scratch scratch) {
      long bytes = (long) count * type.physicalType().byteWidth();
      if (bytes <= stream.getBufferedBytes()) {
        return Vector.flat(type, stream.take(bytes), 0);
      }
      Vector vector = Vector.allocate(type, count, scratch);
      stream.readFully(vector.values(), bytes);
      return vector;
    }

    @Override
    public void seek(Positions positions, long rowGroup) {
      stream.seek(positions);
    }
  }

  /** Gives values the table's {@code type}. {@code step} is null if their layout stays. */
  record Widened(ValueReader values, DataType type, ValueConversions.@Nullable ValueStep step)
      implements ValueReader {
    @Override
    public Vector read(int count, Scratch scratch) {
      Vector source = values.read(count, scratch);
      if (step == null) {
        return source.withType(type);
      }
      Vector target = Vector.allocate(type, count, scratch);
      for (int index = 0; index < count; index++) {
        step.convertValue(source.valueAddress(index), target.valueAddress(index));
      }
      return target;
    }

    @Override
    public void seek(Positions positions, long rowGroup) {
      values.seek(positions, rowGroup);
    }
  }
}
