package io.willow.exec.accumulator;

import static io.willow.memory.NativeMemory.getDouble;
import static io.willow.memory.NativeMemory.getLong;
import static io.willow.memory.NativeMemory.putDouble;

import io.willow.columnar.Batch;
import io.willow.columnar.DataType;
import io.willow.columnar.Selection;
import io.willow.columnar.StringView;
import io.willow.columnar.Validity;
import io.willow.columnar.Vector;
import io.willow.memory.Scratch;

/**
 * The sum of FLOAT or DOUBLE values, as a {@link BinnedSum} of two bins.
 *
 * <p>The intermediate column is BINARY: the state, the 8 bytes of a single double, or no bytes.
 */
final class FloatSumAccumulator implements SumAccumulator {
  private static final int BIN_COUNT = 2;
  private static final int STATE_BYTES = BIN_COUNT * BinnedSum.BIN_BYTES;

  private final Scratch scratch;

  FloatSumAccumulator(Scratch scratch) {
    this.scratch = scratch;
  }

  @Override
  public int getStateBytes() {
    return STATE_BYTES;
  }

  @Override
  public void update(Batch arguments, States states) {
    Batch batch = Arguments.selectNonNull(arguments, scratch);
    long values = Arguments.toDoubles(batch, 0, scratch);
    long rows = Selection.toArray(batch.selection());
    addValues(values, rows, batch.rowCount(), states.bases(), states.offset());
  }

  @Override
  public void updateOne(Batch arguments, long state, Scratch scratch) {
    Batch batch = Arguments.selectNonNull(arguments, scratch);
    BinnedSum.addAllToTwoBins(state, Arguments.toDoubles(batch, 0, scratch), batch.rowCount());
  }

  private static void addValues(long values, long rows, int count, long bases, int offset) {
    for (int i = 0; i < count; i++) {
      long state = getLong(bases + 8L * Selection.get(rows, i)) + offset;
      BinnedSum.add(state, BIN_COUNT, getDouble(values + 8L * i));
    }
  }

  @Override
  public void merge(Batch intermediates, States states) {
    long views = Arguments.toArray(intermediates, 0, scratch);
    long rows = Selection.toArray(intermediates.selection());
    int count = intermediates.rowCount();
    for (int i = 0; i < count; i++) {
      long state = states.getAddress(Selection.get(rows, i));
      long view = views + (long) StringView.BYTES * i;
      if (StringView.length(view) == Double.BYTES) {
        BinnedSum.add(state, BIN_COUNT, getDouble(StringView.dataAddress(view)));
      } else if (StringView.length(view) > 0) {
        BinnedSum.merge(state, BIN_COUNT, StringView.dataAddress(view));
      }
    }
  }

  @Override
  public Vector[] emitIntermediate(States states, int count) {
    return new Vector[] {states.toBinary(count, STATE_BYTES, BinnedSum::isEmpty, scratch)};
  }

  @Override
  public Vector emitResult(States states, int count) {
    Vector result = Vector.allocateNullable(DataType.DOUBLE, count, scratch);
    for (int row = 0; row < count; row++) {
      long state = states.getAddress(row);
      if (BinnedSum.isEmpty(state)) {
        Validity.setNull(result.validity(), row);
      } else {
        putDouble(result.valueAddress(row), BinnedSum.roundTwoBins(state));
      }
    }
    return result;
  }

  @Override
  public boolean tryWriteMean(long state, long count, long target) {
    putDouble(target, BinnedSum.roundTwoBins(state) / (double) count);
    return true;
  }

  @Override
  public Vector[] convertToIntermediate(Batch arguments) {
    return new Vector[] {Arguments.packDoubles(arguments, scratch)};
  }

  @Override
  public void combine(long target, long source) {
    BinnedSum.merge(target, BIN_COUNT, source);
  }
}
