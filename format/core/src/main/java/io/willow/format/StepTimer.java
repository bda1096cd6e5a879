package io.willow.format;

import io.willow.columnar.Batch;

/** Sizes the steps in which a source pushes rows to about 20 ms, and predicts later ones. */
public final class StepTimer {
  private static final long TARGET_STEP_NANOS = 20_000_000;
  private static final int MAX_STEP_FACTOR = 8;

  /** The first step takes this fraction of the rows, so that large inputs start at full speed. */
  private static final int FIRST_STEP_DIVISOR = 1024;

  private int stepRowCount;
  private int stepCount;
  private long totalNanos;
  private long totalRowCount;
  private double lastNanosPerRow;

  public StepTimer(long expectedRowCount) {
    stepRowCount = Math.clamp(expectedRowCount / FIRST_STEP_DIVISOR, 1, Batch.MAX_ROWS);
  }

  /** Returns the most rows that the next step may take. */
  public int getStepRowCount() {
    return stepRowCount;
  }

  public void addStep(long rowCount, long nanos) {
    stepCount++;
    totalNanos += Math.max(1, nanos);
    totalRowCount += rowCount;
    lastNanosPerRow = (double) nanos / Math.max(1, rowCount);
    if (nanos > TARGET_STEP_NANOS || rowCount >= stepRowCount / 2) {
      stepRowCount =
          Math.clamp(
              rowCount * TARGET_STEP_NANOS / Math.max(1, nanos),
              Math.ceilDiv(stepRowCount, MAX_STEP_FACTOR),
              Math.min(stepRowCount * MAX_STEP_FACTOR, Batch.MAX_ROWS));
    }
  }

  /** Makes the next step small, for rows that may cost far more than those so far. */
  void limitNextStep(int maxRowCount) {
    stepRowCount = Math.min(stepRowCount, maxRowCount);
  }

  /** Adds time that the rows so far took outside their steps. */
  void addNanos(long nanos) {
    totalNanos += Math.max(1, nanos);
  }

  public int getStepCount() {
    return stepCount;
  }

  public long getTotalNanos() {
    return totalNanos;
  }

  public long getTotalRowCount() {
    return totalRowCount;
  }

  /**
   * Predicts the time of a row, given that {@code rowCount} rows took {@code nanos}. The first
   * steps also load and compile code, and any step may wait, so the lower rate counts.
   */
  public double predictNanosPerRow(long nanos, long rowCount) {
    return Math.min(lastNanosPerRow, (double) nanos / Math.max(1, rowCount));
  }
}
