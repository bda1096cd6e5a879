package io.willow.exec.expression;

import io.willow.columnar.Batch;
import io.willow.columnar.ByteWriter;
import io.willow.columnar.NestedEncoding;
import io.willow.columnar.PhysicalType;
import io.willow.columnar.Selection;
import io.willow.columnar.StringView;
import io.willow.columnar.Validity;
import io.willow.columnar.Vector;
import io.willow.memory.Scratch;
import java.util.LinkedHashMap;
import java.util.Map;

/** Folds arrays. Step {@code i} merges element {@code i} of all rows that have one. */
record ReduceNode(Node array, Node initialState, Lambda merge) implements Node {
  @Override
  public Vector evaluate(Batch batch, Scratch scratch) {
    Vector arrays = array.evaluate(batch, scratch);
    Vector initial = initialState.evaluate(batch, scratch);
    Vector states = Vector.allocateNullable(initial.type(), batch.rowLimit(), scratch);
    RowSets.copyRows(initial, batch, states, scratch);
    RowSets.copyNulls(arrays, batch, states.validity());
    long byteOffsets = scratch.allocateZeroed(4L * batch.rowLimit());
    long selection = scratch.allocate(4L * batch.rowCount());
    Batch rows = batch.withColumns(merge.capture(batch));
    long firstMark = scratch.mark();
    long compactionBytes = scratch.availableBytes() / 2;
    while (true) {
      long mark = scratch.mark();
      Vector elements =
          Vector.allocateNullable(arrays.type().elementType(), rows.rowLimit(), scratch);
      rows =
          rows.withSelection(
              selection, readNextElements(arrays, byteOffsets, rows, elements, selection, scratch));
      if (rows.rowCount() == 0) {
        return states;
      }
      replaceRows(merge.apply(rows, states, elements), rows, states, scratch);
      // A view may refer to bytes that this step allocated.
      if (states.physicalType() != PhysicalType.VIEW) {
        scratch.release(mark);
      } else if (scratch.availableBytes() < compactionBytes) {
        compactStates(states, batch, firstMark, scratch);
        compactionBytes = scratch.availableBytes() / 2;
      }
    }
  }

  /** Releases everything above {@code mark} but the bytes of the current states. */
  private static void compactStates(Vector states, Batch batch, long mark, Scratch scratch) {
    Map<Long, byte[]> bytesByView = new LinkedHashMap<>();
    for (int index = 0; index < batch.rowCount(); index++) {
      long view = states.valueAddress(batch.rowAt(index));
      if (!states.isNull(batch.rowAt(index)) && !StringView.isInline(view)) {
        bytesByView.put(view, StringView.toBytes(view));
      }
    }
    scratch.release(mark);
    bytesByView.forEach((view, bytes) -> StringView.set(view, bytes, scratch));
  }

  /** Lists in {@code selection} the rows that have another element, and returns their count. */
  private static int readNextElements(
      Vector arrays,
      long byteOffsets,
      Batch rows,
      Vector elements,
      long selection,
      Scratch scratch) {
    ByteWriter writer = new ByteWriter(scratch);
    int count = 0;
    for (int index = 0; index < rows.rowCount(); index++) {
      int row = rows.rowAt(index);
      int offset = Selection.get(byteOffsets, row);
      if (!arrays.isNull(row) && offset < StringView.length(arrays.valueAddress(row))) {
        long data = StringView.dataAddress(arrays.valueAddress(row));
        Selection.set(
            byteOffsets,
            row,
            (int) (NestedEncoding.readElement(data + offset, elements, row, writer) - data));
        Selection.set(selection, count++, row);
      }
    }
    return count;
  }

  private static void replaceRows(Vector merged, Batch rows, Vector states, Scratch scratch) {
    for (int index = 0; index < rows.rowCount(); index++) {
      if (!merged.isNull(rows.rowAt(index))) {
        Validity.setValid(states.validity(), rows.rowAt(index));
      }
    }
    RowSets.copyRows(merged, rows, states, scratch);
  }
}
