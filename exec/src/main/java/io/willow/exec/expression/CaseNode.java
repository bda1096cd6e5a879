package io.willow.exec.expression;

import io.willow.columnar.Batch;
import io.willow.columnar.DataType;
import io.willow.columnar.PhysicalType;
import io.willow.columnar.Vector;
import io.willow.memory.Scratch;

/**
 * A searched CASE.
 *
 * @param operands pairs of a condition and a result, then the ELSE result
 */
record CaseNode(Node[] operands, DataType type, SharedResults sharedResults) implements Node {
  @Override
  public Vector evaluate(Batch batch, Scratch scratch) {
    Vector result = Vector.allocateNullable(type, batch.rowLimit(), scratch);
    long buffer = scratch.allocate(4L * batch.rowCount());
    Batch remaining = batch;
    for (int index = 0; remaining.rowCount() > 0; index += 2) {
      long mark = scratch.mark();
      boolean isElse = index == operands.length - 1;
      Batch rows = isElse ? remaining : operands[index].select(remaining, true, scratch);
      if (rows.rowCount() > 0) {
        RowSets.copyRows(
            operands[isElse ? index : index + 1].evaluate(rows, scratch), rows, result, scratch);
        // A view may refer to bytes that this branch allocated.
        mark = type.physicalType() == PhysicalType.VIEW ? scratch.mark() : mark;
      }
      remaining =
          sharedResults.releaseAllExcept(
              RowSets.subtract(remaining, rows, scratch), buffer, mark, scratch);
    }
    return RowSets.dropUnusedValidity(result, batch);
  }
}
