package io.willow.exec.expression;

import io.willow.columnar.Batch;
import io.willow.columnar.Vector;
import io.willow.columnar.Vectors;
import io.willow.memory.Scratch;

/** A compiled expression. Its methods require a batch with at least one row. */
@FunctionalInterface
interface Node {
  /** Returns a vector that is defined in the selected rows of {@code batch}. */
  Vector evaluate(Batch batch, Scratch scratch);

  /** Narrows {@code batch} to the rows in which this boolean expression is {@code expected}. */
  default Batch select(Batch batch, boolean expected, Scratch scratch) {
    return Vectors.selectBoolean(evaluate(batch, scratch), expected, batch, scratch);
  }
}
