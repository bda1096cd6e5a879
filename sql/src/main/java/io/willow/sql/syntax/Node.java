package io.willow.sql.syntax;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** A node of the syntax tree. */
public sealed interface Node permits ExpressionNode, RelationNode {
  Span span();

  /** Returns the expressions and relations that are directly below this node. */
  default List<Node> listChildren() {
    return List.of();
  }

  /** Returns whether {@code predicate} holds for this node or for one below it. */
  default boolean containsNode(Predicate<Node> predicate) {
    return listNodes().stream().anyMatch(predicate);
  }

  /** Returns this node and all below it, level by level. */
  default List<Node> listNodes() {
    List<Node> nodes = new ArrayList<>(List.of(this));
    for (int index = 0; index < nodes.size(); index++) {
      nodes.addAll(nodes.get(index).listChildren());
    }
    return nodes;
  }
}
