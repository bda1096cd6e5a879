package io.willow.format.orc.read;

import io.willow.columnar.DataType;
import io.willow.columnar.LegacyCalendar;
import io.willow.columnar.Vector;
import io.willow.columnar.ZoneConverter;
import io.willow.columnar.row.LongArrays;
import io.willow.format.orc.metadata.Timestamps;
import io.willow.format.orc.stream.IntegerDecoder;
import io.willow.format.orc.stream.Positions;
import io.willow.memory.Scratch;
import java.time.ZoneId;
import java.util.TimeZone;

/** Timestamps, as the instants that have the writer's local time in the reader's zone. */
final class TimestampValues implements ValueReader {
  private final IntegerDecoder seconds;
  private final IntegerDecoder nanos;

  // Java's writers convert with TimeZone, whose offsets before 1900 differ from those of ZoneId.
  private final TimeZone writerZone;
  private final TimeZone readerZone;

  private final boolean keepsInstants;
  private final boolean isProleptic;
  private final long baseSeconds;
  private final LegacyCalendar calendar;
  private final ZoneConverter converter;

  TimestampValues(
      IntegerDecoder seconds,
      IntegerDecoder nanos,
      ZoneId writerZone,
      ZoneId readerZone,
      boolean isProleptic) {
    this.seconds = seconds;
    this.nanos = nanos;
    this.writerZone = TimeZone.getTimeZone(writerZone);
    this.readerZone = TimeZone.getTimeZone(readerZone);
    this.isProleptic = isProleptic;
    keepsInstants = this.writerZone.hasSameRules(this.readerZone);
    baseSeconds = Timestamps.getBaseSeconds(this.writerZone);
    calendar = new LegacyCalendar(readerZone);
    converter = new ZoneConverter(readerZone.getId());
  }

  @Override
  public Vector read(int count, Scratch scratch) {
    long storedSeconds = seconds.take(count);
    long storedNanos = nanos.take(count);
    Vector vector = Vector.allocate(DataType.TIMESTAMP, count, scratch);
    long values = vector.values();
    long firstFinalMicros = keepsInstants ? LegacyCalendar.FIRST_COMMON_MICROS : Long.MAX_VALUE;
    for (int index = 0; index < count; index++) {
      long micros =
          Timestamps.decodeMicros(
              LongArrays.get(storedSeconds, index),
              baseSeconds,
              LongArrays.get(storedNanos, index));
      LongArrays.set(values, index, micros >= firstFinalMicros ? micros : convertMicros(micros));
    }
    return vector;
  }

  private long convertMicros(long micros) {
    long millis = Math.floorDiv(micros, 1000);
    long writerOffset = writerZone.getOffset(millis);
    // The second lookup applies if the shift crosses a transition of the reader's zone.
    long readerOffset = readerZone.getOffset(millis + writerOffset - readerZone.getOffset(millis));
    long shifted = micros + 1000 * (writerOffset - readerOffset);
    return isProleptic && shifted < LegacyCalendar.FIRST_COMMON_MICROS
        ? converter.toUtc(micros + 1000 * writerOffset)
        : calendar.toProlepticMicros(shifted);
  }

  @Override
  public void seek(Positions positions, long rowGroup) {
    seconds.seek(positions);
    nanos.seek(positions);
  }
}
