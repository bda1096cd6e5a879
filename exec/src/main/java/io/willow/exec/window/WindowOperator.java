package io.willow.exec.window;

import io.willow.exec.BatchSink;
import io.willow.exec.Operator;
import io.willow.exec.OperatorContext;
import io.willow.plan.PlanNode;
import io.willow.plan.WindowMinimums;

/** Appends window function results to sorted input, preserving its order. */
public record WindowOperator(OperatorContext context, Operator input, PlanNode.Window node)
    implements Operator {
  @Override
  public void produce(BatchSink sink) {
    WindowMinimums minimums =
        new WindowMinimums(context.getPageBytes(), context.maxRowBytes(), context.maxValueBytes());
    long minimumBytes = minimums.getWindowBytes(node) - minimums.getSeparateBytes(node);
    try (WindowStorage storage = new WindowStorage(context, minimumBytes)) {
      WindowProcessor processor = new WindowProcessor(storage, node, sink);
      input.produce(processor::add);
      processor.flush();
    }
  }
}
