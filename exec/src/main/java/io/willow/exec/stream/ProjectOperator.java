package io.willow.exec.stream;

import io.willow.columnar.Batch;
import io.willow.columnar.Vectors;
import io.willow.exec.BatchSink;
import io.willow.exec.Operator;
import io.willow.exec.OperatorContext;
import io.willow.exec.RuntimeFilter;
import io.willow.exec.expression.ExpressionEvaluator;
import io.willow.format.StatisticsPruner;
import io.willow.memory.Scratch;
import io.willow.memory.ScratchExhaustedException;
import io.willow.plan.Expression;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Computes expressions. Their results may be much larger than their input, so a batch is evaluated
 * in slices whose size adapts to the scratch memory that they need.
 */
public final class ProjectOperator implements Operator {
  /** A slice uses at most this fraction of the free scratch; downstream operators need the rest. */
  private static final int SCRATCH_SHARE_DIVISOR = 3;

  private final OperatorContext context;
  private final Operator input;
  private final List<Expression> expressions;
  private int maxSliceRows = Batch.MAX_ROWS;

  public ProjectOperator(OperatorContext context, Operator input, List<Expression> expressions) {
    this.context = context;
    this.input = input;
    this.expressions = expressions;
  }

  @Override
  public void produce(BatchSink sink) {
    ExpressionEvaluator evaluator = new ExpressionEvaluator(expressions, context.getScratch());
    input.produce(batch -> projectBatch(evaluator, batch, sink));
  }

  @Override
  public void addRuntimeFilter(RuntimeFilter filter) {
    if (expressions.stream().allMatch(StatisticsPruner::isAnalyzable)) {
      filter.forwardTo(
          input,
          expressions.stream()
              .map(each -> each instanceof Expression.ColumnReference column ? column.index() : -1)
              .toList());
    }
  }

  private void projectBatch(ExpressionEvaluator evaluator, Batch batch, BatchSink sink) {
    Scratch scratch = context.getScratch();
    int offset = 0;
    while (offset < batch.rowCount()) {
      if (offset > 0) {
        context.task().safePoint();
      }
      long mark = scratch.mark();
      Batch output =
          tryEvaluate(
              evaluator, batch.slice(offset, Math.min(maxSliceRows, batch.rowCount() - offset)));
      if (output != null) {
        sink.push(output);
        offset += output.rowCount();
      }
      scratch.release(mark);
    }
  }

  /**
   * Returns null, after lowering {@link #maxSliceRows}, if {@code slice} needs too much scratch.
   */
  private @Nullable Batch tryEvaluate(ExpressionEvaluator evaluator, Batch slice) {
    Scratch scratch = context.getScratch();
    long availableBytes = scratch.availableBytes();
    // Result vectors are as long as the highest row number, which compacting lowers.
    boolean compacts = slice.rowLimit() > maxSliceRows;
    int vectorLength = compacts ? slice.rowCount() : slice.rowLimit();
    try {
      Batch output = evaluator.evaluate(compacts ? Vectors.compact(slice, scratch) : slice);
      long weightedBytes = (availableBytes - scratch.availableBytes()) * SCRATCH_SHARE_DIVISOR;
      if (weightedBytes <= availableBytes / 4) {
        maxSliceRows = Math.clamp(2L * vectorLength, maxSliceRows, Batch.MAX_ROWS);
      }
      if (weightedBytes <= availableBytes || vectorLength == 1) {
        return output;
      }
    } catch (ScratchExhaustedException e) {
      if (vectorLength == 1) {
        throw e;
      }
    }
    maxSliceRows = vectorLength / 2;
    return null;
  }
}
