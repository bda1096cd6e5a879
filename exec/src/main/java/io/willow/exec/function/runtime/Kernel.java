package io.willow.exec.function.runtime;

import io.willow.columnar.Batch;
import io.willow.columnar.Vector;
import io.willow.memory.Scratch;

/** Computes a scalar function for a batch. An instance may keep state and belongs to one task. */
@FunctionalInterface
public interface Kernel {
  /**
   * Stores a value or a NULL in {@code result}, a flat vector with a validity bitmap, for each
   * selected row of {@code arguments}.
   */
  void apply(Batch arguments, Vector result, Scratch scratch);

  /** If false, a row with a NULL argument yields NULL and is not passed to {@link #apply}. */
  default boolean acceptsNulls() {
    return false;
  }

  /** Returns whether a row costs more than finding the distinct entries of a dictionary does. */
  default boolean isExpensive() {
    return false;
  }
}
