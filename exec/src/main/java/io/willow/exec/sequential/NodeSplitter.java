package io.willow.exec.sequential;

import io.willow.columnar.DataType;
import io.willow.columnar.PhysicalType;
import io.willow.columnar.sort.SortColumn;
import io.willow.plan.expression.Expression;
import io.willow.plan.expression.WindowCall;
import io.willow.plan.function.ScalarFunction;
import io.willow.plan.node.PlanNode;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Divides nodes into steps that each need less memory. A top-N holds one row more than a sort, and
 * a window holds several values for each call.
 */
final class NodeSplitter {
  private NodeSplitter() {}

  static PlanNode splitNodes(PlanNode node) {
    return switch (node.mapInputs(NodeSplitter::splitNodes)) {
      case PlanNode.TopN top ->
          new PlanNode.Limit(new PlanNode.Sort(top.input(), top.keys()), top.limit(), top.offset());
      case PlanNode.PartitionTopN top -> top.partial() ? top.input() : filterByRank(top);
      case PlanNode.Window window -> splitCalls(window);
      case PlanNode other -> other;
    };
  }

  /** Gives each step at most one call with variable-width results. Column indexes do not change. */
  private static PlanNode splitCalls(PlanNode.Window window) {
    List<WindowCall> calls = window.calls();
    PlanNode node = window.input();
    for (int start = 0, end = 1; end <= calls.size(); end++) {
      if (end == calls.size() || calls.get(end - 1).type().physicalType() == PhysicalType.VIEW) {
        node =
            new PlanNode.Window(
                node, window.partitionKeys(), window.orderKeys(), calls.subList(start, end));
        start = end;
      }
    }
    return node;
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
