package io.willow.exec.stream;

import io.willow.columnar.Batch;
import io.willow.exec.BatchSink;
import io.willow.exec.Operator;
import io.willow.exec.OperatorContext;
import io.willow.exec.RuntimeFilter;
import io.willow.exec.expression.PredicateEvaluator;
import io.willow.memory.Scratch;
import io.willow.plan.expression.Expression;
import io.willow.plan.expression.Infallibility;

/** Narrows the selection of each batch to the rows for which {@code predicate} is true. */
public record FilterOperator(OperatorContext context, Operator input, Expression predicate)
    implements Operator {
  @Override
  public void addRuntimeFilter(RuntimeFilter filter) {
    if (Infallibility.isInfallible(predicate)) {
      input.addRuntimeFilter(filter);
    }
  }

  @Override
  public void produce(BatchSink sink) {
    Scratch scratch = context.getScratch();
    PredicateEvaluator evaluator = new PredicateEvaluator(predicate, scratch);
    input.produce(
        batch -> {
          long mark = scratch.mark();
          Batch selected = evaluator.filter(batch);
          if (selected.rowCount() > 0) {
            sink.push(selected);
          }
          scratch.release(mark);
        });
  }
}
