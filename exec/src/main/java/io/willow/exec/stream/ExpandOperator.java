package io.willow.exec.stream;

import io.willow.exec.BatchSink;
import io.willow.exec.Operator;
import io.willow.exec.OperatorContext;
import io.willow.exec.expression.ExpressionEvaluator;
import io.willow.memory.Scratch;
import io.willow.plan.expression.Expression;
import java.util.List;

/** Emits each batch once per projection of columns and literals, as grouping sets need. */
public record ExpandOperator(
    OperatorContext context, Operator input, List<List<Expression>> projections)
    implements Operator {
  @Override
  public void produce(BatchSink sink) {
    Scratch scratch = context.getScratch();
    List<ExpressionEvaluator> evaluators =
        projections.stream()
            .map(projection -> new ExpressionEvaluator(projection, scratch))
            .toList();
    input.produce(
        batch -> {
          for (ExpressionEvaluator evaluator : evaluators) {
            long mark = scratch.mark();
            sink.push(evaluator.evaluate(batch));
            scratch.release(mark);
            context.task().safePoint();
          }
        });
  }
}
