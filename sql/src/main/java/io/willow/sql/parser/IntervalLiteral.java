package io.willow.sql.parser;

import static io.willow.sql.logical.Expressions.createLong;
import static java.util.stream.Collectors.joining;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.plan.Expression;
import io.willow.plan.Expression.Call;
import io.willow.plan.IntervalUnit;
import io.willow.plan.ScalarFunction;
import io.willow.sql.syntax.ExpressionNode.IntervalConstant;
import java.math.BigDecimal;
import java.util.List;
import java.util.stream.IntStream;

/** Parses the text of an interval. */
public final class IntervalLiteral {
  private static final List<String> RANGE_UNITS =
      List.of("YEAR", "MONTH", "DAY", "HOUR", "MINUTE", "SECOND");

  private IntervalLiteral() {}

  public static Expression parseInterval(IntervalConstant constant) {
    try {
      return parseInterval(constant.firstUnit() == null ? constant.text() : expandRange(constant));
    } catch (IllegalArgumentException | ArithmeticException failure) {
      throw new WillowException(ErrorCode.SYNTAX_ERROR, "Invalid literal: " + failure.getMessage());
    }
  }

  /** Rewrites, for example, {@code '1 2:30' DAY TO MINUTE} as {@code 1 DAY 2 HOUR 30 MINUTE}. */
  private static String expandRange(IntervalConstant range) {
    String text = range.text();
    int firstUnit = RANGE_UNITS.indexOf(range.firstUnit());
    String[] amounts = text.replaceFirst("^[+-]", "").split("[- :]");
    if (amounts.length != RANGE_UNITS.indexOf(range.lastUnit()) - firstUnit + 1) {
      throw new IllegalArgumentException("'" + text + "' does not match the interval's units");
    }
    return IntStream.range(0, amounts.length)
        .mapToObj(
            index ->
                (text.startsWith("-") ? "-" : "")
                    + amounts[index]
                    + " "
                    + RANGE_UNITS.get(firstUnit + index))
        .collect(joining(" "));
  }

  /** Parses pairs of an amount and a unit, such as {@code 1 day 2 hours}. */
  public static Expression parseInterval(String text) {
    String[] words = text.strip().replaceFirst("(?i)^interval\\s+", "").split("\\s+");
    BigDecimal months = BigDecimal.ZERO;
    BigDecimal microseconds = BigDecimal.ZERO;
    IntervalUnit smallestUnit = IntervalUnit.YEAR;
    for (int index = 0; index < words.length; index += 2) {
      IntervalUnit unit =
          index + 1 < words.length ? IntervalUnit.findByName(words[index + 1]).orElse(null) : null;
      if (unit == null || !words[index].matches("[+-]?[\\d.]{1,30}")) {
        throw new IllegalArgumentException(
            "expected an interval such as '1 day 2 hours', got '" + text.strip() + "'");
      }
      BigDecimal amount = new BigDecimal(words[index]);
      months = months.add(amount.multiply(BigDecimal.valueOf(unit.months)));
      microseconds = microseconds.add(amount.multiply(BigDecimal.valueOf(unit.microseconds)));
      smallestUnit = smallestUnit.selectSmaller(unit);
    }
    return new Call(
        ScalarFunction.MAKE_STRUCT,
        List.of(createLong(months.longValueExact()), createLong(microseconds.longValueExact())),
        smallestUnit.getType());
  }
}
