package io.willow.exec.window;

import io.willow.columnar.Batch;
import io.willow.columnar.PhysicalType;
import io.willow.columnar.Vector;
import io.willow.columnar.row.LongArrays;
import io.willow.columnar.row.RowBufferReader;
import io.willow.columnar.row.SpillableRowBuffer;
import io.willow.columnar.sort.RowOrder;
import io.willow.columnar.sort.SortColumn;
import io.willow.memory.NativeMemory;
import java.util.List;

/**
 * Finds one bound of a RANGE frame with an offset, by scanning on from the previous row's bound.
 */
final class RangeBoundFinder {
  private final RowBufferReader keys;
  private final RowOrder order;
  private final int boundaryColumn;
  private final boolean isDescending;

  /** A key precedes the bound if the boundary value compares with it at least this high. */
  private final int minPrecedingComparison;

  private long position;

  /**
   * Creates a finder.
   *
   * @param keyBuffer the order key of each row
   * @param boundaryColumn holds each row's order key plus or minus the offset
   */
  RangeBoundFinder(
      WindowStorage storage,
      SpillableRowBuffer keyBuffer,
      SortColumn orderKey,
      int boundaryColumn,
      boolean isEnd) {
    this.keys = storage.openReader(keyBuffer);
    this.order = RowOrder.createKeyOrder(keyBuffer.getLayout(), List.of(orderKey.withColumn(0)));
    this.boundaryColumn = boundaryColumn;
    this.isDescending = orderKey.descending();
    this.minPrecedingComparison = isEnd ? 0 : 1;
  }

  /** Writes each row's bound to {@code bounds}. */
  void findBounds(WindowBatch batch, long bounds) {
    Batch boundaries = batch.rows().project(boundaryColumn);
    for (int row = 0; row < batch.getRowCount(); row++) {
      // Peers have equal boundary values.
      if (row > 0 && LongArrays.get(batch.peerStarts(), row) != batch.firstRowIndex() + row) {
        LongArrays.set(bounds, row, position);
        continue;
      }
      long partitionStart = LongArrays.get(batch.partitionStarts(), row);
      long partitionEnd = LongArrays.get(batch.partitionEnds(), row);
      if (batch.firstRowIndex() + row == partitionStart || position < partitionStart) {
        position = partitionStart;
      }
      // As in Spark, a bound never moves back, although adding months or days is not monotonic.

      while (position < partitionEnd && precedesBound(position, boundaries, row)) {
        position++;
      }

      LongArrays.set(bounds, row, position);
    }
  }

  private boolean precedesBound(long rowIndex, Batch boundaries, int row) {
    long key = keys.getRow(rowIndex);
    Vector boundary = boundaries.column(0);
    if (boundary.physicalType() == PhysicalType.INT64
        && !boundary.isNull(row)
        && !order.getLayout().isNull(key, 0)) {
      long keyValue = NativeMemory.getLong(key + order.getLayout().getValueOffset(0));
      long boundaryValue = boundary.getLong(row);
      return boundaryValue == keyValue
          ? minPrecedingComparison == 0
          : (boundaryValue > keyValue) != isDescending;
    }
    return order.compareKeys(boundaries, row, key, 0, 1) >= minPrecedingComparison;
  }
}
