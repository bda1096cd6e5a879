package io.willow.sql.physical;

import io.willow.columnar.sort.SortColumn;
import io.willow.plan.Expression;
import io.willow.plan.Expression.Call;
import io.willow.plan.Expression.ColumnReference;
import io.willow.plan.Expression.Literal;
import io.willow.plan.PlanNode;
import io.willow.plan.WindowCall;
import io.willow.sql.logical.Lists;
import io.willow.sql.logical.Relation;
import io.willow.sql.logical.SortKey;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Plans a window call and the filter above it, which may limit the rows of each partition. */
record WindowPlanner(FragmentPlanner planner, Relation.Window window) {
  /** Above this rank, a partial top-N below the shuffle removes too few rows to pay. */
  private static final int MAX_PARTIAL_RANK = 1_000;

  private static final Set<WindowCall.Function> RANKINGS =
      Set.of(
          WindowCall.Function.ROW_NUMBER, WindowCall.Function.RANK, WindowCall.Function.DENSE_RANK);

  /** {@code isExact} tells whether {@code conjunct} holds for every rank up to {@code maxRank}. */
  private record RankLimit(Expression conjunct, long maxRank, boolean isExact) {}

  Fragment planFilteredWindow(List<Expression> conjuncts, Set<ColumnReference> required) {
    RankLimit limit =
        conjuncts.stream()
            .flatMap(conjunct -> Stream.ofNullable(findRankLimit(conjunct)))
            .findFirst()
            .orElse(null);
    List<Expression> residuals =
        Lists.filter(
            conjuncts,
            conjunct -> limit == null || !limit.isExact || !conjunct.equals(limit.conjunct));
    Set<ColumnReference> read = FragmentPlanner.addColumns(required, residuals.stream());
    if (read.contains(window.output())) {
      return addWindow(planSortedInput(limit, read)).addFilter(residuals);
    }
    return (limit == null
            ? planner.planRelation(window.input(), read)
            : planSortedInput(limit, read))
        .addFilter(residuals);
  }

  private Fragment planSortedInput(@Nullable RankLimit limit, Set<ColumnReference> required) {
    Fragment input = planner.tieBreaks().planInput(planner, window, required);
    if (!input.distribution().colocates(window.partitionKeys())) {
      input =
          planner
              .stages()
              .partitionRows(
                  limit != null && limit.maxRank <= MAX_PARTIAL_RANK
                      ? addRankLimit(input, limit, true)
                      : input,
                  window.partitionKeys());
    }
    if (limit != null) {
      return addRankLimit(input, limit, false);
    }
    return input.columns().isEmpty() ? input : input.addSort(getSortKeys());
  }

  /** Shares the operator below if it has the same partitioning and order. */
  private Fragment addWindow(Fragment input) {
    List<Integer> partitionKeys = input.getIndexes(window.partitionKeys());
    List<SortColumn> orderKeys = input.getSortColumns(window.orderKeys());
    List<Integer> operands = input.getIndexes(window.operands());
    List<WindowCall> calls = List.of(window.call().mapColumns(operands::get));
    PlanNode node =
        input.node() instanceof PlanNode.Window below
                && below.partitionKeys().equals(partitionKeys)
                && below.orderKeys().equals(orderKeys)
                && operands.stream().allMatch(index -> index < below.input().types().size())
            ? new PlanNode.Window(
                below.input(), partitionKeys, orderKeys, Lists.concat(below.calls(), calls))
            : new PlanNode.Window(input.node(), partitionKeys, orderKeys, calls);
    return new Fragment(
        node,
        Lists.concat(input.columns(), List.of(window.output())),
        input.distribution(),
        input.order());
  }

  private List<SortKey> getSortKeys() {
    return Lists.concat(
        Lists.map(window.partitionKeys(), SortKey::createAscending), window.orderKeys());
  }

  private Fragment addRankLimit(Fragment input, RankLimit limit, boolean partial) {
    return input.withNode(
        new PlanNode.PartitionTopN(
            input.node(),
            input.getSortColumns(getSortKeys()),
            window.partitionKeys().size(),
            window.call().function(),
            limit.maxRank,
            partial),
        partial ? List.of() : getSortKeys());
  }

  private @Nullable RankLimit findRankLimit(Expression conjunct) {
    if (RANKINGS.contains(window.call().function())
        && !getSortKeys().isEmpty()
        && conjunct instanceof Call call
        && call.arguments().size() == 2
        && call.arguments().getFirst().equals(window.output())
        && call.arguments().getLast() instanceof Literal(Long bound, _)
        && bound >= 1) {
      return switch (call.function()) {
        case EQUAL -> new RankLimit(conjunct, bound, bound == 1);
        case LESS_THAN -> new RankLimit(conjunct, Math.max(1, bound - 1), bound > 1);
        case LESS_THAN_OR_EQUAL -> new RankLimit(conjunct, bound, true);
        default -> null;
      };
    }
    return null;
  }
}
