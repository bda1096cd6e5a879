package io.willow.exec.window;

import io.willow.columnar.Batch;
import io.willow.columnar.DataType;
import io.willow.columnar.row.LongArrays;
import io.willow.columnar.row.RowGather;
import io.willow.columnar.row.RowLayout;
import io.willow.columnar.row.RowSpool;
import io.willow.columnar.row.RowSpoolReader;
import io.willow.memory.NativeMemory;
import io.willow.memory.Scratch;
import java.util.List;

/** The spillable arguments of one window function, read by row index. */
final class ArgumentSpool {
  private static final int MAX_BLOCK_ROWS = 1024;

  private final RowLayout layout;
  private final RowSpool spool;
  private final RowSpoolReader reader;
  private final Scratch scratch;

  ArgumentSpool(WindowStorage storage, List<DataType> types) {
    this.layout = new RowLayout(types);
    this.spool = storage.createSpool(layout);
    this.reader = storage.openReader(spool);
    this.scratch = storage.getScratch();
  }

  void append(Batch arguments) {
    spool.append(arguments, scratch);
  }

  long getRowCount() {
    return spool.getRowCount();
  }

  int getMaxRowBytes() {
    return spool.getMaxRowBytes();
  }

  boolean isFixedWidth() {
    return layout.isFixedWidth();
  }

  /** Returns the first rows of {@code [start, end)}, valid until the next read. */
  Batch readFirstRows(long start, long end) {
    int maxRows = (int) Math.min(end - start, MAX_BLOCK_ROWS);
    long rows = LongArrays.allocate(maxRows, scratch);
    reader.setPosition(start);
    return RowGather.gatherBatch(layout, rows, reader.read(rows, maxRows), scratch);
  }

  /** Returns the last rows of {@code [start, end)}, valid until the next read. */
  Batch readLastRows(long start, long end) {
    return readFirstRows(
        Math.max(Math.max(start, end - MAX_BLOCK_ROWS), reader.findPageStart(end - 1)), end);
  }

  /** Copies the rows at the int64 {@code rowIndexes} to scratch. A negative index gives NULLs. */
  Batch copyRows(long rowIndexes, int count) {
    long nullRow = scratch.allocateZeroed(layout.getFixedBytes());
    NativeMemory.fill(nullRow, Math.ceilDiv(layout.getColumnCount(), Byte.SIZE), (byte) -1);
    long rows = LongArrays.allocate(count, scratch);
    long copiedIndex = -1;
    long copy = nullRow;
    for (int index = 0; index < count; index++) {
      long rowIndex = LongArrays.get(rowIndexes, index);
      if (rowIndex >= 0 && rowIndex != copiedIndex) {
        copy = layout.copyToScratch(reader.getRow(rowIndex), scratch);
        copiedIndex = rowIndex;
      }
      LongArrays.set(rows, index, rowIndex < 0 ? nullRow : copy);
    }
    return RowGather.gatherBatch(layout, rows, count, scratch);
  }
}
