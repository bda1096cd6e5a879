package io.willow.exec.window;

import io.willow.columnar.Batch;
import io.willow.columnar.Vector;
import io.willow.columnar.row.LongArrays;
import io.willow.columnar.row.RowLayout;
import io.willow.columnar.row.RowSpool;
import io.willow.columnar.row.RowSpoolReader;
import io.willow.exec.accumulator.Accumulator;
import io.willow.exec.accumulator.Accumulators;
import io.willow.exec.accumulator.StateHeap;
import io.willow.exec.accumulator.States;
import io.willow.memory.NativeMemory;
import io.willow.memory.Scratch;
import io.willow.memory.TaskContext;
import io.willow.plan.AggregateCall;

/**
 * An aggregate with a bounded state over any frame, in amortized constant time per row and with a
 * constant number of pinned pages.
 *
 * <p>Both frame bounds move forward, so the frame is a queue, kept as two stacks. The back is one
 * running state over rows {@code [middle, end)}. The front is a spool with the state of every
 * suffix of the rows before {@code middle}. When the frame's start passes {@code middle}, the whole
 * frame becomes the new front, so each row is added at most twice. No value is ever subtracted,
 * which suits MIN and MAX, and keeps floating-point sums independent of the rows before the frame.
 */
final class FrameAggregateEvaluator implements WindowEvaluator {

  private final TaskContext task;
  private final Scratch scratch;
  private final AggregateInput input;
  private final Accumulator accumulator;
  private final FrameLocator frames;
  private final ArgumentSpool arguments;
  private final DoublingFrameAggregator narrowFrames;
  private final FrameState back;
  private final RowSpool front;
  private final RowSpoolReader frontReader;

  private long start;
  private long middle;
  private long end;

  FrameAggregateEvaluator(WindowStorage storage, AggregateCall call, FrameLocator frames) {
    this.task = storage.getTask();
    this.scratch = storage.getScratch();
    this.input = new AggregateInput(call, scratch);
    this.accumulator = Accumulators.create(call, StateHeap.NONE, scratch);
    this.frames = frames;
    this.arguments = new ArgumentSpool(storage, input.getTypes());
    this.narrowFrames = new DoublingFrameAggregator(accumulator, input, arguments, scratch);
    this.back =
        accumulator.isSelfContained()
            ? new FrameState.Direct(storage, accumulator)
            : new FrameState.Serialized(storage, accumulator);
    this.front = storage.createSpool(back.getLayout());
    this.frontReader = storage.openReader(front);
    frontReader.setPrefetchBytes(0);
  }

  @Override
  public void collect(Batch rows) {
    frames.collect(rows);
    arguments.append(input.project(rows));
  }

  @Override
  public Vector evaluate(WindowBatch batch) {
    if (batch.firstRowIndex() == 0) {
      middle = -1;
    }
    int count = batch.getRowCount();
    long starts = frames.computeStarts(batch);
    long ends = frames.computeEnds(batch, starts);
    long maxFrameRows = 0;
    for (int row = 0; row < count; row++) {
      maxFrameRows =
          Math.max(maxFrameRows, LongArrays.get(ends, row) - LongArrays.get(starts, row));
    }
    // Doubling reads a frame's rows again for each batch, so small batches limit the frame size.
    boolean isNarrow = maxFrameRows <= Math.min(narrowFrames.getMaxFrameRows(), 4L * count);
    States states =
        isNarrow && arguments.isFixedWidth() && accumulator.isSelfContained()
            ? narrowFrames.aggregateFrames(starts, ends, count)
            : aggregateWithStacks(batch, starts, ends);
    return accumulator.emitResult(states, count);
  }

  @Override
  public long getScratchBytesPerRow(long maxPartitionRows) {
    return 4L * (Scratch.ALIGNMENT + accumulator.getStateBytes()) + 2L * arguments.getMaxRowBytes();
  }

  private States aggregateWithStacks(WindowBatch batch, long starts, long ends) {
    int count = batch.getRowCount();
    Batch batchArguments = input.project(batch.rows());
    RowLayout layout = back.getLayout();
    boolean sliding = frames.hasMovingStart();
    long backRows = LongArrays.allocate(count, scratch);
    long frontRows = LongArrays.allocate(count, scratch);
    long snapshot = 0;
    for (int row = 0; row < count; row++) {
      long frameStart = LongArrays.get(starts, row);
      long frameEnd = LongArrays.get(ends, row);
      boolean mustRestart = frameStart > middle || frameStart < start || frameEnd < end;
      // Merging modifies a sliding frame's snapshot, so only other frames can share one.
      if (sliding || snapshot == 0 || mustRestart || frameEnd > end) {
        if (mustRestart) {
          restartAt(frameStart, sliding ? frameEnd : frameStart);
        }
        extendBack(frameEnd, batchArguments, batch.firstRowIndex());
        snapshot = layout.copyToScratch(back.getRow(), scratch);
      }
      LongArrays.set(backRows, row, snapshot);
      if (sliding) {
        LongArrays.set(
            frontRows, row, layout.copyToScratch(frontReader.getRow(middle - frameStart), scratch));
      }
    }
    States states = back.loadStates(backRows, count);
    if (sliding) {
      accumulator.merge(
          new Batch(accumulator.emitIntermediate(back.loadStates(frontRows, count), count), count),
          states);
    }
    return states;
  }

  private void restartAt(long frameStart, long newMiddle) {
    long mark = scratch.mark();
    if (frames.hasMovingStart()) {
      rebuildFront(frameStart, newMiddle);
    }
    back.clear();
    start = frameStart;
    middle = newMiddle;
    end = newMiddle;
    scratch.release(mark);
  }

  /** Makes element {@code n} of the front the state of the last {@code n} rows of the range. */
  private void rebuildFront(long rangeStart, long rangeEnd) {
    frontReader.close();
    front.close();
    back.clear();
    pushFront();
    long blockEnd = rangeEnd;
    while (blockEnd > rangeStart) {
      long blockMark = scratch.mark();
      Batch block = arguments.readLastRows(rangeStart, blockEnd);
      for (int row = block.rowCount() - 1; row >= 0; row--) {
        long rowMark = scratch.mark();
        back.add(input.applyFilter(block.slice(row, 1)));
        pushFront();
        scratch.release(rowMark);
      }
      scratch.release(blockMark);
      blockEnd -= block.rowCount();
      task.safePoint();
    }
    front.unpinAll();
  }

  private void pushFront() {
    int rowBytes = back.getLayout().getRowBytes(back.getRow());
    NativeMemory.copy(back.getRow(), front.allocateRow(rowBytes), rowBytes);
  }

  private void extendBack(long newEnd, Batch batchArguments, long batchStart) {
    while (end < newEnd) {
      long mark = scratch.mark();
      Batch block =
          end >= batchStart && newEnd <= batchStart + batchArguments.rowCount()
              ? batchArguments.slice((int) (end - batchStart), (int) (newEnd - end))
              : arguments.readFirstRows(end, newEnd);
      back.add(input.applyFilter(block));
      scratch.release(mark);
      end += block.rowCount();
      if (end < newEnd) {
        task.safePoint();
      }
    }
  }
}
