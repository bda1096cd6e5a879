package io.willow.sql.parser;

import static io.willow.sql.logical.Expressions.createLong;

import io.willow.columnar.DataType;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.IntervalField;
import io.willow.columnar.IntervalText;
import io.willow.columnar.WillowException;
import io.willow.plan.Expression;
import io.willow.plan.Expression.Call;
import io.willow.plan.Expression.Literal;
import io.willow.plan.ScalarFunction;
import io.willow.plan.TypeCoercion;
import io.willow.sql.syntax.ExpressionNode.IntervalConstant;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Parses the text of an interval. */
public final class IntervalLiteral {
  /** A unit of a literal, and the field of the type that it belongs to. */
  private enum Unit {
    YEAR(IntervalField.YEAR, 12),
    QUARTER(IntervalField.MONTH, 3),
    MONTH(IntervalField.MONTH, 1),
    WEEK(IntervalField.DAY, 7 * IntervalField.DAY.getLength()),
    DAY(IntervalField.DAY, IntervalField.DAY.getLength()),
    HOUR(IntervalField.HOUR, IntervalField.HOUR.getLength()),
    MINUTE(IntervalField.MINUTE, IntervalField.MINUTE.getLength()),
    SECOND(IntervalField.SECOND, IntervalField.SECOND.getLength()),
    MILLISECOND(IntervalField.SECOND, 1000),
    MICROSECOND(IntervalField.SECOND, 1);

    private final IntervalField field;
    private final long length;

    Unit(IntervalField field, long length) {
      this.field = field;
      this.length = length;
    }
  }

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
      return parseAmounts(text.strip());
    } catch (IllegalArgumentException | ArithmeticException failure) {
      throw createError(failure);
    }
  }

  private static Expression parseAmounts(String text) {
    String[] words =
        text.replaceFirst("(?i)^interval\\s+", "").replaceAll("([+-])\\s+", "$1").split("\\s+");
    TreeMap<IntervalField, Long> amounts = new TreeMap<>();
    for (int index = 0; index < words.length; index += 2) {
      String name = index + 1 < words.length ? words[index + 1].replaceFirst("(?i)s$", "") : "";
      Unit unit =
          Arrays.stream(Unit.values())
              .filter(value -> value.name().equalsIgnoreCase(name))
              .findAny()
              .orElse(null);
      if (unit == null || !words[index].matches("[+-]?[\\d.]{1,30}")) {
        throw new IllegalArgumentException(
            "expected an interval such as '1 day 2 hours', got '" + text + "'");
      }
      BigDecimal amount = new BigDecimal(words[index]).multiply(BigDecimal.valueOf(unit.length));
      amounts.merge(
          unit.field,
          (unit == Unit.SECOND ? amount.setScale(0, RoundingMode.DOWN) : amount).longValueExact(),
          Math::addExact);
    }
    long months = addAll(amounts.headMap(IntervalField.DAY));
    long microseconds = addAll(amounts.tailMap(IntervalField.DAY));
    if (amounts.firstKey().countsMonths() == amounts.lastKey().countsMonths()) {
      return createLiteral(
          DataType.interval(amounts.firstKey(), amounts.lastKey()), months + microseconds);
    }
    long days = amounts.getOrDefault(IntervalField.DAY, 0L) / Unit.DAY.length;
    return new Call(
        ScalarFunction.MAKE_STRUCT,
        List.of(
            createLong(months),
            createLong(days),
            createLong(microseconds - days * Unit.DAY.length)),
        TypeCoercion.CALENDAR_INTERVAL);
  }

  private static long addAll(Map<IntervalField, Long> amounts) {
    return amounts.values().stream().reduce(0L, Math::addExact);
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
