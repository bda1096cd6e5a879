package io.willow.exec.expression;

import io.willow.columnar.Batch;
import io.willow.columnar.ByteWriter;
import io.willow.columnar.DataType;
import io.willow.columnar.NestedEncoding;
import io.willow.columnar.Selection;
import io.willow.columnar.StringView;
import io.willow.columnar.Vector;
import io.willow.memory.NativeMemory;
import io.willow.memory.Scratch;
import java.util.Arrays;

/** Explodes collections, evaluates a lambda for whole batches of elements, and collects arrays. */
record TransformNode(Node collection, Lambda lambda, DataType type) implements Node {
  private static final Vector ROW_NUMBERS = Vector.flat(DataType.INTEGER, Selection.IDENTITY, 0);

  @Override
  public Vector evaluate(Batch batch, Scratch scratch) {
    Vector collections = collection.evaluate(batch, scratch);
    Vector result = Vector.allocateNullable(type, batch.rowLimit(), scratch);
    // A view of zeros is an empty array.
    NativeMemory.fill(result.values(), (long) StringView.BYTES * batch.rowLimit(), (byte) 0);
    RowSets.copyNulls(collections, batch, result.validity());
    Vector[] captured = lambda.capture(batch);
    Vector[] repeated = Arrays.copyOf(captured, captured.length + 1);
    repeated[captured.length] = ROW_NUMBERS;
    Exploder exploder = new Exploder(batch.withColumns(repeated), collections, false);
    ByteWriter writer = new ByteWriter(scratch);
    int currentRow = batch.rowAt(0);
    while (exploder.hasRemaining()) {
      Batch elements = exploder.readBatch(scratch);
      if (elements.rowCount() == 0) {
        break;
      }
      Vector values =
          lambda.apply(
              elements,
              Arrays.copyOfRange(elements.columns(), repeated.length, elements.columnCount()));
      for (int index = 0; index < elements.rowCount(); index++) {
        int row = elements.column(captured.length).getInt(index);
        if (row != currentRow) {
          writer.finish(result.valueAddress(currentRow));
          currentRow = row;
        }
        NestedEncoding.writeElement(values, index, writer);
      }
    }
    writer.finish(result.valueAddress(currentRow));
    return result;
  }
}
