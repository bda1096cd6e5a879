package io.willow.sql.binder;

import static io.willow.sql.logical.Expressions.createCall;
import static io.willow.sql.logical.Expressions.createCast;
import static io.willow.sql.logical.Expressions.createLong;
import static io.willow.sql.logical.Expressions.createString;
import static io.willow.sql.logical.Expressions.createTypedCall;

import io.willow.columnar.DataType;
import io.willow.columnar.IntervalField;
import io.willow.columnar.TypeKind;
import io.willow.plan.expression.Expression;
import io.willow.plan.expression.Expression.Literal;
import io.willow.plan.function.ScalarFunction;
import io.willow.plan.function.TypeCoercion;
import io.willow.sql.binder.Intervals.Parts;
import io.willow.sql.logical.Dialect;
import io.willow.sql.logical.Expressions;
import io.willow.sql.logical.Lists;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Binds arithmetic on dates, timestamps and intervals. */
final class DateArithmetic {
  private static final DataType DAYS = DataType.interval(IntervalField.DAY, IntervalField.DAY);

  private DateArithmetic() {}

  /** Returns null if the operation is not one on dates, timestamps or intervals. */
  static @Nullable Expression findOperation(
      ScalarFunction function, Expression left, Expression right) {
    Expression result = findOrderedOperation(function, left, right);
    boolean commutes = function == ScalarFunction.ADD || function == ScalarFunction.MULTIPLY;
    return result == null && commutes
        ? findOrderedOperation(function, /* value= */ right, /* amount= */ left)
        : result;
  }

  private static @Nullable Expression findOrderedOperation(
      ScalarFunction function, Expression value, Expression amount) {
    if (function == ScalarFunction.MULTIPLY || function == ScalarFunction.DIVIDE) {
      return Intervals.isInterval(value) && !Intervals.isInterval(amount)
          ? scaleInterval(function, value, amount)
          : null;
    }
    boolean subtracts = function == ScalarFunction.SUBTRACT;
    if (!subtracts && function != ScalarFunction.ADD) {
      return null;
    }
    boolean isNull = Expressions.isVoid(value) || Expressions.isVoid(amount);
    if ((Intervals.isInterval(value) && Intervals.isInterval(amount))
        || (isNull && (value.type().isInterval() || amount.type().isInterval()))) {
      return combineIntervals(function, value, amount);
    }
    if (value.type().isDatetime() && Expressions.isVoid(amount) && !subtracts) {
      return new Literal(null, value.type().isTimestamp() ? value.type() : DataType.TIMESTAMP);
    }
    if (Intervals.isInterval(amount)) {
      return addInterval(
          value, subtracts ? Intervals.changeSign(ScalarFunction.NEGATE, amount) : amount);
    }
    if (subtracts
        && (amount.type().isDatetime()
            || (value.type().isDatetime()
                && (amount.type().equals(DataType.VARCHAR) || Expressions.isVoid(amount))))) {
      return subtractDatetimes(value, amount);
    }
    return value.type().equals(DataType.DATE)
        ? createCall(subtracts ? ScalarFunction.DATE_SUB : ScalarFunction.DATE_ADD, value, amount)
        : null;
  }

  private static Expression scaleInterval(
      ScalarFunction function, Expression interval, Expression operand) {
    Expression factor =
        operand.type().isNumeric()
            ? operand
            : FunctionCalls.createCheckedCast(operand, DataType.DOUBLE);
    if (!Intervals.isCalendar(interval)) {
      return createTypedCall(
          function, List.of(interval, factor), Intervals.getWidestType(interval.type()));
    }
    if (function != ScalarFunction.MULTIPLY || !factor.type().isInteger()) {
      throw Errors.createUnsupported("A fraction of an interval with both months and days");
    }
    return Intervals.splitParts(interval)
        .mapParts(part -> Arithmetic.createOperation(function, part, factor))
        .toCalendarInterval();
  }

  private static Expression combineIntervals(
      ScalarFunction function, Expression left, Expression right) {
    if (TypeCoercion.findCommonType(left.type(), right.type()).orElse(null) instanceof DataType type
        && type.isInterval()) {
      return createTypedCall(
          function,
          Lists.map(
              List.of(left, right),
              operand -> operand.type().isInterval() ? operand : createCast(operand, type)),
          type);
    }
    Parts first = Intervals.splitParts(left);
    Parts second = Intervals.splitParts(right);
    return new Parts(
            Arithmetic.createOperation(function, first.months(), second.months()),
            Arithmetic.createOperation(function, first.days(), second.days()),
            Arithmetic.createOperation(function, first.microseconds(), second.microseconds()))
        .toCalendarInterval();
  }

  /** The difference of two timestamps is that of their local times. */
  private static Expression subtractDatetimes(Expression end, Expression start) {
    DataType type =
        Dialect.getCurrent()
            .withAnsi(true)
            .runInScope(() -> Expressions.findCommonType(List.of(end, start)));
    if (type.equals(DataType.DATE)) {
      return createTypedCall(
          ScalarFunction.MULTIPLY,
          List.of(
              new Literal(IntervalField.DAY.getLength(), DAYS),
              createCall(ScalarFunction.DATE_DIFF, end, start)),
          DAYS);
    }
    return createTypedCall(
        ScalarFunction.SUBTRACT,
        Lists.map(
            List.of(end, start),
            value ->
                Expressions.reinterpret(
                    createCast(
                        value.type().isTimestamp() ? value : createCast(value, type),
                        DataType.TIMESTAMP_NTZ),
                    DataType.INTERVAL_DAY_TIME)),
        DataType.INTERVAL_DAY_TIME);
  }

  private static Expression addInterval(Expression value, Expression interval) {
    Parts parts = Intervals.splitParts(interval);
    boolean isDate = value.type().equals(DataType.DATE);
    if (isDate && interval.type().kind() == TypeKind.INTERVAL_YEAR_MONTH) {
      return createCall(ScalarFunction.ADD_MONTHS, value, parts.months());
    }
    if (isDate && interval.type().equals(DAYS)) {
      return createCall(
          ScalarFunction.DATE_ADD,
          value,
          Arithmetic.createIntegerDivision(
              parts.microseconds(), createLong(IntervalField.DAY.getLength())));
    }
    Expression sum =
        addUnits(
            addUnits(
                value.type().isTimestamp()
                    ? value
                    : FunctionCalls.createImplicitCast(value, DataType.TIMESTAMP),
                "MONTH",
                parts.months()),
            "DAY",
            parts.days());
    sum =
        addUnits(
            sum, Intervals.isCalendar(interval) ? "MICROSECOND" : "INTERVAL", parts.microseconds());
    // As in Spark, a string stays a string, and a date stays a date beside a calendar interval.
    boolean keepsType =
        isDate
            ? Intervals.isCalendar(interval)
            : value.type().equals(DataType.VARCHAR)
                && interval.type().kind() != TypeKind.INTERVAL_YEAR_MONTH;
    Expression result = keepsType ? createCast(sum, value.type()) : sum;
    if (!isDate
        || !keepsType
        || !Dialect.getCurrent().isAnsi()
        || parts.microseconds().equals(Intervals.ZERO)) {
      return result;
    }
    Expression isValid =
        createCall(
            ScalarFunction.OR,
            createCall(ScalarFunction.IS_NULL, result),
            createCall(ScalarFunction.EQUAL, parts.microseconds(), Intervals.ZERO),
            Expressions.createFailingCondition(
                "Cannot add hours, minutes or seconds to a date; cast it to TIMESTAMP"));
    return Operators.createCase(List.of(isValid), List.of(result, Expressions.UNTYPED_NULL));
  }

  private static Expression addUnits(Expression timestamp, String unit, Expression count) {
    return count.equals(Intervals.ZERO)
        ? timestamp
        : createCall(ScalarFunction.TIMESTAMP_ADD, createString(unit), count, timestamp);
  }

  static Expression createSequence(List<Expression> arguments) {
    Errors.checkArgumentCount("sequence", arguments, 2, 3);
    DataType type = Expressions.findCommonType(arguments.subList(0, 2));
    if (arguments.size() == 2 ? !type.isTimestamp() : !Intervals.isInterval(arguments.getLast())) {
      return createCall(ScalarFunction.SEQUENCE, arguments);
    }
    List<Expression> bounds = Lists.map(arguments.subList(0, 2), bound -> createCast(bound, type));
    Parts step =
        arguments.size() == 3
            ? Intervals.splitParts(arguments.getLast())
            : new Parts(
                Intervals.ZERO,
                createCall(
                    ScalarFunction.IF,
                    createCall(ScalarFunction.GREATER_THAN, bounds),
                    createLong(-1),
                    createLong(1)),
                Intervals.ZERO);
    if (arguments.getLast().type().kind() == TypeKind.INTERVAL_DAY_TIME) {
      Expression day = createLong(IntervalField.DAY.getLength());
      step =
          new Parts(
              Intervals.ZERO,
              Arithmetic.createIntegerDivision(step.microseconds(), day),
              Arithmetic.createOperation(ScalarFunction.MODULO, step.microseconds(), day));
    }
    List<Expression> operands =
        Lists.concat(bounds, List.of(step.months(), step.days(), step.microseconds()));
    // Dates and local times have no transitions.
    Dialect dialect =
        type.equals(DataType.TIMESTAMP)
            ? Dialect.getCurrent()
            : Dialect.getCurrent().retainReadSettings();
    return dialect.runInScope(
        () ->
            createCast(
                createCall(ScalarFunction.TIMESTAMP_SEQUENCE, operands),
                DataType.array(type.isDatetime() ? type : DataType.TIMESTAMP)));
  }
}
