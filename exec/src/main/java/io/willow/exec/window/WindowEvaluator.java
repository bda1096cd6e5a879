package io.willow.exec.window;

import io.willow.columnar.Batch;
import io.willow.columnar.StringView;
import io.willow.columnar.Vector;

/** Computes one window function. Methods may leave scratch allocated. */
interface WindowEvaluator {
  /** Returns the function's values. Batches arrive in order. */
  Vector evaluate(WindowBatch batch);

  /**
   * Saves what {@link #evaluate} needs from other rows. An operator that buffers calls this for all
   * rows of some whole partitions, evaluates them, empties all spools and restarts at row index 0.
   */
  default void collect(Batch rows) {}

  /** Follows the last {@link #collect} before rows are evaluated, and releases its scratch. */
  default void finishCollecting() {}

  /** Returns a bound on the scratch that evaluating one of the collected rows needs. */
  default long getScratchBytesPerRow(long maxPartitionRows) {
    return StringView.BYTES;
  }

  /** Returns whether the first call of {@link #evaluate} may skip collected rows. */
  default boolean canStartAtAnyRow() {
    return false;
  }
}
