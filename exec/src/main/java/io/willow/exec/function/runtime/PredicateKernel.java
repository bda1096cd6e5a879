package io.willow.exec.function.runtime;

import io.willow.columnar.Batch;
import io.willow.memory.Scratch;

/** Computes a boolean function that is NULL exactly if an argument is NULL. */
@FunctionalInterface
public interface PredicateKernel {
  /**
   * Stores in {@code selected} the rows of {@code arguments} whose result is {@code expected}. No
   * argument is NULL.
   *
   * @return the number of rows stored
   */
  int select(Batch arguments, boolean expected, long selected, Scratch scratch);
}
