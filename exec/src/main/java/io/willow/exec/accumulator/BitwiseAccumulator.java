package io.willow.exec.accumulator;

import static io.willow.memory.NativeMemory.getLong;
import static io.willow.memory.NativeMemory.putByte;
import static io.willow.memory.NativeMemory.putLong;

import io.willow.columnar.Batch;
import io.willow.columnar.DataType;
import io.willow.columnar.Vector;
import io.willow.memory.Scratch;
import io.willow.plan.function.AggregateFunction;

/** BIT_AND, BIT_OR or BIT_XOR. AND is computed on complements, so that zero is its identity. */
final class BitwiseAccumulator extends SelfMergingAccumulator {
  private final long complementMask;
  private final boolean isXor;

  BitwiseAccumulator(AggregateFunction function, DataType type, Scratch scratch) {
    super(type, Long.BYTES, scratch);
    this.complementMask = function == AggregateFunction.BIT_AND ? -1 : 0;
    this.isXor = function == AggregateFunction.BIT_XOR;
  }

  @Override
  void addValues(Batch values, States states) {
    long words = Arguments.toLongs(values, 0, scratch);
    for (int i = 0; i < values.rowCount(); i++) {
      long state = states.getAddress(values.rowAt(i));
      long word = getLong(words + 8L * i) ^ complementMask;
      putLong(state, isXor ? getLong(state) ^ word : getLong(state) | word);
      putByte(state + flagOffset, (byte) 1);
    }
  }

  @Override
  void writeValue(long state, Vector result, int row) {
    Arguments.storeLong(result, row, getLong(state) ^ complementMask);
  }

  @Override
  void combineValues(long target, long source) {
    putLong(target, isXor ? getLong(target) ^ getLong(source) : getLong(target) | getLong(source));
  }
}
