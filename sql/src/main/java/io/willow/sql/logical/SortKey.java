package io.willow.sql.logical;

import io.willow.plan.expression.Expression.ColumnReference;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** One key of a logical sort order. */
public record SortKey(ColumnReference column, boolean descending, boolean nullsFirst) {
  public static SortKey createAscending(ColumnReference column) {
    return new SortKey(column, false, true);
  }

  public SortKey reverse() {
    return new SortKey(column, !descending, !nullsFirst);
  }

  /** Keeps the first key of each column, since later ones cannot affect the order. */
  public static List<SortKey> removeRedundantKeys(List<SortKey> keys) {
    Map<ColumnReference, SortKey> keysByColumn = new LinkedHashMap<>();
    keys.forEach(key -> keysByColumn.putIfAbsent(key.column, key));
    return List.copyOf(keysByColumn.values());
  }
}
