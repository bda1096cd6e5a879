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
import io.willow.plan.expression.WindowCall.Bound;

/** SUM of integers over a ROWS frame that ends at the current row, which needs no buffered rows. */
final class RunningSumEvaluator implements WindowEvaluator {
  private final int column;
  private final Scratch scratch;

  /** The most rows in a frame; {@link Long#MAX_VALUE} if it is unbounded. */
  private final long frameRows;

  /** The last {@code frameRows} values of a bounded frame, oldest first; otherwise 0. */
  private final long history;

  private long runningSum;
  private long lastNonNullIndex;

  RunningSumEvaluator(WindowStorage storage, int column, Bound start) {
    this.column = column;
    this.scratch = storage.getScratch();
    this.frameRows = start.hasOffset() ? start.offset() + 1 : Long.MAX_VALUE;
    this.history =
        start.hasOffset() ? storage.createBuffer().allocate((int) frameRows * Long.BYTES) : 0;
  }

  @Override
  public Vector evaluate(WindowBatch batch) {
    if (batch.firstRowIndex() == 0) {
      lastNonNullIndex = -1;
    }
    int count = batch.getRowCount();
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
    long leavingValues =
        history == 0
            ? scratch.allocateZeroed((long) Long.BYTES * count)
            : findLeavingValues(batch, values);
    accumulateValues(values, leavingValues, count, batch.partitionStarts(), batch.firstRowIndex());
    return Vector.flat(DataType.BIGINT, values, validity);
  }

  @Override
  public long getScratchBytesPerRow(long maxPartitionRows) {
    return 3L * Long.BYTES;
  }

  private static void widenInts(long source, int count, long target) {
    for (int row = 0; row < count; row++) {
      LongArrays.set(target, row, Selection.get(source, row));
    }
  }

  /** Sets NULL inputs to 0, and returns the validity of the sums. */
  private long replaceNulls(WindowBatch batch, long inputValidity, long values) {
    long validity = Validity.allocateAllValid(batch.getRowCount(), scratch);
    for (int row = 0; row < batch.getRowCount(); row++) {
      if (Validity.isSet(inputValidity, row)) {
        lastNonNullIndex = batch.firstRowIndex() + row;
      } else {
        LongArrays.set(values, row, 0);
        if (lastNonNullIndex < LongArrays.get(batch.partitionStarts(), row)
            || batch.firstRowIndex() + row - lastNonNullIndex >= frameRows) {
          Validity.setNull(validity, row);
        }
      }
    }
    return validity;
  }

  /**
   * Returns the value that leaves the frame at each row, or 0 if none does, and advances the
   * history.
   */
  private long findLeavingValues(WindowBatch batch, long values) {
    int count = batch.getRowCount();
    long historyBytes = frameRows * Long.BYTES;
    long leavingValues = LongArrays.allocate((int) frameRows + count, scratch);
    NativeMemory.copy(history, leavingValues, historyBytes);
    NativeMemory.copy(values, leavingValues + historyBytes, (long) Long.BYTES * count);
    NativeMemory.copy(LongArrays.slice(leavingValues, count), history, historyBytes);
    long partitionStarts = batch.partitionStarts();
    long firstLeavingIndex = batch.firstRowIndex() - frameRows;
    for (int row = 0; row < count; row++) {
      long outsideMask = (firstLeavingIndex + row - LongArrays.get(partitionStarts, row)) >> 63;
      LongArrays.set(leavingValues, row, LongArrays.get(leavingValues, row) & ~outsideMask);
    }
    return leavingValues;
  }

  private void accumulateValues(
      long values, long leavingValues, int count, long partitionStarts, long firstRowIndex) {
    long sum = runningSum;
    long overflowBits = 0;
    for (int row = 0; row < count; row++) {
      long previousSum =
          sum & ((LongArrays.get(partitionStarts, row) - (firstRowIndex + row)) >> 63);
      long value = LongArrays.get(values, row);
      long leavingValue = LongArrays.get(leavingValues, row);
      long extendedSum = previousSum + value;
      sum = extendedSum - leavingValue;
      // If both steps overflow, they wrap in opposite directions and the sum is exact.
      overflowBits |=
          ((previousSum ^ extendedSum) & (value ^ extendedSum))
              ^ ((extendedSum ^ leavingValue) & (extendedSum ^ sum));
      LongArrays.set(values, row, sum);
    }
    if (overflowBits < 0) {
      throw new WillowException(ErrorCode.ARITHMETIC_OVERFLOW, "A window SUM overflows BIGINT");
    }
    runningSum = sum;
  }
}
