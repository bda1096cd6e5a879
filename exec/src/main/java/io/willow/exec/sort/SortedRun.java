package io.willow.exec.sort;

import io.willow.columnar.row.RowSpool;
import io.willow.columnar.row.RowSpoolReader;

/** Sorted rows in unpinned pages, and the reader that records how many of them are merged. */
record SortedRun(RowSpool spool, RowSpoolReader reader) implements AutoCloseable {
  SortedRun(RowSpool spool) {
    this(spool, spool.openConsumingReader());
  }

  long getRemainingRowCount() {
    return reader.getRemainingRowCount();
  }

  @Override
  public void close() {
    reader.close();
    spool.close();
  }
}
