package io.willow.exec.accumulator;

import io.willow.columnar.Batch;
import io.willow.columnar.StringView;
import io.willow.columnar.Vector;
import io.willow.memory.Scratch;

/**
 * Returns the bytes of a self-contained state as its result. See {@link AggregateCall.StateForm}.
 */
public record StateAccumulator(Accumulator inner, boolean readsStates, Scratch scratch)
    implements Accumulator {
  /** Adds the state in {@code row} of {@code states}, unless it is NULL, to {@code target}. */
  public static void addState(Accumulator accumulator, long target, Vector states, int row) {
    if (!states.isNull(row)) {
      accumulator.combine(target, StringView.dataAddress(states.valueAddress(row)));
    }
  }

  @Override
  public int getStateBytes() {
    return inner.getStateBytes();
  }

  @Override
  public void update(Batch arguments, States states) {
    if (readsStates) {
      merge(arguments, states);
    } else {
      inner.update(arguments, states);
    }
  }

  @Override
  public void merge(Batch intermediates, States states) {
    for (int i = 0; i < intermediates.rowCount(); i++) {
      int row = intermediates.rowAt(i);
      addState(inner, states.getAddress(row), intermediates.column(0), row);
    }
  }

  @Override
  public void combine(long target, long source) {
    inner.combine(target, source);
  }

  @Override
  public Vector[] emitIntermediate(States states, int count) {
    return new Vector[] {emitResult(states, count)};
  }

  @Override
  public Vector emitResult(States states, int count) {
    return states.toBinary(count, getStateBytes(), _ -> false, scratch);
  }
}
