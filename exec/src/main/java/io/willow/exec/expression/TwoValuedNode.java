package io.willow.exec.expression;

import io.willow.columnar.Batch;
import io.willow.columnar.Vector;
import io.willow.memory.Scratch;

/** A predicate that is never NULL, such as IS NULL, and so is defined by its true rows. */
interface TwoValuedNode extends Node {
  Batch selectTrue(Batch batch, Scratch scratch);

  @Override
  default Vector evaluate(Batch batch, Scratch scratch) {
    return RowSets.toBooleans(batch, selectTrue(batch, scratch), true, 0, scratch);
  }

  @Override
  default Batch select(Batch batch, boolean expected, Scratch scratch) {
    Batch trueRows = selectTrue(batch, scratch);
    return expected ? trueRows : RowSets.subtract(batch, trueRows, scratch);
  }
}
