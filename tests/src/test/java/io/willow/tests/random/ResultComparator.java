package io.willow.tests.random;

import io.willow.tests.random.QueryGenerator.Comparison;
import io.willow.tests.random.QueryGenerator.Query;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.StringJoiner;

/** Compares two engines' results, given as text, by value. */
final class ResultComparator {
  private static final double TOLERANCE = 1e-9;

  private record Row(String exactValues, double inexactValue) {
    boolean matches(Row other) {
      return exactValues.equals(other.exactValues)
          && Math.abs(inexactValue - other.inexactValue)
              <= TOLERANCE * Math.max(1, Math.abs(inexactValue));
    }
  }

  private ResultComparator() {}

  static Optional<String> findDifference(
      Query query, List<List<String>> expectedRows, List<List<String>> actualRows) {
    List<Row> expected = normalizeRows(query, expectedRows, /* isOracle= */ true);
    List<Row> actual = normalizeRows(query, actualRows, /* isOracle= */ false);
    for (int index = 0; index < Math.max(expected.size(), actual.size()); index++) {
      Row expectedRow = index < expected.size() ? expected.get(index) : null;
      Row actualRow = index < actual.size() ? actual.get(index) : null;
      if (expectedRow == null || actualRow == null || !expectedRow.matches(actualRow)) {
        return Optional.of(
            "expected %d rows and got %d; at row %d, expected %s and got %s"
                .formatted(expected.size(), actual.size(), index, expectedRow, actualRow));
      }
    }
    return Optional.empty();
  }

  private static List<Row> normalizeRows(Query query, List<List<String>> rows, boolean isOracle) {
    int inexactColumn = query.comparison() == Comparison.INEXACT ? query.types().size() - 1 : -1;
    List<Row> normalized = new ArrayList<>();
    for (List<String> row : rows) {
      StringJoiner exactValues = new StringJoiner("|");
      double inexactValue = 0;
      for (int column = 0; column < row.size(); column++) {
        String value = row.get(column);
        if (value != null && column == inexactColumn) {
          inexactValue = Double.parseDouble(value);
        } else {
          exactValues.add(
              value == null ? "NULL" : normalizeValue(query.types().get(column), value, isOracle));
        }
      }
      normalized.add(new Row(exactValues.toString(), inexactValue));
    }
    if (query.comparison() != Comparison.ORDERED) {
      normalized.sort(
          Comparator.comparing(Row::exactValues).thenComparingDouble(Row::inexactValue));
    }
    return normalized;
  }

  private static String normalizeValue(ValueType type, String value, boolean isOracle) {
    return switch (type) {
      // DuckDB types some integer expressions over NULL as DOUBLE. Willow must not.
      case INTEGER -> isOracle ? normalizeValue(ValueType.DECIMAL, value, true) : value;
      case DECIMAL -> new BigDecimal(value).stripTrailingZeros().toPlainString();
      case DOUBLE -> Double.toString(Double.parseDouble(value) + 0.0);
      case TIMESTAMP -> value.replaceFirst("\\.0$", "");
      case STRING -> "'" + value + "'";
      default -> value;
    };
  }
}
