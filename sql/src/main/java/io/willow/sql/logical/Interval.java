package io.willow.sql.logical;

import io.willow.columnar.DataType;
import io.willow.columnar.Field;
import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * An interval literal. It exists only during binding, as an operand of date arithmetic.
 *
 * @param hasTimeUnit whether adding it to a date gives a timestamp
 */
public record Interval(long months, long microseconds, boolean hasTimeUnit) {
  /** A marker type that no column can have. */
  public static final DataType TYPE =
      DataType.struct(List.of(new Field("$interval", DataType.BIGINT)));

  public static final long MICROSECONDS_PER_DAY = 86_400_000_000L;

  private static final Map<String, Integer> UNIT_MONTHS =
      Map.of("YEAR", 12, "QUARTER", 3, "MONTH", 1);
  private static final Map<String, Long> UNIT_MICROSECONDS =
      Map.of(
          "WEEK",
          7 * MICROSECONDS_PER_DAY,
          "DAY",
          MICROSECONDS_PER_DAY,
          "HOUR",
          3_600_000_000L,
          "MINUTE",
          60_000_000L,
          "SECOND",
          1_000_000L,
          "MILLISECOND",
          1_000L,
          "MICROSECOND",
          1L);

  public static boolean isUnit(String word) {
    return UNIT_MONTHS.containsKey(normalizeUnit(word))
        || UNIT_MICROSECONDS.containsKey(normalizeUnit(word));
  }

  /** Parses pairs of an amount and a unit, such as {@code 1 day 2 hours}. */
  public static Interval parse(String text) {
    String[] words = text.strip().split("\\s+");
    long months = 0;
    long microseconds = 0;
    boolean hasTimeUnit = false;
    for (int index = 0; index < words.length; index += 2) {
      if (index + 1 == words.length
          || !isUnit(words[index + 1])
          || !words[index].matches("[+-]?[\\d.]{1,30}")) {
        throw new IllegalArgumentException(
            "expected an interval such as '1 day 2 hours', got '" + text.strip() + "'");
      }
      BigDecimal amount = new BigDecimal(words[index]);
      String unit = normalizeUnit(words[index + 1]);
      long unitMicroseconds = UNIT_MICROSECONDS.getOrDefault(unit, 0L);
      months =
          Math.addExact(
              months,
              amount
                  .multiply(BigDecimal.valueOf(UNIT_MONTHS.getOrDefault(unit, 0)))
                  .longValueExact());
      microseconds =
          Math.addExact(
              microseconds, amount.multiply(BigDecimal.valueOf(unitMicroseconds)).longValueExact());
      hasTimeUnit |= unitMicroseconds % MICROSECONDS_PER_DAY != 0;
    }
    return new Interval(months, microseconds, hasTimeUnit);
  }

  private static String normalizeUnit(String word) {
    return word.toUpperCase(Locale.ROOT).replaceFirst("S$", "");
  }
}
