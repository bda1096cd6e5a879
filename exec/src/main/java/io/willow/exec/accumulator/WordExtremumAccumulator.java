package io.willow.exec.accumulator;

import static io.willow.memory.NativeMemory.getLong;
import static io.willow.memory.NativeMemory.putByte;
import static io.willow.memory.NativeMemory.putLong;

import io.willow.columnar.Batch;
import io.willow.columnar.DataType;
import io.willow.columnar.Selection;
import io.willow.columnar.Vector;
import io.willow.memory.Loops;
import io.willow.memory.Scratch;

/**
 * MIN or MAX of values of at most 64 bits.
 *
 * <p>Values are mapped to signed integers of the same order, complemented for MIN. The state is the
 * greatest of those with its sign bit inverted, which makes zero the identity and the kernel free
 * of branches. NaN is above infinity, and -0.0 is below 0.0 so that arrival order cannot matter.
 */
final class WordExtremumAccumulator extends SelfMergingAccumulator {
  private final long complementMask;

  WordExtremumAccumulator(DataType type, boolean isMax, Scratch scratch) {
    super(type, Long.BYTES, scratch);
    this.complementMask = isMax ? 0 : -1;
  }

  @Override
  void addValues(Batch values, States states) {
    long keys = Arguments.toOrderedLongs(values, 0, false, scratch);
    long rows = Selection.toArray(values.selection());
    addKeys(keys, complementMask, rows, values.rowCount(), states.bases(), states.offset());
  }

  @Override
  public void updateOne(Batch arguments, long state, Scratch scratch) {
    Batch batch = Arguments.selectNonNull(arguments, scratch);
    if (batch.rowCount() > 0) {
      long keys = Arguments.toOrderedLongs(batch, 0, false, scratch);
      putLong(
          state,
          findGreatest(keys, complementMask, batch.rowCount(), getLong(state) ^ Long.MIN_VALUE)
              ^ Long.MIN_VALUE);
      putByte(state + flagOffset, (byte) 1);
    }
  }

  private static long findGreatest(long keys, long mask, int count, long initial) {
    long greatest = initial;
    for (int i = 0, end = Loops.boundCount(count); i < end; i++) {
      greatest = Math.max(greatest, getLong(keys + 8L * i) ^ mask);
    }
    return greatest;
  }

  private static void addKeys(long keys, long mask, long rows, int count, long bases, int offset) {
    for (int i = 0; i < count; i++) {
      long state = getLong(bases + 8L * Selection.get(rows, i)) + offset;
      long greatest = Math.max(getLong(state) ^ Long.MIN_VALUE, getLong(keys + 8L * i) ^ mask);
      putLong(state, greatest ^ Long.MIN_VALUE);
      putByte(state + Long.BYTES, (byte) 1);
    }
  }

  @Override
  void writeValue(long state, Vector result, int row) {
    Arguments.storeOrderedLong(result, row, getLong(state) ^ Long.MIN_VALUE ^ complementMask);
  }

  @Override
  void combineValues(long target, long source) {
    putLong(
        target,
        Math.max(getLong(target) ^ Long.MIN_VALUE, getLong(source) ^ Long.MIN_VALUE)
            ^ Long.MIN_VALUE);
  }
}
