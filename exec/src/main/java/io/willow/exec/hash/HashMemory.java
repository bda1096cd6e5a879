package io.willow.exec.hash;

import io.willow.columnar.row.LongArrays;
import io.willow.columnar.row.RowBufferReader;
import io.willow.columnar.row.RowCursor;
import io.willow.columnar.row.RowGather;
import io.willow.columnar.row.RowLayout;
import io.willow.columnar.row.SpillableRowBuffer;
import io.willow.exec.Operator;
import io.willow.exec.OperatorContext;
import io.willow.memory.Reservation;
import io.willow.memory.Scratch;
import io.willow.plan.sizing.HashMinimums;

/**
 * The reservations of a hash operator that spills. They are separate, so that a growing table can
 * never take the memory that spilling it needs.
 *
 * @param table holds the hash table, grows, and is revocable
 * @param writer holds the pages being written to buffers
 * @param reader holds the page being read from a buffer
 */
public record HashMemory(
    Reservation table, Reservation writer, Reservation reader, OperatorContext context)
    implements AutoCloseable {
  /** Receives rows that are valid during the call. */
  @FunctionalInterface
  public interface RowSink {
    /** Takes {@code count} row addresses in the int64 array {@code rows}, which it may modify. */
    void accept(long rows, int count);
  }

  public static HashMemory open(String operatorName, OperatorContext context) {
    HashMinimums minimums = getMinimums(context);
    return new HashMemory(
        context.task().newReservation(operatorName + " table", minimums.getTableBytes()),
        context.task().newReservation(operatorName + " writer", minimums.getWriterBytes()),
        context.task().newReservation(operatorName + " reader", minimums.getReaderBytes()),
        context);
  }

  static HashMinimums getMinimums(OperatorContext context) {
    return new HashMinimums(context.getPageBytes(), context.maxRowBytes());
  }

  /** Returns an empty, unpinned buffer on the writer reservation. */
  public SpillableRowBuffer createBuffer(RowLayout layout) {
    return SpillableRowBuffer.createUnpinned(layout, writer, context.getPageBytes());
  }

  /** Returns an operator that produces the rows of {@code buffer}, freeing pages as it goes. */
  public Operator drain(SpillableRowBuffer buffer) {
    return sink -> {
      RowBufferReader cursor = buffer.openConsumingReader(reader);
      cursor.setPrefetchBytes(RowBufferReader.choosePrefetchBytes(context.task(), 1));
      scan(
          cursor,
          buffer.getLayout(),
          (rows, count) ->
              sink.push(
                  RowGather.gatherBatch(buffer.getLayout(), rows, count, context.getScratch())));
    };
  }

  /** Passes all rows of {@code cursor} to {@code sink}, with safe points, and closes it. */
  public void scan(RowCursor cursor, RowLayout layout, RowSink sink) {
    try (cursor) {
      while (scanSlice(cursor, layout, sink)) {
        context.task().safePoint();
      }
    }
  }

  /** Passes the next rows of {@code cursor} to {@code sink}. Returns false at the end. */
  public boolean scanSlice(RowCursor cursor, RowLayout layout, RowSink sink) {
    Scratch scratch = context.getScratch();
    long mark = scratch.mark();
    int maxCount = RowGather.getMaxBatchRows(layout, scratch);
    long rows = LongArrays.allocate(maxCount, scratch);
    int count = cursor.read(rows, maxCount);
    if (count > 0) {
      sink.accept(rows, count);
    }
    scratch.release(mark);
    return count > 0;
  }

  @Override
  public void close() {
    table.close();
    writer.close();
    reader.close();
  }
}
