package io.willow.exec.function;

import static io.willow.exec.function.Dates.MICROS_PER_DAY;
import static io.willow.exec.function.Dates.MICROS_PER_SECOND;

import io.willow.columnar.DataType;
import io.willow.columnar.NestedEncoding;
import io.willow.columnar.Values;
import io.willow.memory.NativeMemory;
import java.time.DateTimeException;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.time.temporal.IsoFields;
import java.time.temporal.TemporalAdjusters;
import java.util.Locale;
import java.util.function.Function;
import java.util.function.ToLongBiFunction;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Functions of dates and timestamps. */
final class DateFunctions {
  private static final int MAX_SEQUENCE_LENGTH = 800_000;

  private DateFunctions() {}

  static @Nullable RowFunction create(BoundCall bound) {
    return switch (bound.function()) {
      case TIMESTAMP_DIFF ->
          withParsed(
              0,
              DateUnit::parse,
              (call, unit) -> unit.countBetween(call.getLong(1), call.getLong(2)));
      case DATE_TRUNC ->
          withParsed(0, DateUnit::parse, (call, unit) -> unit.truncate(call.getLong(1)));
      case TRUNC ->
          withParsed(1, DateUnit::parse, (call, unit) -> unit.truncateDate(call.getInt(0)));
      case DATE_ADD -> call -> call.setInteger(call.getLong(0) + call.getLong(1));
      case DATE_SUB, DATE_DIFF -> call -> call.setInteger(call.getLong(0) - call.getLong(1));
      case ADD_MONTHS ->
          call -> call.setInteger(getDate(call).plusMonths(call.getInt(1)).toEpochDay());
      case WEEK_OF_YEAR -> mapDate(date -> date.get(IsoFields.WEEK_OF_WEEK_BASED_YEAR));
      case YEAR_OF_WEEK -> mapDate(date -> date.get(IsoFields.WEEK_BASED_YEAR));
      case DAY_OF_YEAR -> mapDate(LocalDate::getDayOfYear);
      case LAST_DAY -> mapDate(date -> date.withDayOfMonth(date.lengthOfMonth()).toEpochDay());
      case NEXT_DAY ->
          withParsed(
              1,
              DateFunctions::parseDayOfWeek,
              (call, day) -> getDate(call).with(TemporalAdjusters.next(day)).toEpochDay());
      case MONTHS_BETWEEN -> DateFunctions::countMonthsBetween;
      case MAKE_DATE -> call -> call.setInteger(makeDate(call).toEpochDay());
      case TIMESTAMP_SEQUENCE -> DateFunctions::generateSequence;
      case MAKE_TIMESTAMP -> DateFunctions::makeTimestamp;
      case UNIX_DATE, UNIX_MICROS, TIMESTAMP_MICROS, DATE_FROM_UNIX_DATE ->
          call -> call.setToArgument(0);
      case UNIX_MILLIS -> call -> call.setInteger(Math.floorDiv(call.getLong(0), 1000));
      case TIMESTAMP_MILLIS -> call -> call.setInteger(Math.multiplyExact(call.getLong(0), 1000));
      case FROM_UTC_TIMESTAMP ->
          withParsed(1, TimeZones::parse, (call, zone) -> TimeZones.fromUtc(call.getLong(0), zone));
      case TO_UTC_TIMESTAMP ->
          withParsed(1, TimeZones::parse, (call, zone) -> TimeZones.toUtc(call.getLong(0), zone));
      case DATE_FORMAT -> createFormatter(1);
      case FROM_UNIXTIME -> createFormatter(MICROS_PER_SECOND);
      case TO_DATE -> createParser(MICROS_PER_DAY, false);
      case UNIX_TIMESTAMP -> createParser(MICROS_PER_SECOND, false);
      case TO_TIMESTAMP -> createParser(1, false);
      case TRY_TO_TIMESTAMP -> createParser(1, true);
      default -> null;
    };
  }

  /** Returns a function with an integer result and a string argument to parse. */
  static <T> RowFunction withParsed(
      int index, Function<String, T> parser, ToLongBiFunction<Invocation, T> body) {
    ParsedArgument<T> argument = new ParsedArgument<>(index, parser);
    return call -> call.setInteger(body.applyAsLong(call, argument.get(call)));
  }

  private static RowFunction mapDate(ToLongFunction<LocalDate> operator) {
    return call -> call.setInteger(operator.applyAsLong(getDate(call)));
  }

  private static LocalDate getDate(Invocation call) {
    return LocalDate.ofEpochDay(call.getInt(0));
  }

  private static RowFunction createFormatter(long microsPerUnit) {
    ParsedArgument<DatePattern> pattern =
        new ParsedArgument<>(1, "yyyy-MM-dd HH:mm:ss", DatePattern::forFormatting);
    return call ->
        pattern
            .get(call)
            .setFormattedResult(Math.multiplyExact(call.getLong(0), microsPerUnit), call);
  }

  private static RowFunction createParser(long microsPerUnit, boolean nullOnError) {
    ParsedArgument<DatePattern> pattern = new ParsedArgument<>(1, DatePattern::forParsing);
    return call -> {
      try {
        call.setInteger(Math.floorDiv(pattern.get(call).parseArgument(call), microsPerUnit));
      } catch (DateTimeException e) {
        if (!nullOnError) {
          throw e;
        }
        call.setNull();
      }
    };
  }

  private static DayOfWeek parseDayOfWeek(String text) {
    String name = text.toUpperCase(Locale.ROOT);
    for (DayOfWeek day : DayOfWeek.values()) {
      if (name.length() >= 2 && day.name().startsWith(name)) {
        return day;
      }
    }
    throw new IllegalArgumentException("Unknown day of the week");
  }

  private static void countMonthsBetween(Invocation call) {
    LocalDate end = LocalDate.ofEpochDay(Dates.toEpochDay(call.getLong(0)));
    LocalDate start = LocalDate.ofEpochDay(Dates.toEpochDay(call.getLong(1)));
    double months =
        12.0 * (end.getYear() - start.getYear()) + end.getMonthValue() - start.getMonthValue();
    int days = end.getDayOfMonth() - start.getDayOfMonth();
    boolean bothAtMonthEnd =
        end.getDayOfMonth() == end.lengthOfMonth()
            && start.getDayOfMonth() == start.lengthOfMonth();
    if (days != 0 && !bothAtMonthEnd) {
      int seconds =
          days * 86_400
              + Dates.getSecondOfDay(call.getLong(0))
              - Dates.getSecondOfDay(call.getLong(1));
      months += seconds / (31 * 86_400.0);
    }
    call.setDouble(call.getBoolean(2, true) ? (double) Math.round(months * 1e8) / 1e8 : months);
  }

  private static LocalDate makeDate(Invocation call) {
    return LocalDate.of(call.getInt(0), call.getInt(1), call.getInt(2));
  }

  private static void makeTimestamp(Invocation call) {
    double seconds = call.getDouble(5);
    if (!(seconds >= 0 && seconds <= 60)) {
      throw new IllegalArgumentException("The seconds must be 0 to 60");
    }
    long minuteStart = Values.toEpochMicros(makeDate(call).atTime(call.getInt(3), call.getInt(4)));
    call.setInteger(Math.addExact(minuteStart, Math.round(seconds * 1e6)));
  }

  /** Each element is computed from the start, so that the 31st stays the last day of each month. */
  private static void generateSequence(Invocation call) {
    long start = call.getLong(0);
    long stop = call.getLong(1);
    long months = call.getLong(2);
    long microseconds = call.getLong(3);
    int direction = Long.signum(months != 0 ? months : microseconds);
    if (direction == 0 || Long.compare(start, stop) == direction) {
      throw new IllegalArgumentException("The step does not lead from the start to the stop");
    }
    long slot = call.getBuffer().getSlot();
    for (long index = 1, value = start; Long.compare(value, stop) != direction; index++) {
      if (index > MAX_SEQUENCE_LENGTH) {
        throw new IllegalArgumentException(
            "The result exceeds " + MAX_SEQUENCE_LENGTH + " elements");
      }
      NativeMemory.putLong(slot, value);
      NestedEncoding.writeElement(DataType.TIMESTAMP, slot, call.getWriter());
      value =
          Math.addExact(
              DateUnit.MONTH.add(start, Math.multiplyExact(index, months)),
              Math.multiplyExact(index, microseconds));
    }
    call.setWritten();
  }
}
