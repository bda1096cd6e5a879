package io.willow.columnar.row;

/** A sequence of rows that is read in blocks of addresses. */
public interface RowCursor extends AutoCloseable {
  /**
   * Writes the addresses of the next 1 to {@code maxRows} rows to the int64 array {@code rows}. The
   * rows stay valid until the next call on this cursor.
   *
   * @return the number of rows, which is 0 only at the end
   */
  int read(long rows, int maxRows);

  /** Unpins the pages that this cursor pinned. */
  @Override
  void close();
}
