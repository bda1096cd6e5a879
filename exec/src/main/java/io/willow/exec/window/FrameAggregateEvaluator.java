package io.willow.exec.window;

import static io.willow.memory.NativeMemory.getByte;
import static io.willow.memory.NativeMemory.putByte;

import io.willow.columnar.Batch;
import io.willow.columnar.Selection;
import io.willow.columnar.Vector;
import io.willow.columnar.Vectors;
import io.willow.columnar.row.LongArrays;
import io.willow.columnar.row.RowBufferReader;
import io.willow.columnar.row.SpillableRowBuffer;
import io.willow.exec.accumulator.Accumulator;
import io.willow.exec.accumulator.Accumulators;
import io.willow.exec.accumulator.StateAccumulator;
import io.willow.exec.accumulator.StateHeap;
import io.willow.exec.accumulator.States;
import io.willow.memory.Scratch;
import io.willow.memory.TaskContext;
import io.willow.plan.expression.AggregateCall;
import java.util.List;

/**
 * An aggregate with a bounded state over any frame, in amortized constant time per row and with a
 * constant number of pinned pages.
 *
 * <p>Both frame bounds move forward, so the frame is a queue, kept as two stacks. A <em>run</em> of
 * frames shares a row {@code middle}: each frame is its <em>front</em>, the rows before the middle,
 * and its <em>back</em>. When a frame starts after the middle, it becomes the front of a new run,
 * so each row is added at most twice. No value is ever subtracted, which suits MIN and MAX, and
 * keeps floating-point sums independent of the rows before the frame.
 *
 * <p>Within a batch, each row updates only the shortest back and the shortest front that contain
 * it, and the longer ones then absorb their neighbors. A long front outlasts the batch, so the
 * state of each of its suffixes is buffered.
 */
final class FrameAggregateEvaluator implements WindowEvaluator {
  /** A shorter front is computed again by each batch that needs it. */
  private static final int MIN_BUFFERED_FRONT_ROWS = 256;

  private static final long NO_RUN = -1;

  private final TaskContext task;
  private final Scratch scratch;
  private final AggregateInput input;
  private final Accumulator accumulator;
  private final FrameLocator frames;
  private final ArgumentBuffer arguments;

  /** The states of the rows that other tasks have of a partition. */
  private final List<Integer> carryColumns;

  /** Between batches, the back of the last frame. */
  private final FrameState lastBack;

  /** Element {@code n} is the state of the {@code n + 1} rows before the middle. */
  private final SpillableRowBuffer suffixes;

  private final RowBufferReader suffixReader;
  private boolean isFrontBuffered;
  private long start;
  private long middle;
  private long end;

  FrameAggregateEvaluator(
      WindowStorage storage, AggregateCall call, FrameLocator frames, List<Integer> carryColumns) {
    this.carryColumns = carryColumns;
    this.task = storage.getTask();
    this.scratch = storage.getScratch();
    this.input = new AggregateInput(call, scratch);
    this.accumulator = Accumulators.create(call, StateHeap.NONE, scratch);
    this.frames = frames;
    this.arguments = new ArgumentBuffer(storage, input.getTypes());
    this.lastBack = FrameState.create(storage, accumulator);
    this.suffixes = storage.createBuffer(lastBack.getLayout());
    this.suffixReader = storage.openReader(suffixes);
    suffixReader.setPrefetchBytes(0);
  }

  @Override
  public Lookahead getLookahead() {
    return frames.getLookahead();
  }

  @Override
  public void collect(Batch rows) {
    arguments.append(input.project(rows));
  }

  @Override
  public void startEvaluating() {
    middle = NO_RUN;
  }

  @Override
  public Vector evaluate(WindowBatch batch) {
    int rowCount = batch.getRowCount();
    long starts = frames.getStarts();
    long ends = frames.getEnds();
    long frameIndexes = scratch.allocate(4L * rowCount);
    int frameCount = FrameLocator.removeRepeatedFrames(starts, ends, rowCount, frameIndexes);
    States states = new BatchFrames(starts, ends, frameCount).aggregateFrames();
    for (int column : carryColumns) {
      for (int row = 0, frame = 0; frame < frameCount; row++) {
        if (Selection.get(frameIndexes, row) == frame) {
          StateAccumulator.addState(
              accumulator, states.getAddress(frame++), batch.rows().column(column), row);
        }
      }
    }
    Vector results = accumulator.emitResult(states, frameCount);
    return frameCount == rowCount
        ? results
        : Vectors.gather(results, frameIndexes, rowCount, scratch);
  }

  @Override
  public boolean canStartAtAnyRow() {
    return true;
  }

  @Override
  public long getScratchBytesPerRow(long maxPartitionRows) {
    long stateBytes =
        (long) accumulator.getStateBytes() + accumulator.getBufferBytes(arguments.getMaxRowBytes());
    return 2L * Scratch.ALIGNMENT + (frames.hasMovingStart() ? 2 : 1) * stateBytes;
  }

  /** Returns empty states that keep their values when the arguments' page is unpinned. */
  private States allocateStates(int count) {
    States states = States.allocate(count, accumulator.getStateBytes(), scratch);
    int bufferBytes = accumulator.getBufferBytes(arguments.getMaxRowBytes());
    long buffers = scratch.allocate((long) bufferBytes * count);
    for (int index = 0; bufferBytes > 0 && index < count; index++) {
      accumulator.attachBuffer(
          states.getAddress(index), buffers + (long) bufferBytes * index, bufferBytes);
    }
    return states;
  }

  /**
   * Adds rows {@code [starts[i], ends[i])} to state {@code i}. Ascending ranges share their reads.
   */
  private void addRanges(long starts, long ends, int count, States states) {
    long readLimit = 0;
    for (int index = 0; index < count; index++) {
      readLimit = Math.max(readLimit, LongArrays.get(ends, index));
    }
    long mark = scratch.mark();
    for (int index = skipEmptyRanges(starts, ends, 0, count); index < count; task.safePoint()) {
      long blockStart = LongArrays.get(starts, index);
      Batch block = arguments.readFirstRows(blockStart, readLimit);
      long blockEnd = blockStart + block.rowCount();
      long targets = LongArrays.allocate(block.rowCount(), scratch);
      long selection = scratch.allocate(4L * block.rowCount());
      int selectedCount = 0;
      for (long position = blockStart;
          index < count
              && LongArrays.get(starts, index) >= position
              && LongArrays.get(starts, index) < blockEnd; ) {
        long state = states.getAddress(index);
        long rangeEnd = Math.min(blockEnd, LongArrays.get(ends, index));
        for (position = LongArrays.get(starts, index); position < rangeEnd; position++) {
          LongArrays.set(targets, (int) (position - blockStart), state);
          Selection.set(selection, selectedCount++, (int) (position - blockStart));
        }
        LongArrays.set(starts, index, rangeEnd);
        index = skipEmptyRanges(starts, ends, index, count);
      }
      Batch selected =
          selectedCount == block.rowCount() ? block : block.withSelection(selection, selectedCount);
      if (LongArrays.get(targets, 0) == LongArrays.get(targets, selected.rowLimit() - 1)) {
        accumulator.updateOne(input.applyFilter(selected), LongArrays.get(targets, 0), scratch);
      } else {
        updateStates(selected, targets);
      }
      scratch.release(mark);
    }
  }

  private static int skipEmptyRanges(long starts, long ends, int firstIndex, int count) {
    int index = firstIndex;
    while (index < count && LongArrays.get(starts, index) >= LongArrays.get(ends, index)) {
      index++;
    }
    return index;
  }

  private void updateStates(Batch block, long targets) {
    Batch filtered = input.applyFilter(block);
    if (filtered.rowCount() > 0) {
      accumulator.update(filtered, new States(targets, 0));
    }
  }

  /** Buffers the suffixes of {@code [frontStart, middle)}. Overwrites {@link #lastBack}. */
  private void bufferFront(long frontStart) {
    suffixReader.close();
    suffixes.close();
    long mark = scratch.mark();
    lastBack.clear();
    int maxRows =
        Math.clamp(
            scratch.availableBytes() / 4 / (accumulator.getStateBytes() + Scratch.ALIGNMENT),
            1,
            Batch.MAX_ROWS);
    for (long blockEnd = middle; blockEnd > frontStart; task.safePoint()) {
      Batch block = arguments.readLastRows(frontStart, blockEnd, maxRows);
      int count = block.rowCount();
      States states = States.allocate(count, accumulator.getStateBytes(), scratch);
      long targets = LongArrays.allocate(count, scratch);
      for (int row = 0; row < count; row++) {
        LongArrays.set(targets, row, states.getAddress(count - 1 - row));
      }
      updateStates(block, targets);
      long shorter = lastBack.loadCopy(scratch);
      for (int index = 0; index < count; index++) {
        accumulator.combine(states.getAddress(index), shorter);
        shorter = states.getAddress(index);
      }
      lastBack.appendStates(states, count, suffixes);
      lastBack.store(shorter);
      blockEnd -= count;
      scratch.release(mark);
    }
    suffixes.unpinAll();
  }

  /** The distinct frames of one batch. */
  private final class BatchFrames {
    private final long starts;
    private final long ends;
    private final int count;

    /**
     * By frame, the rows that its back has and the previous frame's back lacks. They end with it.
     */
    private final long backStarts;

    /** By frame, the rows that its front has and the next frame's lacks. They start with it. */
    private final long frontEnds;

    /** By frame, 1 if it is in the run of the previous frame. */
    private final long continuesRun;

    /** The frames that have a buffered front, and a copy of the row of each. */
    private final long bufferedFrames;

    private final long bufferedRows;
    private int bufferedCount;

    BatchFrames(long starts, long ends, int count) {
      this.starts = starts;
      this.ends = ends;
      this.count = count;
      this.backStarts = LongArrays.allocate(count, scratch);
      this.frontEnds = LongArrays.allocate(count, scratch);
      this.continuesRun = scratch.allocateZeroed(count + 1L);
      this.bufferedFrames = scratch.allocate(4L * count);
      this.bufferedRows = LongArrays.allocate(count, scratch);
    }

    States aggregateFrames() {
      boolean isSliding = frames.hasMovingStart();
      if (isSliding && !isFrontBuffered) {
        middle = NO_RUN;
      }
      long previousBack = middle == NO_RUN ? 0 : lastBack.loadCopy(scratch);
      boolean hasOwnFronts = assignRuns(isSliding);
      States backs = allocateStates(count);
      addRanges(backStarts, ends, count, backs);
      for (int frame = 0; frame < count; frame++) {
        if (getByte(continuesRun + frame) != 0) {
          accumulator.combine(backs.getAddress(frame), previousBack);
        }
        previousBack = backs.getAddress(frame);
      }
      lastBack.store(previousBack);
      if (hasOwnFronts) {
        addOwnFronts(backs);
      }
      if (bufferedCount > 0) {
        addBufferedFronts(backs);
      }
      return backs;
    }

    /** Returns whether any frame has a front that is not buffered. */
    private boolean assignRuns(boolean isSliding) {
      boolean hasOwnFronts = false;
      int runStart = 0;
      for (int frame = 0; frame < count; frame++) {
        long frameStart = LongArrays.get(starts, frame);
        long frameEnd = LongArrays.get(ends, frame);
        if (frameStart > middle || frameStart < start || frameEnd < end) {
          copyBufferedFronts(runStart, frame);
          runStart = frame;
          middle = isSliding ? frameEnd : frameStart;
          end = middle;
          isFrontBuffered = middle - frameStart > Math.min(MIN_BUFFERED_FRONT_ROWS, count);
          if (isFrontBuffered) {
            bufferFront(frameStart);
          }
        } else {
          putByte(continuesRun + frame, (byte) 1);
          if (frame > 0 && !isFrontBuffered) {
            LongArrays.set(frontEnds, frame - 1, frameStart);
          }
        }
        LongArrays.set(backStarts, frame, end);
        LongArrays.set(frontEnds, frame, isFrontBuffered ? frameStart : middle);
        hasOwnFronts |= !isFrontBuffered && frameStart < middle;
        start = frameStart;
        end = frameEnd;
      }
      copyBufferedFronts(runStart, count);
      return hasOwnFronts;
    }

    /** Takes the frames backward, because a buffer of variable-width rows is fast only forward. */
    private void copyBufferedFronts(int firstFrame, int endFrame) {
      for (int frame = endFrame - 1; isFrontBuffered && frame >= firstFrame; frame--) {
        long frontRows = middle - LongArrays.get(starts, frame);
        if (frontRows > 0) {
          Selection.set(bufferedFrames, bufferedCount, frame);
          LongArrays.set(
              bufferedRows,
              bufferedCount++,
              lastBack.getLayout().copyToScratch(suffixReader.getRow(frontRows - 1), scratch));
        }
      }
    }

    private void addOwnFronts(States backs) {
      States fronts = allocateStates(count);
      addRanges(starts, frontEnds, count, fronts);
      for (int frame = count - 1; frame >= 0; frame--) {
        if (getByte(continuesRun + frame + 1) != 0) {
          accumulator.combine(fronts.getAddress(frame), fronts.getAddress(frame + 1));
        }
        accumulator.combine(backs.getAddress(frame), fronts.getAddress(frame));
      }
    }

    private void addBufferedFronts(States backs) {
      States fronts = lastBack.loadStates(bufferedRows, bufferedCount);
      for (int index = 0; index < bufferedCount; index++) {
        accumulator.combine(
            backs.getAddress(Selection.get(bufferedFrames, index)), fronts.getAddress(index));
      }
    }
  }
}
