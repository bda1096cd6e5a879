package io.willow.bench.pressure;

import io.willow.columnar.Batch;
import io.willow.columnar.DataType;
import io.willow.columnar.Vector;
import io.willow.exec.BatchSink;
import io.willow.exec.Operator;
import io.willow.memory.NativeMemory;
import io.willow.memory.TaskContext;
import java.util.Collections;
import java.util.List;

/**
 * Generates incompressible rows with distinct keys in column 0. Each later column is a function of
 * the previous one, so any output row can be verified by itself.
 *
 * @param passCount how many times all rows are produced
 * @param inputWait runs in each pass, after {@code waitRow} rows
 */
record RowSource(
    TaskContext task, long seed, long rowCount, int passCount, long waitRow, Runnable inputWait)
    implements Operator {
  static final int COLUMN_COUNT = 4;
  static final int ROW_BYTES = COLUMN_COUNT * Long.BYTES;
  static final List<DataType> TYPES = Collections.nCopies(COLUMN_COUNT, DataType.BIGINT);

  /** A bijection, so distinct inputs give distinct outputs. */
  static long mixBits(long value) {
    long product = (value ^ (value >>> 31)) * 0x9E3779B97F4A7C15L;
    return (product ^ (product >>> 29)) * 0x9E3779B97F4A7C15L;
  }

  long computeKey(long row) {
    return mixBits(mixBits(seed) + row);
  }

  @Override
  public void produce(BatchSink sink) {
    for (int pass = 0; pass < passCount; pass++) {
      produceRange(0, waitRow, sink);
      inputWait.run();
      produceRange(waitRow, rowCount, sink);
    }
  }

  private void produceRange(long startRow, long endRow, BatchSink sink) {
    for (long firstRow = startRow; firstRow < endRow; firstRow += Batch.MAX_ROWS) {
      long mark = task.scratch().mark();
      sink.push(createBatch(firstRow, (int) Math.min(Batch.MAX_ROWS, endRow - firstRow)));
      task.scratch().release(mark);
      task.safePoint();
    }
  }

  private Batch createBatch(long firstRow, int batchRowCount) {
    Vector[] columns =
        TYPES.stream()
            .map(type -> Vector.allocate(type, batchRowCount, task.scratch()))
            .toArray(Vector[]::new);
    for (int row = 0; row < batchRowCount; row++) {
      long value = computeKey(firstRow + row);
      for (Vector column : columns) {
        NativeMemory.putLong(column.values() + (long) row * Long.BYTES, value);
        value = mixBits(value);
      }
    }
    return new Batch(columns, batchRowCount);
  }
}
