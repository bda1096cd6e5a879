package io.willow.exec.sequential;

import io.willow.columnar.DataType;
import io.willow.columnar.sort.SortColumn;
import io.willow.plan.Expression;
import io.willow.plan.PlanNode;
import io.willow.plan.ScalarFunction;
import io.willow.plan.WindowCall;
import java.util.List;
import java.util.stream.IntStream;

/** Divides each top-N, which holds one row more than a sort, into a sort and a selection. */
final class TopNRewriter {
  private TopNRewriter() {}

  static PlanNode replaceTopN(PlanNode node) {
    return switch (node.mapInputs(TopNRewriter::replaceTopN)) {
      case PlanNode.TopN top ->
          new PlanNode.Limit(new PlanNode.Sort(top.input(), top.keys()), top.limit(), top.offset());
      case PlanNode.PartitionTopN top -> top.partial() ? top.input() : filterByRank(top);
      case PlanNode other -> other;
    };
  }

  private static PlanNode filterByRank(PlanNode.PartitionTopN top) {
    List<SortColumn> keys = top.keys();
    List<DataType> types = top.types();
    PlanNode ranked =
        new PlanNode.Window(
            new PlanNode.Sort(top.input(), keys),
            keys.stream().limit(top.partitionKeyCount()).map(SortColumn::column).toList(),
            keys.subList(top.partitionKeyCount(), keys.size()),
            List.of(WindowCall.createRanking(top.ranking())));
    Expression isWithinLimit =
        new Expression.Call(
            ScalarFunction.LESS_THAN_OR_EQUAL,
            List.of(
                new Expression.ColumnReference(types.size(), DataType.BIGINT),
                new Expression.Literal(top.limit(), DataType.BIGINT)),
            DataType.BOOLEAN);
    return new PlanNode.Project(
        new PlanNode.Filter(ranked, isWithinLimit),
        IntStream.range(0, types.size())
            .<Expression>mapToObj(index -> new Expression.ColumnReference(index, types.get(index)))
            .toList());
  }
}
