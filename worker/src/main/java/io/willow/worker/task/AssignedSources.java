package io.willow.worker.task;

import io.willow.exec.Operator;
import io.willow.exec.OperatorContext;
import io.willow.exec.StageResources;
import io.willow.exec.TaskSources;
import io.willow.filesystem.InputFile;
import io.willow.plan.DataFile;
import io.willow.plan.PlanNode;
import io.willow.plan.ScanSplit;
import io.willow.rpc.BlockId;
import io.willow.rpc.control.MapLocations;
import io.willow.rpc.control.TaskAssignment;
import io.willow.rpc.control.TaskInput;
import io.willow.worker.shuffle.read.ShuffleReader;
import java.io.IOException;
import java.util.List;
import java.util.Map;

/** The inputs of one attempt, with the map locations that were current when it was assigned. */
record AssignedSources(
    TaskAssignment assignment,
    Map<Integer, MapLocations> mapLocations,
    StageResources stageResources,
    TaskEnvironment environment)
    implements TaskSources {
  private <T extends TaskInput> T getInput(int leafId, Class<T> type) {
    TaskInput input = assignment.inputs().get(leafId);
    if (!type.isInstance(input)) {
      throw new IllegalArgumentException(
          "Leaf %d needs a %s input, but has %s".formatted(leafId, type.getSimpleName(), input));
    }
    return type.cast(input);
  }

  @Override
  public List<ScanSplit> getSplits(PlanNode.Scan scan) {
    return getInput(scan.id(), TaskInput.Scan.class).splits();
  }

  @Override
  public Operator createExchangeReader(OperatorContext context, PlanNode.Exchange exchange) {
    if (assignment.inputs().get(exchange.id()) instanceof TaskInput.Merged merged) {
      return createReader(context, exchange, merged.toShuffle(), merged.getLocations());
    }
    TaskInput.Shuffle input = getInput(exchange.id(), TaskInput.Shuffle.class);
    MapLocations locations = mapLocations.get(input.stageId());
    if (locations == null) {
      throw new IllegalStateException("Stage " + input.stageId() + " has no map locations");
    }
    return createReader(context, exchange, input, locations);
  }

  private Operator createReader(
      OperatorContext context,
      PlanNode.Exchange exchange,
      TaskInput.Shuffle input,
      MapLocations locations) {
    return new ShuffleReader(
        context,
        exchange.types(),
        assignment.attemptId(),
        input,
        locations,
        environment.shuffle(),
        environment.connections());
  }

  @Override
  public boolean isBroadcast(PlanNode.Exchange exchange) {
    return assignment.inputs().get(exchange.id()) instanceof TaskInput.Shuffle shuffle
        && shuffle.isBroadcast();
  }

  @Override
  public InputFile open(DataFile file) throws IOException {
    BlockId blockId = BlockId.parseLocation(file.location());
    if (blockId == null) {
      return environment.externalStorage().open(file);
    }
    for (TaskInput input : assignment.inputs().values()) {
      if (input instanceof TaskInput.Scan scan && scan.replicas().containsKey(blockId)) {
        return environment.blocks().openBlock(blockId, scan.replicas().get(blockId));
      }
    }
    throw new IllegalArgumentException("The assignment lists no replicas of block " + blockId);
  }
}
