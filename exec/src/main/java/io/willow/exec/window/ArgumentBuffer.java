package io.willow.exec.window;

import io.willow.columnar.Batch;
import io.willow.columnar.DataType;
import io.willow.columnar.Vector;
import io.willow.columnar.row.LongArrays;
import io.willow.columnar.row.RowBufferReader;
import io.willow.columnar.row.RowGather;
import io.willow.columnar.row.RowLayout;
import io.willow.columnar.row.SpillableRowBuffer;
import io.willow.exec.BatchSink;
import io.willow.exec.sort.ExternalSorter;
import io.willow.memory.NativeMemory;
import io.willow.memory.Scratch;
import java.util.List;

/** The spillable arguments of one window function, read by row index. */
final class ArgumentBuffer {
  private static final int MAX_BLOCK_ROWS = 1024;

  private final WindowStorage storage;
  private final RowLayout layout;
  private final SpillableRowBuffer buffer;
  private final RowBufferReader reader;
  private final Scratch scratch;

  ArgumentBuffer(WindowStorage storage, List<DataType> types) {
    this.storage = storage;
    this.layout = new RowLayout(types);
    this.buffer = storage.createBuffer(layout);
    this.reader = storage.openReader(buffer);
    this.scratch = storage.getScratch();
  }

  /** Returns a vector in which the selected rows of {@code rows} count from {@code firstIndex}. */
  static Vector numberRows(Batch rows, long firstIndex, Scratch scratch) {
    Vector indexes = Vector.allocate(DataType.BIGINT, rows.rowLimit(), scratch);
    for (int index = 0; index < rows.rowCount(); index++) {
      LongArrays.set(indexes.values(), rows.rowAt(index), firstIndex + index);
    }
    return indexes;
  }

  /**
   * Pushes all rows to {@code sink}, sorted by all columns. The sink may leave scratch allocated.
   */
  void sortRows(BatchSink sink) {
    try (ExternalSorter sorter = storage.openSorter(layout)) {
      for (long position = 0; position < getRowCount(); storage.getTask().safePoint()) {
        long mark = scratch.mark();
        Batch block = readFirstRows(position, getRowCount());
        sorter.add(block);
        position += block.rowCount();
        scratch.release(mark);
      }
      reader.close();
      sorter.emit(sink);
    }
  }

  void append(Batch arguments) {
    buffer.append(arguments, scratch);
  }

  long getRowCount() {
    return buffer.getRowCount();
  }

  int getMaxRowBytes() {
    return buffer.getMaxRowBytes();
  }

  /** Returns the first rows of {@code [start, end)}, valid until the next read. */
  Batch readFirstRows(long start, long end) {
    int maxRows = (int) Math.min(end - start, MAX_BLOCK_ROWS);
    long rows = LongArrays.allocate(maxRows, scratch);
    reader.setPosition(start);
    return RowGather.gatherBatch(layout, rows, reader.read(rows, maxRows), scratch);
  }

  /**
   * Returns at most {@code maxRows} last rows of {@code [start, end)}, valid until the next read.
   */
  Batch readLastRows(long start, long end, int maxRows) {
    return readFirstRows(
        Math.max(
            Math.max(start, end - Math.min(maxRows, MAX_BLOCK_ROWS)),
            reader.findPageStart(end - 1)),
        end);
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
