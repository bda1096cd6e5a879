package io.willow.exec.accumulator;

import io.willow.columnar.Batch;
import io.willow.columnar.ByteWriter;
import io.willow.columnar.DataType;
import io.willow.columnar.NestedEncoding;
import io.willow.columnar.StringView;
import io.willow.columnar.Validity;
import io.willow.columnar.Vector;
import io.willow.columnar.Vectors;
import io.willow.memory.NativeMemory;
import io.willow.memory.Scratch;
import io.willow.plan.AggregateCall;
import java.util.List;

/**
 * MIN_BY(value, key) or MAX_BY(value, key), which ignore rows with a NULL key, or FIRST or LAST
 * with ORDER BY keys. The state is the extremum of an order-preserving encoding of the keys and the
 * value, so the value breaks ties. With ORDER BY keys, the encoding ends with the offset of the
 * value.
 */
final class ExtremumByAccumulator implements Accumulator {
  private final DataType valueType;
  private final DataType keyType;
  private final List<AggregateCall.Ordering> orderings;
  private final Scratch scratch;
  private final Accumulator pairs;

  ExtremumByAccumulator(AggregateCall call, boolean isMax, StateHeap heap, Scratch scratch) {
    List<DataType> types = call.getArgumentTypes();
    this.orderings = call.orderings();
    this.valueType = types.get(0);
    this.keyType = types.get(1);
    this.scratch = scratch;
    this.pairs = new ViewExtremumAccumulator(DataType.BINARY, isMax, heap, scratch);
  }

  @Override
  public int getStateBytes() {
    return pairs.getStateBytes();
  }

  @Override
  public void update(Batch arguments, States states) {
    Batch batch =
        orderings.isEmpty()
            ? Vectors.selectNonNull(arguments.column(1), arguments, scratch)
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
    pairs.update(batch.withColumns(encoded), states);
  }

  @Override
  public void merge(Batch intermediates, States states) {
    pairs.merge(intermediates, states);
  }

  @Override
  public Vector[] emitIntermediate(States states, int count) {
    return pairs.emitIntermediate(states, count);
  }

  @Override
  public Vector emitResult(States states, int count) {
    Vector encoded = pairs.emitResult(states, count);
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
    pairs.combine(target, source);
  }

  @Override
  public void attachBuffer(long state, long buffer, int bufferBytes) {
    pairs.attachBuffer(state, buffer, bufferBytes);
  }

  /** Encoding at most doubles a row. */
  @Override
  public int getBufferBytes(int rowBytes) {
    return 2 * rowBytes;
  }
}
