package io.willow.format.parquet.write;

import io.willow.columnar.Batch;
import io.willow.columnar.Selection;
import io.willow.columnar.Validity;
import io.willow.columnar.Vector;
import io.willow.columnar.Vectors;
import io.willow.memory.NativeMemory;
import io.willow.memory.Scratch;

/** Writes a top-level primitive column, whose definition levels are its validity bits. */
record FlatColumnWriter(LeafWriter leaf) implements ColumnWriter {
  @Override
  public void writeRows(Vector vector, Batch batch, Scratch scratch) {
    int rowCount = batch.rowCount();
    long indexes = Selection.toArray(Vectors.valueIndexes(vector, batch, scratch));
    long levels = scratch.allocate(rowCount);
    if (!vector.mayHaveNulls()) {
      NativeMemory.fill(levels, rowCount, (byte) 1);
      leaf.writeEntries(vector, indexes, rowCount, levels, 0, rowCount);
      return;
    }
    long validIndexes = scratch.allocate(4L * rowCount);
    int valueCount = removeNulls(vector.validity(), indexes, rowCount, levels, validIndexes);
    leaf.writeEntries(vector, validIndexes, valueCount, levels, 0, rowCount);
  }

  private static int removeNulls(long validity, long indexes, int count, long levels, long target) {
    int valueCount = 0;
    for (int row = 0; row < count; row++) {
      int index = Selection.get(indexes, row);
      int level = Validity.getBit(validity, index);
      NativeMemory.putByte(levels + row, (byte) level);
      Selection.set(target, valueCount, index);
      valueCount += level;
    }
    return valueCount;
  }
}
