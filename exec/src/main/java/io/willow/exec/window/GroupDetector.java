package io.willow.exec.window;

import io.willow.columnar.Batch;
import io.willow.columnar.DataType;
import io.willow.columnar.PhysicalType;
import io.willow.columnar.Selection;
import io.willow.columnar.Vector;
import io.willow.columnar.Vectors;
import io.willow.columnar.row.LongArrays;
import io.willow.columnar.row.RowBuffer;
import io.willow.columnar.row.RowLayout;
import io.willow.columnar.sort.RowOrder;
import io.willow.columnar.sort.SortColumn;
import io.willow.columnar.sort.ValueOrder;
import io.willow.memory.NativeMemory;
import io.willow.memory.Scratch;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Finds the rows of a stream whose key columns differ from those of the previous row. */
final class GroupDetector {
  private final int[] columns;
  private final RowLayout layout;
  private final RowOrder order;
  private final RowBuffer previousKeyBuffer;
  private final Scratch scratch;
  private long previousKey;

  GroupDetector(WindowStorage storage, List<DataType> inputTypes, int[] columns) {
    this.columns = columns;
    this.layout = new RowLayout(Arrays.stream(columns).mapToObj(inputTypes::get).toList());
    this.order =
        RowOrder.createKeyOrder(
            layout, IntStream.range(0, columns.length).mapToObj(SortColumn::ascending).toList());
    this.previousKeyBuffer = storage.createBuffer();
    this.scratch = storage.getScratch();
  }

  /** Sets byte {@code i} of {@code flags} to 1 if row {@code i} starts a group; clears none. */
  void markStarts(Batch batch, long flags) {
    long mark = scratch.mark();
    Batch keys = Vectors.flatten(batch.project(columns), scratch);
    int count = keys.rowCount();
    if (previousKey == 0 || order.compareKeys(keys, 0, previousKey, 0, columns.length) != 0) {
      NativeMemory.putByte(flags, (byte) 1);
    }
    for (Vector vector : keys.columns()) {
      if (vector.physicalType() == PhysicalType.INT64 && !vector.mayHaveNulls()) {
        markLongChanges(vector.values(), count, flags);
      } else if (vector.physicalType() == PhysicalType.INT32 && !vector.mayHaveNulls()) {
        markIntChanges(vector.values(), count, flags);
      } else {
        markChanges(vector, count, flags);
      }
    }
    previousKey = previousKeyBuffer.storeFirstRow(layout, keys.slice(count - 1, 1), scratch);
    scratch.release(mark);
  }

  private static void markLongChanges(long values, int count, long flags) {
    for (int row = 1; row < count; row++) {
      markIfNonzero(flags + row, LongArrays.get(values, row) ^ LongArrays.get(values, row - 1));
    }
  }

  private static void markIntChanges(long values, int count, long flags) {
    for (int row = 1; row < count; row++) {
      markIfNonzero(flags + row, Selection.get(values, row) ^ Selection.get(values, row - 1));
    }
  }

  private static void markIfNonzero(long flag, long difference) {
    NativeMemory.putByte(
        flag, (byte) (NativeMemory.getByte(flag) | ((difference | -difference) >>> 63)));
  }

  private static void markChanges(Vector vector, int count, long flags) {
    for (int row = 1; row < count; row++) {
      boolean isNull = vector.isNull(row);
      if (isNull != vector.isNull(row - 1)) {
        NativeMemory.putByte(flags + row, (byte) 1);
      } else if (!isNull) {
        markIfNonzero(
            flags + row,
            ValueOrder.compare(
                vector.physicalType(), vector.valueAddress(row), vector.valueAddress(row - 1)));
      }
    }
  }
}
