package io.willow.sql.logical;

import io.willow.plan.expression.Expression;
import io.willow.plan.expression.Expression.ColumnReference;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;

/**
 * Makes limits and windows keep the same rows in each job that binds a query, whichever of the
 * query's outputs the job reads.
 */
public final class RepeatableTies {
  private RepeatableTies() {}

  /**
   * Returns whether {@code relation} breaks ties in a node whose id is at least {@code firstId}.
   */
  public static boolean breaksTies(Relation relation, int firstId) {
    boolean isBreaking =
        switch (relation) {
          case Relation.Window window -> window.call().dependsOnTies();
          case Relation.Limit limit -> !RowOrders.isSortMarker(limit);
          default -> false;
        };
    return (isBreaking && ((Relation.Sorting) relation).ties().id().index() >= firstId)
        || relation.inputs().stream().anyMatch(input -> breaksTies(input, firstId));
  }

  /**
   * Omits the {@code outputs} that are computed from other outputs. Such a column follows its
   * inputs in the order of ties and so decides none, but evaluating it may be slow or fail.
   */
  public static Set<ColumnReference> listTieColumns(
      Relation relation, Collection<ColumnReference> outputs) {
    Set<ColumnReference> columns = new HashSet<>(outputs);
    removeComputedColumns(relation, new HashSet<>(outputs), columns);
    return columns;
  }

  private static void removeComputedColumns(
      Relation relation, Set<ColumnReference> determined, Set<ColumnReference> columns) {
    // These define their columns anew, or once in each input.
    if (relation instanceof Relation.Union
        || relation instanceof Relation.Aggregate
        || relation instanceof Relation.Expand) {
      return;
    }
    relation.inputs().forEach(input -> removeComputedColumns(input, determined, columns));
    if (relation instanceof Relation.Project project) {
      for (var assignment : project.assignments().entrySet()) {
        Expression value = assignment.getValue();
        if (!value.equals(assignment.getKey())
            && determined.containsAll(Expressions.findColumns(value))) {
          determined.add(assignment.getKey());
          columns.remove(assignment.getKey());
        }
      }
    }
  }
}
