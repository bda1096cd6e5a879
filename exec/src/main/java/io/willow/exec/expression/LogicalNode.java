package io.willow.exec.expression;

import io.willow.columnar.Batch;
import io.willow.columnar.DataType;
import io.willow.columnar.Validity;
import io.willow.columnar.Vector;
import io.willow.columnar.Vectors;
import io.willow.memory.Scratch;

/**
 * AND or OR. Operands are evaluated in their given order, never in one adapted to the data, because
 * the order decides which rows can raise an error.
 *
 * @param decisive the operand value that decides the result: false for AND, true for OR
 */
record LogicalNode(boolean decisive, Node[] operands, SharedResults sharedResults) implements Node {
  @Override
  public Vector evaluate(Batch batch, Scratch scratch) {
    long allNonNull = Validity.allocateAllValid(batch.rowLimit(), scratch);
    long buffer = scratch.allocate(4L * batch.rowCount());
    long mark = scratch.mark();
    Batch undecided = batch;
    for (int index = 0; index < operands.length && undecided.rowCount() > 0; index++) {
      Vector value = operands[index].evaluate(undecided, scratch);
      RowSets.copyNulls(value, undecided, allNonNull);
      undecided =
          RowSets.subtract(
              undecided, Vectors.selectBoolean(value, decisive, undecided, scratch), scratch);
      undecided = sharedResults.releaseAllExcept(undecided, buffer, mark, scratch);
    }
    // A NULL operand makes the result NULL only if no other operand decides it.
    long validity = Validity.allocateAllValid(batch.rowLimit(), scratch);
    RowSets.copyNulls(Vector.flat(DataType.BOOLEAN, 0, allNonNull), undecided, validity);
    return RowSets.dropUnusedValidity(
        RowSets.toBooleans(batch, undecided, !decisive, validity, scratch), batch);
  }

  @Override
  public Batch select(Batch batch, boolean expected, Scratch scratch) {
    long buffer = scratch.allocate(4L * batch.rowCount());
    long mark = scratch.mark();
    Batch remaining = batch;
    for (int index = 0; index < operands.length && remaining.rowCount() > 0; index++) {
      Batch selected = operands[index].select(remaining, expected, scratch);
      remaining = expected == decisive ? RowSets.subtract(remaining, selected, scratch) : selected;
      remaining = sharedResults.releaseAllExcept(remaining, buffer, mark, scratch);
    }
    return expected == decisive ? RowSets.subtract(batch, remaining, scratch) : remaining;
  }
}
