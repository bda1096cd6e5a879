package io.willow.exec.window;

import io.willow.columnar.DataType;
import io.willow.columnar.Validity;
import io.willow.columnar.Vector;
import io.willow.columnar.Vectors;
import io.willow.columnar.row.LongArrays;
import io.willow.memory.NativeMemory;
import io.willow.memory.Scratch;

/** LAG of a fixed-width column by a small offset, without a default, keeping only that history. */
final class StreamingLagEvaluator implements WindowEvaluator {
  private final int column;
  private final int offset;
  private final int valueBytes;
  private final Scratch scratch;

  /** The last {@code offset} values, oldest first, and their validity bits. */
  private final long historyValues;

  private long historyValidity;

  /** {@code offset} is 1 to 63. */
  StreamingLagEvaluator(WindowStorage storage, int column, DataType type, int offset) {
    this.column = column;
    this.offset = offset;
    this.valueBytes = type.physicalType().byteWidth();
    this.scratch = storage.getScratch();
    this.historyValues = storage.createBuffer().allocate(offset * valueBytes);
  }

  @Override
  public Vector evaluate(WindowBatch batch) {
    int count = batch.getRowCount();
    long historyBytes = (long) offset * valueBytes;
    long inputBytes = (long) count * valueBytes;
    Vector input = Vectors.flatten(batch.rows().column(column), batch.rows(), scratch);
    long values = scratch.allocate(historyBytes + inputBytes);
    NativeMemory.copy(historyValues, values, historyBytes);
    NativeMemory.copy(input.values(), values + historyBytes, inputBytes);
    NativeMemory.copy(values + inputBytes, historyValues, historyBytes);

    long validity = scratch.allocate(Validity.byteSize(count));
    for (int start = 0; start < count; start += Long.SIZE) {
      int wordRows = Math.min(Long.SIZE, count - start);
      long inputBits =
          input.mayHaveNulls() ? LongArrays.get(input.validity(), start / Long.SIZE) : -1;
      long inPartitionBits =
          findRowsWithPredecessor(
              LongArrays.slice(batch.partitionStarts(), start),
              batch.firstRowIndex() + start - offset,
              wordRows);
      LongArrays.set(
          validity, start / Long.SIZE, shiftValidity(inputBits, wordRows) & inPartitionBits);
    }
    return Vector.flat(input.type(), values, validity);
  }

  /** Appends {@code count} bits to the history, and removes and returns its oldest ones. */
  private long shiftValidity(long inputBits, int count) {
    long lowBits = historyValidity | (inputBits << offset);
    long highBits = inputBits >>> (Long.SIZE - offset);
    long remainingBits =
        count == Long.SIZE ? highBits : (lowBits >>> count) | (highBits << (Long.SIZE - count));
    historyValidity = remainingBits & ~(-1L << offset);
    return lowBits;
  }

  private static long findRowsWithPredecessor(
      long partitionStarts, long firstSourceIndex, int count) {
    long outsideBits = 0;
    for (int row = 0; row < count; row++) {
      outsideBits |=
          ((firstSourceIndex + row - LongArrays.get(partitionStarts, row)) >>> 63) << row;
    }
    return ~outsideBits;
  }
}
