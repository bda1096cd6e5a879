package io.willow.exec.window;

import io.willow.columnar.Batch;
import io.willow.columnar.StringView;
import io.willow.columnar.Vector;

/**
 * Computes one window function. Methods may leave scratch allocated.
 *
 * <p>An operator that buffers works in <em>rounds</em> of whole partitions. It collects each row of
 * a round, and evaluates it once its {@link #getLookahead lookahead} is collected. After a round it
 * empties all buffers and restarts at row index 0.
 */
interface WindowEvaluator {
  /** Returns the function's values. Batches arrive in order. */
  Vector evaluate(WindowBatch batch);

  /**
   * With {@link Lookahead#PARTITION}, all rows of a round are collected before any is evaluated.
   */
  default Lookahead getLookahead() {
    return Lookahead.PARTITION;
  }

  /** Saves what {@link #evaluate} needs from other rows. */
  default void collect(Batch rows) {}

  /** Precedes the first {@link #evaluate} of a round, and releases its scratch. */
  default void startEvaluating() {}

  /** Returns a bound on the scratch that evaluating one of the collected rows needs. */
  default long getScratchBytesPerRow(long maxPartitionRows) {
    return StringView.BYTES;
  }

  /** Returns whether the first call of {@link #evaluate} may skip collected rows. */
  default boolean canStartAtAnyRow() {
    return false;
  }
}
