package io.willow.exec.accumulator;

import io.willow.columnar.Batch;
import io.willow.columnar.ByteWriter;
import io.willow.columnar.DataType;
import io.willow.columnar.NestedEncoding;
import io.willow.columnar.StringView;
import io.willow.columnar.Validity;
import io.willow.columnar.Vector;
import io.willow.columnar.Vectors;
import io.willow.memory.Scratch;
import java.util.List;

/**
 * MIN_BY(value, key) or MAX_BY(value, key): the extremum of the order-preserving encoding of the
 * pair (key, value), so the value breaks ties. Rows with a NULL key are ignored.
 */
final class ExtremumByAccumulator implements Accumulator {
  private final DataType valueType;
  private final DataType keyType;
  private final Scratch scratch;
  private final Accumulator pairs;

  ExtremumByAccumulator(List<DataType> types, boolean isMax, StateHeap heap, Scratch scratch) {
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
    Batch batch = Vectors.selectNonNull(arguments.column(1), arguments, scratch);
    Vector encoded = Vector.allocate(DataType.BINARY, batch.rowLimit(), scratch);
    ByteWriter writer = new ByteWriter(scratch);
    for (int i = 0; i < batch.rowCount(); i++) {
      int row = batch.rowAt(i);
      NestedEncoding.writeElement(batch.column(1), row, writer);
      NestedEncoding.writeElement(batch.column(0), row, writer);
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
        NestedEncoding.readElement(NestedEncoding.skipElement(keyType, key), result, row, writer);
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
