package io.willow.exec.stage;

import io.willow.columnar.Batch;
import io.willow.exec.BatchSink;
import io.willow.exec.Operator;
import io.willow.exec.OperatorContext;
import io.willow.exec.RowDemand;
import io.willow.format.InputCursor;
import io.willow.memory.Reservation;
import java.util.function.Predicate;

/**
 * Passes on the rows of one segment that a cursor allows, and then stops its input. It forwards no
 * runtime filter: what those drop depends on timing, so they must not precede the positions.
 */
final class CursorOperator implements Operator, RowDemand {
  /** Unwinds the input operators, which free their memory on the way. */
  private static final class RangeEndException extends RuntimeException {
    private static final long serialVersionUID = 1;

    RangeEndException() {
      super(null, null, false, false);
    }
  }

  private final OperatorContext context;
  private final Operator input;
  private final InputCursor cursor;
  private final Predicate<RuntimeException> inputLossDetector;

  private long rowCount;
  private boolean isPushing;

  /** A step includes producing its rows, except for the first, which follows the setup. */
  private long stepStartNanos;

  CursorOperator(
      OperatorContext context,
      Operator input,
      InputCursor cursor,
      Predicate<RuntimeException> inputLossDetector) {
    this.context = context;
    this.input = input;
    this.cursor = cursor;
    this.inputLossDetector = inputLossDetector;
  }

  @Override
  public void produce(BatchSink sink) {
    long mark = context.getScratch().mark();
    input.offerRowDemand(this);
    try {
      input.produce(batch -> passRows(batch, sink));
    } catch (RangeEndException _) {
      context.getScratch().release(mark);
    } catch (RuntimeException e) {
      if (isPushing || !inputLossDetector.test(e) || !cursor.tryEndAt(rowCount)) {
        throw e;
      }
      context.getScratch().release(mark);
    }
  }

  private void passRows(Batch batch, BatchSink sink) {
    isPushing = true;
    int offset = Math.clamp(cursor.getStartRow() - rowCount, 0, batch.rowCount());
    if (rowCount <= cursor.getStartRow()) {
      stepStartNanos = System.nanoTime();
    }
    for (int count; offset < batch.rowCount(); offset += count) {
      count = Math.min(cursor.claimRows(rowCount + offset), batch.rowCount() - offset);
      if (count == 0) {
        throw new RangeEndException();
      }
      sink.push(count == batch.rowCount() ? batch : batch.slice(offset, count));
      cursor.finishStep(count, stepStartNanos);
      stepStartNanos = System.nanoTime();
    }
    rowCount += batch.rowCount();
    isPushing = false;
  }

  @Override
  public long getSkippedRowCount() {
    return cursor.getStartRow();
  }

  @Override
  public int getStepRowCount() {
    return cursor.getStepRowCount();
  }

  @Override
  public void offerRowMemory(Reservation reservation) {
    input.offerRowMemory(reservation);
  }
}
