package io.willow.exec.stage;

import io.willow.columnar.DataType;
import io.willow.exec.Operator;
import io.willow.exec.OperatorContext;
import io.willow.exec.TaskSources;
import io.willow.plan.node.PlanNode;
import java.util.List;

/** What a worker provides to a {@link Phase}, beyond the inputs of its task. */
public interface PhaseSources extends TaskSources {
  /** Returns the number of maps that the task reads of one of its stage's exchanges. */
  int getMapCount(PlanNode.Exchange exchange);

  /** Returns a reader of the maps {@code [firstMap, endMap)} of those. */
  Operator createMapReader(
      OperatorContext context, PlanNode.Exchange exchange, int firstMap, int endMap);

  /** Returns the decoded size of each partition that an earlier phase wrote. */
  long[] getPartitionBytes(int phaseIndex);

  long getRowCount(int phaseIndex);

  /** Returns a reader of an earlier phase's partitions, whose order is the same in any attempt. */
  Operator createPhaseReader(
      OperatorContext context,
      List<DataType> types,
      int phaseIndex,
      int firstPartition,
      int endPartition);

  /** Returns whether {@code failure} means that a reader's source is gone. */
  boolean isInputLoss(RuntimeException failure);
}
