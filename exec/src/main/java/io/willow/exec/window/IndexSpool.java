package io.willow.exec.window;

import io.willow.columnar.row.RowLayout;
import io.willow.columnar.row.RowSpool;
import io.willow.columnar.row.RowSpoolReader;
import io.willow.memory.NativeMemory;
import java.util.List;
import java.util.function.LongUnaryOperator;

/** A spillable list of row indexes. */
final class IndexSpool {
  private static final RowLayout LAYOUT = new RowLayout(List.of(), Long.BYTES);

  private final WindowStorage storage;
  private final RowSpool spool;

  IndexSpool(WindowStorage storage) {
    this.storage = storage;
    this.spool = storage.createSpool(LAYOUT);
  }

  void append(long rowIndex) {
    NativeMemory.putLong(spool.allocateRow(LAYOUT.getFixedBytes()), rowIndex);
  }

  /** Returns a function from list position to element, which is fast for nearby positions. */
  LongUnaryOperator openReader() {
    RowSpoolReader reader = storage.openReader(spool);
    return position -> NativeMemory.getLong(reader.getRow(position));
  }
}
