package io.willow.sql.binder;

import static io.willow.sql.logical.Expressions.createCall;
import static io.willow.sql.logical.Expressions.createCast;
import static io.willow.sql.logical.Expressions.createLong;
import static io.willow.sql.logical.Expressions.createTypedCall;

import io.willow.columnar.DataType;
import io.willow.columnar.IntervalField;
import io.willow.plan.expression.Expression;
import io.willow.plan.expression.Expression.Call;
import io.willow.plan.expression.Expression.Literal;
import io.willow.plan.function.ScalarFunction;
import io.willow.plan.function.TypeCoercion;
import io.willow.sql.logical.Dialect;
import io.willow.sql.logical.Expressions;
import io.willow.sql.logical.IntervalLiteral;
import io.willow.sql.logical.Lists;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.UnaryOperator;

/** Builds intervals and reads their parts. An overflow of an interval is an error in every mode. */
final class Intervals {
  static final Expression ZERO = createLong(0);

  /** The BIGINT parts of any interval. Only a calendar interval has days. */
  record Parts(Expression months, Expression days, Expression microseconds) {
    Expression toCalendarInterval() {
      List<Expression> parts = List.of(months, days, microseconds);
      Expression struct =
          new Call(ScalarFunction.MAKE_STRUCT, parts, TypeCoercion.CALENDAR_INTERVAL);
      return parts.stream()
              .allMatch(part -> part instanceof Literal literal && literal.value() != null)
          ? struct
          : new Call(
              ScalarFunction.CASE,
              List.of(
                  Expressions.createConjunction(
                      Lists.map(parts, part -> createCall(ScalarFunction.IS_NOT_NULL, part))),
                  struct),
              struct.type());
    }

    Parts mapParts(UnaryOperator<Expression> operator) {
      return new Parts(operator.apply(months), operator.apply(days), operator.apply(microseconds));
    }
  }

  private Intervals() {}

  static boolean isCalendar(Expression value) {
    return value.type().equals(TypeCoercion.CALENDAR_INTERVAL);
  }

  static boolean isInterval(Expression value) {
    return value.type().isInterval() || isCalendar(value);
  }

  static Parts splitParts(Expression interval) {
    if (isCalendar(interval)) {
      List<Expression> fields =
          interval instanceof Call struct && struct.function() == ScalarFunction.MAKE_STRUCT
              ? struct.arguments()
              : NestedValues.listFields(interval);
      return new Parts(fields.get(0), fields.get(1), fields.get(2));
    }
    return interval.type().startField().countsMonths()
        ? new Parts(getAmount(interval), ZERO, ZERO)
        : new Parts(ZERO, ZERO, getAmount(interval));
  }

  /** Returns the months of a year-month interval, or the microseconds of a day-time interval. */
  static Expression getAmount(Expression interval) {
    return createCast(
        Expressions.reinterpret(interval, getAmountType(interval.type())), DataType.BIGINT);
  }

  /** The inverse of {@link #getAmount}. A fraction is truncated. */
  static Expression createFromAmount(Expression amount, DataType type) {
    return Expressions.reinterpret(Expressions.createStrictCast(amount, getAmountType(type)), type);
  }

  private static DataType getAmountType(DataType interval) {
    return interval.startField().countsMonths() ? DataType.INTEGER : DataType.BIGINT;
  }

  /** Returns the type with all fields of an interval's kind, which a product or a mean has. */
  static DataType getWidestType(DataType interval) {
    return interval.startField().countsMonths()
        ? DataType.INTERVAL_YEAR_MONTH
        : DataType.INTERVAL_DAY_TIME;
  }

  /** {@code function} is NEGATE or ABS. */
  static Expression changeSign(ScalarFunction function, Expression interval) {
    if (isCalendar(interval) && function == ScalarFunction.NEGATE) {
      return splitParts(interval).mapParts(part -> createCall(function, part)).toCalendarInterval();
    }
    return isCalendar(interval)
        ? createCall(function, interval)
        : createTypedCall(function, List.of(interval), interval.type());
  }

  /**
   * Returns the constant length of an interval without months, or of a text such as {@code '10
   * minutes'}.
   */
  static long requireMicroseconds(Expression duration) {
    Parts parts =
        splitParts(
            isInterval(duration)
                ? duration
                : IntervalLiteral.parseInterval(FunctionCalls.requireConstantString(duration)));
    if (!parts.months.equals(ZERO)) {
      throw Errors.createInvalid("The durations of a window must have no months");
    }
    return FunctionCalls.requireConstantLong(
        addField(parts.microseconds, parts.days, IntervalField.DAY.getLength()));
  }

  /** Binds {@code make_interval}, {@code make_dt_interval} or {@code make_ym_interval}. */
  static Expression createFromFields(String function, List<Expression> amounts) {
    int firstIndex = function.equals("make_dt_interval") ? 3 : 0;
    Errors.checkArgumentCount(
        function, amounts, 0, function.equals("make_ym_interval") ? 2 : 7 - firstIndex);
    // The years, months, weeks, days, hours, minutes and seconds.
    List<Expression> fields = new ArrayList<>(Collections.nCopies(7, ZERO));
    for (int index = firstIndex; index < firstIndex + amounts.size(); index++) {
      fields.set(
          index,
          FunctionCalls.createCheckedCast(
              amounts.get(index - firstIndex),
              index == 6 ? DataType.decimal(18, 6) : DataType.INTEGER));
    }
    Expression months = addField(addField(ZERO, fields.get(0), 12), fields.get(1), 1);
    Expression days = addField(addField(ZERO, fields.get(2), 7), fields.get(3), 1);
    Expression microseconds =
        addField(
            addField(
                Expressions.reinterpret(fields.get(6), DataType.BIGINT),
                fields.get(4),
                IntervalField.HOUR.getLength()),
            fields.get(5),
            IntervalField.MINUTE.getLength());
    return switch (function) {
      case "make_ym_interval" -> createFromAmount(months, DataType.INTERVAL_YEAR_MONTH);
      case "make_dt_interval" ->
          createFromAmount(
              addField(microseconds, days, IntervalField.DAY.getLength()),
              DataType.INTERVAL_DAY_TIME);
      default ->
          new Parts(
                  checkIntegerRange(months, addField(ZERO, fields.get(0), 12)),
                  checkIntegerRange(days, addField(ZERO, fields.get(2), 7)),
                  microseconds)
              .toCalendarInterval();
    };
  }

  /** Returns {@code sum}, which overflows unless it and its {@code term} fit an INT. */
  private static Expression checkIntegerRange(Expression sum, Expression term) {
    UnaryOperator<Expression> check =
        value ->
            createCast(
                FunctionCalls.createExplicitCast(
                    value, DataType.INTEGER, /* isTry= */ !Dialect.getCurrent().isAnsi()),
                DataType.BIGINT);
    return addField(check.apply(sum), check.apply(term), 0);
  }

  private static Expression addField(Expression sum, Expression amount, long length) {
    return Dialect.getCurrent()
        .withAnsi(true)
        .runInScope(
            () ->
                Arithmetic.createOperation(
                    ScalarFunction.ADD,
                    sum,
                    Arithmetic.createOperation(
                        ScalarFunction.MULTIPLY, amount, createLong(length))));
  }

  static Expression extractField(IntervalField field, Expression interval) {
    if (interval.type().isInterval()
        && field.countsMonths() != interval.type().startField().countsMonths()) {
      throw Errors.createInvalid(interval.type() + " has no field " + field);
    }
    Parts parts = splitParts(interval);
    Expression amount = field.countsMonths() ? parts.months : parts.microseconds;
    long period =
        switch (field) {
          case YEAR, DAY -> Long.MAX_VALUE;
          case MONTH -> IntervalField.YEAR.getLength();
          case HOUR -> IntervalField.DAY.getLength();
          case MINUTE -> IntervalField.HOUR.getLength();
          case SECOND -> IntervalField.MINUTE.getLength();
        };
    Expression remainder =
        Arithmetic.createOperation(ScalarFunction.MODULO, amount, createLong(period));
    return field == IntervalField.SECOND
        ? Expressions.reinterpret(remainder, DataType.decimal(8, 6))
        : createCast(
            addField(
                Arithmetic.createIntegerDivision(remainder, createLong(field.getLength())),
                field == IntervalField.DAY ? parts.days : ZERO,
                1),
            period == Long.MAX_VALUE ? DataType.INTEGER : DataType.TINYINT);
  }
}
