package io.willow.exec.accumulator;

import static io.willow.memory.NativeMemory.getByte;
import static io.willow.memory.NativeMemory.putByte;

import io.willow.columnar.Batch;
import io.willow.columnar.DataType;
import io.willow.columnar.Validity;
import io.willow.columnar.Vector;
import io.willow.memory.Scratch;

/** An accumulator whose argument, intermediate and result have one type and meaning, like MAX. */
abstract class SelfMergingAccumulator implements Accumulator {
  final DataType type;
  final Scratch scratch;

  /** The offset of the state's last byte, which is 1 unless the state is empty. */
  final int flagOffset;

  SelfMergingAccumulator(DataType type, int valueBytes, Scratch scratch) {
    this.type = type;
    this.flagOffset = valueBytes;
    this.scratch = scratch;
  }

  /** Adds rows that are not NULL, and sets the flag of their states. */
  abstract void addValues(Batch values, States states);

  /** Stores the value of the non-empty {@code state} in {@code row} of {@code result}. */
  abstract void writeValue(long state, Vector result, int row);

  @Override
  public final int getStateBytes() {
    return flagOffset + 1;
  }

  @Override
  public final void update(Batch arguments, States states) {
    addValues(Arguments.selectNonNull(arguments, scratch), states);
  }

  @Override
  public final void merge(Batch intermediates, States states) {
    update(intermediates, states);
  }

  @Override
  public final Vector[] emitIntermediate(States states, int count) {
    return new Vector[] {emitResult(states, count)};
  }

  @Override
  public final Vector emitResult(States states, int count) {
    Vector result = Vector.allocateNullable(type, count, scratch);
    boolean hasNulls = false;
    for (int row = 0; row < count; row++) {
      long state = states.getAddress(row);
      if (getByte(state + flagOffset) == 0) {
        Validity.setNull(result.validity(), row);
        hasNulls = true;
      } else {
        writeValue(state, result, row);
      }
    }
    return hasNulls ? result : result.withoutNulls();
  }

  @Override
  public final Vector[] convertToIntermediate(Batch arguments) {
    return arguments.columns();
  }

  /** Adds the value of a non-empty {@code source}, before the flag of {@code target} is set. */
  abstract void combineValues(long target, long source);

  @Override
  public final void combine(long target, long source) {
    if (getByte(source + flagOffset) != 0) {
      combineValues(target, source);
      putByte(target + flagOffset, (byte) 1);
    }
  }
}
