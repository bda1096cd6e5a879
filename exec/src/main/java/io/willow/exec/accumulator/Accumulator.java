package io.willow.exec.accumulator;

import io.willow.columnar.Batch;
import io.willow.columnar.Vector;
import io.willow.memory.Scratch;
import org.jspecify.annotations.Nullable;

/**
 * The vectorized implementation of one aggregate function, over states that the caller stores.
 *
 * <p>A state of all zero bytes is the empty state. A result depends only on the multiset of rows:
 * never on their order, or on how they were divided into states that were merged later.
 *
 * <p>All methods may allocate in scratch, which the caller releases. Emitting does not change the
 * states, and emitted views may point into them.
 */
public interface Accumulator {
  /** Returns the size of one state, which needs no alignment. */
  int getStateBytes();

  /**
   * Adds each selected row of {@code arguments} to its state.
   *
   * @param states indexed by vector row, not by position in the selection
   */
  void update(Batch arguments, States states);

  /**
   * Like {@link #update}, for rows that all have the state at {@code state}. Through memory, each
   * row would wait for the previous one's store, so simple functions reduce in registers.
   */
  default void updateOne(Batch arguments, long state, Scratch scratch) {
    update(arguments, States.repeat(state, arguments.rowLimit(), scratch));
  }

  /** Like {@link #update}, for rows that {@link #emitIntermediate} produced. */
  void merge(Batch intermediates, States states);

  /**
   * Adds the state at {@code source} to that at {@code target}, which may then refer to its memory.
   */
  void combine(long target, long source);

  /** Returns states 0 to {@code count - 1}, unrounded, as the function's intermediate columns. */
  Vector[] emitIntermediate(States states, int count);

  /** Returns the results of states 0 to {@code count - 1}. */
  Vector emitResult(States states, int count);

  /**
   * Returns intermediate columns in which each selected row stands for itself alone, or null if the
   * function has no faster way to compute them than {@link #update} on one state per row.
   */
  default Vector @Nullable [] convertToIntermediate(Batch arguments) {
    return null;
  }

  /** Returns whether a state never refers to a {@link StateHeap}, to scratch or to its input. */
  default boolean isSelfContained() {
    return true;
  }

  /**
   * Makes an empty state that is not self-contained copy its values to {@code buffer}, so that it
   * outlives its input. The buffer has {@link #getBufferBytes}.
   */
  default void attachBuffer(long state, long buffer, int bufferBytes) {}

  /** Returns the size of a buffer that holds the state of rows of up to {@code rowBytes}. */
  default int getBufferBytes(int rowBytes) {
    return 0;
  }
}
