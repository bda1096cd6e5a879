package io.willow.exec.aggregate;

import io.willow.columnar.Batch;
import io.willow.columnar.Vector;
import io.willow.columnar.row.RowLayout;
import io.willow.columnar.row.SpillableRowBuffer;
import io.willow.exec.BatchSink;
import io.willow.exec.OperatorContext;
import io.willow.exec.hash.HashMemory;
import io.willow.exec.hash.KeyHashes;
import io.willow.exec.hash.SpillPartitions;
import io.willow.memory.MinimumTooSmallException;
import io.willow.memory.Scratch;
import java.util.Arrays;

/**
 * Computes final results for any number of groups. What its {@link Combiner} cannot hold goes to
 * partitions, and each partition is then aggregated in the same way.
 */
final class SpillingAggregator implements Aggregator {
  static final long CACHED_TABLE_BYTES = 512 << 10;

  /** Standard pages for all partitions take at most 1/16 of a table of this size. */
  private static final long LARGE_TABLE_BYTES = 64 << 20;

  private final Aggregation aggregation;
  private final int level;
  private final HashMemory memory;
  private final BatchSink sink;
  private final SpillPartitions partitions;
  private final Combiner combiner;

  /** Creates an aggregator of rows that were partitioned {@code level} times. */
  SpillingAggregator(Aggregation aggregation, int level, HashMemory memory, BatchSink sink) {
    this.aggregation = aggregation;
    this.level = level;
    this.memory = memory;
    this.sink = sink;
    this.partitions =
        new SpillPartitions(new RowLayout(aggregation.getIntermediateTypes()), level, memory);
    this.combiner = new Combiner(aggregation, memory.table(), this::spill, memory.context());
    memory.table().setRevocable(combiner);
  }

  Combiner getCombiner() {
    return combiner;
  }

  @Override
  public void expectRows(long rowCount) {
    combiner.expectRows(rowCount);
  }

  @Override
  public void add(Batch batch) {
    combiner.add(batch);
    if (memory.table().pinnedBytes() >= LARGE_TABLE_BYTES) {
      partitions.expectLargeInput();
    }
  }

  @Override
  public boolean hasOutgrownCache() {
    return memory.table().pinnedBytes() > CACHED_TABLE_BYTES || partitions.getNonEmptyMask() != 0;
  }

  @Override
  public void emitResults() {
    combiner.emitResults(sink);
    partitions.finishInput();
    for (int index = 0; partitions.getNonEmptyMask() != 0; index++) {
      if (partitions.get(index).getRowCount() > 0) {
        try (SpillableRowBuffer partition = partitions.remove(index);
            SpillingAggregator next =
                new SpillingAggregator(aggregation.toFinalStep(), level + 1, memory, sink)) {
          next.expectRows(partition.getRowCount());
          memory.drain(partition).produce(next::add);
          next.emitResults();
        }
      }
    }
    memory.table().setRevocable(combiner);
  }

  private void spill(Batch intermediates) {
    OperatorContext context = memory.context();
    if (level == KeyHashes.LEVEL_COUNT) {
      // The groups have equal hashes, so they are few and wide.
      throw new MinimumTooSmallException(
          2 * Math.max(context.maxRowBytes(), context.getPageBytes()));
    }
    Scratch scratch = context.getScratch();
    long mark = scratch.mark();
    Vector[] keys = Arrays.copyOf(intermediates.columns(), aggregation.keyTypes().size());
    partitions.append(
        intermediates, KeyHashes.compute(intermediates.withColumns(keys), scratch).values());
    scratch.release(mark);
  }

  @Override
  public void close() {
    combiner.close();
    partitions.close();
  }
}
