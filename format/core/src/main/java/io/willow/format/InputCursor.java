package io.willow.format;

import io.willow.plan.node.InputCoverage;
import io.willow.plan.node.InputRange;
import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.LongStream;

/**
 * Leads one run of a task through its {@link InputRange} in steps of rows, and ends it early
 * between two steps. Steps shrink as rows get expensive, so that such a point is always near.
 *
 * <p>The input is a sequence of segments, such as the splits of the task's scans. A position is a
 * segment's index and a row's index in it. Row counts are only estimates, for dividing the
 * remainder. Used by the task's thread.
 */
public final class InputCursor {
  public static final int MAX_PHASE_SEGMENT_COUNT = 1 << 15;

  private static final int ROW_BITS = 40;
  private static final long MIN_PART_NANOS = 150_000_000;
  private static final int MAX_PART_COUNT = 512;

  /**
   * A part's least work apart from waiting for files. Parts read pages again, so dividing a scan of
   * an overloaded replica without bound would overload it further. See
   * journal/where-the-time-goes.md.
   */
  private static final long MIN_PART_COMPUTING_NANOS = MIN_PART_NANOS / 2;

  private static final int ESTIMATE_GROWTH_DIVISOR = 8;

  /** For a segment that is read from its start, such as that of a hot key. */
  private static final int MAX_FIRST_STEP_ROWS = 16;

  /** Keeps the work that a checkpoint repeats below 7%. */
  private static final int CHECKPOINT_TO_SETUP_RATIO = 15;

  /** Holds instead for parts that idle cores take, and for a checkpoint that is overdue. */
  private static final int MIN_PART_TO_SETUP_RATIO = 3;

  private static final double OVERDUE_INTERVAL_COUNT = 1.5;

  /** The rate of a segment whose rows take this many times as long says nothing about the next. */
  private static final int HOT_SEGMENT_FACTOR = 8;

  /**
   * When a run ends without a request.
   *
   * @param checkpointNanos the longest run, unless its continuation would repeat too much
   * @param endsAtRandom for tests: end at a random row
   */
  public record Policy(long checkpointNanos, boolean endsAtRandom) {
    public static final Policy NEVER = new Policy(Long.MAX_VALUE, false);

    /** See {@link InputCoverage#intervalCount}. */
    public double countIntervals(long workNanos) {
      return endsAtRandom
          ? ThreadLocalRandom.current().nextDouble(0.5)
          : (double) workNanos / checkpointNanos;
    }

    /** Returns the time beyond which a run should have ended even at a higher cost. */
    public long getOverdueNanos() {
      return (long) (OVERDUE_INTERVAL_COUNT * checkpointNanos);
    }
  }

  private final InputRange range;
  private final Policy policy;
  private final AttemptMonitor monitor;
  private final long startNanos = System.nanoTime();

  /** The first position of the range's phase. */
  private final long basePosition;

  /** The estimated number of rows before each segment, and then in all. */
  private final long[] rowOffsets;

  private final StepTimer timer;

  private long end;
  private long randomEndPosition = Long.MAX_VALUE;
  private long segmentPosition;
  private long skipNanosPerRow;
  private double activeFraction = 1;

  // The timer's totals before the current segment.
  private long earlierNanos;
  private long earlierRowCount;

  // The monitor's setup time at the end of the last step, and at the start of the current segment.
  private long stepSetupNanos;
  private long segmentSetupNanos;

  /** The least work that justifies a part of the continuation. */
  private long minPartNanos = MIN_PART_NANOS;

  /** The time in which the run does {@link #MIN_PART_COMPUTING_NANOS} of work. */
  private long minWaitingPartNanos;

  public InputCursor(
      InputRange range, long[] segmentRowCounts, Policy policy, AttemptMonitor monitor) {
    this.range = range;
    this.policy = policy;
    this.monitor = monitor;
    stepSetupNanos = monitor.getSetupNanos();
    basePosition = InputRange.ofPhase(range.getPhaseNumber()).start();
    segmentPosition = basePosition;
    end = range.end();
    rowOffsets = new long[segmentRowCounts.length + 1];
    for (int index = 0; index < segmentRowCounts.length; index++) {
      rowOffsets[index + 1] = rowOffsets[index] + Math.max(1, segmentRowCounts[index]);
    }
    long rowCount = countRows(range.start(), end);
    timer = new StepTimer(rowCount);
    if (policy.endsAtRandom()
        && (range.equals(InputRange.ALL) || ThreadLocalRandom.current().nextInt(3) == 0)) {
      randomEndPosition =
          toPosition(toOrdinal(range.start()) + ThreadLocalRandom.current().nextLong(rowCount + 1));
    }
  }

  /** Returns a cursor that reads everything in full batches. */
  public static InputCursor createUnlimited() {
    return new InputCursor(
        InputRange.ALL, new long[] {1L << ROW_BITS}, Policy.NEVER, AttemptMonitor.createIdle());
  }

  /**
   * Makes row indexes refer to a segment, and returns whether the range includes any of it.
   *
   * @param newSkipNanosPerRow what each of its rows costs a continuation that starts within it
   */
  public boolean enterSegment(int segmentIndex, long newSkipNanosPerRow) {
    long position = basePosition + ((long) segmentIndex << ROW_BITS);
    if (position >= end || position + (1L << ROW_BITS) <= range.start()) {
      return false;
    }
    segmentPosition = position;
    skipNanosPerRow = newSkipNanosPerRow;
    if (skipNanosPerRow > 0) {
      timer.limitNextStep(MAX_FIRST_STEP_ROWS);
    }
    earlierNanos = timer.getTotalNanos();
    segmentSetupNanos = monitor.getSetupNanos();
    stepSetupNanos = segmentSetupNanos;
    earlierRowCount = timer.getTotalRowCount();
    return true;
  }

  public long getStartRow() {
    return Math.max(0, range.start() - segmentPosition);
  }

  /** May decrease in {@link #claimRows}. */
  public long getEndRow() {
    return end - segmentPosition;
  }

  public int getStepRowCount() {
    return timer.getStepRowCount();
  }

  /** Returns how many rows from {@code row} on the next step may take; 0 at the end. */
  public int claimRows(long row) {
    long position = segmentPosition + row;
    if (skipNanosPerRow > 0 && position < end) {
      raiseEstimateAbove(row);
    }
    if (position < end && timer.getTotalNanos() > 0 && shouldEnd(position)) {
      end = position;
    }
    long limit = position < randomEndPosition ? Math.min(end, randomEndPosition) : end;
    return Math.clamp(limit - position, 0, timer.getStepRowCount());
  }

  /** Only a seekable segment knows its size. Rows beyond an estimate could not be divided. */
  private void raiseEstimateAbove(long row) {
    int segment = (int) ((segmentPosition - basePosition) >> ROW_BITS);
    if (segment + 1 >= rowOffsets.length) {
      return; // An unlimited cursor has no estimates.
    }
    long excessRows = row - (rowOffsets[segment + 1] - rowOffsets[segment]);
    for (int index = segment + 1; excessRows > 0 && index < rowOffsets.length; index++) {
      rowOffsets[index] += excessRows + row / ESTIMATE_GROWTH_DIVISOR;
    }
  }

  /** Records that {@code rowCount} rows were processed since {@code stepStartNanos}. */
  public void finishStep(long rowCount, long stepStartNanos) {
    long setupNanos = monitor.getSetupNanos() - stepSetupNanos;
    stepSetupNanos += setupNanos;
    timer.addStep(rowCount, Math.max(0, System.nanoTime() - stepStartNanos - setupNanos));
  }

  /** Counts all time since {@code segmentStartNanos} as work that no continuation repeats. */
  public void finishSegment(long segmentStartNanos) {
    long setupNanos = monitor.getSetupNanos() - segmentSetupNanos;
    timer.addNanos(
        System.nanoTime()
            - segmentStartNanos
            - setupNanos
            - (timer.getTotalNanos() - earlierNanos));
  }

  /** Ends the run before {@code row}, unless it would then cover nothing. */
  public boolean tryEndAt(long row) {
    if (segmentPosition + row <= range.start()) {
      return false;
    }
    end = Math.min(end, segmentPosition + row);
    return true;
  }

  private boolean shouldEnd(long position) {
    if (position >= randomEndPosition || monitor.isUnconditional()) {
      return true;
    }
    long workNanos = timer.getTotalNanos();
    boolean isRequested = monitor.appliesTo(timer);
    if (!isRequested && workNanos < policy.checkpointNanos()) {
      return false;
    }
    // Steps are timed by the wall clock, which includes waiting for a core.
    long elapsedNanos = System.nanoTime() - startNanos;
    activeFraction = Math.min(1, (double) monitor.getActiveNanos() / elapsedNanos);
    long setupNanos = (long) ((elapsedNanos - workNanos) * activeFraction);
    if (position > segmentPosition) {
      setupNanos += skipNanosPerRow * countRows(segmentPosition, getSegmentEnd());
    }
    long remainingNanos = predictRemainder(position).nanos;
    minWaitingPartNanos = (long) (MIN_PART_COMPUTING_NANOS * monitor.getFileWaitFactor());
    if (isRequested
        && remainingNanos > monitor.getMinRemainingNanos() + 4 * setupNanos
        && remainingNanos / 2 > minWaitingPartNanos) {
      minPartNanos =
          Math.max(
              Math.max(MIN_PART_NANOS, monitor.getMinRemainingNanos() / 2),
              MIN_PART_TO_SETUP_RATIO * setupNanos);
      return true;
    }
    long requiredNanos =
        Math.max(
            MIN_PART_TO_SETUP_RATIO * setupNanos,
            Math.min(CHECKPOINT_TO_SETUP_RATIO * setupNanos, policy.getOverdueNanos()));
    minPartNanos = Math.max(MIN_PART_NANOS, requiredNanos);
    return workNanos > policy.checkpointNanos()
        && workNanos * activeFraction > requiredNanos
        && remainingNanos > policy.checkpointNanos() / 4;
  }

  private long getSegmentEnd() {
    return segmentPosition + (1L << ROW_BITS);
  }

  /** The {@code rowCount} rows before {@code end} take {@code nanos}, and any later ones little. */
  private record Remainder(long end, long rowCount, long nanos) {}

  private Remainder predictRemainder(long position) {
    long segmentNanos = timer.getTotalNanos() - earlierNanos;
    double segmentRate =
        timer.predictNanosPerRow(
            (long) (segmentNanos * activeFraction), timer.getTotalRowCount() - earlierRowCount);
    long processedRows = Math.max(timer.getTotalRowCount(), countRows(range.start(), position));
    boolean isHot =
        earlierRowCount > 0
            && segmentNanos > MIN_PART_NANOS / 4
            && segmentRate > (double) HOT_SEGMENT_FACTOR * earlierNanos / earlierRowCount;
    long remainderEnd = isHot ? Math.min(range.end(), getSegmentEnd()) : range.end();
    long rowCount = countRows(position, remainderEnd);
    double rate =
        isHot
            ? segmentRate
            : timer.predictNanosPerRow(
                (long) (timer.getTotalNanos() * activeFraction), processedRows);
    return new Remainder(remainderEnd, rowCount, (long) (rowCount * rate));
  }

  /** Returns what the run's output covers, and its continuation. */
  public InputCoverage getCoverage() {
    Remainder remainder = predictRemainder(end);
    long partCount =
        Math.min(
            remainder.rowCount,
            policy.endsAtRandom()
                ? 2
                : Math.clamp(
                    remainder.nanos / Math.max(minPartNanos, minWaitingPartNanos),
                    1,
                    MAX_PART_COUNT));
    return new InputCoverage(
        new InputRange(range.start(), end),
        range.start() == 0 && end == Long.MAX_VALUE
            ? 1
            : (double) countRows(range.start(), end) / rowOffsets[rowOffsets.length - 1],
        0,
        LongStream.concat(
                LongStream.range(1, partCount)
                    .map(
                        part -> toPosition(toOrdinal(end) + remainder.rowCount * part / partCount)),
                LongStream.of(remainder.end).filter(cut -> cut > end && cut < range.end()))
            .boxed()
            .toList(),
        remainder.nanos);
  }

  private long countRows(long startPosition, long endPosition) {
    return toOrdinal(endPosition) - toOrdinal(startPosition);
  }

  /** Returns the estimated number of rows before {@code position}. */
  private long toOrdinal(long position) {
    int segment = (int) ((position - basePosition) >> ROW_BITS);
    return segment >= rowOffsets.length - 1
        ? rowOffsets[rowOffsets.length - 1]
        : Math.min(
            rowOffsets[segment] + (position & ((1L << ROW_BITS) - 1)), rowOffsets[segment + 1]);
  }

  private long toPosition(long ordinal) {
    int index = Arrays.binarySearch(rowOffsets, ordinal);
    int segment = index >= 0 ? index : -index - 2;
    return basePosition + ((long) segment << ROW_BITS) + ordinal - rowOffsets[segment];
  }
}
