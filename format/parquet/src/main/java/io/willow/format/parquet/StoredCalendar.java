package io.willow.format.parquet;

import io.willow.columnar.DataType;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.LegacyCalendar;
import io.willow.columnar.WillowException;
import io.willow.columnar.ZoneConverter;
import io.willow.plan.file.ReadSettings;
import io.willow.plan.file.ReadSettings.RebaseMode;
import java.time.DateTimeException;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The calendar in which a Parquet file stores a column of dates or instants.
 *
 * @param mode null unless the file's metadata states it
 * @param timeZone the writer's session time zone, if the file's metadata states it
 */
public record StoredCalendar(@Nullable RebaseMode mode, @Nullable String timeZone) {
  static final StoredCalendar PROLEPTIC = new StoredCalendar(RebaseMode.CORRECTED, null);

  /**
   * Returns the conversion of stored days or microseconds to the proleptic Gregorian calendar, or
   * null if there is nothing to convert. The conversion is not thread-safe.
   */
  public @Nullable LongUnaryOperator createRebase(ColumnNode.Leaf leaf, ReadSettings settings) {
    boolean isInt96 = leaf.representation() == ColumnNode.Representation.INT96;
    RebaseMode effectiveMode =
        mode != null ? mode : isInt96 ? settings.int96Mode() : settings.datetimeMode();
    boolean isDate = leaf.type().equals(DataType.DATE);
    if (effectiveMode == RebaseMode.CORRECTED
        || !(isDate || leaf.type().equals(DataType.TIMESTAMP))) {
      return null;
    }
    long firstCommonValue =
        isDate ? LegacyCalendar.FIRST_COMMON_DAY : LegacyCalendar.FIRST_COMMON_MICROS;
    if (effectiveMode == RebaseMode.EXCEPTION) {
      return value -> {
        if (value < firstCommonValue) {
          throw new WillowException(
              ErrorCode.INVALID_ARGUMENT,
              "Column %s has a value before %s, whose calendar is ambiguous; set spark.sql.parquet.%sRebaseModeInRead to LEGACY or CORRECTED"
                  .formatted(
                      leaf.name(),
                      isDate ? "1582-10-15" : "1900-01-01",
                      isInt96 ? "int96" : "datetime"));
        }
        return value;
      };
    }
    return isDate
        ? new LegacyCalendar(ZoneOffset.UTC)::toProlepticDay
        : new LegacyCalendar(parseZone(timeZone != null ? timeZone : settings.timeZone()))
            ::toProlepticMicros;
  }

  private static ZoneId parseZone(String name) {
    try {
      return ZoneConverter.parseZone(name);
    } catch (DateTimeException e) {
      throw new WillowException(
          ErrorCode.CORRUPT_FILE, "The Parquet metadata has the unknown time zone " + name);
    }
  }
}
