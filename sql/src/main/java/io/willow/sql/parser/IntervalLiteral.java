package io.willow.sql.parser;

import static io.willow.sql.logical.Expressions.createLong;

import io.willow.plan.Expression;
import io.willow.plan.Expression.Call;
import io.willow.plan.IntervalUnit;
import io.willow.plan.ScalarFunction;
import java.math.BigDecimal;
import java.util.List;

/** Parses the text of an interval. */
public final class IntervalLiteral {
  private IntervalLiteral() {}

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
