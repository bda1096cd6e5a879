package io.willow.sql.syntax;

import java.util.List;

/** A node of the syntax tree. */
public sealed interface Node permits ExpressionNode, RelationNode {
  Span span();

  /** Returns the expressions and relations that are directly below this node. */
  default List<Node> listChildren() {
    return List.of();
  }
}
