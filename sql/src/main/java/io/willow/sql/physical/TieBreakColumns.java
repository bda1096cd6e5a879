package io.willow.sql.physical;

import io.willow.plan.Expression.ColumnReference;
import io.willow.sql.logical.Lists;
import io.willow.sql.logical.Relation;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Makes all copies of one limit or window choose the same rows. Operators break ties by their
 * remaining columns, and CTEs, views, decorrelation and key filters copy subplans, which column
 * pruning would otherwise leave with different columns.
 */
final class TieBreakColumns {
  /**
   * Copies of a node have the same original ids, and the same offsets between their columns' ids.
   */
  private final Map<Set<Integer>, Set<Integer>> offsetsByNode = new HashMap<>();

  private final Set<Set<Integer>> plannedNodes = new HashSet<>();

  private boolean isInconsistent;

  /** Plans the input of a limit or window, with the columns that any known copy of it reads. */
  Fragment planInput(FragmentPlanner planner, Relation.Unary node, Set<ColumnReference> required) {
    List<ColumnReference> ownColumns =
        node instanceof Relation.Window window ? List.of(window.output()) : node.columns();
    Set<Integer> id = Set.copyOf(Lists.map(ownColumns, planner.allocator()::getOriginalId));
    int baseId = ownColumns.stream().mapToInt(ColumnReference::index).min().orElse(0);
    List<ColumnReference> columns = node.input().columns();
    List<ColumnReference> readColumns =
        Lists.filter(
            columns, FragmentPlanner.addColumns(required, node.streamExpressions())::contains);
    Set<Integer> offsets = offsetsByNode.computeIfAbsent(id, _ -> new HashSet<>());
    boolean hasGrown = offsets.addAll(Lists.map(readColumns, column -> column.index() - baseId));
    if (!plannedNodes.add(id)) {
      isInconsistent |= hasGrown;
    }
    return planner
        .planRelation(
            node.input(),
            Set.copyOf(Lists.filter(columns, column -> offsets.contains(column.index() - baseId))),
            node instanceof Relation.Window window ? window.partitionKeys() : List.of())
        .orderColumnsById();
  }

  /** Ends a planning pass, and returns whether all copies had the same columns in it. */
  boolean finishPass() {
    boolean isConsistent = !isInconsistent;
    isInconsistent = false;
    plannedNodes.clear();
    return isConsistent;
  }
}
