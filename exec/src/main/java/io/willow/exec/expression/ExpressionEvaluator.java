package io.willow.exec.expression;

import io.willow.columnar.Batch;
import io.willow.memory.Scratch;
import io.willow.plan.expression.Expression;
import java.util.List;

/** Computes a list of expressions, evaluating their common subexpressions once. */
public final class ExpressionEvaluator {
  private final Scratch scratch;
  private final SharedResults sharedResults = new SharedResults();
  private final Node[] nodes;

  public ExpressionEvaluator(List<Expression> expressions, Scratch scratch) {
    this.scratch = scratch;
    this.nodes = new NodeCompiler(scratch, sharedResults).compileAll(expressions);
  }

  /**
   * Returns the rows of {@code batch}, which must not be empty, with one column per expression. The
   * result lives in scratch and may alias {@code batch}.
   */
  public Batch evaluate(Batch batch) {
    sharedResults.startBatch(batch);
    return RowSets.evaluateAll(nodes, batch, scratch);
  }
}
