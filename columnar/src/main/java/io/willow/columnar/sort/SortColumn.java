package io.willow.columnar.sort;

/** One column of a sort order. {@code nullsFirst} is independent of {@code descending}. */
public record SortColumn(int column, boolean descending, boolean nullsFirst) {
  /** Returns the default order: ascending, NULLs first. */
  public static SortColumn ascending(int column) {
    return new SortColumn(column, false, true);
  }

  public SortColumn withColumn(int newColumn) {
    return new SortColumn(newColumn, descending, nullsFirst);
  }
}
