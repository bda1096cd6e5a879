package io.willow.plan;

import io.willow.columnar.DataType;
import io.willow.columnar.sort.SortColumn;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The node whose rows the positions of an {@link InputRange} count, in a stage without a scan.
 * Above it the stage's result is the same however these rows are divided among tasks.
 *
 * @param orderedNode has the rows of {@code node} in a reproducible order
 */
public record DivisibleInput(PlanNode node, PlanNode orderedNode) {
  public static DivisibleInput find(PlanNode root) {
    PlanNode node = root;
    while (isDivisible(node)) {
      node = node.inputs().getFirst();
    }
    return new DivisibleInput(node, isOrdered(node) ? node : sortByHash(node));
  }

  /**
   * Returns whether the consumers of {@code stage} may rely on the order of its one task's rows, as
   * those of quantiles and lookup tables do. They would read the outputs of parts in any order.
   */
  public boolean feedsOrderedExchange(Stage stage) {
    return stage.output() instanceof StageOutput.Single
        && isOrdered(node)
        && !(node instanceof PlanNode.Values)
        && !(stage.root() instanceof PlanNode.Aggregate);
  }

  /** Returns whether {@code node} may get any part of the rows of its first input. */
  private static boolean isDivisible(PlanNode node) {
    return switch (node) {
      case PlanNode.Filter _,
          PlanNode.Project _,
          PlanNode.Expand _,
          PlanNode.Explode _,
          PlanNode.BloomFilter _,
          PlanNode.Segment _ ->
          true;
      case PlanNode.Aggregate aggregate -> aggregate.step() == PlanNode.Aggregate.Step.PARTIAL;
      case PlanNode.PartitionTopN top -> top.partial();
      case PlanNode.KeySample sample -> sample.partial();
      case PlanNode.Join join -> join.joinType().allowsBroadcast();
      default -> false;
    };
  }

  /** Sorting these again would also lose an order that the stage's output has to keep. */
  private static boolean isOrdered(PlanNode node) {
    return node.types().isEmpty()
        || switch (node) {
          case PlanNode.Exchange _, PlanNode.Aggregate _, PlanNode.Join _, PlanNode.Union _ ->
              false;
          default -> true;
        };
  }

  /** In key order the expensive rows of a hot key would be adjacent, and so in one part. */
  private static PlanNode sortByHash(PlanNode node) {
    List<DataType> types = node.types();
    List<Expression> columns =
        IntStream.range(0, types.size())
            .<Expression>mapToObj(index -> new Expression.ColumnReference(index, types.get(index)))
            .toList();

    Expression hash = new Expression.Call(ScalarFunction.XXHASH64, columns, DataType.BIGINT);
    PlanNode hashed =
        new PlanNode.Project(node, Stream.concat(columns.stream(), Stream.of(hash)).toList());
    return new PlanNode.Project(
        new PlanNode.Sort(hashed, List.of(SortColumn.ascending(types.size()))), columns);
  }
}
