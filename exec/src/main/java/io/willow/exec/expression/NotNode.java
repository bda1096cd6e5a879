package io.willow.exec.expression;

import io.willow.columnar.Batch;
import io.willow.columnar.Vector;
import io.willow.memory.Scratch;

/** Logical negation. */
record NotNode(Node operand) implements Node {
  @Override
  public Vector evaluate(Batch batch, Scratch scratch) {
    return new RangeNode(operand, 0, 0, true).evaluate(batch, scratch);
  }

  @Override
  public Batch select(Batch batch, boolean expected, Scratch scratch) {
    return operand.select(batch, !expected, scratch);
  }
}
