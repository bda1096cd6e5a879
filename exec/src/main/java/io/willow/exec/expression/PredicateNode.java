package io.willow.exec.expression;

import io.willow.columnar.Batch;
import io.willow.columnar.Validity;
import io.willow.columnar.Vector;
import io.willow.exec.function.runtime.PredicateKernel;
import io.willow.memory.Scratch;

/** Calls a predicate kernel, which produces a selection without an intermediate vector. */
record PredicateNode(PredicateKernel kernel, Node[] operands) implements Node {
  @Override
  public Vector evaluate(Batch batch, Scratch scratch) {
    long validity = Validity.allocateAllValid(batch.rowLimit(), scratch);
    Batch trueRows = selectAndMarkNulls(batch, true, validity, scratch);
    return RowSets.dropUnusedValidity(
        RowSets.toBooleans(batch, trueRows, true, validity, scratch), batch);
  }

  @Override
  public Batch select(Batch batch, boolean expected, Scratch scratch) {
    return selectAndMarkNulls(batch, expected, 0, scratch);
  }

  private Batch selectAndMarkNulls(Batch batch, boolean expected, long validity, Scratch scratch) {
    Batch arguments =
        RowSets.removeNulls(RowSets.evaluateAll(operands, batch, scratch), validity, scratch);
    long selected = scratch.allocate(4L * arguments.rowCount());
    return RowSets.narrow(batch, selected, kernel.select(arguments, expected, selected, scratch));
  }
}
