package io.willow.exec.function;

import io.willow.columnar.LegacyCalendar;
import java.text.ParsePosition;
import java.text.SimpleDateFormat;
import java.time.DateTimeException;
import java.time.ZoneId;
import java.util.Date;
import java.util.GregorianCalendar;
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

  /** Holds the field S apart from the time, as a fraction with the pattern's number of digits. */
  @SuppressWarnings("serial")
  private static final class FractionCalendar extends GregorianCalendar {
    private final long unitsPerSecond;
    long micros;

    FractionCalendar(long digitCount) {
      super(Locale.US);
      unitsPerSecond = Math.powExact(10L, (int) Math.min(digitCount, 9));
    }

    @Override
    public int get(int field) {
      return field == MILLISECOND
          ? (int) (micros * unitsPerSecond / Dates.MICROS_PER_SECOND)
          : super.get(field);
    }

    @Override
    public void set(int field, int value) {
      if (field == MILLISECOND) {
        micros = value * Dates.MICROS_PER_SECOND / unitsPerSecond;
      } else {
        super.set(field, value);
      }
    }
  }

  /** Spark parses a JSON or CSV field ({@code isField}) leniently, and keeps its microseconds. */
  LegacyDatePattern(String pattern, ZoneId zone, boolean isField) {
    format = new SimpleDateFormat(pattern, Locale.US);
    fraction =
        isField ? new FractionCalendar(pattern.replaceAll("'[^']*'|[^S]", "").length()) : null;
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
      fraction.micros = Math.floorMod(epochMicros, Dates.MICROS_PER_SECOND);
    }
    return format.format(new Date(Math.floorDiv(calendar.toLegacyMicros(epochMicros), 1000)));
  }

  long parseText(String text) {
    if (fraction != null) {
      fraction.micros = 0;
    }
    Date date = format.parse(text, new ParsePosition(0));
    format.setTimeZone(timeZone);
    if (date == null) {
      throw new DateTimeException("The text does not match the pattern");
    }
    return calendar.toProlepticMicros(Math.multiplyExact(date.getTime(), 1000))
        + (fraction == null ? 0 : fraction.micros);
  }
}
