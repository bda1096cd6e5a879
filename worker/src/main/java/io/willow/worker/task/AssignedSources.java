package io.willow.worker.task;

import static java.util.Objects.requireNonNull;

import io.willow.columnar.DataType;
import io.willow.exec.Operator;
import io.willow.exec.OperatorContext;
import io.willow.exec.StageResources;
import io.willow.exec.stage.PhaseSources;
import io.willow.filesystem.InputFile;
import io.willow.function.TaskFunctions;
import io.willow.plan.file.DataFile;
import io.willow.plan.file.ScanSplit;
import io.willow.plan.node.PlanNode;
import io.willow.rpc.BlockId;
import io.willow.rpc.TaskAttemptId;
import io.willow.rpc.WorkerAddress;
import io.willow.rpc.control.MapLocations;
import io.willow.rpc.control.PhaseOutput;
import io.willow.rpc.control.TaskAssignment;
import io.willow.rpc.control.TaskFailure;
import io.willow.rpc.control.TaskInput;
import io.willow.worker.shuffle.InputLostException;
import io.willow.worker.shuffle.read.ShuffleReader;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The inputs of one attempt, with the map locations that were current when it was assigned. */
record AssignedSources(
    TaskAssignment assignment,
    Map<Integer, MapLocations> mapLocations,
    StageResources stageResources,
    TaskEnvironment environment,
    @Nullable TaskFunctions functions)
    implements PhaseSources {
  @Override
  public Operator createUserCall(OperatorContext context, Operator input, PlanNode.UserCall call) {
    return new UserCallOperator(context, input, call, Objects.requireNonNull(functions));
  }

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
    if (assignment.inputs().get(exchange.id()) instanceof TaskInput.Copy copy) {
      return createCopyReader(context, exchange.types(), copy);
    }
    if (assignment.inputs().get(exchange.id()) instanceof TaskInput.Merged merged) {
      return createReader(context, exchange.types(), merged.toShuffle(), merged.getLocations());
    }
    return createReader(
        context, exchange.types(), getInput(exchange.id(), TaskInput.Shuffle.class));
  }

  @Override
  public int getMapCount(PlanNode.Exchange exchange) {
    TaskInput.Shuffle input = getInput(exchange.id(), TaskInput.Shuffle.class);
    return input.endMap() - input.firstMap();
  }

  @Override
  public Operator createMapReader(
      OperatorContext context, PlanNode.Exchange exchange, int firstMap, int endMap) {
    TaskInput.Shuffle input = getInput(exchange.id(), TaskInput.Shuffle.class);
    return createReader(
        context,
        exchange.types(),
        new TaskInput.Shuffle(
            input.stageId(),
            input.firstPartition(),
            input.endPartition(),
            input.firstMap() + firstMap,
            input.firstMap() + endMap,
            false));
  }

  private PhaseOutput getPhaseOutput(int phaseIndex) {
    return requireNonNull(requireNonNull(assignment.phaseOutputs()).get(phaseIndex));
  }

  @Override
  public long[] getPartitionBytes(int phaseIndex) {
    return getPhaseOutput(phaseIndex).partitionBytes();
  }

  @Override
  public long getRowCount(int phaseIndex) {
    return getPhaseOutput(phaseIndex).rowCount();
  }

  @Override
  public Operator createPhaseReader(
      OperatorContext context,
      List<DataType> types,
      int phaseIndex,
      int firstPartition,
      int endPartition) {
    TaskAttemptId id = assignment.attemptId();
    PhaseOutput output = getPhaseOutput(phaseIndex);
    return sink -> {
      for (int part = 0; part < output.attempts().length; part++) {
        TaskAttemptId partId =
            new TaskAttemptId(id.jobId(), id.stageId(), id.taskIndex(), output.attempts()[part]);
        createOutputReader(
                context, types, partId, output.workers().get(part), firstPartition, endPartition)
            .produce(sink);
      }
    };
  }

  private Operator createCopyReader(
      OperatorContext context, List<DataType> types, TaskInput.Copy copy) {
    return sink -> {
      try {
        for (int part = 0; part < copy.outputs().size(); part++) {
          createOutputReader(
                  context,
                  types,
                  copy.outputs().get(part),
                  copy.workers().get(part),
                  0,
                  copy.partitionCount())
              .produce(sink);
        }
      } catch (InputLostException _) {
        throw new AttemptAbandonedException(TaskFailure.Abandoned.Reason.SOURCE_LOST);
      }
    };
  }

  private Operator createOutputReader(
      OperatorContext context,
      List<DataType> types,
      TaskAttemptId outputId,
      WorkerAddress holder,
      int firstPartition,
      int endPartition) {
    return new ShuffleReader(
        context,
        types,
        outputId,
        // This map range is never a stage's whole, so no source reorders the rows by merging runs.
        new TaskInput.Shuffle(
            outputId.stageId(), firstPartition, endPartition, 0, Integer.MAX_VALUE, false),
        new MapLocations(
            List.of(holder),
            new int[] {outputId.taskIndex()},
            new int[1],
            new long[] {outputId.attempt()}),
        environment.shuffle(),
        environment.connections());
  }

  @Override
  public boolean isInputLoss(RuntimeException failure) {
    return failure instanceof InputLostException;
  }

  private Operator createReader(
      OperatorContext context, List<DataType> types, TaskInput.Shuffle input) {
    MapLocations locations = mapLocations.get(input.stageId());
    if (locations == null) {
      throw new IllegalStateException("Stage " + input.stageId() + " has no map locations");
    }
    return createReader(context, types, input, locations);
  }

  private Operator createReader(
      OperatorContext context,
      List<DataType> types,
      TaskInput.Shuffle input,
      MapLocations locations) {
    return new ShuffleReader(
        context,
        types,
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
  public boolean mayBlockOnOpen(DataFile file) {
    return BlockId.parseLocation(file.location()) == null;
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
