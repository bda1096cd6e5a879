package io.willow.bench.pressure;

import io.willow.columnar.Batch;
import io.willow.exec.BatchSink;

/** Checks that an output has each of a source's rows {@code copyCount} times. */
final class OutputVerifier implements BatchSink {
  private final RowSource source;
  private final boolean sorted;
  private final int copyCount;
  private long previousKey = Long.MIN_VALUE;
  private long rowCount;
  private long sourceRow;
  private long keySumDifference;

  OutputVerifier(RowSource source, boolean sorted, int copyCount) {
    this.copyCount = copyCount;
    this.source = source;
    this.sorted = sorted;
  }

  @Override
  public void push(Batch batch) {
    for (int index = 0; index < batch.rowCount(); index++) {
      int row = batch.rowAt(index);
      long key = batch.column(0).getLong(row);
      long expected = key;
      for (int column = 1; column < batch.columnCount(); column++) {
        expected = RowSource.mixBits(expected);
        requireCorrect(batch.column(column).getLong(row) == expected, "a value");
      }
      requireCorrect(!sorted || key >= previousKey, "the order");
      previousKey = key;
      keySumDifference += key - source.computeKey(sourceRow);
      sourceRow = sourceRow + 1 == source.rowCount() ? 0 : sourceRow + 1;
      rowCount++;
    }
  }

  void verifyComplete() {
    requireCorrect(
        rowCount == copyCount * source.rowCount() && keySumDifference == 0, "the set of keys");
  }

  private void requireCorrect(boolean condition, String subject) {
    if (!condition) {
      throw new IllegalStateException(
          "After %d rows of seed %d, %s is wrong".formatted(rowCount, source.seed(), subject));
    }
  }
}
