package io.willow.columnar;

import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.util.Calendar;
import java.util.GregorianCalendar;
import java.util.Locale;
import java.util.TimeZone;

/**
 * Converts between the calendar of {@link GregorianCalendar}, which Hive and Spark 2 use, and the
 * proleptic Gregorian one, keeping the local date and time. Not thread-safe.
 */
public final class LegacyCalendar {
  /** The day 1582-10-15, before which the legacy calendar is Julian. */
  public static final long FIRST_COMMON_DAY = -141_427;

  /** The instant 1900-01-01 00:00 UTC, before which the legacy zone offsets are constant. */
  public static final long FIRST_COMMON_MICROS = -2_208_988_800_000_000L;

  private static final int SKIPPED_DAY_COUNT = 10;
  private static final long MILLIS_PER_DAY = 86_400_000;
  private static final long MICROS_PER_SECOND = 1_000_000;

  private final ZoneId zone;
  private final Calendar calendar;

  /** The zone must be UTC for {@link #toProlepticDay}. */
  public LegacyCalendar(ZoneId zone) {
    this.zone = zone;
    calendar = new GregorianCalendar(TimeZone.getTimeZone(zone), Locale.ROOT);
  }

  public long toProlepticDay(long day) {
    return day >= FIRST_COMMON_DAY
        ? day
        : getLocalTime(day * MILLIS_PER_DAY).toLocalDate().toEpochDay();
  }

  /** The zone must be UTC. A day that the legacy calendar lacks becomes a later one. */
  public long toLegacyDay(long day) {
    return day >= FIRST_COMMON_DAY
        ? day
        : toLegacyMillis(day * MILLIS_PER_DAY / 1000) / MILLIS_PER_DAY;
  }

  /** As in Spark, a local time that a transition repeats is the later instant. */
  public long toProlepticMicros(long micros) {
    if (micros >= FIRST_COMMON_MICROS) {
      return micros;
    }
    return MICROS_PER_SECOND
            * getLocalTime(Math.floorDiv(micros, 1000))
                .atZone(zone)
                .withLaterOffsetAtOverlap()
                .toEpochSecond()
        + Math.floorMod(micros, MICROS_PER_SECOND);
  }

  public long toLegacyMicros(long micros) {
    if (micros >= FIRST_COMMON_MICROS) {
      return micros;
    }
    return 1000 * toLegacyMillis(Math.floorDiv(micros, MICROS_PER_SECOND))
        + Math.floorMod(micros, MICROS_PER_SECOND);
  }

  private long toLegacyMillis(long epochSecond) {
    ZonedDateTime time = Instant.ofEpochSecond(epochSecond).atZone(zone);
    // As in Spark, the ten days that the legacy calendar lacks become the day after them.
    long daysBeforeCutover = FIRST_COMMON_DAY - time.toLocalDate().toEpochDay();
    boolean isSkippedDay = daysBeforeCutover > 0 && daysBeforeCutover <= SKIPPED_DAY_COUNT;
    calendar.clear();
    calendar.set(
        time.getYear(),
        time.getMonthValue() - 1,
        time.getDayOfMonth() + (isSkippedDay ? (int) daysBeforeCutover : 0),
        time.getHour(),
        time.getMinute(),
        time.getSecond());
    return calendar.getTimeInMillis();
  }

  /** A Julian leap day that the Gregorian calendar lacks becomes March 1. */
  private LocalDateTime getLocalTime(long epochMillis) {
    calendar.setTimeInMillis(epochMillis);
    int year = calendar.get(Calendar.YEAR);
    return LocalDateTime.of(
            calendar.get(Calendar.ERA) == GregorianCalendar.BC ? 1 - year : year,
            calendar.get(Calendar.MONTH) + 1,
            1,
            calendar.get(Calendar.HOUR_OF_DAY),
            calendar.get(Calendar.MINUTE),
            calendar.get(Calendar.SECOND))
        .plusDays(calendar.get(Calendar.DAY_OF_MONTH) - 1L);
  }
}
