package io.willow.sql.syntax;

/** An item of ORDER BY or SORT BY. */
public record SortItem(ExpressionNode key, boolean descending, boolean nullsFirst) {
  public static SortItem createAscending(ExpressionNode key) {
    return new SortItem(key, /* descending= */ false, /* nullsFirst= */ true);
  }
}
