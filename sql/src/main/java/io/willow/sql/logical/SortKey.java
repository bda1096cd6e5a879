package io.willow.sql.logical;

import io.willow.plan.Expression.ColumnReference;

/** One key of a logical sort order. */
public record SortKey(ColumnReference column, boolean descending, boolean nullsFirst) {
  public static SortKey createAscending(ColumnReference column) {
    return new SortKey(column, false, true);
  }
}
