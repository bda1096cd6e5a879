package io.willow.exec.sort;

import io.willow.columnar.row.RowBufferReader;
import io.willow.columnar.row.SpillableRowBuffer;

/** Sorted rows in unpinned pages, and the reader that records how many of them are merged. */
record SortedRun(SpillableRowBuffer buffer, RowBufferReader reader) implements AutoCloseable {
  SortedRun(SpillableRowBuffer buffer) {
    this(buffer, buffer.openConsumingReader());
  }

  long getRemainingRowCount() {
    return reader.getRemainingRowCount();
  }

  @Override
  public void close() {
    reader.close();
    buffer.close();
  }
}
