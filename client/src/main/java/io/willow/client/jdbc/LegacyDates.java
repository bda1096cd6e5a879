package io.willow.client.jdbc;

import java.sql.Timestamp;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.temporal.ChronoField;
import java.util.Calendar;
import java.util.GregorianCalendar;
import java.util.TimeZone;
import org.jspecify.annotations.Nullable;

/**
 * Converts {@code java.sql.Date}, which is midnight in some zone and in the Julian calendar before
 * 1582.
 */
final class LegacyDates {
  private LegacyDates() {}

  static ZoneId getZone(@Nullable Calendar calendar) {
    return calendar == null ? ZoneId.systemDefault() : calendar.getTimeZone().toZoneId();
  }

  static java.sql.Date toSqlDate(LocalDate date, ZoneId zone) {
    return new java.sql.Date(toEpochMillis(date.atStartOfDay(), zone));
  }

  static LocalDate toLocalDate(java.sql.Date date, ZoneId zone) {
    Calendar calendar = new GregorianCalendar(TimeZone.getTimeZone(zone));
    calendar.setTime(date);
    return LocalDate.of(
        calendar.get(Calendar.YEAR),
        calendar.get(Calendar.MONTH) + 1,
        calendar.get(Calendar.DAY_OF_MONTH));
  }

  /** Throws for a time that {@code zone} skips, which a Timestamp would silently move. */
  static Timestamp toTimestamp(LocalDateTime local, ZoneId zone) {
    if (zone.getRules().getValidOffsets(local).isEmpty()) {
      throw new DateTimeException(
          "it does not exist in the time zone "
              + zone
              + "; read it as a LocalDateTime, or pass a Calendar in UTC");
    }
    Timestamp timestamp = new Timestamp(toEpochMillis(local, zone));
    timestamp.setNanos(local.get(ChronoField.NANO_OF_SECOND));
    return timestamp;
  }

  private static long toEpochMillis(LocalDateTime local, ZoneId zone) {
    Calendar calendar = new GregorianCalendar(TimeZone.getTimeZone(zone));
    calendar.clear();
    calendar.set(
        local.getYear(),
        local.getMonthValue() - 1,
        local.getDayOfMonth(),
        local.getHour(),
        local.getMinute(),
        local.getSecond());
    return calendar.getTimeInMillis();
  }
}
