package io.willow.format.parquet.write;

import io.willow.columnar.Batch;
import io.willow.columnar.Vector;
import io.willow.memory.Scratch;

/** Turns a column's vectors into the entries of its leaves. */
interface ColumnWriter {
  /** Writes the rows of {@code vector} that {@code batch} selects. The caller releases scratch. */
  void writeRows(Vector vector, Batch batch, Scratch scratch);
}
