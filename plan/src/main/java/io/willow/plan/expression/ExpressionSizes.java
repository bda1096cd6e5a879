package io.willow.plan.expression;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.plan.expression.Expression.Call;
import io.willow.plan.expression.Expression.Literal;
import java.util.IdentityHashMap;
import java.util.List;

/**
 * Bounds expressions whose operands are shared. Planners and workers traverse them as trees, which
 * can be exponentially larger than their text.
 */
public final class ExpressionSizes {
  private static final int MAX_NODE_COUNT = 2_000_000;

  /** Counting a smaller tree again is cheaper than storing its size. */
  private static final int MIN_STORED_NODE_COUNT = 32;

  private final IdentityHashMap<Call, Long> nodeCounts = new IdentityHashMap<>();

  public void checkSize(Expression expression) {
    var _ = countNodes(expression);
  }

  public long countNodes(Expression expression) {
    if (!(expression instanceof Call call)) {
      return 1;
    }
    if (nodeCounts.get(call) instanceof Long known) {
      return known;
    }
    long nodeCount = 1;
    List<Expression> arguments = call.arguments();
    for (int index = 0; index < arguments.size(); index++) {
      nodeCount += countCopies(call, index) * countNodes(arguments.get(index));
    }
    if (nodeCount > MAX_NODE_COUNT) {
      throw new WillowException(
          ErrorCode.LIMIT_EXCEEDED,
          "The expression has more than %,d operations when its functions and aliases are expanded, which is the limit. Compute its inner parts in a subquery"
              .formatted(MAX_NODE_COUNT));
    }
    if (nodeCount >= MIN_STORED_NODE_COUNT) {
      nodeCounts.put(call, nodeCount);
    }
    return nodeCount;
  }

  /** Returns how often a worker's expansion of {@code call} has the argument at {@code index}. */
  public static long countCopies(Call call, int index) {
    return switch (call.function()) {
      case NANVL, NULLIF -> index == 0 ? 2 : 1;
      case PMOD -> index == 0 ? 3 : 5;
      case IN ->
          index == 0
              ? 1
                  + call.arguments().stream()
                      .skip(1)
                      .filter(item -> !(item instanceof Literal literal && literal.value() != null))
                      .count()
              : 1;
      default -> 1;
    };
  }
}
