package io.willow.exec.window;

import io.willow.columnar.Batch;
import io.willow.columnar.Selection;
import io.willow.columnar.StringView;
import io.willow.columnar.Vector;
import io.willow.columnar.row.LongArrays;
import io.willow.exec.accumulator.Accumulator;
import io.willow.exec.accumulator.Accumulators;
import io.willow.exec.accumulator.StateHeap;
import io.willow.exec.accumulator.States;
import io.willow.memory.Scratch;
import io.willow.plan.expression.AggregateCall;

/** Computes one call of a {@link SortedAggregateOperator}. Methods may leave scratch allocated. */
interface GroupAggregator {
  static GroupAggregator create(WindowStorage storage, AggregateCall call) {
    return call.function().isCollection()
        ? new CollectionAggregator(storage, call)
        : new Accumulating(storage, call);
  }

  /**
   * Returns one result per group. Group {@code i} is the rows from int32 {@code starts[i]} to the
   * next start.
   */
  Vector aggregateGroups(Batch rows, long starts, int groupCount);

  void addToOpenGroup(Batch rows);

  /** Returns the open group's result in row 0, and makes that group empty. */
  Vector finishOpenGroup();

  /** Excludes the copies of arguments. */
  long getScratchBytesPerGroup();

  /** A call with an accumulator. */
  final class Accumulating implements GroupAggregator {
    private final Scratch scratch;
    private final AggregateInput input;
    private final Accumulator accumulator;
    private final FrameState openState;

    Accumulating(WindowStorage storage, AggregateCall call) {
      this.scratch = storage.getScratch();
      this.input = new AggregateInput(call, scratch);
      this.accumulator = Accumulators.create(call, StateHeap.NONE, scratch);
      this.openState = FrameState.create(storage, accumulator);
      long mark = scratch.mark();
      openState.clear();
      scratch.release(mark);
    }

    @Override
    public Vector aggregateGroups(Batch rows, long starts, int groupCount) {
      States groups = States.allocate(groupCount, accumulator.getStateBytes(), scratch);
      long statesByRow = LongArrays.allocate(rows.rowCount(), scratch);
      for (int group = 0; group < groupCount; group++) {
        for (int row = Selection.get(starts, group);
            row < Selection.get(starts, group + 1);
            row++) {
          LongArrays.set(statesByRow, row, groups.getAddress(group));
        }
      }
      int start = Selection.get(starts, 0);
      Batch arguments =
          input.applyFilter(
              input.project(rows.slice(start, Selection.get(starts, groupCount) - start)));
      if (arguments.rowCount() > 0) {
        accumulator.update(arguments, new States(statesByRow, 0));
      }
      return accumulator.emitResult(groups, groupCount);
    }

    @Override
    public void addToOpenGroup(Batch rows) {
      openState.add(input.applyFilter(input.project(rows)));
    }

    @Override
    public Vector finishOpenGroup() {
      long state = openState.loadCopy(scratch);
      openState.clear();
      return accumulator.emitResult(States.repeat(state, 1, scratch), 1);
    }

    @Override
    public long getScratchBytesPerGroup() {
      return accumulator.getStateBytes() + 4L * StringView.BYTES;
    }
  }
}
