package io.willow.exec.function;

import io.willow.columnar.LegacyCalendar;
import java.text.ParsePosition;
import java.text.SimpleDateFormat;
import java.time.DateTimeException;
import java.time.ZoneId;
import java.util.Date;
import java.util.Locale;
import java.util.TimeZone;

/**
 * A datetime pattern under {@code spark.sql.legacy.timeParserPolicy=LEGACY}. It has millisecond
 * precision, and ignores the text that follows a match.
 */
@SuppressWarnings("JavaUtilDate")
final class LegacyDatePattern {
  private final SimpleDateFormat format;
  private final LegacyCalendar calendar;
  private final TimeZone timeZone;

  LegacyDatePattern(String pattern, ZoneId zone) {

    format = new SimpleDateFormat(pattern, Locale.US);
    calendar = new LegacyCalendar(zone);
    timeZone = TimeZone.getTimeZone(zone);
    format.setTimeZone(timeZone);
    format.setLenient(false);
  }

  String format(long epochMicros) {
    return format.format(new Date(Math.floorDiv(calendar.toLegacyMicros(epochMicros), 1000)));
  }

  long parseText(String text) {
    Date date = format.parse(text, new ParsePosition(0));
    format.setTimeZone(timeZone);
    if (date == null) {
      throw new DateTimeException("The text does not match the pattern");
    }
    return calendar.toProlepticMicros(Math.multiplyExact(date.getTime(), 1000));
  }
}
