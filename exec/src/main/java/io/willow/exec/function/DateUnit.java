package io.willow.exec.function;

import static io.willow.exec.function.Dates.MICROS_PER_DAY;
import static io.willow.exec.function.Dates.MICROS_PER_SECOND;

import io.willow.columnar.Values;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import java.util.Locale;

/** A unit of timestamp arithmetic: a fixed number of either microseconds or months. */
enum DateUnit {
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

  static DateUnit parse(String text) {
    String name = text.toUpperCase(Locale.ROOT);
    for (DateUnit unit : values()) {
      if (unit.name().equals(name)) {
        return unit;
      }
    }
    return switch (name) {
      case "YYYY", "YY" -> YEAR;
      case "MM", "MON" -> MONTH;
      case "DD", "DAYOFYEAR" -> DAY;
      default -> throw new IllegalArgumentException("Unknown time unit");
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

  long add(long timestamp, long count) {
    if (months == 0) {
      return Math.addExact(timestamp, Math.multiplyExact(count, micros));
    }
    return Values.toEpochMicros(
        Values.toLocalDateTime(timestamp).plusMonths(Math.multiplyExact(count, months)));
  }

  long countBetween(long start, long end) {
    if (months == 0) {
      return Math.subtractExact(end, start) / micros;
    }
    return ChronoUnit.MONTHS.between(Values.toLocalDateTime(start), Values.toLocalDateTime(end))
        / months;
  }

  long truncate(long timestamp) {
    if (months == 0 && this != WEEK) {
      return Math.subtractExact(timestamp, Math.floorMod(timestamp, micros));
    }
    return Math.multiplyExact(truncateDate(Dates.toEpochDay(timestamp)), MICROS_PER_DAY);
  }

  long truncateDate(int epochDay) {
    if (months == 0) {
      return this == WEEK ? (long) epochDay - Dates.getWeekday(epochDay) : epochDay;
    }
    int firstMonth = (Dates.getMonth(epochDay) - 1) / months * months + 1;
    return LocalDate.of(Dates.getYear(epochDay), firstMonth, 1).toEpochDay();
  }
}
