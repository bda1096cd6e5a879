package io.willow.sql.binder;

import static io.willow.sql.logical.Expressions.createCall;
import static io.willow.sql.logical.Expressions.createCast;
import static io.willow.sql.logical.Expressions.createInteger;
import static io.willow.sql.logical.Expressions.createLong;
import static io.willow.sql.logical.Expressions.createString;

import io.willow.columnar.DataType;
import io.willow.columnar.IntervalField;
import io.willow.plan.expression.Expression;
import io.willow.plan.expression.Expression.Literal;
import io.willow.plan.function.ScalarFunction;
import io.willow.sql.logical.Dialect;
import io.willow.sql.logical.Expressions;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * Binds the functions of dates and timestamps whose types depend on their arguments or the session.
 */
final class DatetimeCalls {
  private static final String DEFAULT_PATTERN = "yyyy-MM-dd HH:mm:ss";

  private DatetimeCalls() {}

  /** Returns null if {@code name} is another function. */
  static @Nullable Expression findCall(String name, List<Expression> arguments) {
    return switch (name) {
      case "now", "current_timestamp", "localtimestamp", "current_date", "curdate" -> {
        Errors.checkArgumentCount(name, arguments, 0, 0);
        yield createCurrentValue(name);
      }
      case "extract", "date_part", "datepart" -> createExtract(arguments);
      case "dateadd", "date_add", "timestampadd" ->
          createCall(
              arguments.size() == 3 ? ScalarFunction.TIMESTAMP_ADD : ScalarFunction.DATE_ADD,
              arguments);
      case "datediff", "date_diff", "timestampdiff", "timediff" ->
          createCall(
              arguments.size() == 3 ? ScalarFunction.TIMESTAMP_DIFF : ScalarFunction.DATE_DIFF,
              arguments);
      case "make_interval", "make_dt_interval", "make_ym_interval" ->
          Intervals.createFromFields(name, arguments);
      case "sequence" -> DateArithmetic.createSequence(arguments);
      case "to_date", "try_to_date" -> createConversion(name, arguments, DataType.DATE);
      case "to_timestamp", "try_to_timestamp", "to_timestamp_ltz", "to_timestamp_ntz" ->
          createConversion(name, arguments, getTimestampType(name));
      case "make_timestamp",
          "make_timestamp_ltz",
          "make_timestamp_ntz",
          "try_make_timestamp",
          "try_make_timestamp_ltz",
          "try_make_timestamp_ntz" ->
          createTimestamp(name, arguments);
      case "unix_timestamp", "to_unix_timestamp" -> createUnixTimestamp(name, arguments);
      case "unix_seconds" -> {
        Errors.checkArgumentCount(name, arguments, 1, 1);
        yield createCast(
            FunctionCalls.createImplicitCast(arguments.getFirst(), DataType.TIMESTAMP),
            DataType.BIGINT);
      }
      case "convert_timezone" -> createZoneConversion(arguments);
      default -> null;
    };
  }

  private static Expression createCurrentValue(String name) {
    Dialect dialect = Dialect.getCurrent();
    return switch (name) {
      case "current_date", "curdate" ->
          new Literal(dialect.getLocalStartTime().toLocalDate(), DataType.DATE);
      case "localtimestamp" -> new Literal(dialect.getLocalStartTime(), DataType.TIMESTAMP_NTZ);
      default ->
          new Literal(
              LocalDateTime.ofInstant(dialect.startTime(), ZoneOffset.UTC), DataType.TIMESTAMP);
    };
  }

  /** Returns the value of a constant such as {@code 'today'} in a cast to {@code type}, or null. */
  static @Nullable Expression findSpecialValue(Expression value, DataType type) {
    if (!type.isDatetime() || !(value instanceof Literal(String text, _))) {
      return null;
    }
    LocalDate today = Dialect.getCurrent().getLocalStartTime().toLocalDate();
    Expression special =
        switch (text.strip().toLowerCase(Locale.ROOT)) {
          case "epoch" ->
              new Literal(
                  type.isTimestamp() ? LocalDate.EPOCH.atStartOfDay() : LocalDate.EPOCH, type);
          case "now" -> createCurrentValue("now");
          case "today" -> new Literal(today, DataType.DATE);
          case "yesterday" -> new Literal(today.minusDays(1), DataType.DATE);
          case "tomorrow" -> new Literal(today.plusDays(1), DataType.DATE);
          default -> null;
        };
    return special == null ? null : createCast(special, type);
  }

  private static DataType getTimestampType(String function) {
    return function.endsWith("_ntz")
        ? DataType.TIMESTAMP_NTZ
        : function.endsWith("_ltz") ? DataType.TIMESTAMP : Dialect.getCurrent().timestampType();
  }

  /** The pattern applies only to a value that has to be parsed. */
  private static Expression createConversion(
      String name, List<Expression> arguments, DataType type) {
    Errors.checkArgumentCount(name, arguments, 1, 2);
    Expression value = arguments.getFirst();
    boolean isTry = name.startsWith("try_");
    if (arguments.size() == 2 && value.type().isDatetime()) {
      // With a pattern, Spark keeps the microseconds of an instant or a local time unconverted.
      Expression time = value.type().isTimestamp() ? value : createCast(value, DataType.TIMESTAMP);
      return createCast(
          Expressions.reinterpret(time, type.isTimestamp() ? type : DataType.TIMESTAMP), type);
    }
    if (arguments.size() == 1) {
      Expression source =
          value.type().isNumeric() && !type.equals(DataType.TIMESTAMP)
              ? createCast(value, DataType.VARCHAR)
              : value;
      return FunctionCalls.createExplicitCast(source, type, isTry);
    }
    Expression parsed = createCall(ScalarFunction.valueOf("TO_" + type.kind()), arguments);
    return isTry ? Expressions.returnNullOnError(parsed) : parsed;
  }

  /** Rounds toward zero. A local time counts as UTC. */
  private static Expression createUnixTimestamp(String name, List<Expression> arguments) {
    Errors.checkArgumentCount(name, arguments, 0, 2);
    Expression value = arguments.isEmpty() ? createCurrentValue("now") : arguments.getFirst();
    Expression timestamp =
        value.type().isTimestamp()
            ? value
            : createConversion(
                "to_timestamp",
                List.of(
                    value,
                    arguments.size() == 2 ? arguments.getLast() : createString(DEFAULT_PATTERN)),
                DataType.TIMESTAMP);
    return Arithmetic.createIntegerDivision(
        Expressions.reinterpret(timestamp, DataType.BIGINT),
        createLong(IntervalField.SECOND.getLength()));
  }

  private static Expression createTimestamp(String name, List<Expression> arguments) {
    Errors.checkArgumentCount(name, arguments, 6, 7);
    List<Expression> operands = new ArrayList<>(arguments);
    if (getTimestampType(name).equals(DataType.TIMESTAMP_NTZ)) {
      operands = operands.subList(0, 6);
    } else if (operands.size() == 6) {
      operands.add(createString(Dialect.getCurrent().timeZone()));
    }
    Expression timestamp = createCall(ScalarFunction.MAKE_TIMESTAMP, operands);
    return name.startsWith("try_") ? Expressions.returnNullOnError(timestamp) : timestamp;
  }

  /** Takes an optional source zone, the target zone and a local time. */
  private static Expression createZoneConversion(List<Expression> arguments) {
    Errors.checkArgumentCount("convert_timezone", arguments, 2, 3);
    Expression local =
        Expressions.reinterpret(
            FunctionCalls.createImplicitCast(arguments.getLast(), DataType.TIMESTAMP_NTZ),
            DataType.TIMESTAMP);
    Expression instant =
        createCall(
            ScalarFunction.TO_UTC_TIMESTAMP,
            local,
            arguments.size() == 3
                ? arguments.getFirst()
                : createString(Dialect.getCurrent().timeZone()));
    return Expressions.reinterpret(
        createCall(ScalarFunction.FROM_UTC_TIMESTAMP, instant, arguments.get(arguments.size() - 2)),
        DataType.TIMESTAMP_NTZ);
  }

  private static Expression createExtract(List<Expression> arguments) {
    Errors.checkArgumentCount("extract", arguments, 2, 2);
    String name =
        FunctionCalls.requireConstantString(arguments.getFirst()).toUpperCase(Locale.ROOT);
    Expression value = arguments.getLast();
    IntervalField field =
        switch (name) {
          case "YEAR", "YEARS", "Y", "YR", "YRS" -> IntervalField.YEAR;
          case "MONTH", "MONTHS", "MON", "MONS" -> IntervalField.MONTH;
          case "DAY", "DAYS", "D" -> IntervalField.DAY;
          case "HOUR", "HOURS", "H", "HR", "HRS" -> IntervalField.HOUR;
          case "MINUTE", "MINUTES", "M", "MIN", "MINS" -> IntervalField.MINUTE;
          case "SECOND", "SECONDS", "S", "SEC", "SECS" -> IntervalField.SECOND;
          default -> null;
        };
    if (field != null && Intervals.isInterval(value)) {
      return Intervals.extractField(field, value);
    }
    if (field == IntervalField.SECOND) {
      // The field includes the fraction, unlike the function.
      Expression timestamp =
          value.type().isTimestamp()
              ? value
              : FunctionCalls.createImplicitCast(value, DataType.TIMESTAMP);
      Expression micros =
          Expressions.reinterpret(createCast(timestamp, DataType.TIMESTAMP_NTZ), DataType.BIGINT);
      return Expressions.reinterpret(
          createCall(ScalarFunction.PMOD, micros, createLong(IntervalField.MINUTE.getLength())),
          DataType.decimal(8, 6));
    }
    return switch (name) {
      case String _ when field != null -> createCall(ScalarFunction.valueOf(field.name()), value);
      case "YEAROFWEEK", "ISOYEAR" -> createCall(ScalarFunction.YEAR_OF_WEEK, value);
      case "QUARTER", "QTR" -> createCall(ScalarFunction.QUARTER, value);
      case "WEEK", "WEEKS", "W" -> createCall(ScalarFunction.WEEK_OF_YEAR, value);
      case "DAYOFWEEK", "DOW" -> createCall(ScalarFunction.DAY_OF_WEEK, value);
      case "DAYOFWEEK_ISO", "DOW_ISO", "ISODOW" ->
          Arithmetic.createOperation(
              ScalarFunction.ADD, createCall(ScalarFunction.WEEKDAY, value), createInteger(1));
      case "DAYOFYEAR", "DOY" -> createCall(ScalarFunction.DAY_OF_YEAR, value);
      default -> throw Errors.createUnsupported("The field " + name + " of " + value.type());
    };
  }
}
