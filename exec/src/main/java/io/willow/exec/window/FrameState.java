package io.willow.exec.window;

import io.willow.columnar.Batch;
import io.willow.columnar.row.LongArrays;
import io.willow.columnar.row.RowBuffer;
import io.willow.columnar.row.RowGather;
import io.willow.columnar.row.RowLayout;
import io.willow.columnar.row.SpillableRowBuffer;
import io.willow.exec.accumulator.Accumulator;
import io.willow.exec.accumulator.States;
import io.willow.memory.NativeMemory;
import io.willow.memory.Scratch;
import java.util.List;

/**
 * One aggregate state in the form of a relocatable row, so that snapshots of it can be copied and
 * buffered. Methods may leave scratch allocated.
 */
sealed interface FrameState {
  static FrameState create(WindowStorage storage, Accumulator accumulator) {
    return accumulator.isSelfContained()
        ? new Direct(storage, accumulator)
        : new Serialized(storage, accumulator);
  }

  RowLayout getLayout();

  /** Returns the current row, valid until the state changes. */
  long getRow();

  /** Makes the state empty. Required before the first use. */
  void clear();

  void add(Batch arguments);

  /**
   * Makes the state equal the accumulator state at {@code state}, which must not refer to this row.
   */
  void store(long state);

  /** Appends a snapshot of each of {@code count} accumulator states. */
  void appendStates(States states, int count, SpillableRowBuffer spillableBuffer);

  /**
   * Returns the address of an accumulator state that equals this one and stays valid if it changes.
   */
  default long loadCopy(Scratch scratch) {
    long rows = LongArrays.allocate(1, scratch);
    LongArrays.set(rows, 0, getLayout().copyToScratch(getRow(), scratch));
    return loadStates(rows, 1).getAddress(0);
  }

  /** Returns accumulator states that equal the snapshots at {@code rows}, and may alias them. */
  States loadStates(long rows, int count);

  /** The row is the accumulator's own state, which must contain no address. */
  final class Direct implements FrameState {
    private final Accumulator accumulator;
    private final RowLayout layout;
    private final Scratch scratch;
    private final long row;

    Direct(WindowStorage storage, Accumulator accumulator) {
      this.accumulator = accumulator;
      this.layout = new RowLayout(List.of(), accumulator.getStateBytes());
      this.scratch = storage.getScratch();
      this.row = storage.createBuffer().allocate(layout.getFixedBytes());
    }

    @Override
    public RowLayout getLayout() {
      return layout;
    }

    @Override
    public long getRow() {
      return row;
    }

    @Override
    public void clear() {
      NativeMemory.fill(row, layout.getFixedBytes(), (byte) 0);
    }

    @Override
    public void add(Batch arguments) {
      accumulator.updateOne(arguments, row, scratch);
    }

    @Override
    public States loadStates(long rows, int count) {
      return new States(rows, 0);
    }

    @Override
    public void store(long state) {
      NativeMemory.copy(state, row, accumulator.getStateBytes());
    }

    @Override
    public void appendStates(States states, int count, SpillableRowBuffer spillableBuffer) {
      int stateBytes = accumulator.getStateBytes();
      for (int index = 0; index < count; index++) {
        NativeMemory.copy(
            states.getAddress(index),
            spillableBuffer.allocateRow(layout.getFixedBytes()),
            stateBytes);
      }
    }
  }

  /** The row holds the intermediate columns of an accumulator whose state refers to strings. */
  final class Serialized implements FrameState {
    private final Accumulator accumulator;
    private final RowLayout layout;
    private final Scratch scratch;
    private final RowBuffer buffer;
    private long row;

    Serialized(WindowStorage storage, Accumulator accumulator) {
      this.accumulator = accumulator;
      this.scratch = storage.getScratch();
      this.buffer = storage.createBuffer();
      long mark = scratch.mark();
      States empty = States.allocate(1, accumulator.getStateBytes(), scratch);
      this.layout = new RowLayout(new Batch(accumulator.emitIntermediate(empty, 1), 1).types());
      scratch.release(mark);
    }

    @Override
    public RowLayout getLayout() {
      return layout;
    }

    @Override
    public long getRow() {
      return row;
    }

    @Override
    public void clear() {
      storeState(States.allocate(1, accumulator.getStateBytes(), scratch));
    }

    @Override
    public void add(Batch arguments) {
      long state = loadCopy(scratch);
      accumulator.updateOne(arguments, state, scratch);
      store(state);
    }

    @Override
    public void store(long state) {
      storeState(States.repeat(state, 1, scratch));
    }

    @Override
    public void appendStates(States states, int count, SpillableRowBuffer spillableBuffer) {
      spillableBuffer.append(
          new Batch(accumulator.emitIntermediate(states, count), count), scratch);
    }

    @Override
    public States loadStates(long rows, int count) {
      States states = States.allocate(count, accumulator.getStateBytes(), scratch);
      accumulator.merge(RowGather.gatherBatch(layout, rows, count, scratch), states);
      return states;
    }

    private void storeState(States state) {
      row =
          buffer.storeFirstRow(
              layout, new Batch(accumulator.emitIntermediate(state, 1), 1), scratch);
    }
  }
}
