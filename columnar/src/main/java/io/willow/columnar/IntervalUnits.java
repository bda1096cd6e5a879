package io.willow.columnar;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * An interval that is written as amounts of units, such as {@code 1 day 2 hours}.
 *
 * @param days those of the units DAY and WEEK
 */
public record IntervalUnits(
    IntervalField startField, IntervalField endField, long months, long days, long microseconds) {
  /** A unit, the field of a type that it belongs to, and its months, days or microseconds. */
  private enum Unit {
    YEAR(IntervalField.YEAR, 12),
    QUARTER(IntervalField.MONTH, 3),
    MONTH(IntervalField.MONTH, 1),
    WEEK(IntervalField.DAY, 7),
    DAY(IntervalField.DAY, 1),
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

  /** Throws {@link IllegalArgumentException} or {@link ArithmeticException} if it is invalid. */
  public static IntervalUnits parseAmounts(String text) {
    String[] words =
        text.strip()
            .replaceFirst("(?i)^interval\\s+", "")
            .replaceAll("([+-])\\s+", "$1")
            .split("\\s+");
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
            "expected an interval such as '1 day 2 hours', got '" + text.strip() + "'");
      }
      BigDecimal amount = new BigDecimal(words[index]).multiply(BigDecimal.valueOf(unit.length));
      amounts.merge(
          unit.field,
          (unit == Unit.SECOND ? amount.setScale(0, RoundingMode.DOWN) : amount).longValueExact(),
          Math::addExact);
    }
    return new IntervalUnits(
        amounts.firstKey(),
        amounts.lastKey(),
        addAll(amounts.headMap(IntervalField.DAY)),
        amounts.getOrDefault(IntervalField.DAY, 0L),
        addAll(amounts.tailMap(IntervalField.HOUR)));
  }

  private static long addAll(Map<IntervalField, Long> amounts) {
    return amounts.values().stream().reduce(0L, Math::addExact);
  }

  public List<Long> listParts() {
    return List.of(months, days, microseconds);
  }

  public static String formatParts(long months, long days, long microseconds) {
    long hour = Unit.HOUR.length;
    long minute = Unit.MINUTE.length;
    String text =
        formatAmount(months / 12, "years")
            + formatAmount(months % 12, "months")
            + formatAmount(days, "days")
            + formatAmount(microseconds / hour, "hours")
            + formatAmount(microseconds % hour / minute, "minutes");
    return text.isEmpty() || microseconds % minute != 0
        ? text
            + BigDecimal.valueOf(microseconds % minute, 6).stripTrailingZeros().toPlainString()
            + " seconds"
        : text.stripTrailing();
  }

  private static String formatAmount(long amount, String unit) {
    return amount == 0 ? "" : amount + " " + unit + " ";
  }
}
