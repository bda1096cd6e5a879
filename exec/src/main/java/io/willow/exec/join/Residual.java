package io.willow.exec.join;

import io.willow.columnar.Batch;
import io.willow.columnar.DataType;
import io.willow.columnar.Vector;
import io.willow.exec.expression.PredicateEvaluator;
import io.willow.memory.Scratch;
import io.willow.plan.Expression;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The part of a join condition that is not a key. Gathers only the columns that it refers to. */
final class Residual {
  private final List<Integer> columns = new ArrayList<>();
  private final JoinOutput output;
  private final PredicateEvaluator evaluator;

  Residual(Expression condition, JoinOutput output, Scratch scratch) {
    this.output = output;
    this.evaluator = new PredicateEvaluator(renumberColumns(condition), scratch);
  }

  /** Returns a batch whose selection lists the pairs that satisfy the condition. */
  Batch filter(Batch probe, long probeRows, long buildRows, int count) {
    Vector[] vectors = new Vector[columns.size()];
    Arrays.setAll(
        vectors,
        index -> output.gatherColumn(columns.get(index), probe, probeRows, buildRows, count));
    return evaluator.filter(new Batch(vectors, count));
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
