package io.willow.plan;

import io.willow.columnar.DataType;
import io.willow.columnar.Field;
import io.willow.columnar.TypeKind;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The units of an interval, from the largest. An interval is a struct of months and microseconds,
 * whose field names record its smallest unit. Only the planner knows that.
 */
public enum IntervalUnit {
  YEAR(12, 0),
  QUARTER(3, 0),
  MONTH(1, 0),
  WEEK(0, 604_800_000_000L),
  DAY(0, 86_400_000_000L),
  HOUR(0, 3_600_000_000L),
  MINUTE(0, 60_000_000),
  SECOND(0, 1_000_000),
  MILLISECOND(0, 1_000),
  MICROSECOND(0, 1);

  public final long months;
  public final long microseconds;

  IntervalUnit(long months, long microseconds) {
    this.months = months;
    this.microseconds = microseconds;
  }

  public static Optional<IntervalUnit> findByName(String word) {
    return Arrays.stream(values())
        .filter(
            unit -> word.equalsIgnoreCase(unit.name()) || word.equalsIgnoreCase(unit.name() + "S"))
        .findAny();
  }

  /** Returns the smallest unit of an interval type. */
  public static Optional<IntervalUnit> findByType(DataType type) {
    return type.kind() == TypeKind.STRUCT
        ? Stream.of(YEAR, MONTH, DAY, HOUR, MINUTE, SECOND)
            .filter(unit -> unit.getType().equals(type))
            .findAny()
        : Optional.empty();
  }

  /** Returns the type of an interval whose smallest unit is this one. */
  public DataType getType() {
    IntervalUnit field =
        switch (this) {
          case QUARTER -> MONTH;
          case WEEK -> DAY;
          case MILLISECOND, MICROSECOND -> SECOND;
          default -> this;
        };
    return DataType.struct(
        List.of(
            new Field("$interval_months", DataType.BIGINT),
            new Field("$interval_to_" + field, DataType.BIGINT)));
  }

  public IntervalUnit selectSmaller(IntervalUnit other) {
    return compareTo(other) > 0 ? this : other;
  }
}
