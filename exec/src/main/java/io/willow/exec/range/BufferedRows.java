package io.willow.exec.range;

import io.willow.columnar.Batch;
import io.willow.columnar.DataType;
import io.willow.columnar.row.LongArrays;
import io.willow.columnar.row.RowBufferReader;
import io.willow.columnar.row.RowGather;
import io.willow.columnar.row.RowLayout;
import io.willow.columnar.row.SpillableRowBuffer;
import io.willow.exec.BatchSink;
import io.willow.exec.Operator;
import io.willow.exec.OperatorContext;
import io.willow.memory.Reservation;
import io.willow.memory.Scratch;
import java.util.List;

/** Rows in unpinned pages, which can be produced any number of times. */
final class BufferedRows implements Operator, AutoCloseable {
  private final OperatorContext context;
  private final SpillableRowBuffer buffer;

  BufferedRows(OperatorContext context, Reservation reservation, List<DataType> types) {
    this.context = context;
    this.buffer =
        SpillableRowBuffer.createUnpinned(
            new RowLayout(types), reservation, context.getPageBytes());
  }

  void appendBatch(Batch batch) {
    buffer.append(batch, context.getScratch());
  }

  void finishWriting() {
    buffer.unpinAll();
  }

  SpillableRowBuffer getBuffer() {
    return buffer;
  }

  @Override
  public void produce(BatchSink sink) {
    Scratch scratch = context.getScratch();
    int maxRows = RowGather.getMaxBatchRows(buffer.getLayout(), scratch);
    try (RowBufferReader reader = buffer.openReader()) {
      while (reader.getRemainingRowCount() > 0) {
        long mark = scratch.mark();
        long rows = LongArrays.allocate(maxRows, scratch);
        sink.push(
            RowGather.gatherBatch(buffer.getLayout(), rows, reader.read(rows, maxRows), scratch));
        scratch.release(mark);
        context.task().safePoint();
      }
    }
  }

  @Override
  public void close() {
    buffer.close();
  }
}
