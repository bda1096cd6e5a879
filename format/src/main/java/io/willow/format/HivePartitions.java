package io.willow.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.Field;
import io.willow.columnar.Schema;
import io.willow.columnar.WillowException;
import io.willow.plan.ScanSplit;
import java.math.BigDecimal;
import java.net.URLEncoder;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Partition values as text, and Hive's {@code name=value} directories. */
public final class HivePartitions {
  private static final int MAX_VALUE_LENGTH = 1024;

  private HivePartitions() {}

  /** Returns the key of a column in a map of partition values. */
  public static String toKey(String columnName) {
    return columnName.toLowerCase(Locale.ROOT);
  }

  /** Returns a directory name in which {@code value} cannot act as a path. */
  public static String formatDirectory(String name, String value) {
    return (URLEncoder.encode(name, UTF_8) + "=" + URLEncoder.encode(value, UTF_8))
        .replace("+", "%20")
        .replace("*", "%2A");
  }

  /** Like {@link #formatValue}, for an Iceberg table, which keeps the empty string. */
  public static String formatExactValue(@Nullable Object value) {
    return "".equals(value) ? "" : formatValue(value);
  }

  /** Returns the text of an object of {@link io.willow.columnar.Values}. */
  public static String formatValue(@Nullable Object value) {
    return switch (value) {
      case null -> ScanSplit.NULL_PARTITION_VALUE;
      // As in Hive and Spark, no directory name stands for the empty string.
      case String text when text.isEmpty() -> ScanSplit.NULL_PARTITION_VALUE;
      case BigDecimal decimal -> decimal.toPlainString();
      case LocalDateTime time ->
          DateTimeFormatter.ISO_LOCAL_DATE_TIME.format(time).replace('T', ' ');
      case String text
          when text.equals(ScanSplit.NULL_PARTITION_VALUE) || text.length() > MAX_VALUE_LENGTH ->
          throw new WillowException(
              ErrorCode.INVALID_ARGUMENT,
              "A partition value cannot be %s or longer than %d characters"
                  .formatted(ScanSplit.NULL_PARTITION_VALUE, MAX_VALUE_LENGTH));
      case byte[] _, List<?> _, Map<?, ?> _ -> throw newUnsupportedTypeError();
      default -> value.toString();
    };
  }

  private static WillowException newUnsupportedTypeError() {
    return new WillowException(
        ErrorCode.UNSUPPORTED, "A partition column cannot be BINARY, ARRAY, STRUCT or MAP");
  }

  /** The inverse of {@link #formatValue}. */
  public static @Nullable Object parseValue(Field column, String text) {
    if (text.equals(ScanSplit.NULL_PARTITION_VALUE)) {
      return null;
    }
    try {
      return switch (column.type().kind()) {
        case BOOLEAN -> Boolean.valueOf(text);
        case TINYINT, SMALLINT, INTEGER -> Integer.valueOf(text);
        case BIGINT -> Long.valueOf(text);
        case FLOAT -> Float.valueOf(text);
        case DOUBLE -> Double.valueOf(text);
        case DECIMAL -> new BigDecimal(text);
        case VARCHAR -> text;
        case DATE -> LocalDate.parse(text);
        case TIMESTAMP, TIMESTAMP_NTZ -> LocalDateTime.parse(text.replace(' ', 'T'));
        case BINARY, INTERVAL_YEAR_MONTH, INTERVAL_DAY_TIME, ARRAY, STRUCT, MAP, UNREADABLE ->
            throw newUnsupportedTypeError();
      };
    } catch (NumberFormatException | DateTimeException e) {
      throw new WillowException(
          ErrorCode.SCHEMA_MISMATCH,
          "'" + text + "' is not a value of partition column " + column,
          e);
    }
  }

  /** Returns what a file's {@code values} prove about {@code columns}. */
  public static List<ColumnStatistics> getStatistics(Map<String, String> values, Schema columns) {
    List<ColumnStatistics> statistics = new ArrayList<>();
    for (Field column : columns.fields()) {
      String text = values.get(toKey(column.name()));
      statistics.add(
          text == null
              ? ColumnStatistics.UNKNOWN
              : ColumnStatistics.ofConstant(parseValue(column, text)));
    }
    return statistics;
  }
}
