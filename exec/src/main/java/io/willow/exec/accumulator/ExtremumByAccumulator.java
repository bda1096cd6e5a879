package io.willow.exec.accumulator;

import io.willow.columnar.Batch;
import io.willow.columnar.ByteWriter;
import io.willow.columnar.DataType;
import io.willow.columnar.NestedEncoding;
import io.willow.columnar.Selection;
import io.willow.columnar.StringView;
import io.willow.columnar.Validity;
import io.willow.columnar.Vector;
import io.willow.columnar.Vectors;
import io.willow.columnar.row.LongArrays;
import io.willow.memory.NativeMemory;
import io.willow.memory.Scratch;
import io.willow.plan.expression.AggregateCall;
import java.util.List;

/**
 * MIN_BY(value, key) or MAX_BY(value, key), which ignore rows with a NULL key, or FIRST or LAST
 * with ORDER BY keys. The state is the extremum of an order-preserving encoding of the keys and the
 * value, so the value breaks ties. With ORDER BY keys, the encoding ends with the offset of the
 * value.
 *
 * <p>Before it comes the best word-sized key that {@link #update} has seen, as an unsigned number
 * that is greater for better keys. Only rows with that key are encoded.
 */
final class ExtremumByAccumulator implements Accumulator {
  private final DataType valueType;
  private final DataType keyType;
  private final List<AggregateCall.Ordering> orderings;
  private final Scratch scratch;
  private final Accumulator pairs;
  private final boolean isMax;

  ExtremumByAccumulator(AggregateCall call, boolean isMax, StateHeap heap, Scratch scratch) {
    List<DataType> types = call.getArgumentTypes();
    this.orderings = call.orderings();
    this.valueType = types.get(0);
    this.keyType = types.get(1);
    this.scratch = scratch;
    this.isMax = isMax;
    this.pairs = new ViewExtremumAccumulator(DataType.BINARY, isMax, heap, scratch);
  }

  @Override
  public int getStateBytes() {
    return Long.BYTES + pairs.getStateBytes();
  }

  @Override
  public void update(Batch arguments, States states) {
    Batch batch =
        orderings.isEmpty()
            ? selectBestRows(Vectors.selectNonNull(arguments.column(1), arguments, scratch), states)
            : arguments;
    Vector encoded = Vector.allocate(DataType.BINARY, batch.rowLimit(), scratch);
    ByteWriter writer = new ByteWriter(scratch);
    for (int i = 0; i < batch.rowCount(); i++) {
      int row = batch.rowAt(i);
      if (orderings.isEmpty()) {
        NestedEncoding.writeElement(batch.column(1), row, writer);
      }
      for (int key = 0; key < orderings.size(); key++) {
        CollectingAccumulator.writeKey(batch.column(1 + key), row, orderings.get(key), writer);
      }
      int valueOffset = writer.length();
      NestedEncoding.writeElement(batch.column(0), row, writer);
      if (!orderings.isEmpty()) {
        NativeMemory.putInt(writer.reserve(Integer.BYTES), valueOffset);
      }
      writer.finish(encoded.valueAddress(row));
    }
    pairs.update(batch.withColumns(encoded), states.skip(Long.BYTES));
  }

  private Batch selectBestRows(Batch batch, States states) {
    if (keyType.physicalType().byteWidth() > Long.BYTES) {
      return batch;
    }
    long keys = Arguments.toOrderedLongs(batch, 1, /* mergesZeros= */ true, scratch);
    long rows = Selection.toArray(batch.selection());
    int count = batch.rowCount();
    long complement = isMax ? 0 : -1;
    raiseBestKeys(keys, complement, rows, count, states);
    long selection = scratch.allocate(4L * count);
    int selectedCount = 0;
    for (int i = 0; i < count; i++) {
      int row = Selection.get(rows, i);
      long best = NativeMemory.getLong(states.getAddress(row)) ^ Long.MIN_VALUE;
      Selection.set(selection, selectedCount, row);
      selectedCount += (LongArrays.get(keys, i) ^ complement) == best ? 1 : 0;
    }
    return batch.withSelection(selection, selectedCount);
  }

  private static void raiseBestKeys(
      long keys, long complement, long rows, int count, States states) {
    for (int i = 0; i < count; i++) {
      long state = states.getAddress(Selection.get(rows, i));
      long best =
          Math.max(
              NativeMemory.getLong(state) ^ Long.MIN_VALUE, LongArrays.get(keys, i) ^ complement);
      NativeMemory.putLong(state, best ^ Long.MIN_VALUE);
    }
  }

  @Override
  public void merge(Batch intermediates, States states) {
    pairs.merge(intermediates, states.skip(Long.BYTES));
  }

  @Override
  public Vector[] emitIntermediate(States states, int count) {
    return pairs.emitIntermediate(states.skip(Long.BYTES), count);
  }

  @Override
  public Vector emitResult(States states, int count) {
    Vector encoded = pairs.emitResult(states.skip(Long.BYTES), count);
    Vector result = Vector.allocateNullable(valueType, count, scratch);
    ByteWriter writer = new ByteWriter(scratch);
    for (int row = 0; row < count; row++) {
      if (encoded.isNull(row)) {
        Validity.setNull(result.validity(), row);
      } else {
        long key = StringView.dataAddress(encoded.valueAddress(row));
        long value =
            orderings.isEmpty()
                ? NestedEncoding.skipElement(keyType, key)
                : key
                    + NativeMemory.getInt(
                        key + StringView.length(encoded.valueAddress(row)) - Integer.BYTES);
        NestedEncoding.readElement(value, result, row, writer);
      }
    }
    return result;
  }

  @Override
  public boolean isSelfContained() {
    return false;
  }

  @Override
  public void combine(long target, long source) {
    pairs.combine(target + Long.BYTES, source + Long.BYTES);
  }

  @Override
  public void attachBuffer(long state, long buffer, int bufferBytes) {
    pairs.attachBuffer(state + Long.BYTES, buffer, bufferBytes);
  }

  /** Encoding at most doubles a row. */
  @Override
  public int getBufferBytes(int rowBytes) {
    return 2 * rowBytes;
  }
}
