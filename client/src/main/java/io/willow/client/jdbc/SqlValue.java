package io.willow.client.jdbc;

import java.math.BigDecimal;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.sql.Types;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.temporal.TemporalAccessor;
import java.util.Arrays;
import java.util.Date;
import java.util.HexFormat;
import java.util.Locale;
import java.util.TimeZone;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The value of a parameter. A string is sent apart from the SQL, so it can never add syntax.
 *
 * @param template SQL in which {@code ?} stands for {@code text}
 */
record SqlValue(String template, @Nullable String text) {
  private static final SqlValue NULL = ofLiteral("NULL");
  private static final DateTimeFormatter LOCAL_FORMAT =
      DateTimeFormatter.ofPattern("uuuu-MM-dd HH:mm:ss.SSSSSS", Locale.ROOT);

  private static final DateTimeFormatter PARAMETER_FORMAT =
      DateTimeFormatter.ofPattern("uuuu-MM-dd HH:mm:ss.SSSSSS 'UT'xxxxx", Locale.ROOT);

  private static SqlValue ofLiteral(String literal) {
    return new SqlValue(literal, null);
  }

  static String formatDateTime(LocalDateTime value) {
    return LOCAL_FORMAT.format(value);
  }

  /**
   * {@code zone} is the one in which a {@code java.sql.Date} or {@code Timestamp} has its local
   * fields.
   */
  static SqlValue of(@Nullable Object value, ZoneId zone) throws SQLException {
    if (value == null) {
      return NULL;
    }
    if (value instanceof CharSequence || value instanceof Character || value instanceof UUID) {
      return new SqlValue("?", value.toString());
    }
    if (value instanceof Boolean || value instanceof Integer) {
      return ofLiteral(value.toString());
    }
    if (value instanceof byte[] bytes) {
      return ofLiteral("X'" + HexFormat.of().formatHex(bytes) + "'");
    }
    return value instanceof Number number ? ofNumber(number) : ofDateOrTime(value, zone);
  }

  private static SqlValue ofNumber(Number value) {
    if (value instanceof Double || value instanceof Float) {
      return ofLiteral(
          "CAST('" + value + "' AS " + (value instanceof Float ? "FLOAT" : "DOUBLE") + ")");
    }
    String suffix =
        value instanceof Long
            ? "L"
            : value instanceof Short ? "S" : value instanceof Byte ? "Y" : "BD";
    return ofLiteral(new BigDecimal(value.toString()) + suffix);
  }

  private static SqlValue ofDateOrTime(Object value, ZoneId zone) throws SQLException {
    if (value instanceof java.sql.Date date) {
      return ofDateOrTime(LegacyDates.toLocalDate(date, zone), zone);
    }
    if (value instanceof LocalDate date) {
      return ofLiteral("DATE '" + date + "'");
    }
    if (value instanceof LocalDateTime local) {
      return ofLiteral("TIMESTAMP_NTZ '" + formatDateTime(local) + "'");
    }
    if (value instanceof Date date && !(value instanceof java.sql.Time)) {
      // The cluster recognizes this form, and takes its local time where it meets a TIMESTAMP_NTZ.
      OffsetDateTime time =
          date.toInstant()
              .atOffset(
                  ZoneOffset.ofTotalSeconds(
                      TimeZone.getTimeZone(zone).getOffset(date.toInstant().toEpochMilli())
                          / 1000));
      return ofLiteral("TIMESTAMP_LTZ '" + PARAMETER_FORMAT.format(time) + "'");
    }
    if (!(value instanceof Instant
        || value instanceof OffsetDateTime
        || value instanceof ZonedDateTime)) {
      throw new SQLFeatureNotSupportedException(
          "a parameter cannot be a " + value.getClass().getName());
    }
    return ofLiteral(
        "TIMESTAMP_LTZ '"
            + formatDateTime(
                LocalDateTime.ofInstant(Instant.from((TemporalAccessor) value), ZoneOffset.UTC))
            + "Z'");
  }

  /**
   * Casts to the type with the code {@code sqlType} of {@link Types}; other codes change nothing.
   */
  SqlValue castTo(int sqlType, int scale) {
    String type =
        switch (sqlType) {
          case Types.BIT -> "BOOLEAN";
          case Types.FLOAT -> "DOUBLE";
          case Types.CHAR,
              Types.VARCHAR,
              Types.LONGVARCHAR,
              Types.NCHAR,
              Types.NVARCHAR,
              Types.LONGNVARCHAR ->
              "STRING";
          case Types.BINARY, Types.LONGVARBINARY -> "BINARY";
          case Types.DECIMAL, Types.NUMERIC -> scale < 0 ? null : "DECIMAL(38, " + scale + ")";
          case Types.TIMESTAMP -> template.startsWith("TIMESTAMP") ? null : "TIMESTAMP";
          case Types.TIMESTAMP_WITH_TIMEZONE -> "TIMESTAMP_LTZ";
          case Types.OTHER -> null;
          default ->
              Arrays.stream(JdbcType.values())
                  .filter(candidate -> candidate.code == sqlType)
                  .map(JdbcType::name)
                  .findFirst()
                  .orElse(null);
        };
    return type == null ? this : new SqlValue("CAST(" + template + " AS " + type + ")", text);
  }
}
