package io.willow.format;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import io.willow.columnar.DataType;
import io.willow.columnar.IntervalText;
import io.willow.columnar.TypeKind;
import io.willow.columnar.WillowException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Converts the text of a partition directory or of a declared column as Spark does. */
public final class SparkValues {
  private static final Pattern DATE_TIME =
      Pattern.compile(
          "([-+]?\\d{4,6})(?:-(\\d\\d?)(?:-(\\d\\d?)(?:[ T](?<hour>\\d\\d?)(?::(?<minute>\\d\\d?)"
              + "(?::(?<second>\\d\\d?)(?:\\.(?<fraction>\\d*))?(?<zone>.+)?)?)?)?)?)?");
  private static final Pattern DATE_PREFIX =
      Pattern.compile("([-+]?\\d{4,7})(?:-(\\d\\d?)(?:-(\\d\\d?)(?:[ T].*)?)?)?");

  private SparkValues() {}

  /**
   * Returns an object of {@link Values}, or null if {@code text} is no value of {@code type}.
   *
   * @param zone the zone of a TIMESTAMP without one
   */
  public static @Nullable Object tryParse(DataType type, String text, ZoneId zone) {
    try {
      return switch (type.kind()) {
        case VARCHAR -> text;
        case BINARY -> text.getBytes(UTF_8);
        case BOOLEAN ->
            (text.equalsIgnoreCase("true") || text.equalsIgnoreCase("false"))
                ? Boolean.valueOf(text)
                : null;
        case TINYINT -> (Object) (int) Byte.parseByte(text);
        case SMALLINT -> (Object) (int) Short.parseShort(text);
        case INTEGER -> Integer.valueOf(text);
        case BIGINT -> Long.valueOf(text);
        case FLOAT -> Float.valueOf(text);
        case DOUBLE -> Double.valueOf(text);
        case DECIMAL -> fitDecimal(type, new BigDecimal(text));
        case DATE -> {
          Matcher matcher = DATE_PREFIX.matcher(text.trim());
          yield matcher.matches() ? getDate(matcher) : null;
        }
        case TIMESTAMP, TIMESTAMP_NTZ -> parseTimestamp(type, text.trim(), zone);
        case INTERVAL_YEAR_MONTH, INTERVAL_DAY_TIME -> IntervalText.parseInterval(type, text);
        case ARRAY, STRUCT, MAP, UNREADABLE -> null;
      };
    } catch (IllegalArgumentException
        | ArithmeticException
        | DateTimeException
        | WillowException _) {
      return null;
    }
  }

  /** Rounds {@code value} to the scale of {@code type}. Returns null if it overflows. */
  public static @Nullable BigDecimal fitDecimal(DataType type, BigDecimal value) {
    long integerDigits = (long) value.precision() - value.scale();
    // Rounding would compute a power of ten with as many digits as a huge exponent says.
    if (value.signum() == 0 || integerDigits < -DataType.MAX_DECIMAL_PRECISION) {
      return BigDecimal.valueOf(0, type.scale());
    }
    if (integerDigits > type.precision()) {
      return null;
    }
    BigDecimal rounded = value.setScale(type.scale(), RoundingMode.HALF_UP);
    return rounded.precision() <= type.precision() ? rounded : null;
  }

  private static LocalDate getDate(Matcher matcher) {
    return LocalDate.of(
        Integer.parseInt(matcher.group(1)),
        Integer.parseInt(requireNonNullElse(matcher.group(2), "1")),
        Integer.parseInt(requireNonNullElse(matcher.group(3), "1")));
  }

  private static @Nullable LocalDateTime parseTimestamp(DataType type, String text, ZoneId zone) {
    Matcher matcher = DATE_TIME.matcher(text);
    if (!matcher.matches()) {
      return null;
    }
    String fraction = requireNonNullElse(matcher.group("fraction"), "") + "000000";
    LocalDateTime time =
        getDate(matcher)
            .atTime(
                Integer.parseInt(requireNonNullElse(matcher.group("hour"), "0")),
                Integer.parseInt(requireNonNullElse(matcher.group("minute"), "0")),
                Integer.parseInt(requireNonNullElse(matcher.group("second"), "0")),
                1000 * Integer.parseInt(fraction, 0, 6, 10));
    String zoneText = matcher.group("zone");
    if (type.kind() == TypeKind.TIMESTAMP_NTZ) {
      return zoneText == null ? time : null;
    }
    return toUtc(time, zoneText == null ? zone : parseZone(zoneText.strip()));
  }

  public static ZoneId parseZone(String text) {
    return ZoneId.of(text.replaceFirst("([-+])(\\d):", "$10$2:"), ZoneId.SHORT_IDS);
  }

  public static LocalDateTime toUtc(LocalDateTime time, ZoneId zone) {
    return LocalDateTime.ofInstant(time.atZone(zone).toInstant(), ZoneOffset.UTC);
  }
}
