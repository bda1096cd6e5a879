package io.willow.exec.stream;

import io.willow.columnar.Batch;
import io.willow.columnar.ByteWriter;
import io.willow.columnar.DataType;
import io.willow.columnar.NestedEncoding;
import io.willow.columnar.Selection;
import io.willow.columnar.StringView;
import io.willow.columnar.Validity;
import io.willow.columnar.Vector;
import io.willow.columnar.Vectors;
import io.willow.exec.BatchSink;
import io.willow.exec.Operator;
import io.willow.exec.OperatorContext;
import io.willow.memory.NativeMemory;
import io.willow.memory.Scratch;
import java.util.ArrayList;
import java.util.List;

/**
 * Repeats each input row once per element of an array or entry of a map. The output has the input's
 * columns, the zero-based INTEGER position, and then the element or the key and the value.
 */
public final class ExplodeOperator implements Operator {
  private static final int SCRATCH_SHARE_DIVISOR = 8;

  private final OperatorContext context;
  private final Operator input;
  private final int column;
  private final boolean outer;

  // The cursor within the current input batch.
  private int inputIndex;
  private int byteOffset;
  private int position;

  /** If {@code outer}, an empty or NULL collection yields one row with NULLs instead of none. */
  public ExplodeOperator(OperatorContext context, Operator input, int column, boolean outer) {
    this.context = context;
    this.input = input;
    this.column = column;
    this.outer = outer;
  }

  @Override
  public void produce(BatchSink sink) {
    Scratch scratch = context.scratch();
    input.produce(
        batch -> {
          inputIndex = 0;
          while (inputIndex < batch.rowCount()) {
            long mark = scratch.mark();
            Batch output = explodeNextRows(batch, scratch);
            if (output.rowCount() > 0) {
              sink.push(output);
            }
            scratch.release(mark);
            context.task().safePoint();
          }
        });
  }

  private Batch explodeNextRows(Batch batch, Scratch scratch) {
    long rowBytes = (batch.columnCount() + 3L) * StringView.BYTES;
    int maxRows =
        Math.clamp(scratch.availableBytes() / SCRATCH_SHARE_DIVISOR / rowBytes, 1, Batch.MAX_ROWS);
    Vector collections = batch.column(column);
    List<Vector> generated =
        new ArrayList<>(List.of(Vector.allocateNullable(DataType.INTEGER, maxRows, scratch)));
    collections
        .type()
        .children()
        .forEach(child -> generated.add(Vector.allocateNullable(child.type(), maxRows, scratch)));
    long sourceRows = scratch.allocate(4L * maxRows);
    ByteWriter writer = new ByteWriter(scratch);
    int rowCount = 0;
    while (rowCount < maxRows && inputIndex < batch.rowCount()) {
      int row = batch.rowAt(inputIndex);
      if (generateRow(collections, row, generated, rowCount, writer)) {
        Selection.set(sourceRows, rowCount++, row);
      }
    }
    List<Vector> columns = new ArrayList<>();
    for (Vector vector : batch.columns()) {
      columns.add(Vectors.take(vector, sourceRows, rowCount, scratch));
    }
    columns.addAll(generated);
    return new Batch(columns.toArray(Vector[]::new), rowCount);
  }

  /** Advances the cursor by one element; returns whether {@code outputRow} was written. */
  private boolean generateRow(
      Vector collections, int row, List<Vector> generated, int outputRow, ByteWriter writer) {
    int length = collections.isNull(row) ? 0 : StringView.length(collections.valueAddress(row));
    if (length == 0) {
      if (outer) {
        generated.forEach(vector -> Validity.setNull(vector.validity(), outputRow));
      }
      inputIndex++;
      return outer;
    }
    long data = StringView.dataAddress(collections.valueAddress(row));
    NativeMemory.putInt(generated.getFirst().valueAddress(outputRow), position++);
    for (int index = 1; index < generated.size(); index++) {
      byteOffset =
          (int)
              (NestedEncoding.readElement(
                      data + byteOffset, generated.get(index), outputRow, writer)
                  - data);
    }
    if (byteOffset == length) {
      inputIndex++;
      byteOffset = 0;
      position = 0;
    }
    return true;
  }
}
