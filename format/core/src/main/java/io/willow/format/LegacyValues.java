package io.willow.format;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.LegacyCalendar;
import io.willow.columnar.Values;
import io.willow.columnar.WillowException;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;

/** Converts written dates and instants to the calendar of Hive's files. Not thread-safe. */
public final class LegacyValues {
  private final LegacyCalendar days = new LegacyCalendar(ZoneOffset.UTC);
  private final LegacyCalendar instants;

  public LegacyValues(ZoneId zone) {
    instants = new LegacyCalendar(zone);
  }

  public long convertDay(long day) {
    long legacyDay = days.toLegacyDay(day);
    if (days.toProlepticDay(legacyDay) != day || legacyDay != (int) legacyDay) {
      throw newMissingValueError(LocalDate.ofEpochDay(day));
    }
    return legacyDay;
  }

  public long convertMicros(long micros) {
    long legacyMicros = instants.toLegacyMicros(micros);
    if (instants.toProlepticMicros(legacyMicros) != micros) {
      throw newMissingValueError(Values.toLocalDateTime(micros) + " UTC");
    }
    return legacyMicros;
  }

  private static WillowException newMissingValueError(Object value) {
    return new WillowException(
        ErrorCode.UNSUPPORTED,
        "Cannot write %s: it does not exist in the Julian and Gregorian calendar of this file format. Use Parquet"
            .formatted(value));
  }
}
