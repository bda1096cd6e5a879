package io.willow.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.willow.columnar.Values;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * What metadata proves about one column in a set of rows. A bound is a Long (integers, booleans,
 * days, microseconds), a BigDecimal, a Double or a byte array, and null if unknown. It need not be
 * a value that occurs.
 *
 * @param mayHaveValues false if every row is NULL
 */
public record ColumnStatistics(
    @Nullable Object min, @Nullable Object max, boolean mayHaveNulls, boolean mayHaveValues) {
  public static final ColumnStatistics UNKNOWN = new ColumnStatistics(null, null, true, true);
  public static final ColumnStatistics ALL_NULL = new ColumnStatistics(null, null, true, false);

  /** Returns the statistics of a column that has {@code value} in every row. */
  public static ColumnStatistics ofConstant(@Nullable Object value) {
    if (value == null) {
      return ALL_NULL;
    }
    Object bound = toBound(value);
    return new ColumnStatistics(bound, bound, false, true);
  }

  /** Converts an object of {@link Values} to a bound; null for a type without bounds. */
  public static @Nullable Object toBound(Object value) {
    return switch (value) {
      case Boolean flag -> flag ? 1L : 0L;
      case Integer number -> (long) number;
      case Float number -> (double) number;
      case Long _, Double _, BigDecimal _, byte[] _ -> value;
      case String text -> text.getBytes(UTF_8);
      case LocalDate date -> date.toEpochDay();
      case LocalDateTime time -> Values.toEpochMicros(time);
      default -> null;
    };
  }

  /** Compares two bounds in SQL order: -0.0 equals 0.0, and NaN is the largest number. */
  public static int compareBounds(Object left, Object right) {
    if (left instanceof Long leftNumber && right instanceof Long rightNumber) {
      return Long.compare(leftNumber, rightNumber);
    }
    if (left instanceof byte[] leftBytes) {
      return Arrays.compareUnsigned(leftBytes, (byte[]) right);
    }
    if (left instanceof Double || right instanceof Double) {
      return Double.compare(
          ((Number) left).doubleValue() + 0.0, ((Number) right).doubleValue() + 0.0);
    }
    return toDecimal(left).compareTo(toDecimal(right));
  }

  private static BigDecimal toDecimal(Object bound) {
    return bound instanceof Long number ? BigDecimal.valueOf(number) : (BigDecimal) bound;
  }
}
