package io.willow.exec.aggregate;

import io.willow.columnar.Batch;
import io.willow.columnar.Vector;
import io.willow.columnar.row.RowLayout;
import io.willow.columnar.row.RowSpool;
import io.willow.exec.BatchSink;
import io.willow.exec.Operator;
import io.willow.exec.OperatorContext;
import io.willow.exec.hash.HashMemory;
import io.willow.exec.hash.KeyHashes;
import io.willow.exec.hash.SpillPartitions;
import io.willow.memory.MinimumTooSmallException;
import io.willow.memory.Reservation;
import io.willow.memory.Scratch;
import io.willow.plan.HashMinimums;
import io.willow.plan.PlanNode;
import java.util.Arrays;

/**
 * Hash aggregation. A partial aggregation passes whatever does not fit to the next operator. The
 * other steps spill it to partitions, and then aggregate each partition in the same way.
 */
public final class HashAggregateOperator implements Operator {
  private final Operator input;
  private final Aggregation aggregation;
  private final OperatorContext context;
  private final HashMinimums minimums;

  public HashAggregateOperator(OperatorContext context, Operator input, PlanNode.Aggregate node) {
    this.input = input;
    this.aggregation = Aggregation.of(node);
    this.context = context;
    this.minimums = new HashMinimums(context.pageBytes(), context.maxRowBytes());
  }

  @Override
  public void produce(BatchSink sink) {
    if (aggregation.isPartial()) {
      producePartial(sink);
      return;
    }
    try (HashMemory memory = HashMemory.open("aggregation", context)) {
      aggregate(input, aggregation, 0, memory, sink);
    }
  }

  private void producePartial(BatchSink sink) {
    long minimumBytes = minimums.getAggregationBytes(aggregation.step());
    try (Reservation reservation =
            context.task().newReservation("partial aggregation", minimumBytes);
        Combiner combiner = new Combiner(aggregation, reservation, sink, context)) {
      reservation.setRevocable(combiner);
      input.produce(combiner::add);
      combiner.flush();
    }
  }

  private void aggregate(
      Operator source, Aggregation step, int level, HashMemory memory, BatchSink sink) {
    RowLayout spillLayout = new RowLayout(step.getIntermediateTypes());
    try (SpillPartitions partitions = new SpillPartitions(spillLayout, level, memory)) {
      BatchSink overflow = batch -> spill(batch, partitions, level);
      try (Combiner combiner = new Combiner(step, memory.table(), overflow, context)) {
        memory.table().setRevocable(combiner);
        source.produce(combiner::add);
        if (combiner.hasOverflowed()) {
          combiner.flush();
        } else {
          combiner.emitResults(sink);
        }
      }
      partitions.unpinAll();
      for (int index = 0; index < SpillPartitions.COUNT; index++) {
        try (RowSpool partition = partitions.get(index)) {
          if (partition.getRowCount() > 0) {

            aggregate(memory.drain(partition), step.toFinalStep(), level + 1, memory, sink);
          }
        }
      }
    }
  }

  private void spill(Batch intermediates, SpillPartitions partitions, int level) {
    if (level == KeyHashes.LEVEL_COUNT) {
      // The groups have equal hashes, so they are few and wide.
      throw new MinimumTooSmallException(2 * Math.max(context.maxRowBytes(), context.pageBytes()));
    }
    Scratch scratch = context.scratch();
    long mark = scratch.mark();
    Vector[] keys = Arrays.copyOf(intermediates.columns(), aggregation.keyTypes().size());
    partitions.append(intermediates, KeyHashes.compute(intermediates.withColumns(keys), scratch));
    scratch.release(mark);
  }
}
