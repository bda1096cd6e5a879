package io.willow.exec.expression;

import io.willow.columnar.Batch;
import io.willow.columnar.Selection;
import io.willow.columnar.Vectors;
import io.willow.memory.NativeMemory;
import io.willow.memory.Scratch;
import io.willow.memory.ScratchExhaustedException;
import io.willow.plan.expression.Expression;
import java.util.List;

/** Selects the rows for which a boolean expression is true. */
public final class PredicateEvaluator {
  private final Scratch scratch;
  private final SharedResults sharedResults = new SharedResults();
  private final Node node;

  public PredicateEvaluator(Expression predicate, Scratch scratch) {
    this.scratch = scratch;
    this.node = new NodeCompiler(scratch, sharedResults).compileAll(List.of(predicate))[0];
  }

  /**
   * Returns {@code batch} with a narrower selection, possibly of no rows. Only that selection stays
   * allocated in scratch. If intermediate results do not fit, the batch is evaluated in halves.
   */
  public Batch filter(Batch batch) {
    if (batch.rowCount() == 0) {
      return batch;
    }
    long selected = scratch.allocate(4L * batch.rowCount());
    long mark = scratch.mark();
    try {
      sharedResults.startBatch(batch);
      Batch result = node.select(batch, true, scratch);
      if (result.rowCount() < batch.rowCount()) {
        NativeMemory.copy(Selection.toArray(result.selection()), selected, 4L * result.rowCount());
      }
      return RowSets.narrow(batch, selected, result.rowCount());
    } catch (ScratchExhaustedException e) {
      if (batch.rowLimit() == 1) {
        throw e;
      }
      scratch.release(mark);
      int half = batch.rowCount() / 2;
      int count = filterCompacted(batch.slice(0, half), selected);
      count += filterCompacted(batch.slice(half, batch.rowCount() - half), selected + 4L * count);
      return RowSets.narrow(batch, selected, count);
    } finally {
      scratch.release(mark);
    }
  }

  /** Compacts first, because intermediate vectors are as long as the highest row number. */
  private int filterCompacted(Batch slice, long selected) {
    long mark = scratch.mark();
    Batch result = filter(Vectors.compact(slice, scratch));
    for (int index = 0; index < result.rowCount(); index++) {
      Selection.set(selected, index, slice.rowAt(result.rowAt(index)));
    }
    scratch.release(mark);
    return result.rowCount();
  }
}
