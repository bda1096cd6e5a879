package io.willow.exec.stream;

import io.willow.exec.BatchSink;
import io.willow.exec.Operator;
import io.willow.exec.OperatorContext;
import io.willow.exec.RuntimeFilter;
import io.willow.plan.expression.Expression;
import io.willow.plan.expression.Infallibility;
import java.util.List;

/** Computes expressions. */
public record ProjectOperator(OperatorContext context, Operator input, List<Expression> expressions)
    implements Operator {
  @Override
  public void produce(BatchSink sink) {
    input.produce(new SlicedEvaluator(context, expressions, sink, null)::evaluateBatch);
  }

  @Override
  public void addRuntimeFilter(RuntimeFilter filter) {
    if (expressions.stream().allMatch(Infallibility::isInfallible)) {
      filter.forwardTo(
          input,
          expressions.stream()
              .map(each -> each instanceof Expression.ColumnReference column ? column.index() : -1)
              .toList());
    }
  }
}
