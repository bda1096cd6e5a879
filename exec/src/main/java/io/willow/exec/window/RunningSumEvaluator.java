package io.willow.exec.window;

import io.willow.columnar.DataType;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.PhysicalType;
import io.willow.columnar.Selection;
import io.willow.columnar.Validity;
import io.willow.columnar.Vector;
import io.willow.columnar.Vectors;
import io.willow.columnar.WillowException;
import io.willow.columnar.row.LongArrays;
import io.willow.memory.NativeMemory;
import io.willow.memory.Scratch;

/** SUM of integers over ROWS UNBOUNDED PRECEDING, which needs no buffered rows. */
final class RunningSumEvaluator implements WindowEvaluator {
  private final int column;
  private final Scratch scratch;
  private long runningSum;
  private long lastNonNullIndex;

  RunningSumEvaluator(int column, Scratch scratch) {
    this.column = column;
    this.scratch = scratch;
  }

  @Override
  public Vector evaluate(WindowBatch batch) {
    if (batch.firstRowIndex() == 0) {
      lastNonNullIndex = -1;
    }
    int count = batch.rowCount();
    Vector input = Vectors.flatten(batch.rows().column(column), batch.rows(), scratch);
    long values = LongArrays.allocate(count, scratch);
    if (input.physicalType() == PhysicalType.INT32) {
      widenInts(input.values(), count, values);
    } else {
      NativeMemory.copy(input.values(), values, (long) Long.BYTES * count);
    }
    long validity = 0;
    if (input.mayHaveNulls()) {
      validity = replaceNulls(batch, input.validity(), values);
    } else {
      lastNonNullIndex = batch.firstRowIndex() + count - 1;
    }
    accumulateValues(values, count, batch.partitionStarts(), batch.firstRowIndex());
    return Vector.flat(DataType.BIGINT, values, validity);
  }

  private static void widenInts(long source, int count, long target) {
    for (int row = 0; row < count; row++) {
      LongArrays.set(target, row, Selection.get(source, row));
    }
  }

  /** Sets NULL inputs to 0, and returns the validity of the sums. */
  private long replaceNulls(WindowBatch batch, long inputValidity, long values) {
    long validity = Validity.allocateAllValid(batch.rowCount(), scratch);
    for (int row = 0; row < batch.rowCount(); row++) {
      if (Validity.isSet(inputValidity, row)) {
        lastNonNullIndex = batch.firstRowIndex() + row;
      } else {
        LongArrays.set(values, row, 0);
        if (lastNonNullIndex < LongArrays.get(batch.partitionStarts(), row)) {
          Validity.setNull(validity, row);
        }
      }
    }
    return validity;
  }

  private void accumulateValues(long values, int count, long partitionStarts, long firstRowIndex) {
    long sum = runningSum;
    long overflowBits = 0;
    for (int row = 0; row < count; row++) {
      long previousSum =
          sum & ((LongArrays.get(partitionStarts, row) - (firstRowIndex + row)) >> 63);
      long value = LongArrays.get(values, row);
      sum = previousSum + value;
      overflowBits |= (previousSum ^ sum) & (value ^ sum);
      LongArrays.set(values, row, sum);
    }
    if (overflowBits < 0) {
      throw new WillowException(ErrorCode.ARITHMETIC_OVERFLOW, "A window SUM overflows BIGINT");
    }
    runningSum = sum;
  }
}
