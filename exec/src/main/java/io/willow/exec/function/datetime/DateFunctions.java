package io.willow.exec.function.datetime;

import static io.willow.exec.function.runtime.Dates.MICROS_PER_DAY;
import static io.willow.exec.function.runtime.Dates.MICROS_PER_SECOND;

import io.willow.columnar.DataType;
import io.willow.columnar.Decimals;
import io.willow.columnar.NestedEncoding;
import io.willow.columnar.Values;
import io.willow.columnar.ZoneConverter;
import io.willow.exec.function.runtime.BoundCall;
import io.willow.exec.function.runtime.Dates;
import io.willow.exec.function.runtime.Invocation;
import io.willow.exec.function.runtime.Numbers;
import io.willow.exec.function.runtime.ParsedArgument;
import io.willow.exec.function.runtime.RowFunction;
import io.willow.memory.NativeMemory;
import io.willow.plan.expression.EvaluationMode;
import io.willow.plan.function.ScalarFunction;
import java.time.DateTimeException;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.time.temporal.IsoFields;
import java.time.temporal.TemporalAdjusters;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.ToLongBiFunction;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Functions of dates and timestamps. */
public final class DateFunctions {
  private static final int MAX_SEQUENCE_LENGTH = 800_000;

  private DateFunctions() {}

  public static @Nullable RowFunction create(BoundCall bound) {
    ZoneConverter zone = bound.createZone();
    return switch (bound.function()) {
      case HOUR ->
          call -> call.setInteger(Dates.getSecondOfDay(zone.toLocal(call.getLong(0))) / 3600);
      case MINUTE ->
          call -> call.setInteger(Dates.getSecondOfDay(zone.toLocal(call.getLong(0))) / 60 % 60);
      case SECOND ->
          call -> call.setInteger(Dates.getSecondOfDay(zone.toLocal(call.getLong(0))) % 60);
      case TIMESTAMP_DIFF ->
          withParsed(
              0,
              DateUnit::parse,
              (call, unit) ->
                  unit.countBetween(zone.toLocal(call.getLong(1)), zone.toLocal(call.getLong(2))));
      case DATE_TRUNC ->
          createTruncation(
              0, DateUnit.MICROSECOND, (call, unit) -> unit.truncate(call.getLong(1), zone));
      case TRUNC ->
          createTruncation(1, DateUnit.WEEK, (call, unit) -> unit.truncateDate(call.getInt(0)));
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
                  (call, day) -> getDate(call).with(TemporalAdjusters.next(day)).toEpochDay())
              .applyErrorMode(bound);
      case MONTHS_BETWEEN -> call -> countMonthsBetween(call, zone);
      case MAKE_DATE ->
          ((RowFunction) call -> call.setInteger(makeDate(call).toEpochDay()))
              .applyErrorMode(bound);
      case TIMESTAMP_SEQUENCE -> call -> generateSequence(call, zone);
      case MAKE_TIMESTAMP -> {
        ParsedArgument<ZoneConverter> argument =
            new ParsedArgument<>(6, EvaluationMode.UTC, ZoneConverter::new);
        yield ((RowFunction) call -> makeTimestamp(call, argument.get(call))).applyErrorMode(bound);
      }
      case TIMESTAMP_SECONDS -> DateFunctions::convertSeconds;
      case UNIX_MILLIS -> call -> call.setInteger(Math.floorDiv(call.getLong(0), 1000));
      case TIMESTAMP_MILLIS -> call -> call.setInteger(Math.multiplyExact(call.getLong(0), 1000));
      case FROM_UTC_TIMESTAMP ->
          withParsed(1, ZoneConverter::new, (call, stated) -> stated.toLocal(call.getLong(0)));
      case TO_UTC_TIMESTAMP ->
          withParsed(1, ZoneConverter::new, (call, stated) -> stated.toUtc(call.getLong(0)));
      case DATE_FORMAT -> createFormatter(bound, 1);
      case FROM_UNIXTIME -> createFormatter(bound, MICROS_PER_SECOND);
      case TO_DATE, TO_TIMESTAMP, TO_TIMESTAMP_NTZ -> createParser(bound);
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

  /** A unit that is unknown, or smaller than {@code smallestUnit}, gives NULL. */
  private static RowFunction createTruncation(
      int unitIndex, DateUnit smallestUnit, ToLongBiFunction<Invocation, DateUnit> body) {
    ParsedArgument<Optional<DateUnit>> argument =
        new ParsedArgument<>(
            unitIndex,
            name -> DateUnit.findByName(name).filter(unit -> unit.compareTo(smallestUnit) >= 0));
    return call -> {
      if (argument.get(call).orElse(null) instanceof DateUnit unit) {
        call.setInteger(body.applyAsLong(call, unit));
      } else {
        call.setNull();
      }
    };
  }

  private static RowFunction createFormatter(BoundCall bound, long microsPerUnit) {
    ParsedArgument<DatePattern> pattern =
        new ParsedArgument<>(
            1,
            "yyyy-MM-dd HH:mm:ss",
            text -> DatePattern.forFormatting(text, DataType.TIMESTAMP, bound));
    return call ->
        pattern
            .get(call)
            .setFormattedResult(Math.multiplyExact(call.getLong(0), microsPerUnit), call);
  }

  /** An invalid pattern is an error in every mode. */
  private static RowFunction createParser(BoundCall bound) {
    boolean isDate = bound.function() == ScalarFunction.TO_DATE;
    ZoneConverter zone = bound.createZone();
    ParsedArgument<DatePattern> pattern =
        new ParsedArgument<>(
            1,
            text ->
                DatePattern.forParsing(
                    text, isDate ? DataType.TIMESTAMP : bound.resultType(), bound));
    return call -> {
      try {
        long micros = pattern.get(call).parseArgument(call);
        call.setInteger(isDate ? Dates.toEpochDay(zone.toLocal(micros)) : micros);
      } catch (DateTimeException e) {
        if (bound.errorMode() == EvaluationMode.ErrorMode.ANSI) {
          throw e;
        }
        call.setNull();
      }
    };
  }

  private static DayOfWeek parseDayOfWeek(String text) {
    String name = text.toUpperCase(Locale.ROOT);
    for (DayOfWeek day : DayOfWeek.values()) {
      if (name.equals(day.name())
          || ((name.length() == 2 || name.length() == 3) && day.name().startsWith(name))) {
        return day;
      }
    }
    throw new IllegalArgumentException("Unknown day of the week");
  }

  private static void countMonthsBetween(Invocation call, ZoneConverter zone) {
    LocalDate end = LocalDate.ofEpochDay(Dates.toEpochDay(zone.toLocal(call.getLong(0))));
    LocalDate start = LocalDate.ofEpochDay(Dates.toEpochDay(zone.toLocal(call.getLong(1))));
    double months =
        12.0 * (end.getYear() - start.getYear()) + end.getMonthValue() - start.getMonthValue();
    int days = end.getDayOfMonth() - start.getDayOfMonth();
    boolean bothAtMonthEnd =
        end.getDayOfMonth() == end.lengthOfMonth()
            && start.getDayOfMonth() == start.lengthOfMonth();
    if (days != 0 && !bothAtMonthEnd) {
      long seconds =
          days * 86_400L
              + countSecondsOfDay(call.getLong(0), end, zone)
              - countSecondsOfDay(call.getLong(1), start, zone);
      months += (double) seconds / (31 * 86_400.0);
    }
    call.setDouble(call.getBoolean(2, true) ? (double) Math.round(months * 1e8) / 1e8 : months);
  }

  private static long countSecondsOfDay(long micros, LocalDate date, ZoneConverter zone) {
    return (micros - zone.toUtc(date.toEpochDay() * MICROS_PER_DAY)) / MICROS_PER_SECOND;
  }

  private static void convertSeconds(Invocation call) {
    DataType type = call.getType(0);
    if (type.isInteger()) {
      call.setInteger(Math.multiplyExact(call.getLong(0), MICROS_PER_SECOND));
    } else if (type.isDecimal()) {
      call.setInteger(Decimals.read(type, call.getAddress(0)).movePointRight(6).longValueExact());
    } else if (Double.isFinite(Numbers.readFloatingPoint(type, call.getAddress(0)))) {
      call.setInteger((long) (Numbers.readFloatingPoint(type, call.getAddress(0)) * 1e6));
    } else {
      call.setNull();
    }
  }

  private static LocalDate makeDate(Invocation call) {
    return LocalDate.of(call.getInt(0), call.getInt(1), call.getInt(2));
  }

  private static void makeTimestamp(Invocation call, ZoneConverter zone) {
    double seconds = call.getDouble(5);
    if (!(seconds >= 0 && seconds <= 60)) {
      throw new IllegalArgumentException("The seconds must be 0 to 60");
    }
    long minuteStart = Values.toEpochMicros(makeDate(call).atTime(call.getInt(3), call.getInt(4)));
    call.setInteger(zone.toUtc(Math.addExact(minuteStart, Math.round(seconds * 1e6))));
  }

  /** Each element is computed from the start, so that the 31st stays the last day of each month. */
  private static void generateSequence(Invocation call, ZoneConverter zone) {
    long start = call.getLong(0);
    long stop = call.getLong(1);
    long months = call.getLong(2);
    long days = call.getLong(3);
    long microseconds = call.getLong(4);
    int direction =
        (int)
            Math.signum(
                (28.0 * (double) months + (double) days) * 86_400e6 + (double) microseconds);
    if (start != stop && Long.compare(stop, start) != direction) {
      throw new IllegalArgumentException("The step does not lead from the start to the stop");
    }
    long slot = call.getBuffer().getSlot();
    for (long index = 1, value = start;
        direction == 0 ? index == 1 : Long.compare(value, stop) != direction;
        index++) {
      if (index > MAX_SEQUENCE_LENGTH) {
        throw new IllegalArgumentException(
            "The result exceeds " + MAX_SEQUENCE_LENGTH + " elements");
      }
      NativeMemory.putLong(slot, value);
      NestedEncoding.writeElement(DataType.TIMESTAMP, slot, call.getWriter());
      long monthsLater = DateUnit.MONTH.add(start, Math.multiplyExact(index, months), zone);
      value =
          Math.addExact(
              DateUnit.DAY.add(monthsLater, Math.multiplyExact(index, days), zone),
              Math.multiplyExact(index, microseconds));
    }
    call.setWritten();
  }
}
