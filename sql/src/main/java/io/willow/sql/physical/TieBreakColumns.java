package io.willow.sql.physical;

import io.willow.plan.Expression.ColumnReference;
import io.willow.sql.logical.Lists;
import io.willow.sql.logical.Relation;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Makes all copies of one limit or window choose the same rows. Operators break ties by their
 * remaining columns, and decorrelation and key filters copy subplans, which column pruning would
 * otherwise leave with different columns.
 */
final class TieBreakColumns {
  /** Copies of a node have the same column ids. */
  private final Map<Set<ColumnReference>, Set<ColumnReference>> columnsByNode = new HashMap<>();

  private final Set<Set<ColumnReference>> plannedNodes = new HashSet<>();

  private boolean isInconsistent;

  /** Plans the input of a limit or window, with the columns that any known copy of it reads. */
  Fragment planInput(FragmentPlanner planner, Relation.Unary node, Set<ColumnReference> required) {
    Set<ColumnReference> id =
        node instanceof Relation.Window window
            ? Set.of(window.output())
            : Set.copyOf(node.columns());
    Set<ColumnReference> columns = columnsByNode.computeIfAbsent(id, _ -> new HashSet<>());
    boolean hasGrown =
        columns.addAll(
            Lists.filter(
                node.input().columns(),
                FragmentPlanner.addColumns(required, node.streamExpressions())::contains));
    if (!plannedNodes.add(id)) {
      isInconsistent |= hasGrown;
    }
    return planner.planRelation(node.input(), Set.copyOf(columns)).orderColumnsById();
  }

  /** Ends a planning pass, and returns whether all copies had the same columns in it. */
  boolean finishPass() {
    boolean isConsistent = !isInconsistent;
    isInconsistent = false;
    plannedNodes.clear();
    return isConsistent;
  }
}
