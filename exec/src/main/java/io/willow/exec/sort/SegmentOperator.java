package io.willow.exec.sort;

import io.willow.columnar.Batch;
import io.willow.columnar.DataType;
import io.willow.columnar.Vector;
import io.willow.columnar.Vectors;
import io.willow.exec.BatchSink;
import io.willow.exec.Operator;
import io.willow.exec.OperatorContext;
import io.willow.memory.Scratch;
import io.willow.plan.node.PlanNode;

/** Runs a {@link PlanNode.Segment}. */
public record SegmentOperator(
    OperatorContext context, Operator input, Operator quantiles, PlanNode.Segment node)
    implements Operator {
  @Override
  public void produce(BatchSink sink) {
    Scratch scratch = context.getScratch();
    try (RangePartitioner partitioner =
        RangePartitioner.create(
            context, quantiles, node.input().types(), node.keys(), node.rangeCount())) {
      input.produce(
          batch -> {
            long mark = scratch.mark();
            Batch rows = Vectors.compact(batch, scratch);
            Vector segments = Vector.allocate(DataType.BIGINT, rows.rowCount(), scratch);
            partitioner.assignSegments(rows, node.partitionKeyCount(), segments.values());
            sink.push(rows.appendColumns(segments));
            scratch.release(mark);
          });
    }
  }
}
