package io.willow.sql.physical;

import io.willow.plan.Expression;
import io.willow.plan.Expression.ColumnReference;
import io.willow.plan.PlanNode;
import io.willow.sql.logical.Lists;
import io.willow.sql.logical.RankLimit;
import io.willow.sql.logical.Relation;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Plans a window call and the filter above it, which may limit the rows of each partition. */
record WindowPlanner(FragmentPlanner planner, Relation.Window window) {
  /** Above this rank, a partial top-N below the shuffle removes too few rows to pay. */
  private static final int MAX_PARTIAL_RANK = 1_000;

  /** Each call adds to an operator's minimum reservation. */
  private static final int MAX_CALLS_PER_OPERATOR = 128;

  Fragment planFilteredWindow(List<Expression> conjuncts, Set<ColumnReference> required) {
    RankLimit limit = RankLimit.find(window, conjuncts);
    List<Expression> residuals =
        Lists.filter(
            conjuncts,
            conjunct -> limit == null || !limit.isExact() || !conjunct.equals(limit.conjunct()));
    Set<ColumnReference> read = FragmentPlanner.addColumns(required, residuals.stream());
    List<Relation.Window> group = limit == null ? listGroup() : List.of(window);
    Relation.Window lowest = group.getFirst();
    List<Relation.Window> calls = Lists.filter(group, member -> read.contains(member.output()));
    if (calls.isEmpty() && limit == null) {
      return planner.planRelation(lowest.input(), read).addFilter(residuals);
    }
    // This node identifies the group's sort in every copy of the plan, whichever calls it reads.
    Relation.Window sort =
        Relation.Window.createRowNumber(
            lowest.input(), window.partitionKeys(), window.orderKeys(), lowest.output());
    Fragment sorted =
        sortInput(
            limit,
            planner
                .tieBreaks()
                .planInput(
                    planner,
                    sort,
                    FragmentPlanner.addColumns(
                        read, calls.stream().flatMap(Relation::streamExpressions))));
    if (calls.isEmpty()) {
      return sorted.addFilter(residuals);
    }
    return (WindowSplitter.isSplit(window)
            ? new SplitWindowPlanner(planner, window).addCalls(sorted, calls)
            : sorted.addWindows(calls))
        .addFilter(residuals);
  }

  /**
   * Lists, from the lowest, the stacked windows that have these keys and read none of each other.
   */
  private List<Relation.Window> listGroup() {
    List<Relation.Window> group = new ArrayList<>(List.of(window));
    while (group.size() < MAX_CALLS_PER_OPERATOR
        && group.getFirst().input() instanceof Relation.Window below
        && below.partitionKeys().equals(window.partitionKeys())
        && below.orderKeys().equals(window.orderKeys())
        && group.stream().noneMatch(member -> member.operands().contains(below.output()))) {
      group.addFirst(below);
    }
    return group;
  }

  private Fragment sortInput(@Nullable RankLimit limit, Fragment unsorted) {
    Fragment input = unsorted;
    if (!input.distribution().colocates(window.partitionKeys())) {
      input =
          planner
              .stages()
              .partitionRows(
                  limit != null && limit.maxRank() <= MAX_PARTIAL_RANK
                      ? addRankLimit(input, limit, true)
                      : input,
                  window.partitionKeys());
    }
    if (limit != null) {
      return addRankLimit(input, limit, false);
    }
    return input.columns().isEmpty() ? input : input.addSort(window.listSortKeys());
  }

  private Fragment addRankLimit(Fragment input, RankLimit limit, boolean partial) {
    return input.withNode(
        new PlanNode.PartitionTopN(
            input.node(),
            input.getSortColumns(window.listSortKeys()),
            window.partitionKeys().size(),
            window.call().function(),
            limit.maxRank(),
            partial),
        partial ? List.of() : window.listSortKeys());
  }

  static boolean hasRankLimit(Relation relation) {
    return relation instanceof Relation.Filter(Relation.Window ranking, List<Expression> conjuncts)
        && RankLimit.find(ranking, conjuncts) != null;
  }
}
