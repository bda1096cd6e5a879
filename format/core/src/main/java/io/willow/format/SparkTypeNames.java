package io.willow.format;

import static java.util.Objects.requireNonNullElse;

import io.willow.columnar.DataType;
import io.willow.columnar.IntervalField;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The names by which Spark records the types that a file format stores as plain integers. */
public final class SparkTypeNames {
  /** The key of such a name among the attributes of an ORC or Avro type. */
  public static final String ATTRIBUTE = "spark.sql.catalyst.type";

  private static final Pattern INTERVAL =
      Pattern.compile(
          "INTERVAL (YEAR|MONTH|DAY|HOUR|MINUTE|SECOND)(?: TO (MONTH|HOUR|MINUTE|SECOND))?");

  private SparkTypeNames() {}

  public static @Nullable DataType findIntervalType(String name) {
    Matcher matcher = INTERVAL.matcher(name.toUpperCase(Locale.ROOT));
    return matcher.matches()
        ? DataType.interval(
            IntervalField.valueOf(matcher.group(1)),
            IntervalField.valueOf(requireNonNullElse(matcher.group(2), matcher.group(1))))
        : null;
  }

  /** Returns the type of values that are stored as {@code storedType} and have {@code name}. */
  public static DataType applyName(@Nullable String name, DataType storedType) {
    if (name == null || !storedType.isInteger()) {
      return storedType;
    }
    DataType named = name.equals("timestamp_ntz") ? DataType.TIMESTAMP_NTZ : findIntervalType(name);
    return named != null && named.physicalType() == storedType.physicalType() ? named : storedType;
  }

  public static String formatName(DataType type) {
    return type.toString().toLowerCase(Locale.ROOT);
  }
}
