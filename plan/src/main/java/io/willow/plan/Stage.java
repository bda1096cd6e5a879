package io.willow.plan;

import java.util.List;
import java.util.stream.Stream;

/**
 * An operator tree that runs as parallel tasks.
 *
 * <p>Apart from broadcasts, a stage's leaves are either all scans or all exchanges. Each split goes
 * to exactly one task. The producers of a stage's partitioned exchanges use the same partition
 * count, and each partition goes to exactly one task. A stage has at least one task, and exactly
 * one if it has neither a scan nor a partitioned exchange.
 *
 * @param id the index in {@link JobPlan#stages}
 */
public record Stage(int id, PlanNode root, StageOutput output) {
  /** Returns the nodes of class {@code type} in preorder. */
  public <T extends PlanNode> List<T> findNodes(Class<T> type) {
    return streamNodes(root).filter(type::isInstance).map(type::cast).toList();
  }

  private static Stream<PlanNode> streamNodes(PlanNode node) {
    return Stream.concat(Stream.of(node), node.inputs().stream().flatMap(Stage::streamNodes));
  }
}
