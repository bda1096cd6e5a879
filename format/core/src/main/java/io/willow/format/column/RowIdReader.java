package io.willow.format.column;

import io.willow.columnar.Vector;
import io.willow.columnar.row.LongArrays;
import io.willow.memory.Scratch;
import io.willow.plan.file.MetadataColumns;

/**
 * Produces {@link MetadataColumns#ROW_ID} by counting from a multiple of the row group's offset.
 */
public final class RowIdReader implements ColumnReader {
  private long nextId;

  public RowIdReader(long rowGroupOffset) {
    // A row group has more than 16 bytes, and far fewer than 2^28 rows per 16 bytes.
    nextId = rowGroupOffset << 24;
  }

  @Override
  public int prepare(int maxRows, Scratch scratch) {
    return maxRows;
  }

  @Override
  public Vector read(int rowCount, Scratch scratch) {
    Vector ids = Vector.allocate(MetadataColumns.ROW_ID.type(), rowCount, scratch);
    for (int row = 0; row < rowCount; row++) {
      LongArrays.set(ids.values(), row, nextId++);
    }
    return ids;
  }

  @Override
  public void skip(long rowCount) {
    nextId += rowCount;
  }
}
