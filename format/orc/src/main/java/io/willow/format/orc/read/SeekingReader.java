package io.willow.format.orc.read;

import io.willow.columnar.Vector;
import io.willow.format.ScanContext;
import io.willow.format.column.ColumnReader;
import io.willow.memory.Scratch;
import io.willow.memory.TaskContext;

/** A scanned column. It skips whole row groups by their index, and other rows by decoding them. */
final class SeekingReader implements ColumnReader {
  private final TaskContext task;
  private final NodeReader root;
  private final long stride;
  private long decodedRow;
  private long nextRow;

  /** {@code stride} is the row count of a row group, or 0 without an index. */
  SeekingReader(TaskContext task, NodeReader root, long stride) {
    this.task = task;
    this.root = root;
    this.stride = stride;
  }

  @Override
  public int prepare(int maxRows, Scratch scratch) {
    if (decodedRow < nextRow && stride > 0 && nextRow / stride > decodedRow / stride) {
      root.seek(nextRow / stride);
      decodedRow = nextRow - nextRow % stride;
    }
    while (decodedRow < nextRow) {
      int count = root.prepare((int) Math.min(nextRow - decodedRow, STEP_VALUES));
      long mark = scratch.mark();
      root.read(count, scratch);
      scratch.release(mark);
      decodedRow += count;
      ScanContext.offerSafePoint(task);
    }
    return root.prepare(maxRows);
  }

  @Override
  public Vector read(int rowCount, Scratch scratch) {
    decodedRow += rowCount;
    nextRow += rowCount;
    return root.read(rowCount, scratch);
  }

  @Override
  public void skip(long rowCount) {
    nextRow += rowCount;
  }
}
