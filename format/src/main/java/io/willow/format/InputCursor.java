package io.willow.format;

import io.willow.columnar.Batch;
import io.willow.plan.InputCoverage;
import io.willow.plan.InputRange;
import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.LongStream;

/**
 * Leads one run of a task through its {@link InputRange} in steps of rows, and ends it early
 * between two steps. Steps shrink as rows get expensive, so that such a point is always near.
 *
 * <p>The input is a sequence of segments, which are the splits of the task's scans or else one
 * stream of rows. A position is a segment's index and a row's index in it. Row counts are only
 * estimates, for dividing the remainder. Used by the task's thread, except for {@link #requestEnd}.
 */
public final class InputCursor {
  private static final int ROW_BITS = 40;
  private static final long NO_REQUEST = -1;
  private static final long TARGET_STEP_NANOS = 20_000_000;
  private static final int MAX_STEP_FACTOR = 8;

  /** The first step takes this fraction of the rows, so that large inputs start at full speed. */
  private static final int FIRST_STEP_DIVISOR = 1024;

  private static final long MIN_PART_NANOS = 150_000_000;
  private static final int MAX_PART_COUNT = 512;

  /** About what it costs to sort a row, or to parse it, only to skip it. */
  private static final long SKIP_NANOS_PER_ROW = 150;

  /** Earlier, a slow rate may only show that the code is not compiled yet. */
  private static final long MIN_RESTART_NANOS = 500_000_000;

  /** Keeps the work that a checkpoint repeats below 7%. */
  private static final int MIN_CHECKPOINT_TO_SETUP_RATIO = 15;

  /**
   * When a run ends without a request.
   *
   * @param checkpointNanos the longest run, unless its continuation would repeat too much
   * @param endsAtRandom for tests: end at a random row
   */
  public record Policy(long checkpointNanos, boolean endsAtRandom) {
    public static final Policy NEVER = new Policy(Long.MAX_VALUE, false);
  }

  private final InputRange range;
  private final Policy policy;
  private final long startNanos = System.nanoTime();

  /** The estimated number of rows before each segment, and then in all. */
  private final long[] rowOffsets;

  private volatile long requestedRemainingNanos = NO_REQUEST;
  private long end;
  private long randomEndPosition = Long.MAX_VALUE;
  private long segmentPosition;
  private boolean repeatsSkippedRows;
  private boolean isUnordered;
  private int stepRowCount;
  private long stepNanos;
  private long setupNanos;
  private int stepCount;
  private long steppedRowCount;
  private double lastNanosPerRow;
  private long orderHash;

  /** The last of {@code segmentRowCounts} may be corrected by {@link #finishStream}. */
  public InputCursor(InputRange range, long[] segmentRowCounts, Policy policy) {
    this.range = range;
    this.policy = policy;
    end = range.end();
    rowOffsets = new long[segmentRowCounts.length + 1];
    for (int index = 0; index < segmentRowCounts.length; index++) {
      rowOffsets[index + 1] = rowOffsets[index] + Math.max(1, segmentRowCounts[index]);
    }
    long rowCount = countRows(range.start(), end);
    stepRowCount = Math.clamp(rowCount / FIRST_STEP_DIVISOR, 1, Batch.MAX_ROWS);
    if (policy.endsAtRandom()
        && (range.equals(InputRange.ALL) || ThreadLocalRandom.current().nextInt(3) == 0)) {
      randomEndPosition =
          toPosition(toOrdinal(range.start()) + ThreadLocalRandom.current().nextLong(rowCount + 1));
    }
  }

  /** Returns a cursor that reads everything in full batches. */
  public static InputCursor createUnlimited() {
    return new InputCursor(InputRange.ALL, new long[] {1L << ROW_BITS}, Policy.NEVER);
  }

  /**
   * Ends the run after its current step if the rest takes {@code minRemainingNanos} more than its
   * continuation repeats. With 0 it ends in any case, unless that discards its output. Thread-safe.
   */
  public void requestEnd(long minRemainingNanos) {
    requestedRemainingNanos = minRemainingNanos;
  }

  /**
   * Makes row indexes refer to a segment, and returns whether the range includes any of it.
   *
   * @param isSeekable false if a continuation has to produce the rows that it skips
   */
  public boolean enterSegment(int segmentIndex, boolean isSeekable) {
    segmentPosition = (long) segmentIndex << ROW_BITS;
    repeatsSkippedRows = !isSeekable;
    return getStartRow() < Math.min(getEndRow(), 1L << ROW_BITS);
  }

  /** Declares that rows arrive in no reproducible order, so ending early discards the output. */
  public void markUnordered() {
    isUnordered = true;
  }

  public boolean isUnordered() {
    return isUnordered;
  }

  public long getStartRow() {
    return Math.max(0, range.start() - segmentPosition);
  }

  /** May decrease in {@link #claimRows}. */
  public long getEndRow() {
    return end - segmentPosition;
  }

  /** Returns how many rows from {@code row} on the next step may take; 0 at the end. */
  public int claimRows(long row) {
    long position = segmentPosition + row;
    if (position < end && stepNanos > 0 && shouldEnd(position)) {
      end = position;
    }
    long limit = position < randomEndPosition ? Math.min(end, randomEndPosition) : end;
    return Math.clamp(limit - position, 0, stepRowCount);
  }

  /** Records that {@code rowCount} rows were processed since {@code stepStartNanos}. */
  public void finishStep(long rowCount, long stepStartNanos) {
    long nanos = Math.max(1, System.nanoTime() - stepStartNanos);
    stepNanos += nanos;
    stepCount++;
    steppedRowCount += rowCount;
    lastNanosPerRow = (double) nanos / Math.max(1, rowCount);
    if (nanos > TARGET_STEP_NANOS || rowCount >= stepRowCount / 2) {
      stepRowCount =
          Math.clamp(
              rowCount * TARGET_STEP_NANOS / nanos,
              Math.ceilDiv(stepRowCount, MAX_STEP_FACTOR),
              Math.min(stepRowCount * MAX_STEP_FACTOR, Batch.MAX_ROWS));
    }
  }

  private boolean shouldEnd(long position) {
    long minRemainingNanos = requestedRemainingNanos;
    long checkpointNanos =
        policy.checkpointNanos() / (isUnordered ? MIN_CHECKPOINT_TO_SETUP_RATIO : 1);
    if (position >= randomEndPosition) {
      return true;
    }
    if (minRemainingNanos == NO_REQUEST
        ? stepNanos < checkpointNanos
        : minRemainingNanos > 0 && stepCount < 2) {
      return false;
    }
    requestedRemainingNanos = NO_REQUEST;
    long processedRows = Math.max(Math.max(1, steppedRowCount), countRows(range.start(), position));
    long remainingRows = countRows(position, range.end());
    if (remainingRows == 0 && repeatsSkippedRows) {
      remainingRows = processedRows; // The estimate was too low.
    }
    double remainingRatio = (double) remainingRows / processedRows;
    double remainingNanos = predictNanos(remainingRows, processedRows);
    setupNanos = System.nanoTime() - startNanos - stepNanos;
    if (repeatsSkippedRows) {
      setupNanos +=
          (long) (setupNanos * remainingRatio)
              + SKIP_NANOS_PER_ROW * (processedRows + remainingRows);
    }
    long repeatedNanos = setupNanos + (isUnordered ? stepNanos : 0);
    if (minRemainingNanos == NO_REQUEST) {
      return isUnordered
          ? remainingNanos > MIN_CHECKPOINT_TO_SETUP_RATIO * repeatedNanos
          : stepNanos > MIN_CHECKPOINT_TO_SETUP_RATIO * repeatedNanos
              && remainingNanos > checkpointNanos / 4.0;
    }
    if (isUnordered) {
      return minRemainingNanos > 0
          && stepNanos > MIN_RESTART_NANOS
          && remainingNanos > minRemainingNanos + 4.0 * setupNanos + stepNanos / 2.0;
    }
    return minRemainingNanos == 0 || remainingNanos > minRemainingNanos + 4.0 * setupNanos;
  }

  /** Records the size and the hash of the only segment, which are known once it has been read. */
  public void finishStream(long rowCount, long hash) {
    rowOffsets[1] = Math.max(1, rowCount);
    orderHash = hash;
    setupNanos = System.nanoTime() - startNanos - stepNanos + SKIP_NANOS_PER_ROW * rowCount;
  }

  public boolean hasEndedEarly() {
    return end < range.end();
  }

  /** Returns what the run's output covers, and its continuation. */
  public InputCoverage getCoverage() {
    long coveredEnd = isUnordered && hasEndedEarly() ? range.start() : end;
    long remainingRows = countRows(coveredEnd, range.end());
    long remainingNanos =
        (long) predictNanos(remainingRows, Math.max(1, countRows(range.start(), end)));
    long partCount =
        Math.min(
            remainingRows,
            policy.endsAtRandom()
                ? 2
                : Math.clamp(
                    remainingNanos / Math.max(MIN_PART_NANOS, 2 * setupNanos),
                    isUnordered ? 2 : 1,
                    MAX_PART_COUNT));
    return new InputCoverage(
        new InputRange(range.start(), coveredEnd),
        range.start() == 0 && coveredEnd == Long.MAX_VALUE
            ? 1
            : (double) countRows(range.start(), coveredEnd) / rowOffsets[rowOffsets.length - 1],
        orderHash,
        LongStream.range(1, partCount)
            .map(part -> toPosition(toOrdinal(coveredEnd) + remainingRows * part / partCount))
            .boxed()
            .toList(),
        remainingNanos);
  }

  /**
   * The first steps also load and compile code, and any step may wait, so the lower rate counts.
   */
  private double predictNanos(long remainingRows, long processedRows) {
    return remainingRows * Math.min(lastNanosPerRow, (double) stepNanos / processedRows);
  }

  private long countRows(long startPosition, long endPosition) {
    return toOrdinal(endPosition) - toOrdinal(startPosition);
  }

  /** Returns the estimated number of rows before {@code position}. */
  private long toOrdinal(long position) {
    int segment = (int) (position >> ROW_BITS);
    return segment >= rowOffsets.length - 1
        ? rowOffsets[rowOffsets.length - 1]
        : Math.min(
            rowOffsets[segment] + (position & ((1L << ROW_BITS) - 1)), rowOffsets[segment + 1]);
  }

  private long toPosition(long ordinal) {
    int index = Arrays.binarySearch(rowOffsets, ordinal);
    int segment = index >= 0 ? index : -index - 2;
    return ((long) segment << ROW_BITS) + ordinal - rowOffsets[segment];
  }
}
