package io.willow.spi;

import static java.util.Objects.requireNonNull;

import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a table that a statement may read or change, as far as its text proves: for some
 * columns, by lower-case name, the least and greatest value. It is derived before the table's types
 * are known, so two ranges count as disjoint only if they are under every type that both fit.
 */
public record RowScope(Map<String, Range> ranges) {
  public static final RowScope ALL = new RowScope(Map.of());

  private static final Pattern DATE = Pattern.compile("\\d{4}-\\d\\d-\\d\\d");
  private static final Pattern INTEGER = Pattern.compile("\\d{1,18}");

  /** Words that no cast turns into a number, a boolean or a date. */
  private static final Pattern WORD =
      Pattern.compile(
          "(?!(t|f|y|n|true|false|yes|no|nan|inf|infinity|epoch|now|today|tomorrow|yesterday)$)[a-su-z][a-z0-9_]*|t[a-z_][a-z0-9_]*");

  /** How values compare. Values of different kinds may be equal after a cast. */
  public enum Kind {
    DATE,
    INTEGER,
    WORD,
    /** Integers that a condition compares as numbers, whatever the column's type. */
    NUMBER
  }

  /** Inclusive bounds; null means unbounded. */
  public record Range(Kind kind, @Nullable String min, @Nullable String max) {
    /** Returns null unless the literals are of one known kind, and a word is its only value. */
    public static @Nullable Range create(@Nullable String min, @Nullable String max) {
      Kind kind = classifyValue(requireNonNull(min == null ? max : min));
      boolean isValid =
          kind != null
              && (max == null || classifyValue(max) == kind)
              && (kind != Kind.WORD || Objects.equals(min, max));
      return isValid ? new Range(requireNonNull(kind), min, max) : null;
    }

    /**
     * Returns null unless the values are words, or of one kind and length, which orders them under
     * any type.
     */
    public static @Nullable Range enclose(List<String> values) {
      if (values.stream().allMatch(value -> classifyValue(value) == Kind.WORD)) {
        return new Range(Kind.WORD, Collections.min(values), Collections.max(values));
      }
      String first = values.getFirst();
      return values.stream()
              .allMatch(
                  value ->
                      value.length() == first.length()
                          && classifyValue(value) == classifyValue(first))
          ? create(Collections.min(values), Collections.max(values))
          : null;
    }

    public boolean isPoint() {
      return min != null && min.equals(max);
    }

    public boolean isDisjoint(Range other) {
      if (kind == Kind.NUMBER || other.kind == Kind.NUMBER) {
        return isNumeric()
            && other.isNumeric()
            && (isLessNumber(max, other.min) || isLessNumber(other.max, min));
      }
      if (kind != other.kind) {
        return false;
      }
      if (kind == Kind.INTEGER && isPoint() && other.isPoint()) {
        return Long.parseLong(requireNonNull(min)) != Long.parseLong(requireNonNull(other.min));
      }
      return isLess(max, other.min) || isLess(other.max, min);
    }

    /** Returns whether the bounds compare as numbers with those of another such range. */
    public boolean isNumeric() {
      return kind == Kind.NUMBER || (kind == Kind.INTEGER && isPoint());
    }

    private static boolean isLessNumber(@Nullable String left, @Nullable String right) {
      return left != null && right != null && Long.parseLong(left) < Long.parseLong(right);
    }

    /** Digits are in the same order as text and as numbers only at equal length. */
    private boolean isLess(@Nullable String left, @Nullable String right) {
      return left != null
          && right != null
          && (kind == Kind.WORD || left.length() == right.length())
          && left.compareTo(right) < 0;
    }
  }

  private static @Nullable Kind classifyValue(String text) {
    if (DATE.matcher(text).matches()) {
      return Kind.DATE;
    }
    if (INTEGER.matcher(text).matches()) {
      return Kind.INTEGER;
    }
    return WORD.matcher(text).matches() ? Kind.WORD : null;
  }

  /** Returns the rows beneath the nested directories {@code names}, such as {@code day=1}. */
  public static RowScope parseDirectoryNames(List<String> names) {
    Map<String, Range> ranges = new TreeMap<>();
    for (String name : names) {
      String[] parts = name.split("=", 2);
      if (parts.length == 2 && Range.create(parts[1], parts[1]) instanceof Range range) {
        ranges.put(parts[0].toLowerCase(Locale.ROOT), range);
      }
    }
    return new RowScope(ranges);
  }

  public boolean mayOverlap(RowScope other) {
    for (Map.Entry<String, Range> entry : ranges.entrySet()) {
      if (other.ranges.get(entry.getKey()) instanceof Range range
          && range.isDisjoint(entry.getValue())) {
        return false;
      }
    }
    return true;
  }

  /** Returns true only if every row of {@code other} is in this scope. */
  public boolean covers(RowScope other) {
    return other.ranges.entrySet().containsAll(ranges.entrySet());
  }

  /** Returns a scope that covers this one and {@code other}. */
  public RowScope merge(RowScope other) {
    Map<String, Range> merged = new TreeMap<>();
    ranges.forEach(
        (column, left) -> {
          if (left.equals(other.ranges.get(column))) {
            merged.put(column, left);
          } else if (other.ranges.get(column) instanceof Range right
              && left.kind == Kind.DATE
              && right.kind == Kind.DATE) {
            merged.put(
                column,
                new Range(
                    Kind.DATE,
                    left.min == null || right.min == null
                        ? null
                        : Collections.min(List.of(left.min, right.min)),
                    left.max == null || right.max == null
                        ? null
                        : Collections.max(List.of(left.max, right.max))));
          }
        });
    return new RowScope(merged);
  }
}
