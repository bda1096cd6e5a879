package io.willow.exec.function;

import io.willow.columnar.Batch;
import io.willow.columnar.Selection;
import io.willow.columnar.Vector;
import io.willow.columnar.Vectors;
import io.willow.memory.Scratch;
import io.willow.plan.ScalarFunction;

/** A binary arithmetic operator whose operands have the physical type of its result. */
record PrimitiveArithmetic(ScalarFunction operator) implements Kernel {
  @Override
  public void apply(Batch arguments, Vector result, Scratch scratch) {
    Vector left = arguments.column(0);
    Vector right = arguments.column(1);
    int computedCount =
        ArithmeticKernels.apply(
            operator,
            result.type(),
            left.values(),
            Vectors.valueIndexes(left, arguments, scratch),
            right.values(),
            Vectors.valueIndexes(right, arguments, scratch),
            Selection.toArray(arguments.selection()),
            arguments.rowCount(),
            result.values());
    if (computedCount < arguments.rowCount()) {
      int row = arguments.rowAt(computedCount);
      boolean zeroOperand =
          SelectKernels.readKey(right.physicalType(), right.valueAddress(row)) == 0;
      throw zeroOperand
          ? RowException.newDivisionByZero(row)
          : RowException.overflow(row, result.type());
    }
  }
}
