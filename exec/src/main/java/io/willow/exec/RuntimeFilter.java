package io.willow.exec;

import io.willow.columnar.Batch;
import io.willow.plan.expression.Expression;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * A join's offer to its probe input: rows that this filter rejects would be discarded by the join.
 * Whether it rejects a row depends on timing, so it must not be applied below anything that can
 * fail on that row.
 *
 * @param columns the key columns, in the output of the operator that receives the filter
 * @param selector narrows the selection of a batch of the key columns
 * @param ranges the bounds of those keys for which they are known
 */
public record RuntimeFilter(
    List<Integer> columns, UnaryOperator<Batch> selector, List<KeyRange> ranges) {
  /** The least and the greatest value of element {@code keyIndex} of the key columns. */
  public record KeyRange(int keyIndex, Expression.Literal minimum, Expression.Literal maximum) {}

  /**
   * Offers this filter to {@code input}, if all its keys are copies of columns of that input.
   *
   * @param inputColumns for each output column, the input column that it copies, or -1
   */
  public void forwardTo(Operator input, List<Integer> inputColumns) {
    List<Integer> mapped = columns.stream().map(inputColumns::get).toList();
    if (!mapped.contains(-1)) {
      input.addRuntimeFilter(new RuntimeFilter(mapped, selector, ranges));
    }
  }
}
