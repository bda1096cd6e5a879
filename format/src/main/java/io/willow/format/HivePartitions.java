package io.willow.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.willow.columnar.DataType;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.Field;
import io.willow.columnar.Schema;
import io.willow.columnar.WillowException;
import io.willow.plan.ScanSplit;
import java.math.BigDecimal;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Partition values as text, and Hive's {@code name=value} directories. */
public final class HivePartitions {
  private static final int MAX_VALUE_LENGTH = 1024;
  private static final Pattern ESCAPES = Pattern.compile("(?:%\\p{XDigit}{2})++");

  private HivePartitions() {}

  /** Returns the key of a column in a map of partition values. */
  public static String toKey(String columnName) {
    return columnName.toLowerCase(Locale.ROOT);
  }

  /** Returns the values in the directories of {@code relativePath}, outermost first. */
  public static Map<String, String> parseDirectories(String relativePath) {
    Map<String, String> values = new LinkedHashMap<>();
    String[] names = relativePath.split("/", -1);
    for (int index = 0; index < names.length - 1; index++) {
      String[] parts = names[index].split("=", 2);
      if (parts.length == 2 && !parts[0].isEmpty()) {
        values.put(toKey(unescape(parts[0])), unescape(parts[1]));
      }
    }
    return values;
  }

  /** Returns a directory name in which {@code value} cannot act as a path. */
  public static String formatDirectory(String name, String value) {
    return (URLEncoder.encode(name, UTF_8) + "=" + URLEncoder.encode(value, UTF_8))
        .replace("+", "%20")
        .replace("*", "%2A");
  }

  private static String unescape(String text) {
    return ESCAPES
        .matcher(text)
        .replaceAll(match -> Matcher.quoteReplacement(URLDecoder.decode(match.group(), UTF_8)));
  }

  /** Returns the narrowest type that reproduces every text, so {@code 007} stays a string. */
  public static DataType inferType(Collection<String> texts) {
    for (DataType type : List.of(DataType.INTEGER, DataType.BIGINT, DataType.DATE)) {
      if (texts.stream().allMatch(text -> isValueOf(type, text))) {
        return type;
      }
    }
    return DataType.VARCHAR;
  }

  private static boolean isValueOf(DataType type, String text) {
    try {
      String canonicalText = formatValue(parseValue(new Field("", type), text));
      // Months, days and hours are commonly padded to two digits.
      return text.equals(canonicalText) || (text.length() == 2 && text.charAt(0) == '0');
    } catch (WillowException e) {
      return false;
    }
  }

  /** Returns the text of an object of {@link io.willow.columnar.Values}. */
  public static String formatValue(@Nullable Object value) {
    return switch (value) {
      case null -> ScanSplit.NULL_PARTITION_VALUE;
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
