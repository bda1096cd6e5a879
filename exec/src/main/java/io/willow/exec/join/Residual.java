package io.willow.exec.join;

import io.willow.columnar.Batch;
import io.willow.columnar.DataType;
import io.willow.exec.expression.PredicateEvaluator;
import io.willow.memory.Scratch;
import io.willow.plan.expression.Expression;
import java.util.ArrayList;
import java.util.List;

/** The part of a join condition that is not a key. Gathers only the columns that it refers to. */
final class Residual {
  private final List<Integer> columns = new ArrayList<>();
  private final Scratch scratch;
  private final PredicateEvaluator evaluator;

  Residual(Expression condition, Scratch scratch) {
    this.scratch = scratch;
    this.evaluator = new PredicateEvaluator(renumberColumns(condition), scratch);
  }

  /** Returns a batch whose selection lists the pairs that satisfy the condition. */
  Batch filter(Pairs pairs) {
    return evaluator.filter(pairs.gather(columns, scratch));
  }

  /** Like {@link #filter}, if all pairs have the first build row. */
  Batch filterWithOneBuildRow(Pairs pairs) {
    return evaluator.filter(pairs.gatherWithOneBuildRow(columns, scratch));
  }

  private Expression renumberColumns(Expression expression) {
    return switch (expression) {
      case Expression.Literal literal -> literal;
      case Expression.ColumnReference(int column, DataType type) -> {
        if (!columns.contains(column)) {
          columns.add(column);
        }
        yield new Expression.ColumnReference(columns.indexOf(column), type);
      }
      case Expression.Call call ->
          new Expression.Call(
              call.function(),
              call.arguments().stream().map(this::renumberColumns).toList(),
              call.type());
    };
  }
}
