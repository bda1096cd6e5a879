package io.willow.exec.stream;

import io.willow.columnar.Batch;
import io.willow.columnar.Hashing;
import io.willow.columnar.row.LongArrays;
import io.willow.exec.BatchSink;
import io.willow.exec.Operator;
import io.willow.exec.OperatorContext;
import io.willow.exec.RuntimeFilter;
import io.willow.format.InputCursor;
import io.willow.memory.Reservation;
import io.willow.memory.Scratch;
import java.util.stream.IntStream;

/**
 * Passes on the rows that {@code cursor} allows. It reads its whole input in any case, to count it
 * and, if positions are in use, to prove with a hash that every attempt saw the same order.
 */
public final class CursorOperator implements Operator {
  private final OperatorContext context;
  private final Operator input;
  private final InputCursor cursor;
  private long rowCount;
  private long orderHash;

  public CursorOperator(OperatorContext context, Operator input, InputCursor cursor) {
    this.context = context;
    this.input = input;
    this.cursor = cursor;
  }

  @Override
  public void produce(BatchSink sink) {
    cursor.enterSegment(0, /* isSeekable= */ false);
    input.produce(batch -> passRows(batch, sink));
    cursor.finishStream(rowCount, orderHash);
  }

  private void passRows(Batch batch, BatchSink sink) {
    if (!cursor.isUnordered()) {
      hashRows(batch);
    }
    int offset = Math.clamp(cursor.getStartRow() - rowCount, 0, batch.rowCount());
    for (int count;
        offset < batch.rowCount() && (count = cursor.claimRows(rowCount + offset)) > 0;
        offset += count) {
      count = Math.min(count, batch.rowCount() - offset);
      long startNanos = System.nanoTime();
      sink.push(count == batch.rowCount() ? batch : batch.slice(offset, count));
      cursor.finishStep(count, startNanos);
    }
    rowCount += batch.rowCount();
  }

  private void hashRows(Batch batch) {
    Scratch scratch = context.getScratch();
    long mark = scratch.mark();
    long hashes = LongArrays.allocate(batch.rowCount(), scratch);
    Hashing.hashColumns(batch, IntStream.range(0, batch.columnCount()).toArray(), hashes, scratch);
    for (int index = 0; index < batch.rowCount(); index++) {
      orderHash = Hashing.hashLong(orderHash + LongArrays.get(hashes, index) + 1);
    }
    scratch.release(mark);
  }

  @Override
  public void addRuntimeFilter(RuntimeFilter filter) {
    // What a runtime filter drops depends on timing, so it must not precede the positions.
    if (cursor.isUnordered()) {
      input.addRuntimeFilter(filter);
    }
  }

  @Override
  public void offerRowMemory(Reservation reservation) {
    input.offerRowMemory(reservation);
  }
}
