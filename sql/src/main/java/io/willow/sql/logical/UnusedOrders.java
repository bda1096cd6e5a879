package io.willow.sql.logical;

import io.willow.plan.expression.Expression.ColumnReference;
import io.willow.plan.expression.Expression.Literal;
import io.willow.sql.logical.Relation.Window;
import java.util.Map;
import java.util.Set;

/**
 * Removes the windows and sorts that Spark does not run: a window whose output is unread, and a
 * sort below a join or another sort. A cache stores the keys of its row order, and evaluating
 * theirs may be slow or fail.
 */
public final class UnusedOrders {
  private UnusedOrders() {}

  /**
   * The result has the columns of {@code relation}, but only {@code required} keep their values.
   */
  public static Relation removeOrders(Relation relation, Set<ColumnReference> required) {
    return removeOrders(relation, required, /* removesSorts= */ false);
  }

  private static Relation removeOrders(
      Relation relation, Set<ColumnReference> required, boolean removesSorts) {
    if (relation instanceof Window window && !required.contains(window.output())) {
      return Relation.Project.appendColumns(
          removeOrders(window.input(), required, removesSorts),
          Map.of(window.output(), new Literal(null, window.output().type())));
    }
    boolean isSort = RowOrders.isSortMarker(relation);
    if (isSort && removesSorts) {
      return removeOrders(relation.inputs().getFirst(), required, /* removesSorts= */ true);
    }
    // The order of their input is not that of their output, or it decides their values.
    if (relation instanceof Relation.Aggregate
        || (relation instanceof Relation.Limit && !isSort)
        || (relation instanceof Window window && RowOrders.followsInputOrder(window))) {
      return relation;
    }
    Set<ColumnReference> read = relation.findInputColumns(required);
    boolean removesInputSorts =
        removesSorts
            || isSort
            || (relation instanceof Relation.Join join
                && !RowOrders.isLateralProjection(join.right()));
    return relation.mapInputs(input -> removeOrders(input, read, removesInputSorts));
  }
}
