package io.willow.exec.expression;

import io.willow.columnar.Batch;
import io.willow.columnar.Vector;
import io.willow.columnar.Vectors;
import io.willow.memory.Scratch;

/** COALESCE. */
record CoalesceNode(Node[] operands) implements Node {
  @Override
  public Vector evaluate(Batch batch, Scratch scratch) {
    Vector value = operands[0].evaluate(batch, scratch);
    if (!value.mayHaveNulls()) {
      return value;
    }
    Vector result = Vector.allocateNullable(value.type(), batch.rowLimit(), scratch);
    Batch remaining = batch;
    for (int index = 1; index < operands.length; index++) {
      Batch rows = Vectors.selectNonNull(value, remaining, scratch);
      if (rows.rowCount() == remaining.rowCount()) {
        break;
      }
      RowSets.copyRows(value, rows, result, scratch);
      remaining = RowSets.subtract(remaining, rows, scratch);
      value = operands[index].evaluate(remaining, scratch);
    }
    RowSets.copyRows(value, remaining, result, scratch);
    return RowSets.dropUnusedValidity(result, batch);
  }
}
