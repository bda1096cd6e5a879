package io.willow.exec.window;

import io.willow.columnar.Batch;
import io.willow.columnar.Selection;
import io.willow.columnar.row.LongArrays;
import io.willow.columnar.row.RowLayout;
import io.willow.columnar.row.SpillableRowBuffer;
import io.willow.columnar.sort.SortColumn;
import io.willow.memory.NativeMemory;
import io.willow.memory.Scratch;
import io.willow.plan.expression.WindowCall.Bound;
import io.willow.plan.expression.WindowCall.BoundKind;
import io.willow.plan.expression.WindowCall.Frame;
import io.willow.plan.node.PlanNode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Computes each row's frame as a range of row indexes, once for all calls with that frame. */
final class FrameLocator {
  /** Larger ROWS offsets are equivalent, and could overflow a row index. */
  private static final long MAX_ROW_OFFSET = 1L << 62;

  private final Frame frame;
  private final List<SortColumn> orderKeys;
  private final Scratch scratch;
  private final BoundFinder startFinder;
  private final BoundFinder endFinder;
  private @Nullable SpillableRowBuffer keyBuffer;
  private long batchStarts;
  private long batchEnds;
  private int batchRowCount;

  private interface BoundFinder {
    void findBounds(WindowBatch batch, long bounds);
  }

  FrameLocator(WindowStorage storage, PlanNode.Window node, Frame frame) {
    this.frame = frame;
    this.orderKeys = node.orderKeys();
    this.scratch = storage.getScratch();
    this.startFinder = createFinder(storage, node, frame.start(), false);
    this.endFinder = createFinder(storage, node, frame.end(), true);
  }

  boolean hasMovingStart() {
    return frame.start().kind() != BoundKind.UNBOUNDED_PRECEDING;
  }

  Lookahead getLookahead() {
    return Lookahead.fromFrame(frame);
  }

  boolean startsAtNextRow() {
    return frame.rows()
        && frame.start().kind() == BoundKind.FOLLOWING
        && frame.start().offset() == 1;
  }

  boolean isWholePartition() {
    return !hasMovingStart() && frame.end().kind() == BoundKind.UNBOUNDED_FOLLOWING;
  }

  long getMaxFrameRows(long maxPartitionRows) {
    boolean isBounded =
        frame.rows() && hasMovingStart() && frame.end().kind() != BoundKind.UNBOUNDED_FOLLOWING;
    return isBounded
        ? 1
            + Math.min(maxPartitionRows, frame.start().offset())
            + Math.min(maxPartitionRows, frame.end().offset())
        : maxPartitionRows;
  }

  /** See {@link WindowEvaluator#collect}. */
  void collect(Batch rows) {
    if (keyBuffer != null) {
      keyBuffer.append(rows.project(orderKeys.getFirst().column()), scratch);
    }
  }

  /** Computes the frames of the next batch, in scratch. */
  void locateFrames(WindowBatch batch) {
    batchRowCount = batch.getRowCount();
    batchStarts = computeBounds(startFinder, batch, batch.partitionStarts());
    batchEnds = computeBounds(endFinder, batch, batchStarts);
  }

  /** Returns a new array of the frames' starts. */
  long getStarts() {
    return copyBounds(batchStarts);
  }

  /** Returns a new array of the frames' exclusive ends. An empty frame ends at its start. */
  long getEnds() {
    return copyBounds(batchEnds);
  }

  /**
   * Removes from both arrays the frames that equal their predecessors, and returns how many remain.
   *
   * @param frameIndexes receives, as int32, the new index of each of the {@code count} frames
   */
  static int removeRepeatedFrames(long starts, long ends, int count, long frameIndexes) {
    int last = 0;
    for (int row = 0; row < count; row++) {
      long start = LongArrays.get(starts, row);
      long end = LongArrays.get(ends, row);
      last += start != LongArrays.get(starts, last) || end != LongArrays.get(ends, last) ? 1 : 0;
      LongArrays.set(starts, last, start);
      LongArrays.set(ends, last, end);
      Selection.set(frameIndexes, row, last);
    }
    return last + 1;
  }

  private long copyBounds(long bounds) {
    long copy = LongArrays.allocate(batchRowCount, scratch);
    NativeMemory.copy(bounds, copy, (long) Long.BYTES * batchRowCount);
    return copy;
  }

  private long computeBounds(BoundFinder finder, WindowBatch batch, long minimums) {
    long bounds = LongArrays.allocate(batch.getRowCount(), scratch);
    finder.findBounds(batch, bounds);
    for (int row = 0; row < batch.getRowCount(); row++) {
      long bound = Math.max(LongArrays.get(bounds, row), LongArrays.get(minimums, row));
      LongArrays.set(bounds, row, Math.min(bound, LongArrays.get(batch.partitionEnds(), row)));
    }
    return bounds;
  }

  private BoundFinder createFinder(
      WindowStorage storage, PlanNode.Window node, Bound bound, boolean isEnd) {
    if (!frame.rows() && bound.kind() == BoundKind.CURRENT_ROW) {
      return (batch, bounds) ->
          NativeMemory.copy(
              isEnd ? batch.peerEnds() : batch.peerStarts(),
              bounds,
              (long) Long.BYTES * batch.getRowCount());
    }
    if (!frame.rows() && bound.hasOffset()) {
      SortColumn orderKey = orderKeys.getFirst();
      if (keyBuffer == null) {
        keyBuffer =
            storage.createBuffer(
                new RowLayout(List.of(node.input().types().get(orderKey.column()))));
      }
      return new RangeBoundFinder(storage, keyBuffer, orderKey, bound.column(), isEnd)::findBounds;
    }
    long offset =
        switch (bound.kind()) {
          case UNBOUNDED_PRECEDING -> -MAX_ROW_OFFSET;
          case PRECEDING -> -Math.min(bound.offset(), MAX_ROW_OFFSET);
          case CURRENT_ROW -> 0;
          case FOLLOWING -> Math.min(bound.offset(), MAX_ROW_OFFSET);
          case UNBOUNDED_FOLLOWING -> MAX_ROW_OFFSET;
        };
    return (batch, bounds) ->
        fillSequence(bounds, batch.getRowCount(), batch.firstRowIndex() + offset + (isEnd ? 1 : 0));
  }

  private static void fillSequence(long array, int count, long first) {
    for (int index = 0; index < count; index++) {
      LongArrays.set(array, index, first + index);
    }
  }
}
