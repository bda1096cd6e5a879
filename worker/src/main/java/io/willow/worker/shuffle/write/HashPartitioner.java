package io.willow.worker.shuffle.write;

import io.willow.columnar.Batch;
import io.willow.columnar.Hashing;
import io.willow.columnar.Selection;
import io.willow.memory.NativeMemory;
import io.willow.memory.Scratch;

/**
 * Routes rows by the hash of key columns. The hash is mixed again, so the rows of one partition
 * still differ in all bits of the hash that the consumer's tables use.
 */
public record HashPartitioner(int[] keyColumns, int partitionCount, Scratch scratch)
    implements Partitioner {
  @Override
  public void assignPartitions(Batch batch, long partitions) {
    long mark = scratch.mark();
    long hashes = scratch.allocate(8L * batch.rowCount());
    Hashing.hashColumns(batch, keyColumns, hashes, scratch);
    Hashing.hashLongs(hashes, batch.rowCount());
    reduceHashes(hashes, batch.rowCount(), partitions);
    scratch.release(mark);
  }

  private void reduceHashes(long hashes, int count, long partitions) {
    for (int i = 0; i < count; i++) {
      long fraction = NativeMemory.getLong(hashes + 8L * i) >>> 32;
      Selection.set(partitions, i, (int) ((fraction * partitionCount) >>> 32));
    }
  }
}
