package io.willow.exec.accumulator;

import io.willow.columnar.Batch;
import io.willow.columnar.Vector;

/** Takes the intermediate columns of {@code inner} as its arguments. */
record IntermediateAccumulator(Accumulator inner) implements Accumulator {
  @Override
  public int getStateBytes() {
    return inner.getStateBytes();
  }

  @Override
  public void update(Batch arguments, States states) {
    inner.merge(arguments, states);
  }

  @Override
  public void merge(Batch intermediates, States states) {
    inner.merge(intermediates, states);
  }

  @Override
  public void combine(long target, long source) {
    inner.combine(target, source);
  }

  @Override
  public Vector[] emitIntermediate(States states, int count) {
    return inner.emitIntermediate(states, count);
  }

  @Override
  public Vector emitResult(States states, int count) {
    return inner.emitResult(states, count);
  }

  @Override
  public Vector[] convertToIntermediate(Batch arguments) {
    return arguments.columns();
  }

  @Override
  public boolean isSelfContained() {
    return inner.isSelfContained();
  }
}
