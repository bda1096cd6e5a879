package io.willow.sql.syntax;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Helpers for {@link Node#listChildren}. */
final class Nodes {
  private Nodes() {}

  /** Lists the nodes in {@code parts}, each of which is null, a node or a collection of parts. */
  static List<Node> flattenParts(@Nullable Object... parts) {
    List<Node> nodes = new ArrayList<>();
    for (Object part : parts) {
      switch (part) {
        case null -> {}
        case Collection<?> items -> nodes.addAll(flattenParts(items.toArray()));
        case SortItem item -> nodes.add(item.key());
        case WindowDefinition window -> nodes.addAll(window.listExpressions());
        default -> nodes.add((Node) part);
      }
    }
    return nodes;
  }
}
