package io.willow.exec.accumulator;

import static io.willow.memory.NativeMemory.getByte;
import static io.willow.memory.NativeMemory.putByte;

import io.willow.columnar.Batch;
import io.willow.columnar.DataType;
import io.willow.columnar.Int128;
import io.willow.columnar.Vector;
import io.willow.memory.NativeMemory;
import io.willow.memory.Scratch;

/** MIN or MAX of 128-bit decimals. */
final class DecimalExtremumAccumulator extends SelfMergingAccumulator {
  private static final int VALUE_BYTES = 16;

  private final int sign;

  DecimalExtremumAccumulator(DataType type, boolean isMax, Scratch scratch) {
    super(type, VALUE_BYTES, scratch);
    this.sign = isMax ? 1 : -1;
  }

  @Override
  void addValues(Batch values, States states) {
    for (int i = 0; i < values.rowCount(); i++) {
      int row = values.rowAt(i);
      long state = states.getAddress(row);
      long value = values.column(0).valueAddress(row);
      combineValues(state, value);
      putByte(state + flagOffset, (byte) 1);
    }
  }

  @Override
  void writeValue(long state, Vector result, int row) {
    NativeMemory.copy(state, result.valueAddress(row), VALUE_BYTES);
  }

  @Override
  void combineValues(long target, long source) {
    if (getByte(target + flagOffset) == 0 || sign * Int128.compare(source, target) > 0) {
      NativeMemory.copy(source, target, VALUE_BYTES);
    }
  }
}
