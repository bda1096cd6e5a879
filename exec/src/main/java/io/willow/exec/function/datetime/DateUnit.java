package io.willow.exec.function.datetime;

import static io.willow.exec.function.runtime.Dates.MICROS_PER_DAY;
import static io.willow.exec.function.runtime.Dates.MICROS_PER_SECOND;

import io.willow.columnar.Values;
import io.willow.columnar.ZoneConverter;
import io.willow.exec.function.runtime.Dates;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.Locale;
import java.util.Optional;

/** A unit of timestamp arithmetic: a fixed number of either microseconds or months. */
enum DateUnit {
  /** The microseconds of a day-time interval. */
  INTERVAL(1, 0),
  MICROSECOND(1, 0),
  MILLISECOND(1000, 0),
  SECOND(MICROS_PER_SECOND, 0),
  MINUTE(60 * MICROS_PER_SECOND, 0),
  HOUR(3600 * MICROS_PER_SECOND, 0),
  DAY(MICROS_PER_DAY, 0),
  WEEK(7 * MICROS_PER_DAY, 0),
  MONTH(0, 1),
  QUARTER(0, 3),
  YEAR(0, 12);

  private final long micros;
  private final int months;

  DateUnit(long micros, int months) {
    this.micros = micros;
    this.months = months;
  }

  /** Parses a unit of {@code timestampadd} or {@code timestampdiff}. */
  static DateUnit parse(String text) {
    return text.equalsIgnoreCase("DAYOFYEAR")
        ? DAY
        : findByName(text).orElseThrow(() -> new IllegalArgumentException("Unknown time unit"));
  }

  /** Also accepts the abbreviations of {@code date_trunc} and {@code trunc}. */
  static Optional<DateUnit> findByName(String text) {
    String name = text.toUpperCase(Locale.ROOT);
    return switch (name) {
      case "YYYY", "YY" -> Optional.of(YEAR);
      case "MM", "MON" -> Optional.of(MONTH);
      case "DD" -> Optional.of(DAY);
      default -> Arrays.stream(values()).filter(unit -> unit.name().equals(name)).findAny();
    };
  }

  /** Returns the length of the unit that has exactly {@code name}, or 0 if it has no fixed one. */
  static long findFixedMicros(String name) {
    for (DateUnit unit : values()) {
      if (unit.name().equalsIgnoreCase(name)) {
        return unit.micros;
      }
    }
    return 0;
  }

  /** Months, days, and the whole days of an interval keep the local time in {@code zone}. */
  long add(long timestamp, long count, ZoneConverter zone) {
    if (months != 0) {
      LocalDateTime time = Values.toLocalDateTime(zone.toLocal(timestamp));
      return zone.toUtc(
          Values.toEpochMicros(time.plusMonths(Math.multiplyExact(count, months))), timestamp);
    }
    long duration = Math.multiplyExact(count, micros);
    long remainder =
        this == INTERVAL || micros >= MICROS_PER_DAY ? duration % MICROS_PER_DAY : duration;
    return Math.addExact(
        zone.toUtc(Math.addExact(zone.toLocal(timestamp), duration - remainder), timestamp),
        remainder);
  }

  long countBetween(long start, long end) {
    if (months == 0) {
      return Math.subtractExact(end, start) / micros;
    }
    return ChronoUnit.MONTHS.between(Values.toLocalDateTime(start), Values.toLocalDateTime(end))
        / months;
  }

  long truncate(long timestamp, ZoneConverter zone) {
    long local = zone.toLocal(timestamp);
    if (months == 0 && this != WEEK) {
      return zone.toUtc(Math.subtractExact(local, Math.floorMod(local, micros)), timestamp);
    }
    return zone.toUtc(Math.multiplyExact(truncateDate(Dates.toEpochDay(local)), MICROS_PER_DAY));
  }

  long truncateDate(int epochDay) {
    if (months == 0) {
      return this == WEEK ? (long) epochDay - Dates.getWeekday(epochDay) : epochDay;
    }
    int firstMonth = (Dates.getMonth(epochDay) - 1) / months * months + 1;
    return LocalDate.of(Dates.getYear(epochDay), firstMonth, 1).toEpochDay();
  }
}
