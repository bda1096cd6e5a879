package io.willow.client.jdbc;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.sql.Time;
import java.sql.Timestamp;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.util.Base64;
import java.util.Map;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/**
 * A value in its text form, and its conversions to Java's types. A TIMESTAMP is an instant, which
 * has local fields in the session's zone. A TIMESTAMP_NTZ, a DATE and a string have local fields,
 * which become an instant in the caller's zone.
 *
 * @param callerZone that of the caller's Calendar, or else of the JVM
 */
record ResultValue(String text, JdbcType type, ZoneId sessionZone, ZoneId callerZone) {
  private static final Map<Class<?>, Function<ResultValue, Object>> CONVERSIONS =
      Map.ofEntries(
          Map.entry(Object.class, value -> value.convertTo(value.type.javaClass)),
          Map.entry(String.class, ResultValue::toText),
          Map.entry(
              byte[].class,
              value ->
                  value.type == JdbcType.BINARY
                      ? Base64.getDecoder().decode(value.text)
                      : value.toText().getBytes(UTF_8)),
          Map.entry(Boolean.class, value -> value.toDecimal().signum() != 0),
          Map.entry(Byte.class, value -> value.toInteger().byteValueExact()),
          Map.entry(Short.class, value -> value.toInteger().shortValueExact()),
          Map.entry(Integer.class, value -> value.toInteger().intValueExact()),
          Map.entry(Long.class, value -> value.toInteger().longValueExact()),
          Map.entry(BigInteger.class, ResultValue::toInteger),
          Map.entry(BigDecimal.class, ResultValue::toDecimal),
          Map.entry(Float.class, value -> value.toFloatingPoint(Number::floatValue)),
          Map.entry(Double.class, value -> value.toFloatingPoint(Number::doubleValue)),
          Map.entry(UUID.class, value -> UUID.fromString(value.text)),
          Map.entry(LocalDate.class, value -> value.toLocal().toLocalDate()),
          Map.entry(LocalTime.class, value -> value.toLocal().toLocalTime()),
          Map.entry(LocalDateTime.class, ResultValue::toLocal),
          Map.entry(Instant.class, value -> value.toZoned().toInstant()),
          Map.entry(OffsetDateTime.class, value -> value.toZoned().toOffsetDateTime()),
          Map.entry(ZonedDateTime.class, ResultValue::toZoned),
          Map.entry(
              java.sql.Date.class,
              value -> LegacyDates.toSqlDate(value.toLocal().toLocalDate(), value.callerZone)),
          Map.entry(
              Time.class,
              value ->
                  new Time(
                      LegacyDates.toTimestamp(
                              LocalDate.EPOCH.atTime(value.toLocal().toLocalTime()),
                              value.callerZone)
                          .getTime())),
          Map.entry(Timestamp.class, ResultValue::toTimestamp));

  static boolean isSupported(Class<?> target) {
    return CONVERSIONS.containsKey(target);
  }

  /**
   * Throws an IllegalArgumentException, ArithmeticException or DateTimeException if the value does
   * not fit.
   */
  <T> T convertTo(Class<T> target) {
    return target.cast(requireNonNull(CONVERSIONS.get(target)).apply(this));
  }

  private String toText() {
    if (type != JdbcType.TIMESTAMP || sessionZone.normalized().equals(ZoneOffset.UTC)) {
      return text;
    }
    return SqlValue.formatDateTime(toLocal()).replaceFirst("\\.?0{1,6}$", "");
  }

  private String toNumberText() {
    if (type == JdbcType.BINARY) {
      throw new IllegalArgumentException("it is binary");
    }
    return text.equalsIgnoreCase("true")
        ? "1"
        : text.equalsIgnoreCase("false") ? "0" : text.strip();
  }

  private BigDecimal toDecimal() {
    return new BigDecimal(toNumberText());
  }

  private BigInteger toInteger() {
    Number number = toNumber();
    return (number instanceof BigDecimal decimal ? decimal : new BigDecimal(number.doubleValue()))
        .toBigInteger();
  }

  /** The text of a FLOAT or DOUBLE only identifies its value, and is not that value's expansion. */
  private Number toNumber() {
    String number = toNumberText();
    if (type.javaClass == Float.class) {
      return Float.valueOf(number);
    }
    if (type.javaClass == Double.class || number.matches("[-+]?(NaN|Infinity)")) {
      return Double.valueOf(number);
    }
    return new BigDecimal(number);
  }

  private Number toFloatingPoint(UnaryOperator<Number> narrowing) {
    Number number = toNumber();
    Number result = narrowing.apply(number);
    if (Double.isInfinite(result.doubleValue())
        && (number instanceof BigDecimal || Double.isFinite(number.doubleValue()))) {
      throw new ArithmeticException("it is out of range");
    }
    return result;
  }

  private LocalDateTime parseLocal() {
    String iso = text.strip().replace(' ', 'T');
    return iso.contains("T") ? LocalDateTime.parse(iso) : LocalDate.parse(iso).atStartOfDay();
  }

  private LocalDateTime toLocal() {
    return type == JdbcType.TIMESTAMP ? toZoned().toLocalDateTime() : parseLocal();
  }

  /** Like a cast to TIMESTAMP, this places local fields in the session's zone. */
  private ZonedDateTime toZoned() {
    return parseLocal()
        .atZone(type == JdbcType.TIMESTAMP ? ZoneOffset.UTC : sessionZone)
        .withZoneSameInstant(sessionZone);
  }

  private Timestamp toTimestamp() {
    return type == JdbcType.TIMESTAMP
        ? Timestamp.from(toZoned().toInstant())
        : LegacyDates.toTimestamp(parseLocal(), callerZone);
  }
}
