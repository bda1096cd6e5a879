package io.willow.exec.stream;

import io.willow.columnar.Batch;
import io.willow.columnar.DataType;
import io.willow.columnar.Values;
import io.willow.columnar.Vector;
import io.willow.exec.BatchSink;
import io.willow.exec.Operator;
import io.willow.exec.OperatorContext;
import io.willow.memory.Scratch;
import io.willow.plan.expression.Expression.Literal;
import java.util.List;

/** Produces literal rows. */
public record ValuesOperator(
    OperatorContext context, List<DataType> types, List<List<Literal>> rows) implements Operator {
  private static final int SCRATCH_SHARE_DIVISOR = 8;

  @Override
  public void produce(BatchSink sink) {
    int offset = 0;
    while (offset < rows.size()) {
      context.task().safePoint();
      long mark = context.getScratch().mark();
      Batch batch = buildBatch(offset, context.getScratch());
      sink.push(batch);
      offset += batch.rowCount();
      context.getScratch().release(mark);
    }
  }

  private Batch buildBatch(int offset, Scratch scratch) {
    long budgetBytes = scratch.capacityBytes() / SCRATCH_SHARE_DIVISOR;
    long endMark = scratch.mark() + budgetBytes;
    // Half of the budget is left for the bytes of long strings.
    int maxRows =
        Math.clamp(
            budgetBytes / (32L * types.size() + 1),
            1,
            Math.min(Batch.MAX_ROWS, rows.size() - offset));
    Vector[] columns =
        types.stream()
            .map(type -> Vector.allocateNullable(type, maxRows, scratch))
            .toArray(Vector[]::new);
    int rowCount = 0;
    do {
      for (int column = 0; column < columns.length; column++) {
        Values.write(
            columns[column], rowCount, rows.get(offset + rowCount).get(column).value(), scratch);
      }
      rowCount++;
    } while (rowCount < maxRows && scratch.mark() < endMark);
    return new Batch(columns, rowCount);
  }
}
