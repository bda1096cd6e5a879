package io.willow.format.text;

import io.willow.columnar.DataType;
import io.willow.columnar.TypeKind;
import io.willow.format.SparkValues;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Parses values as programs and spreadsheets spell them. Inference and scans share this. */
final class TextValues {
  /** No value of a type other than VARCHAR is longer, which bounds the work of the patterns. */
  private static final int MAX_LENGTH = 64;

  private static final Set<String> NULL_MARKERS = Set.of("null", "\\n", "na", "nat", "n/a", "#n/a");
  private static final List<String> MONTHS =
      List.of("jan", "feb", "mar", "apr", "may", "jun", "jul", "aug", "sep", "oct", "nov", "dec");

  private static final String ISO_LAYOUT = "0000-00-00T00:00:00.000000000";
  private static final String NUMBER =
      "[-+\u2212]?(?=%2$s?\\d)(?:\\d*|[1-9]\\d{0,2}(?:[%1$s'\u00A0\u202F]\\d{3})+)"
          + "(?:%2$s\\d*)?(?:[eE][-+]?\\d{1,3})?";
  private static final Pattern POINT_NUMBER = Pattern.compile(NUMBER.formatted(",", "\\."));
  private static final Pattern COMMA_NUMBER = Pattern.compile(NUMBER.formatted(".", ","));
  private static final Pattern DATE_TIME =
      Pattern.compile(
          "(\\d{1,4}|[A-Z]{3,9})[-/. ](\\d{1,2}|[A-Z]{3,9})(?:[-/. ]|, )(\\d{1,4})"
              + "(?:[T ](?<hour>\\d{1,2}):(?<minute>\\d\\d)"
              + "(?::(?<second>\\d\\d)(?:[.,](?<fraction>\\d{1,9}))?)?"
              + "(?: ?(?<period>[AP])M)?(?: ?(?<zone>Z|UTC|[-+]\\d\\d(?::?\\d\\d)?))?)?",
          Pattern.CASE_INSENSITIVE);

  private TextValues() {}

  /** Returns whether {@code text} means NULL in a column that is not VARCHAR. */
  static boolean isNullMarker(String text) {
    return text.length() <= 4 && NULL_MARKERS.contains(text.toLowerCase(Locale.ROOT));
  }

  /** Returns an object of {@link io.willow.columnar.Values}, or null if there is no such value. */
  static @Nullable Object tryParse(DataType type, String text, Notation notation) {
    if (type.kind() == TypeKind.VARCHAR) {
      return text;
    }
    String value = text.strip();
    if (value.length() > MAX_LENGTH) {
      return null;
    }
    try {
      return switch (type.kind()) {
        case BOOLEAN ->
            (value.equalsIgnoreCase("true") || value.equalsIgnoreCase("false"))
                ? Boolean.valueOf(value)
                : null;
        case INTEGER, BIGINT, DECIMAL, DOUBLE -> parseNumber(type, value, notation);
        case DATE, TIMESTAMP, TIMESTAMP_NTZ -> parseDateTime(type, value, notation);
        default -> null;
      };
    } catch (ArithmeticException | DateTimeException | NumberFormatException _) {
      return null;
    }
  }

  private static @Nullable Object parseNumber(DataType type, String text, Notation notation) {
    boolean isPlain = isPlainNumber(text, notation);
    String number = isPlain ? text : normalizeNumber(text, notation);
    if (number == null) {
      return type.isFloatingPoint() ? parseNonFinite(text) : null;
    }
    return switch (type.kind()) {
      case DOUBLE -> (Object) Double.parseDouble(number);
      case INTEGER -> new BigDecimal(number).intValueExact();
      case BIGINT ->
          isPlain && number.indexOf('.') < 0
              ? Long.parseLong(number)
              : new BigDecimal(number).longValueExact();
      default -> {
        BigDecimal decimal = new BigDecimal(number).setScale(type.scale());
        yield decimal.precision() <= type.precision() ? decimal : null;
      }
    };
  }

  /** Recognizes the common case, digits with at most one point inside, without a pattern. */
  private static boolean isPlainNumber(String text, Notation notation) {
    int point = notation.hasDecimalComma() ? -1 : text.indexOf('.', 1);
    for (int index = 0; index < text.length(); index++) {
      if (index != point && (text.charAt(index) < '0' || text.charAt(index) > '9')) {
        return false;
      }
    }
    return !text.isEmpty();
  }

  private static @Nullable String normalizeNumber(String text, Notation notation) {
    if (!(notation.hasDecimalComma() ? COMMA_NUMBER : POINT_NUMBER).matcher(text).matches()) {
      return null;
    }
    if (notation.decimal() == Notation.Decimal.UNKNOWN && text.contains(",")) {
      return null;
    }
    StringBuilder number = new StringBuilder();
    for (int index = 0; index < text.length(); index++) {
      char character = text.charAt(index);
      if (character == (notation.hasDecimalComma() ? ',' : '.')) {
        number.append('.');
      } else if (character == '-' || character == '\u2212') {
        number.append('-');
      } else if (Character.isLetterOrDigit(character)) {
        number.append(character);
      }
    }
    return number.toString();
  }

  private static @Nullable Double parseNonFinite(String text) {
    return switch (text.toLowerCase(Locale.ROOT)) {
      case "nan" -> Double.NaN;
      case "inf", "+inf", "infinity", "+infinity" -> Double.POSITIVE_INFINITY;
      case "-inf", "-infinity" -> Double.NEGATIVE_INFINITY;
      default -> null;
    };
  }

  private static @Nullable Object parseDateTime(DataType type, String text, Notation notation) {
    if (hasIsoLayout(text)) {
      return parseIso(type, text, notation);
    }
    Matcher matcher = DATE_TIME.matcher(text);
    if (!matcher.matches() || (matcher.group(1).length() != 4 && matcher.group(3).length() != 4)) {
      return null;
    }
    LocalDate date = parseDate(matcher.group(1), matcher.group(2), matcher.group(3), notation);
    boolean hasTime = matcher.group("hour") != null;
    if (type.kind() == TypeKind.DATE) {
      return hasTime ? null : date;
    }
    return hasTime
        ? parseTime(type, date, matcher, notation)
        : localize(type, date.atStartOfDay(), notation.zone());
  }

  /** Recognizes the common case, an ISO date or local time, without a pattern. */
  private static boolean hasIsoLayout(String text) {
    int length = text.length();
    if (length != 10 && length != 19 && (length < 21 || length > ISO_LAYOUT.length())) {
      return false;
    }
    for (int index = 0; index < length; index++) {
      char character = text.charAt(index);
      char normalized = character >= '0' && character <= '9' ? '0' : character;
      if (normalized != ISO_LAYOUT.charAt(index) && !(index == 10 && character == ' ')) {
        return false;
      }
    }
    return true;
  }

  private static @Nullable Object parseIso(DataType type, String text, Notation notation) {
    LocalDate date =
        LocalDate.of(parseDigits(text, 0, 4), parseDigits(text, 5, 2), parseDigits(text, 8, 2));
    if (text.length() == 10) {
      return type.kind() == TypeKind.DATE
          ? date
          : localize(type, date.atStartOfDay(), notation.zone());
    }
    int nanos = text.length() > 20 ? parseFraction(text.substring(20)) : 0;
    return type.kind() == TypeKind.DATE
        ? null
        : localize(
            type,
            date.atTime(
                parseDigits(text, 11, 2),
                parseDigits(text, 14, 2),
                parseDigits(text, 17, 2),
                nanos),
            notation.zone());
  }

  private static LocalDateTime localize(DataType type, LocalDateTime time, ZoneId zone) {
    return type.kind() == TypeKind.TIMESTAMP_NTZ || zone.equals(ZoneOffset.UTC)
        ? time
        : SparkValues.toUtc(time, zone);
  }

  private static int parseDigits(String text, int start, int count) {
    return Integer.parseInt(text, start, start + count, 10);
  }

  /** Returns nanoseconds, truncated to microseconds. */
  private static int parseFraction(String digits) {
    return 1000 * parseDigits(digits + "00000", 0, 6);
  }

  private static LocalDate parseDate(String first, String second, String third, Notation notation) {
    if (third.length() != 4) {
      return LocalDate.of(Integer.parseInt(first), parseMonth(second), Integer.parseInt(third));
    }
    if (notation.dateOrder() == Notation.DateOrder.UNKNOWN
        && !isMonthName(first)
        && !isMonthName(second)
        && Integer.parseInt(first) != Integer.parseInt(second)) {
      throw new DateTimeException("The order of day and month is unknown");
    }
    boolean isDayFirst =
        isMonthName(second)
            || (notation.dateOrder() == Notation.DateOrder.DMY && !isMonthName(first));
    return LocalDate.of(
        Integer.parseInt(third),
        parseMonth(isDayFirst ? second : first),
        Integer.parseInt(isDayFirst ? first : second));
  }

  private static boolean isMonthName(String text) {
    return Character.isLetter(text.charAt(0));
  }

  private static int parseMonth(String text) {
    return isMonthName(text)
        ? MONTHS.indexOf(text.substring(0, 3).toLowerCase(Locale.ROOT)) + 1
        : Integer.parseInt(text);
  }

  private static LocalDateTime parseTime(
      DataType type, LocalDate date, Matcher matcher, Notation notation) {
    int hour = Integer.parseInt(matcher.group("hour"));
    String period = matcher.group("period");
    if (period != null && hour <= 12) {
      hour = hour % 12 + (period.equalsIgnoreCase("P") ? 12 : 0);
    }
    String second = matcher.group("second");
    String fraction = matcher.group("fraction");
    String zone = matcher.group("zone");
    LocalDateTime time =
        date.atTime(
            hour,
            Integer.parseInt(matcher.group("minute")),
            second == null ? 0 : Integer.parseInt(second),
            fraction == null ? 0 : parseFraction(fraction));
    return localize(
        type, time, zone == null ? notation.zone() : ZoneId.of(zone.toUpperCase(Locale.ROOT)));
  }
}
