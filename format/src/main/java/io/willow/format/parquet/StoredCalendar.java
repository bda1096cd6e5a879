package io.willow.format.parquet;

import io.willow.columnar.DataType;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.plan.ReadSettings;
import io.willow.plan.ReadSettings.RebaseMode;
import java.time.DateTimeException;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.util.Calendar;
import java.util.GregorianCalendar;
import java.util.Locale;
import java.util.TimeZone;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The calendar in which a Parquet file stores a column of dates or instants.
 *
 * @param mode null unless the file's metadata states it
 * @param timeZone the writer's session time zone, if the file's metadata states it
 */
public record StoredCalendar(@Nullable RebaseMode mode, @Nullable String timeZone) {
  /** The day 1582-10-15, from which the legacy calendar is Gregorian. */
  static final long FIRST_COMMON_DAY = -141_427;

  /** The instant 1900-01-01 00:00 UTC, from which the legacy zone offsets equal the modern ones. */
  static final long FIRST_COMMON_MICROS = -2_208_988_800_000_000L;

  static final StoredCalendar PROLEPTIC = new StoredCalendar(RebaseMode.CORRECTED, null);

  private static final long MILLIS_PER_DAY = 86_400_000;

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
    long firstCommonValue = isDate ? FIRST_COMMON_DAY : FIRST_COMMON_MICROS;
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
    TimeZone zone =
        isDate
            ? TimeZone.getTimeZone(ZoneOffset.UTC)
            : getLegacyZone(timeZone != null ? timeZone : settings.timeZone());
    Calendar calendar = new GregorianCalendar(zone, Locale.ROOT);
    return isDate
        ? day ->
            day >= firstCommonValue
                ? day
                : getLocalTime(calendar, day * MILLIS_PER_DAY).toLocalDate().toEpochDay()
        : micros -> micros >= firstCommonValue ? micros : rebaseMicros(calendar, micros);
  }

  private static TimeZone getLegacyZone(String name) {
    try {
      return TimeZone.getTimeZone(ZoneId.of(name, ZoneId.SHORT_IDS));
    } catch (DateTimeException e) {
      throw new WillowException(
          ErrorCode.CORRUPT_FILE, "The Parquet metadata has the unknown time zone " + name);
    }
  }

  /** Keeps the local date and time, as Spark does. */
  private static long rebaseMicros(Calendar calendar, long micros) {
    ZonedDateTime time =
        getLocalTime(calendar, Math.floorDiv(micros, 1000))
            .atZone(calendar.getTimeZone().toZoneId());
    return 1_000_000 * time.toEpochSecond() + Math.floorMod(micros, 1_000_000);
  }

  /** A Julian leap day that the Gregorian calendar lacks becomes March 1. */
  private static LocalDateTime getLocalTime(Calendar calendar, long epochMillis) {
    calendar.setTimeInMillis(epochMillis);
    int year = calendar.get(Calendar.YEAR);
    return LocalDateTime.of(
            calendar.get(Calendar.ERA) == GregorianCalendar.BC ? 1 - year : year,
            calendar.get(Calendar.MONTH) + 1,
            1,
            calendar.get(Calendar.HOUR_OF_DAY),
            calendar.get(Calendar.MINUTE),
            calendar.get(Calendar.SECOND))
        .plusDays(calendar.get(Calendar.DAY_OF_MONTH) - 1L);
  }
}
