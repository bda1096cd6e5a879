package io.willow.sql.physical;

import io.willow.plan.expression.Expression.ColumnReference;
import io.willow.plan.file.RangeTable;
import io.willow.plan.file.ReadSettings;
import io.willow.plan.node.JoinType;
import io.willow.plan.node.PlanNode;
import io.willow.sql.logical.Lists;
import io.willow.sql.logical.Relation;
import io.willow.sql.logical.SortKey;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Writes the rows that replace some files of a table in the tasks that scan those files. A file
 * holds one partition, so its rows need neither the shuffle nor the sort of an ordinary write. See
 * journal/row-changes.md.
 *
 * @param table the name under which the replaced files are scanned
 * @param scanBranchCount how many branches of the query's union have the rows of those files
 */
public record InPlaceRewrite(String table, int scanBranchCount) {
  /**
   * Returns null if the rows of the table are shuffled anyway. {@code order} clusters the other
   * rows, which MERGE inserts, by partition.
   */
  @Nullable Fragment tryPlanRows(
      FragmentPlanner planner,
      Relation relation,
      Set<ColumnReference> required,
      List<SortKey> order) {
    List<Fragment> branches = planner.planBranches(relation, List.copyOf(required));
    List<Fragment> placed =
        new ArrayList<>(Lists.filter(branches, branch -> streamsTable(branch.node())));
    if (placed.size() != scanBranchCount) {
      return null;
    }
    for (Fragment branch : Lists.filter(branches, branch -> !streamsTable(branch.node()))) {
      Fragment moved = moveToOneTask(branch, planner.stages());
      placed.add(order.isEmpty() ? moved : moved.addSort(order));
    }
    return FragmentPlanner.createUnion(placed);
  }

  private boolean streamsTable(PlanNode node) {
    return switch (node) {
      case PlanNode.Scan scan -> scan.table().equals(table);
      case PlanNode.Filter _, PlanNode.Project _, PlanNode.Join _ ->
          streamsTable(node.inputs().getFirst());
      default -> false;
    };
  }

  /**
   * A stage that scans can read another stage only as a broadcast, so the rows are joined with a
   * table of one row, which one task scans. They are at most the rows of the MERGE source, which
   * the same stage already receives as a broadcast.
   */
  private static Fragment moveToOneTask(Fragment rows, StageBuilder stages) {
    PlanNode oneRow =
        new PlanNode.Scan(
            0,
            new RangeTable(1).getName(),
            List.of(RangeTable.ID),
            1,
            List.of(),
            false,
            ReadSettings.DEFAULT);
    PlanNode join =
        new PlanNode.Join(
            JoinType.INNER,
            oneRow,
            stages.broadcastRows(rows.node()),
            List.of(),
            List.of(),
            List.of(),
            null,
            IntStream.rangeClosed(1, rows.columns().size()).boxed().toList());
    return new Fragment(join, rows.columns(), Distribution.SPLITS);
  }
}
