package io.willow.exec.function.datetime;

import io.willow.columnar.DataType;
import io.willow.columnar.TypeKind;
import io.willow.columnar.Values;
import io.willow.columnar.ZoneConverter;
import io.willow.exec.function.runtime.BoundCall;
import io.willow.exec.function.runtime.Invocation;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalQueries;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A Spark datetime pattern, which is a {@link DateTimeFormatter} pattern with a few exceptions. */
public final class DatePattern {

  /** Matches quoted text, a run of one letter, or any other character. */
  private static final Pattern TOKEN =
      Pattern.compile("(?:'[^']*+')++|([a-zA-Z])\\1*+|.", Pattern.DOTALL);

  private final DateTimeFormatter formatter;
  private final @Nullable DigitPattern digits;
  private final @Nullable LegacyDatePattern legacyPattern;
  private final ZoneConverter zone;
  private final boolean isInstant;

  private DatePattern(String pattern, boolean forParsing, DataType type, BoundCall bound) {
    zone = bound.createZone(type);
    isInstant = type.kind() == TypeKind.TIMESTAMP;
    boolean isLegacy = bound.mode().usesLegacyPatterns() && type.kind() != TypeKind.TIMESTAMP_NTZ;
    // The JSON functions have further arguments, and so have the calls for a CSV field.
    boolean isField = bound.argumentTypes().size() > 2;
    legacyPattern = isLegacy ? new LegacyDatePattern(pattern, zone.getZone(), isField) : null;
    digits = isLegacy ? null : DigitPattern.tryCompile(pattern);
    formatter = createFormatter(isLegacy ? "" : pattern, forParsing);
  }

  private static DateTimeFormatter createFormatter(String pattern, boolean forParsing) {
    boolean hasEra =
        TOKEN.matcher(pattern).results().anyMatch(token -> token.group().startsWith("G"));
    DateTimeFormatterBuilder builder = new DateTimeFormatterBuilder().parseCaseInsensitive();
    for (Matcher tokens = TOKEN.matcher(pattern); tokens.find(); ) {
      String token = tokens.group();
      if (token.matches("[GMLEQq]{5,}|y{7,}") || (forParsing && token.matches("[EFQq]+"))) {
        throw new IllegalArgumentException("Unsupported pattern field " + token);
      }
      switch (token.charAt(0)) {
        // Without an era, y is the proleptic year.
        case 'y' -> builder.appendPattern(hasEra ? token : token.replace('y', 'u'));
        // A parsed fraction may be shorter than its pattern.
        case 'S' ->
            builder.appendFraction(
                ChronoField.NANO_OF_SECOND, forParsing ? 1 : token.length(), token.length(), false);
        // The JDK changed the meaning of F in version 19.
        case 'F' -> builder.appendValue(ChronoField.ALIGNED_DAY_OF_WEEK_IN_MONTH);
        case 'Y', 'W', 'w', 'u', 'e', 'c', 'A', 'n', 'N', 'p', 'B' ->
            throw new IllegalArgumentException("Unsupported pattern letter " + token.charAt(0));
        default -> builder.appendPattern(token);
      }
    }
    return builder.toFormatter(Locale.US).withResolverStyle(ResolverStyle.STRICT);
  }

  /** {@code type} is that of the values, which are in microseconds also for a DATE. */
  public static DatePattern forFormatting(String pattern, DataType type, BoundCall bound) {
    return new DatePattern(pattern, false, type, bound);
  }

  public static DatePattern forParsing(String pattern, DataType type, BoundCall bound) {
    return new DatePattern(pattern, true, type, bound);
  }

  void setFormattedResult(long epochMicros, Invocation call) {
    if (digits != null && digits.tryFormat(zone.toLocal(epochMicros), call.getWriter())) {
      call.setWritten();
    } else {
      call.setString(format(epochMicros));
    }
  }

  public String format(long epochMicros) {
    return legacyPattern != null
        ? legacyPattern.format(epochMicros)
        : formatter.format(
            Values.toLocalDateTime(epochMicros)
                .atOffset(ZoneOffset.UTC)
                .atZoneSameInstant(zone.getZone()));
  }

  /** Returns epoch microseconds. Absent fields default to those of 1970-01-01 00:00:00. */
  long parseArgument(Invocation call) {
    if (digits != null
        && digits.tryParse(call.getData(0), call.getLength(0)) instanceof LocalDateTime time) {
      return zone.toUtc(Values.toEpochMicros(time));
    }
    return parseText(call.getString(0));
  }

  public long parseText(String text) {
    if (legacyPattern != null) {
      return legacyPattern.parseText(text);
    }
    TemporalAccessor fields = formatter.parse(text);
    LocalDateTime time = getDate(fields).atTime(getTime(fields));
    return isInstant && fields.query(TemporalQueries.zone()) instanceof ZoneId stated
        ? Values.toEpochMicros(
            time.minusSeconds(stated.getRules().getOffset(time).getTotalSeconds()))
        : zone.toUtc(Values.toEpochMicros(time));
  }

  private static LocalDate getDate(TemporalAccessor fields) {
    int year = getField(fields, ChronoField.YEAR, 1970);
    if (fields.isSupported(ChronoField.DAY_OF_YEAR)) {
      LocalDate date = LocalDate.ofYearDay(year, fields.get(ChronoField.DAY_OF_YEAR));
      if (getField(fields, ChronoField.MONTH_OF_YEAR, date.getMonthValue()) != date.getMonthValue()
          || getField(fields, ChronoField.DAY_OF_MONTH, date.getDayOfMonth())
              != date.getDayOfMonth()) {
        throw new DateTimeException("The day of the year contradicts the month or the day");
      }
      return date;
    }
    return LocalDate.of(
        year,
        getField(fields, ChronoField.MONTH_OF_YEAR, 1),
        getField(fields, ChronoField.DAY_OF_MONTH, 1));
  }

  private static LocalTime getTime(TemporalAccessor fields) {
    int hour =
        getField(fields, ChronoField.HOUR_OF_AMPM, 0)
            + 12 * getField(fields, ChronoField.AMPM_OF_DAY, 0);
    return LocalTime.of(
        getField(fields, ChronoField.HOUR_OF_DAY, hour),
        getField(fields, ChronoField.MINUTE_OF_HOUR, 0),
        getField(fields, ChronoField.SECOND_OF_MINUTE, 0),
        getField(fields, ChronoField.NANO_OF_SECOND, 0));
  }

  private static int getField(TemporalAccessor fields, ChronoField field, int defaultValue) {
    return fields.isSupported(field) ? fields.get(field) : defaultValue;
  }
}
