package io.willow.format;

import static java.util.Objects.requireNonNull;

import io.willow.columnar.DataType;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.Field;
import io.willow.columnar.Schema;
import io.willow.columnar.WillowException;
import io.willow.plan.file.ScanSplit;
import io.willow.plan.file.TableTarget;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Partition values as text, and Hive's {@code name=value} directories. */
public final class HivePartitions {
  private static final int MAX_VALUE_LENGTH = 1024;

  private static final Pattern ESCAPED_CHARACTER =
      Pattern.compile("[\\x00-\\x1F\\x7F\"#%'*/:=?\\\\{\\[\\]^]");

  private HivePartitions() {}

  /** Returns the key of a column in a map of partition values. */
  public static String toKey(String columnName) {
    return columnName.toLowerCase(Locale.ROOT);
  }

  /** Escapes a column's name or value for the name of a directory. */
  public static String escape(String text) {
    return ESCAPED_CHARACTER
        .matcher(text)
        .replaceAll(match -> "%%%02X".formatted((int) match.group().charAt(0)));
  }

  /** Returns the directories of a partition, each with a slash after it. */
  public static String formatPath(List<Field> columns, Map<String, String> values, ZoneId zone) {
    StringBuilder path = new StringBuilder();
    for (Field column : columns) {
      String text = requireNonNull(values.get(toKey(column.name())));
      if (column.type().equals(DataType.TIMESTAMP)
          && parseValue(column, text) instanceof LocalDateTime time) {
        ZonedDateTime local = time.toInstant(ZoneOffset.UTC).atZone(zone);
        // Without an offset, a time in a repeated hour stands for the earlier instant.
        text =
            formatValue(local.toLocalDateTime())
                + (local.equals(local.withEarlierOffsetAtOverlap())
                    ? ""
                    : local.getOffset().getId());
      }
      path.append(escape(column.name())).append('=').append(escape(text)).append('/');
    }
    return path.toString();
  }

  /** Returns the final path, relative to the table, of the staged file {@code name}. */
  public static String formatPublishedPath(
      TableTarget.Publication target, Map<String, String> values, String name) {
    return formatPath(target.partitionColumns(), values, ZoneId.of(target.timeZone()))
        + "part-"
        + name
        + target.fileSuffix();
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
          throw newInvalidValueError();
      case byte[] _, List<?> _, Map<?, ?> _ -> throw newUnsupportedTypeError();
      default -> value.toString();
    };
  }

  /** Refuses a string that is certainly too long, before it is copied to the heap. */
  public static void checkUtf8Length(int byteCount) {
    if (byteCount > 4 * MAX_VALUE_LENGTH) {
      throw newInvalidValueError();
    }
  }

  private static WillowException newInvalidValueError() {
    return new WillowException(
        ErrorCode.INVALID_ARGUMENT,
        "A partition value cannot be %s or longer than %d characters"
            .formatted(ScanSplit.NULL_PARTITION_VALUE, MAX_VALUE_LENGTH));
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
        case DATE -> parseDate(text);
        case TIMESTAMP, TIMESTAMP_NTZ -> LocalDateTime.parse(text.replace(' ', 'T'));
        case BINARY -> {
          // Only Iceberg tables have such partitions, whose text is a SQL constant.
          if (!text.matches("X'(\\p{XDigit}{2})*+'")) {
            throw newUnsupportedTypeError();
          }
          yield HexFormat.of().parseHex(text, 2, text.length() - 1);
        }
        case INTERVAL_YEAR_MONTH, INTERVAL_DAY_TIME, ARRAY, STRUCT, MAP, UNREADABLE ->
            throw newUnsupportedTypeError();
      };
    } catch (NumberFormatException | DateTimeException e) {
      throw new WillowException(
          ErrorCode.SCHEMA_MISMATCH,
          "'" + text + "' is not a value of partition column " + column,
          e);
    }
  }

  /** Pruning parses each partition's date for each scan, and a formatter takes 20 times as long. */
  private static LocalDate parseDate(String text) {
    boolean isPlain = text.length() == "2027-01-01".length();
    for (int offset = 0; isPlain && offset < text.length(); offset++) {
      char character = text.charAt(offset);
      isPlain =
          (offset == 4 || offset == 7) ? character == '-' : (character >= '0' && character <= '9');
    }
    return isPlain
        ? LocalDate.of(
            Integer.parseInt(text, 0, 4, 10),
            Integer.parseInt(text, 5, 7, 10),
            Integer.parseInt(text, 8, 10, 10))
        : LocalDate.parse(text);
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
