package io.willow.sql.logical;

import io.willow.columnar.DataType;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.IntervalField;
import io.willow.columnar.IntervalText;
import io.willow.columnar.IntervalUnits;
import io.willow.columnar.WillowException;
import io.willow.plan.expression.Expression;
import io.willow.plan.expression.Expression.Call;
import io.willow.plan.expression.Expression.Literal;
import io.willow.plan.function.ScalarFunction;
import io.willow.plan.function.TypeCoercion;
import io.willow.sql.syntax.ExpressionNode.IntervalConstant;

/** Parses the text of an interval. */
public final class IntervalLiteral {
  private IntervalLiteral() {}

  public static Expression parseInterval(IntervalConstant constant) {
    if (constant.firstUnit() == null || constant.lastUnit() == null) {
      return parseInterval(constant.text());
    }
    try {
      DataType type =
          DataType.interval(
              IntervalField.valueOf(constant.firstUnit()),
              IntervalField.valueOf(constant.lastUnit()));
      return createLiteral(type, IntervalText.parseInterval(type, constant.text()));
    } catch (IllegalArgumentException | ArithmeticException failure) {
      throw createError(failure);
    }
  }

  /** Parses pairs of an amount and a unit, such as {@code 1 day 2 hours}. */
  public static Expression parseInterval(String text) {
    try {
      IntervalUnits units = IntervalUnits.parseAmounts(text);
      if (units.startField().countsMonths() != units.endField().countsMonths()) {
        return createCalendarInterval(units);
      }
      return createLiteral(
          DataType.interval(units.startField(), units.endField()),
          Math.addExact(
              Math.multiplyExact(units.days(), IntervalField.DAY.getLength()),
              units.months() + units.microseconds()));
    } catch (IllegalArgumentException | ArithmeticException failure) {
      throw createError(failure);
    }
  }

  public static Expression createCalendarInterval(IntervalUnits units) {
    return new Call(
        ScalarFunction.MAKE_STRUCT,
        Lists.map(units.listParts(), Expressions::createLong),
        TypeCoercion.CALENDAR_INTERVAL);
  }

  private static Literal createLiteral(DataType type, long amount) {
    return new Literal(
        type.startField().countsMonths() ? (Object) Math.toIntExact(amount) : (Object) amount,
        type);
  }

  private static WillowException createError(RuntimeException failure) {
    return new WillowException(ErrorCode.SYNTAX_ERROR, "Invalid literal: " + failure.getMessage());
  }
}
