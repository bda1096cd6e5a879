package io.willow.worker.shuffle.write;

import io.willow.columnar.Batch;
import io.willow.columnar.Selection;
import io.willow.memory.NativeMemory;

/** Routes rows to partitions by their content. */
@FunctionalInterface
public interface Partitioner {
  /** Routes every row to partition 0. */
  Partitioner SINGLE =
      (batch, partitions) -> NativeMemory.copy(Selection.ZEROS, partitions, 4L * batch.rowCount());

  /** Writes the 32-bit partition of each selected row of {@code batch} to {@code partitions}. */
  void assignPartitions(Batch batch, long partitions);
}
