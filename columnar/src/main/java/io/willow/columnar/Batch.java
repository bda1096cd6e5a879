package io.willow.columnar;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * An immutable set of rows in columnar form.
 *
 * <p>A batch has {@link #rowCount} rows. Without a selection they are rows 0 to {@code rowCount -
 * 1} of its vectors; with one, the {@code i}-th is row {@link #rowAt rowAt(i)}. A batch may have no
 * columns. Producers never push a batch without rows.
 */
public final class Batch {
  /** The bound on both the row count and the row numbers in a selection. */
  public static final int MAX_ROWS = 2048;

  private final Vector[] columns;
  private final int rowCount;
  private final long selection;

  /** Creates a batch without a selection. The caller must not modify {@code columns} later. */
  public Batch(Vector[] columns, int rowCount) {
    this(columns, rowCount, Selection.ALL);
  }

  /** Creates a batch of the {@code rowCount} rows that are listed in a {@link Selection}. */
  public Batch(Vector[] columns, int rowCount, long selection) {
    this.columns = columns;
    this.rowCount = rowCount;
    this.selection = selection;
  }

  /** Returns the number of selected rows. */
  public int rowCount() {
    return rowCount;
  }

  public int columnCount() {
    return columns.length;
  }

  public Vector column(int index) {
    return columns[index];
  }

  /** Returns a copy of the column array. */
  public Vector[] columns() {
    return columns.clone();
  }

  public List<DataType> types() {
    return Arrays.stream(columns).map(Vector::type).toList();
  }

  /** Returns the address of the {@link Selection}, or 0 if there is none. */
  public long selection() {
    return selection;
  }

  public boolean hasSelection() {
    return selection != Selection.ALL;
  }

  /** Returns the vector row of the {@code index}-th selected row. */
  public int rowAt(int index) {
    return Selection.rowAt(selection, index);
  }

  /** Returns the last selected row plus one: the length that a vector of this batch needs. */
  public int rowLimit() {
    return rowCount == 0 ? 0 : rowAt(rowCount - 1) + 1;
  }

  /** Returns the same rows of {@code newColumns}. */
  public Batch withColumns(Vector... newColumns) {
    return new Batch(newColumns, rowCount, selection);
  }

  /** Returns the same rows with further columns. */
  public Batch appendColumns(Vector... additions) {
    Vector[] extended = Arrays.copyOf(columns, columns.length + additions.length);
    System.arraycopy(additions, 0, extended, columns.length, additions.length);
    return withColumns(extended);
  }

  /** Returns the same columns with the selection replaced; it lists vector rows. */
  public Batch withSelection(long newSelection, int newRowCount) {
    return new Batch(columns, newRowCount, newSelection);
  }

  /** Returns the same rows of the columns at {@code columnIndexes}. */
  public Batch project(int... columnIndexes) {
    Vector[] projected = new Vector[columnIndexes.length];
    for (int index = 0; index < projected.length; index++) {
      projected[index] = columns[columnIndexes[index]];
    }
    return withColumns(projected);
  }

  /** Returns {@code count} selected rows from the {@code offset}-th on, without copying. */
  public Batch slice(int offset, int count) {
    return withSelection(
        offset == 0 ? selection : Selection.toArray(selection) + 4L * offset, count);
  }

  /** Sets the bit of each column that may have a NULL. */
  public void markNullableColumns(BitSet nullableColumns) {
    for (int column = 0; column < columnCount(); column++) {
      if (column(column).mayHaveNulls()) {
        nullableColumns.set(column);
      }
    }
  }
}
