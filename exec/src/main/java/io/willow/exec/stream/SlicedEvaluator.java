package io.willow.exec.stream;

import io.willow.columnar.Batch;
import io.willow.columnar.Vectors;
import io.willow.columnar.WillowException;
import io.willow.exec.BatchSink;
import io.willow.exec.OperatorContext;
import io.willow.exec.expression.ExpressionEvaluator;
import io.willow.memory.Scratch;
import io.willow.memory.ScratchExhaustedException;
import io.willow.plan.expression.Expression;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Computes expressions whose results may be much larger than their input. A batch is evaluated in
 * slices whose size adapts to the scratch memory that they need, with a safe point between them.
 */
public final class SlicedEvaluator {
  /** A slice uses at most this fraction of the free scratch; downstream operators need the rest. */
  private static final int SCRATCH_SHARE_DIVISOR = 3;

  private final OperatorContext context;
  private final ExpressionEvaluator evaluator;
  private final BatchSink sink;
  private final @Nullable BatchSink failedRows;
  private int maxSliceRows = Batch.MAX_ROWS;

  /**
   * Pushes results to {@code sink}. An input row on which an expression fails goes to {@code
   * failedRows}, or raises its error if that is null.
   */
  public SlicedEvaluator(
      OperatorContext context,
      List<Expression> expressions,
      BatchSink sink,
      @Nullable BatchSink failedRows) {
    this.context = context;
    this.evaluator = new ExpressionEvaluator(expressions, context.getScratch());
    this.sink = sink;
    this.failedRows = failedRows;
  }

  public void evaluateBatch(Batch batch) {
    Scratch scratch = context.getScratch();
    int offset = 0;
    while (offset < batch.rowCount()) {
      if (offset > 0) {
        context.task().safePoint();
      }
      long mark = scratch.mark();
      offset += pushSlice(batch.slice(offset, Math.min(maxSliceRows, batch.rowCount() - offset)));
      scratch.release(mark);
    }
  }

  /** Returns the number of rows pushed, which is 0 after lowering {@link #maxSliceRows}. */
  private int pushSlice(Batch slice) {
    Scratch scratch = context.getScratch();
    long mark = scratch.mark();
    long availableBytes = scratch.availableBytes();
    // Result vectors are as long as the highest row number, which compacting lowers.
    boolean compacts = slice.rowLimit() > maxSliceRows;
    int vectorLength = compacts ? slice.rowCount() : slice.rowLimit();
    Batch output;
    try {
      output = evaluator.evaluate(compacts ? Vectors.compact(slice, scratch) : slice);
    } catch (WillowException | ScratchExhaustedException e) {
      if (vectorLength > 1 && (failedRows != null || e instanceof ScratchExhaustedException)) {
        maxSliceRows = vectorLength / 2;
        return 0;
      }
      if (failedRows == null) {
        throw e;
      }
      scratch.release(mark);
      failedRows.push(slice);
      return 1;
    }
    long weightedBytes = (availableBytes - scratch.availableBytes()) * SCRATCH_SHARE_DIVISOR;
    if (weightedBytes > availableBytes && vectorLength > 1) {
      maxSliceRows = vectorLength / 2;
      return 0;
    }
    if (weightedBytes <= availableBytes / 4) {
      maxSliceRows = Math.clamp(2L * vectorLength, maxSliceRows, Batch.MAX_ROWS);
    }
    sink.push(output);
    return output.rowCount();
  }
}
