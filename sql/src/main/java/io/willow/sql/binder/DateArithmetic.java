package io.willow.sql.binder;

import static io.willow.sql.logical.Expressions.createCall;
import static io.willow.sql.logical.Expressions.createCast;
import static io.willow.sql.logical.Expressions.createLong;
import static io.willow.sql.logical.Expressions.createString;

import io.willow.columnar.DataType;
import io.willow.plan.Expression;
import io.willow.plan.IntervalUnit;
import io.willow.plan.ScalarFunction;
import io.willow.sql.logical.Expressions;
import io.willow.sql.logical.Lists;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Binds arithmetic on dates, timestamps and intervals. */
final class DateArithmetic {
  private DateArithmetic() {}

  static boolean isTemporal(Expression value) {
    return value.type().isDatetime();
  }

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
      return Interval.find(value) instanceof Interval interval && Interval.find(amount) == null
          ? interval.scaleBy(function, amount).toExpression()
          : null;
    }
    boolean subtracts = function == ScalarFunction.SUBTRACT;
    if (!subtracts && function != ScalarFunction.ADD) {
      return null;
    }
    if (Interval.find(amount) instanceof Interval interval) {
      return addInterval(value, subtracts ? interval.negate() : interval);
    }
    if (subtracts
        && (isTemporal(amount) || (isTemporal(value) && amount.type().equals(DataType.VARCHAR)))) {
      return subtractInstants(value, amount);
    }
    return value.type().equals(DataType.DATE)
        ? createCall(subtracts ? ScalarFunction.DATE_SUB : ScalarFunction.DATE_ADD, value, amount)
        : null;
  }

  private static Expression subtractInstants(Expression end, Expression start) {
    if (Expressions.findCommonType(List.of(end, start)).equals(DataType.DATE)) {
      return createCall(ScalarFunction.DATE_DIFF, end, start);
    }
    Expression microseconds =
        Arithmetic.createOperation(
            ScalarFunction.SUBTRACT,
            createCall(ScalarFunction.UNIX_MICROS, end),
            createCall(ScalarFunction.UNIX_MICROS, start));
    return new Interval(Interval.ZERO, microseconds, IntervalUnit.SECOND).toExpression();
  }

  private static Expression addInterval(Expression value, Interval interval) {
    if (Interval.find(value) instanceof Interval other) {
      return other.add(interval).toExpression();
    }
    boolean hasMonths = !interval.months().equals(Interval.ZERO);
    if (keepsDate(value, interval)) {
      return createCall(
          ScalarFunction.DATE_ADD,
          hasMonths ? createCall(ScalarFunction.ADD_MONTHS, value, interval.months()) : value,
          Arithmetic.createIntegerDivision(
              interval.microseconds(), createLong(IntervalUnit.DAY.microseconds)));
    }
    Expression sum =
        createCall(
            ScalarFunction.TIMESTAMP_ADD,
            createString("MICROSECOND"),
            interval.microseconds(),
            hasMonths
                ? createCall(
                    ScalarFunction.TIMESTAMP_ADD, createString("MONTH"), interval.months(), value)
                : value);
    // As in Spark, a string stays a string.
    return value.type().equals(DataType.VARCHAR) && !hasMonths
        ? createCast(sum, DataType.VARCHAR)
        : sum;
  }

  private static boolean keepsDate(Expression value, Interval interval) {
    return value.type().equals(DataType.DATE)
        && interval.smallestUnit().compareTo(IntervalUnit.DAY) <= 0;
  }

  static Expression createSequence(List<Expression> arguments) {
    if (arguments.size() == 2 && Expressions.findCommonType(arguments).isTimestamp()) {
      Expression direction =
          createCall(
              ScalarFunction.IF,
              createCall(ScalarFunction.GREATER_THAN, arguments),
              createLong(-1),
              createLong(1));
      return createSequence(
          Lists.concat(
              arguments,
              List.of(Interval.createFromAmount(direction, IntervalUnit.DAY).toExpression())));
    }
    if (arguments.size() != 3 || !(Interval.find(arguments.getLast()) instanceof Interval step)) {
      return createCall(ScalarFunction.SEQUENCE, arguments);
    }
    Expression timestamps =
        createCall(
            ScalarFunction.TIMESTAMP_SEQUENCE,
            arguments.get(0),
            arguments.get(1),
            step.months(),
            step.microseconds());
    return Expressions.findCommonType(arguments.subList(0, 2)).equals(DataType.DATE)
        ? createCast(timestamps, DataType.array(DataType.DATE))
        : timestamps;
  }
}
