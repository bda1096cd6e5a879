package io.willow.format.text;

import static java.util.Objects.requireNonNullElse;

import io.willow.columnar.DataType;
import io.willow.columnar.TypeKind;
import io.willow.format.FileOptions;
import io.willow.format.SparkValues;
import java.text.ParsePosition;
import java.text.SimpleDateFormat;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalQueries;
import java.util.Date;
import java.util.EnumMap;
import java.util.GregorianCalendar;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.TimeZone;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Converts text to the type of a column under Spark's options for CSV and JSON. */
final class DeclaredValues {
  /** Matches quoted text, a run of one letter, or any other character. */
  private static final Pattern PATTERN_TOKEN =
      Pattern.compile("(?:'[^']*+')++|([a-zA-Z])\\1*+|.", Pattern.DOTALL);

  private final ZoneId zone;
  private final Map<TypeKind, DateTimeFormatter> formatters = new EnumMap<>(TypeKind.class);
  private final Map<TypeKind, SimpleDateFormat> legacyFormats = new EnumMap<>(TypeKind.class);
  private final Map<String, Double> nonFiniteValues = new HashMap<>();

  DeclaredValues(FileOptions options, ZoneId sessionZone, boolean usesLegacyPatterns) {
    zone = getZone(options, sessionZone);
    if (usesLegacyPatterns) {
      addLegacyFormat(TypeKind.DATE, options.get("dateformat").orElse("yyyy-MM-dd"));
      // The legacy parser would take a shorter fraction for a count of microseconds.
      options
          .get("timestampformat")
          .filter(pattern -> !pattern.contains("SSSS"))
          .ifPresent(pattern -> addLegacyFormat(TypeKind.TIMESTAMP, pattern));
    }
    addFormatter(TypeKind.DATE, options, "dateformat");
    addFormatter(TypeKind.TIMESTAMP, options, "timestampformat");
    addFormatter(TypeKind.TIMESTAMP_NTZ, options, "timestampntzformat");
    nonFiniteValues.put(options.get("nanvalue").orElse("NaN"), Double.NaN);
    nonFiniteValues.put(options.get("positiveinf").orElse("Inf"), Double.POSITIVE_INFINITY);
    nonFiniteValues.put(options.get("negativeinf").orElse("-Inf"), Double.NEGATIVE_INFINITY);
  }

  private static ZoneId getZone(FileOptions options, ZoneId sessionZone) {
    try {
      return options.get("timezone").map(SparkValues::parseZone).orElse(sessionZone);
    } catch (DateTimeException _) {
      throw FileOptions.newOptionError(
          "timeZone", options.get("timezone").orElseThrow(), "expected a zone such as Asia/Tokyo");
    }
  }

  private void addLegacyFormat(TypeKind kind, String pattern) {
    SimpleDateFormat format = new SimpleDateFormat(pattern.replaceAll("\\[.*", ""), Locale.US);
    GregorianCalendar proleptic = new FractionCalendar(pattern);
    proleptic.setTimeZone(TimeZone.getTimeZone(kind == TypeKind.DATE ? ZoneOffset.UTC : zone));
    proleptic.setGregorianChange(Date.from(Instant.ofEpochMilli(Long.MIN_VALUE)));
    format.setCalendar(proleptic);
    legacyFormats.put(kind, format);
  }

  /** The legacy parser is lenient, ignores what follows a match, and falls back to a cast. */
  private @Nullable Object tryParseLegacy(DataType type, String text, SimpleDateFormat format) {
    TimeZone defaultZone = format.getTimeZone();
    FractionCalendar fraction = (FractionCalendar) format.getCalendar();
    fraction.setMicros(0);
    Date date = format.parse(text, new ParsePosition(0));
    format.setTimeZone(defaultZone);
    if (date == null) {
      return SparkValues.tryParse(type, text, zone);
    }
    LocalDateTime time =
        LocalDateTime.ofInstant(
            date.toInstant().plusNanos(1000 * fraction.getMicros()), ZoneOffset.UTC);
    return type.isTimestamp() ? time : time.toLocalDate();
  }

  private void addFormatter(TypeKind kind, FileOptions options, String option) {
    if (!(options.values().get(option) instanceof String pattern)) {
      return;
    }
    DateTimeFormatterBuilder builder = new DateTimeFormatterBuilder().parseCaseInsensitive();
    try {
      for (Matcher tokens = PATTERN_TOKEN.matcher(pattern); tokens.find(); ) {
        String token = tokens.group();
        switch (token.charAt(0)) {
          case 'y' -> builder.appendPattern(token.replace('y', 'u'));
          case 'S' -> builder.appendFraction(ChronoField.NANO_OF_SECOND, 1, token.length(), false);
          case 'Y', 'W', 'w', 'u', 'e', 'c', 'A', 'n', 'N', 'p', 'G' ->
              throw new IllegalArgumentException("Unsupported pattern letter " + token.charAt(0));
          case '[' -> builder.optionalStart();
          case ']' -> builder.optionalEnd();
          default -> builder.appendPattern(token);
        }
      }
    } catch (IllegalArgumentException | IllegalStateException e) {
      throw FileOptions.newOptionError(option, pattern, String.valueOf(e.getMessage()));
    }
    formatters.put(kind, builder.toFormatter(Locale.US).withResolverStyle(ResolverStyle.STRICT));
  }

  boolean hasPattern(DataType type) {
    return formatters.containsKey(type.kind());
  }

  /** Returns null if {@code text} is no value of {@code type}. */
  @Nullable Object tryParse(DataType type, String text) {
    if (type.isFloatingPoint() && nonFiniteValues.get(text) instanceof Double value) {
      return value;
    }
    if (legacyFormats.get(type.kind()) instanceof SimpleDateFormat format) {
      return tryParseLegacy(type, text, format);
    }
    return hasPattern(type)
        ? tryParsePattern(type, text)
        : SparkValues.tryParse(type, type.isDecimal() ? text.replace(",", "") : text, zone);
  }

  /** Returns null unless {@code type} has a pattern, and all of {@code text} matches it. */
  @Nullable Object tryParsePattern(DataType type, String text) {
    if (!(formatters.get(type.kind()) instanceof DateTimeFormatter formatter)) {
      return null;
    }
    try {
      return convertFields(type, formatter.parse(text));
    } catch (DateTimeException _) {
      return null;
    }
  }

  private Object convertFields(DataType type, TemporalAccessor fields) {
    LocalDate date = fields.query(TemporalQueries.localDate());
    if (date == null) {
      date =
          LocalDate.of(
              getField(fields, ChronoField.YEAR, 1970),
              getField(fields, ChronoField.MONTH_OF_YEAR, 1),
              getField(fields, ChronoField.DAY_OF_MONTH, 1));
    }
    if (type.kind() == TypeKind.DATE) {
      return date;
    }
    LocalDateTime time =
        date.atTime(
            getField(
                fields, ChronoField.HOUR_OF_DAY, getField(fields, ChronoField.HOUR_OF_AMPM, 0)),
            getField(fields, ChronoField.MINUTE_OF_HOUR, 0),
            getField(fields, ChronoField.SECOND_OF_MINUTE, 0),
            1000 * getField(fields, ChronoField.MICRO_OF_SECOND, 0));
    return type.kind() == TypeKind.TIMESTAMP_NTZ
        ? time
        : SparkValues.toUtc(time, requireNonNullElse(fields.query(TemporalQueries.zone()), zone));
  }

  private static int getField(TemporalAccessor fields, ChronoField field, int defaultValue) {
    return fields.isSupported(field) ? fields.get(field) : defaultValue;
  }
}
