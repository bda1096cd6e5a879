package io.willow.exec.function.datetime;

import io.willow.columnar.LegacyCalendar;
import io.willow.exec.function.runtime.Dates;
import io.willow.format.text.FractionCalendar;
import java.text.ParsePosition;
import java.text.SimpleDateFormat;
import java.time.DateTimeException;
import java.time.ZoneId;
import java.util.Date;
import java.util.Locale;
import java.util.TimeZone;
import org.jspecify.annotations.Nullable;

/**
 * A datetime pattern under {@code spark.sql.legacy.timeParserPolicy=LEGACY}. It has millisecond
 * precision outside JSON and CSV, and ignores the text that follows a match.
 */
@SuppressWarnings("JavaUtilDate")
final class LegacyDatePattern {
  private final SimpleDateFormat format;
  private final LegacyCalendar calendar;
  private final TimeZone timeZone;

  private final @Nullable FractionCalendar fraction;

  /** Spark parses a JSON or CSV field ({@code isField}) leniently, and keeps its microseconds. */
  LegacyDatePattern(String pattern, ZoneId zone, boolean isField) {
    format = new SimpleDateFormat(pattern, Locale.US);
    fraction = isField ? new FractionCalendar(pattern) : null;
    if (fraction != null) {
      format.setCalendar(fraction);
    }
    calendar = new LegacyCalendar(zone);
    timeZone = TimeZone.getTimeZone(zone);
    format.setTimeZone(timeZone);
    format.setLenient(isField);
  }

  String format(long epochMicros) {
    if (fraction != null) {
      fraction.setMicros(Math.floorMod(epochMicros, Dates.MICROS_PER_SECOND));
    }
    return format.format(new Date(Math.floorDiv(calendar.toLegacyMicros(epochMicros), 1000)));
  }

  long parseText(String text) {
    if (fraction != null) {
      fraction.setMicros(0);
    }
    Date date = format.parse(text, new ParsePosition(0));
    format.setTimeZone(timeZone);
    if (date == null) {
      throw new DateTimeException("The text does not match the pattern");
    }
    return calendar.toProlepticMicros(Math.multiplyExact(date.getTime(), 1000))
        + (fraction == null ? 0 : fraction.getMicros());
  }
}
