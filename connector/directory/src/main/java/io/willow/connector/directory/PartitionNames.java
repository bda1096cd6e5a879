package io.willow.connector.directory;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.willow.columnar.DataType;
import io.willow.format.HivePartitions;
import io.willow.format.SparkValues;
import io.willow.format.TypeMerger;
import io.willow.plan.file.ScanSplit;
import io.willow.plan.function.TypeCoercion;
import java.math.BigDecimal;
import java.net.URLDecoder;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The names of {@code column=value} directories, and the types that Spark infers from them. */
final class PartitionNames {
  private static final Pattern ESCAPES = Pattern.compile("(?:%\\p{XDigit}{2})++");
  private static final Pattern INTEGER = Pattern.compile("[-+]?\\d{1,38}");
  private static final Pattern SCIENTIFIC_NUMBER = Pattern.compile("[-+]?\\d+\\.?\\d*[eE]\\d\\d?");
  private static final Pattern DATE = Pattern.compile("\\d{4}-\\d\\d-\\d\\d");
  private static final Pattern TIMESTAMP = Pattern.compile(DATE + " \\d\\d:\\d\\d:\\d\\d(\\.\\d)?");

  private static final Pattern TIME_OFFSET =
      Pattern.compile("^(" + TIMESTAMP + ")(Z|[-+]\\d\\d:\\d\\d)$");

  /** One level of a partition's path, unescaped. */
  record Segment(String column, String text) {}

  private PartitionNames() {}

  /** Returns null for the name of a plain directory. */
  static @Nullable Segment parseName(String name) {
    int separator = name.indexOf('=');
    if (separator <= 0) {
      return null;
    }
    String text = unescape(name.substring(separator + 1));
    return new Segment(
        unescape(name.substring(0, separator)),
        text.isEmpty() ? ScanSplit.NULL_PARTITION_VALUE : text);
  }

  static List<Segment> parsePath(String relativePath) {
    return Arrays.stream(relativePath.split("/"))
        .flatMap(name -> Stream.ofNullable(parseName(name)))
        .toList();
  }

  private static String unescape(String text) {
    return ESCAPES
        .matcher(text)
        .replaceAll(match -> Matcher.quoteReplacement(URLDecoder.decode(match.group(), UTF_8)));
  }

  /** Returns the form that a split has, or null if {@code text} is no value of {@code type}. */
  static @Nullable String toSplitValue(DataType type, String text, ZoneId zone) {
    if (text.equals(ScanSplit.NULL_PARTITION_VALUE)) {
      return text;
    }
    Object value = SparkValues.tryParse(type, text, zone);
    return value == null ? null : HivePartitions.formatValue(value);
  }

  /**
   * Among local times, an offset marks a repeated hour. If all names have one, Spark reads text.
   */
  static Stream<String> removeRepeatedHourOffsets(List<String> texts) {
    return texts.stream().anyMatch(TIMESTAMP.asMatchPredicate())
        ? texts.stream().map(text -> TIME_OFFSET.matcher(text).replaceFirst("$1"))
        : texts.stream();
  }

  /** Returns {@link TypeMerger#UNKNOWN} for NULL. */
  static DataType inferType(String text) {
    if (text.equals(ScanSplit.NULL_PARTITION_VALUE)) {
      return TypeMerger.UNKNOWN;
    }
    List<DataType> candidates = List.of(DataType.DOUBLE);
    if (INTEGER.matcher(text).matches()) {
      candidates =
          List.of(
              DataType.INTEGER,
              DataType.BIGINT,
              DataType.decimal(new BigDecimal(text).precision(), 0));
    } else if (SCIENTIFIC_NUMBER.matcher(text).matches() && new BigDecimal(text).scale() <= 0) {
      BigDecimal value = new BigDecimal(text);
      int precision = Math.min(value.precision() - value.scale(), DataType.MAX_DECIMAL_PRECISION);
      candidates = List.of(DataType.decimal(precision, 0), DataType.DOUBLE);
    } else if (DATE.matcher(text).matches()) {
      candidates = List.of(DataType.DATE);
    } else if (TIMESTAMP.matcher(text).matches()) {
      candidates = List.of(DataType.TIMESTAMP);
    }
    return candidates.stream()
        .filter(type -> SparkValues.tryParse(type, text, ZoneOffset.UTC) != null)
        .findFirst()
        .orElse(DataType.VARCHAR);
  }

  /** A DOUBLE cannot hold every long integer, so those two give VARCHAR. */
  static DataType mergeTypes(DataType left, DataType right) {
    if (left.equals(right) || left.equals(TypeMerger.UNKNOWN) || right.equals(TypeMerger.UNKNOWN)) {
      return requireNonNull(TypeMerger.mergeTypes(left, right));
    }
    if (left.isDatetime() && right.isDatetime()) {
      return DataType.TIMESTAMP;
    }
    if (left.equals(DataType.DOUBLE) || right.equals(DataType.DOUBLE)) {
      return left.equals(DataType.INTEGER) || right.equals(DataType.INTEGER)
          ? DataType.DOUBLE
          : DataType.VARCHAR;
    }
    return left.isNumeric() && right.isNumeric()
        ? TypeCoercion.findCommonType(left, right).orElseThrow()
        : DataType.VARCHAR;
  }

  /** Version 0.1 inferred only dates, and integers that are padded to at most two digits. */
  static DataType inferFirstReleaseType(String text) {
    DataType type = inferType(text);
    return type.equals(TypeMerger.UNKNOWN)
            || type.equals(DataType.DATE)
            || (type.isInteger() && text.matches("0\\d?|-?[1-9]\\d*"))
        ? type
        : DataType.VARCHAR;
  }
}
