package io.willow.sql.optimizer;

import static io.willow.sql.logical.Expressions.findColumns;

import io.willow.plan.Expression;
import io.willow.plan.Expression.ColumnReference;
import io.willow.sql.logical.Relation;
import io.willow.sql.logical.Relation.Project;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Reorders stacked windows so that those with equal keys are adjacent and share shuffles and sorts.
 */
final class WindowOrderer {
  private WindowOrderer() {}

  static Relation orderWindows(Relation relation) {
    List<Relation.Unary> pending = new ArrayList<>();
    Relation result = relation;
    while (result instanceof Relation.Unary node && onlyAppendsColumns(node)) {
      pending.addFirst(node);
      result = node.input();
    }
    result = result.mapInputs(WindowOrderer::orderWindows);
    Relation.Window previous = null;
    while (!pending.isEmpty()) {
      Relation input = result;
      Relation next = pending.remove(chooseNext(pending, Set.copyOf(input.columns()), previous));
      if (next instanceof Project project) {
        result = Project.appendColumns(input, getComputedColumns(project));
      } else {
        previous = (Relation.Window) next;
        result = next.mapInputs(_ -> input);
      }
    }
    return result;
  }

  private static boolean onlyAppendsColumns(Relation.Unary node) {
    return node instanceof Relation.Window
        || (node instanceof Project project
            && node.input().columns().stream()
                .allMatch(column -> column.equals(project.assignments().get(column))));
  }

  private static Map<ColumnReference, Expression> getComputedColumns(Project project) {
    Map<ColumnReference, Expression> computed = new LinkedHashMap<>(project.assignments());
    computed.entrySet().removeIf(entry -> entry.getKey().equals(entry.getValue()));
    return computed;
  }

  /** Returns the index of the cheapest node whose inputs are available, as the first one's are. */
  private static int chooseNext(
      List<Relation.Unary> pending,
      Set<ColumnReference> available,
      Relation.@Nullable Window previous) {
    int best = 0;
    for (int index = 1; index < pending.size(); index++) {
      Relation node = pending.get(index);
      if (rankCost(node, previous) < rankCost(pending.get(best), previous)
          && available.containsAll(
              findColumns(
                  node instanceof Project project
                      ? getComputedColumns(project).values().stream()
                      : node.streamExpressions()))) {
        best = index;
      }
    }
    return best;
  }

  /** From cheapest: the same operator, a projection, a further sort, a further shuffle. */
  private static int rankCost(Relation node, Relation.@Nullable Window previous) {
    if (!(node instanceof Relation.Window window)) {
      return 1;
    }
    if (previous == null || !window.partitionKeys().equals(previous.partitionKeys())) {
      return 3;
    }
    return window.orderKeys().equals(previous.orderKeys()) ? 0 : 2;
  }
}
