package io.willow.exec.stream;

import io.willow.columnar.Batch;
import io.willow.exec.BatchSink;
import io.willow.exec.Operator;
import io.willow.exec.OperatorContext;

/** Skips {@code offset} rows, passes on at most {@code limit} rows, then stops its input. */
public final class LimitOperator implements Operator {
  /** Unwinds the input operators, which free their memory on the way. */
  private static final class LimitReachedException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    LimitReachedException() {
      super(null, null, false, false);
    }
  }

  private final OperatorContext context;
  private final Operator input;
  private long rowsToSkip;
  private long rowsToPass;

  public LimitOperator(OperatorContext context, Operator input, long offset, long limit) {
    this.context = context;
    this.input = input;
    this.rowsToSkip = offset;
    this.rowsToPass = limit;
  }

  @Override
  public void produce(BatchSink sink) {
    long mark = context.getScratch().mark();
    try {
      if (rowsToPass > 0) {
        input.produce(batch -> passRows(batch, sink));
      }
    } catch (LimitReachedException e) {
      if (rowsToPass > 0) {
        // It belongs to a limit further downstream.
        throw e;
      }
      context.getScratch().release(mark);
    }
  }

  private void passRows(Batch batch, BatchSink sink) {
    int skippedCount = (int) Math.min(rowsToSkip, batch.rowCount());
    int passedCount = (int) Math.min(rowsToPass, batch.rowCount() - skippedCount);
    rowsToSkip -= skippedCount;
    if (passedCount > 0) {
      sink.push(batch.slice(skippedCount, passedCount));
    }
    rowsToPass -= passedCount;
    if (rowsToPass == 0) {
      throw new LimitReachedException();
    }
  }
}
