package io.willow.sql.syntax;

import io.willow.plan.expression.WindowCall.BoundKind;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What follows OVER, or the name of a window in a WINDOW clause. */
public sealed interface WindowDefinition {
  default List<Node> listExpressions() {
    return List.of();
  }

  record Reference(String name) implements WindowDefinition {}

  /** The window named {@code base} supplies the clauses that this one lacks. */
  record Specification(
      @Nullable String base,
      List<ExpressionNode> partitionKeys,
      List<SortItem> order,
      @Nullable FrameClause frame)
      implements WindowDefinition {
    @Override
    public List<Node> listExpressions() {
      return Nodes.flattenParts(partitionKeys, order);
    }
  }

  record FrameClause(boolean rows, FrameBound start, FrameBound end) {}

  /** Only PRECEDING and FOLLOWING have an {@code offset}. */
  record FrameBound(BoundKind kind, @Nullable ExpressionNode offset) {}
}
