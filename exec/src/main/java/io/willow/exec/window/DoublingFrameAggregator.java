package io.willow.exec.window;

import io.willow.columnar.Batch;
import io.willow.columnar.Selection;
import io.willow.columnar.Vectors;
import io.willow.columnar.row.LongArrays;
import io.willow.exec.accumulator.Accumulator;
import io.willow.exec.accumulator.States;
import io.willow.memory.Scratch;

/**
 * Aggregates frames of up to about a thousand rows in a logarithmic number of vectorized steps.
 *
 * <p>After step {@code k}, state {@code j} covers the 2^k argument rows from {@code j} on. Each
 * frame takes one such state for each bit of its length. States must be self-contained.
 */
final class DoublingFrameAggregator {
  private final Accumulator accumulator;
  private final AggregateInput input;
  private final ArgumentSpool arguments;
  private final Scratch scratch;

  /** The most argument rows that are processed together. */
  private final int maxSpanRows;

  DoublingFrameAggregator(
      Accumulator accumulator, AggregateInput input, ArgumentSpool arguments, Scratch scratch) {
    this.accumulator = accumulator;
    this.input = input;
    this.arguments = arguments;
    this.scratch = scratch;
    long bytesPerRow = 3L * accumulator.getStateBytes() + Scratch.ALIGNMENT;
    this.maxSpanRows = Math.clamp(scratch.capacityBytes() / 4 / bytesPerRow, 1, Batch.MAX_ROWS);
  }

  /** Returns the size of the largest frame that {@link #aggregateFrames} accepts. */
  int getMaxFrameRows() {
    return maxSpanRows / 2;
  }

  /** Returns the states of {@code count} frames, given as int64 arrays of row indexes. */
  States aggregateFrames(long starts, long ends, int count) {
    States results = States.allocate(count, accumulator.getStateBytes(), scratch);
    int first = 0;
    long spanStart = LongArrays.get(starts, 0);
    long spanEnd = spanStart;
    for (int row = 0; row < count; row++) {
      long start = LongArrays.get(starts, row);
      long end = Math.max(start, LongArrays.get(ends, row));
      if (Math.max(spanEnd, end) - Math.min(spanStart, start) > maxSpanRows) {
        new Span(starts, ends, first, row, spanStart)
            .aggregate((int) (spanEnd - spanStart), results);
        first = row;
        spanStart = start;
        spanEnd = end;
      }
      spanStart = Math.min(spanStart, start);
      spanEnd = Math.max(spanEnd, end);
    }
    new Span(starts, ends, first, count, spanStart).aggregate((int) (spanEnd - spanStart), results);
    return results;
  }

  /** Consecutive frames whose rows all lie in a range that starts at {@code spanStart}. */
  private final class Span {
    private final long starts;
    private final long ends;
    private final int firstFrame;
    private final int endFrame;
    private final long spanStart;

    Span(long starts, long ends, int firstFrame, int endFrame, long spanStart) {
      this.starts = starts;
      this.ends = ends;
      this.firstFrame = firstFrame;
      this.endFrame = endFrame;
      this.spanStart = spanStart;
    }

    void aggregate(int rowCount, States results) {
      long lengthBits = 0;
      for (int frame = firstFrame; frame < endFrame; frame++) {
        lengthBits |= getLength(frame);
      }
      if (lengthBits == 0) {
        return;
      }
      long mark = scratch.mark();
      States blocks = aggregateSingleRows(rowCount);
      for (int width = 1; width <= lengthBits; width *= 2) {
        long stepMark = scratch.mark();
        int blockCount = rowCount - width + 1;
        Batch intermediates =
            new Batch(accumulator.emitIntermediate(blocks, blockCount), blockCount);
        if ((lengthBits & width) != 0) {
          mergeIntoFrames(intermediates, width, results);
        }
        if (2L * width <= lengthBits) {
          // Intermediates may point into the states, but each is read before its state is changed.
          States preceding = new States(LongArrays.slice(blocks.bases(), -width), 0);
          accumulator.merge(intermediates.slice(width, blockCount - width), preceding);
        }
        scratch.release(stepMark);
      }
      scratch.release(mark);
    }

    private States aggregateSingleRows(int rowCount) {
      long rowIndexes = LongArrays.allocate(rowCount, scratch);
      for (int row = 0; row < rowCount; row++) {
        LongArrays.set(rowIndexes, row, spanStart + row);
      }
      States states = States.allocate(rowCount, accumulator.getStateBytes(), scratch);
      accumulator.update(input.applyFilter(arguments.copyRows(rowIndexes, rowCount)), states);
      return states;
    }

    private void mergeIntoFrames(Batch intermediates, int width, States results) {
      long blockIndexes = scratch.allocate(4L * (endFrame - firstFrame));
      long targets = LongArrays.allocate(endFrame - firstFrame, scratch);
      int count = 0;
      for (int frame = firstFrame; frame < endFrame; frame++) {
        long length = getLength(frame);
        long blockStart = LongArrays.get(starts, frame) + (length & (width - 1));
        Selection.set(blockIndexes, count, (int) (blockStart - spanStart));
        LongArrays.set(targets, count, results.getAddress(frame));
        count += Long.signum(length & width);
      }
      Batch blocks = Vectors.compact(intermediates.withSelection(blockIndexes, count), scratch);
      accumulator.merge(blocks, new States(targets, 0));
    }

    private long getLength(int frame) {
      return Math.max(0, LongArrays.get(ends, frame) - LongArrays.get(starts, frame));
    }
  }
}
