package io.willow.worker.task;

import io.willow.columnar.DataType;
import io.willow.exec.Operator;
import io.willow.exec.OperatorContext;
import io.willow.exec.sequential.SequentialExecution;
import io.willow.exec.sort.RangePartitioner;
import io.willow.exec.stage.MeteredInput;
import io.willow.exec.stage.PhaseInput;
import io.willow.exec.stage.ScanInput;
import io.willow.exec.stage.StageInput;
import io.willow.exec.write.TableWriter;
import io.willow.format.AttemptMonitor;
import io.willow.format.InputCursor;
import io.willow.format.scan.FooterCache;
import io.willow.function.ProcessSizes;
import io.willow.function.TaskFunctions;
import io.willow.memory.TaskBody;
import io.willow.memory.TaskContext;
import io.willow.memory.TaskStatistics;
import io.willow.plan.file.TableTarget;
import io.willow.plan.node.InputRange;
import io.willow.plan.node.PhasePlan;
import io.willow.plan.node.PlanNode;
import io.willow.plan.node.Stage;
import io.willow.plan.node.StageOutput;
import io.willow.plan.sizing.FunctionMinimums;
import io.willow.plan.sizing.HeapEstimate;
import io.willow.plan.sizing.MemoryMinimums;
import io.willow.rpc.BlockId;
import io.willow.rpc.TaskAttemptId;
import io.willow.rpc.codec.RecordCodec;
import io.willow.rpc.control.MapLocations;
import io.willow.rpc.control.TaskAssignment;
import io.willow.rpc.control.TaskFailure;
import io.willow.rpc.control.TaskInput;
import io.willow.worker.shuffle.ShuffleStore;
import io.willow.worker.shuffle.write.HashPartitioner;
import io.willow.worker.shuffle.write.OutputWriter;
import io.willow.worker.shuffle.write.Partitioner;
import io.willow.worker.shuffle.write.ResultWriter;
import io.willow.worker.shuffle.write.ShuffleWriter;
import io.willow.worker.store.BlockOutputFactory;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Connects a stage's operators to one attempt's inputs and output. It may run more than once. */
final class TaskRunner implements AutoCloseable {
  private static final RecordCodec<TaskAssignment> ASSIGNMENT_CODEC =
      RecordCodec.of(TaskAssignment.class);
  private static final long TASK_HEAP_BYTES = Runtime.getRuntime().maxMemory() / 4;

  private final HeldStage heldStage;

  private final Map<Integer, MapLocations> mapLocations;
  private final TaskEnvironment environment;

  /** Stored, so that the splits of queued tasks stay within a budget. */
  private final RecordStore.Entry<TaskAssignment> storedAssignment;

  /** Continues over runs, so that a rerun never reuses the ID of an abandoned block. */
  private int nextFileIndex;

  private long writtenRowCount;

  /** Set by {@link #computeMinimumBytes}, so that other tasks do not decode their plan again. */
  private volatile boolean callsFunctions;

  /** Set during a run. */
  private @Nullable TaskFunctions functions;

  private final AttemptMonitor monitor;

  /** Whether the current run keeps its output if it ends early. */
  private volatile boolean hasPositions;

  TaskRunner(
      HeldStage heldStage,
      TaskAssignment assignment,
      Map<Integer, MapLocations> mapLocations,
      RecordStore records,
      Supplier<@Nullable TaskStatistics> statisticsSource,
      TaskEnvironment environment) {
    monitor = new AttemptMonitor(statisticsSource);
    this.heldStage = heldStage;
    this.mapLocations = mapLocations;
    this.environment = environment;

    storedAssignment = records.createEntry(ASSIGNMENT_CODEC);
    storedAssignment.storeValue(assignment);
    for (TaskInput input : assignment.inputs().values()) {
      if (input instanceof TaskInput.Scan scan) {
        FooterCache.SHARED.requestFooters(environment.externalStorage(), scan.splits());
      }
    }
  }

  private AssignedSources createSources(TaskAssignment assignment) {
    return new AssignedSources(
        assignment, mapLocations, heldStage.resources, environment, functions);
  }

  /** Returns the first sizes of the task's child processes. */
  ProcessSizes createProcessSizes(long availableBytes) {
    return !callsFunctions
        ? ProcessSizes.NONE
        : ProcessSizes.create(
            loadOwnStage(storedAssignment.loadValue()), environment.children(), availableBytes);
  }

  /** Runs {@code body} with the child processes that its operators may call. */
  TaskResult runWithFunctions(TaskContext task, ProcessSizes sizes, TaskBody<TaskResult> body)
      throws Exception {
    long jobId = storedAssignment.loadValue(task).attemptId().jobId();
    try (TaskFunctions opened =
        new TaskFunctions(environment.children(), jobId, sizes, task, monitor::addSetupNanos)) {
      functions = opened;
      return body.run(task);
    } finally {
      functions = null;
    }
  }

  private Stage loadOwnStage(TaskAssignment assignment) {
    Stage stage = replaceByCopy(heldStage.plan.loadValue(), assignment);
    return assignment.phaseOutputs() != null
        ? getPhaseStage(PhasePlan.of(stage), assignment)
        : stage;
  }

  /** Returns {@code stage}, unless the task only copies the output of another job. */
  private static Stage replaceByCopy(Stage stage, TaskAssignment assignment) {
    int leafId = TaskInput.Copy.LEAF_ID;
    return assignment.inputs().get(leafId) instanceof TaskInput.Copy
        ? new Stage(
            stage.id(),
            new PlanNode.Exchange(leafId, stage.id(), stage.root().types(), false),
            stage.output())
        : stage;
  }

  double estimateHeapShare() {
    TaskAssignment assignment = storedAssignment.loadValue();
    return HeapEstimate.estimateTaskBytes(
            replaceByCopy(heldStage.plan.loadValue(), assignment),
            createSources(assignment)::getSplits)
        / (double) TASK_HEAP_BYTES;
  }

  /** Returns the minimum of the operators, without that of child processes. */
  long computeMinimumBytes(long maxRowBytes) {
    TaskAssignment assignment = storedAssignment.loadValue();
    Stage stage = loadOwnStage(assignment);
    long functionBytes = FunctionMinimums.getTaskBytes(stage);
    callsFunctions = functionBytes > 0;
    return new MemoryMinimums(environment.memory().pageBytes(), maxRowBytes)
            .getTaskBytes(stage, createSources(assignment)::getSplits)
        - functionBytes;
  }

  private static boolean hasScan(Stage stage) {
    return !stage.findNodes(PlanNode.Scan.class).isEmpty();
  }

  private static Stage getPhaseStage(PhasePlan plan, TaskAssignment assignment) {
    return plan.getPhase(assignment.range().getPhaseNumber()).stage();
  }

  TaskResult run(OperatorContext context) throws IOException {
    TaskAssignment assignment = storedAssignment.loadValue(context.task());
    Stage stage = replaceByCopy(heldStage.plan.loadValue(context.task()), assignment);
    AssignedSources sources = createSources(assignment);
    InputRange range = assignment.range();
    InputCursor.Policy policy =
        assignment.mayEndEarly() ? environment.checkpointPolicy() : InputCursor.Policy.NEVER;
    boolean mayEndEarly = !policy.equals(InputCursor.Policy.NEVER);
    AttemptMonitor runMonitor = mayEndEarly ? monitor : AttemptMonitor.createIdle();
    hasPositions = mayEndEarly && (assignment.phaseOutputs() != null || hasScan(stage));
    if (assignment.phaseOutputs() != null) {
      PhasePlan plan = PhasePlan.of(stage);
      PhaseInput input = new PhaseInput(plan, sources, range, policy, runMonitor);
      return writeRows(
              getPhaseStage(plan, assignment),
              sources,
              context,
              input.createOperator(context),
              bounds -> input.createReader(context, bounds))
          .withCoverage(input.getCoverage().withFingerprint(assignment.computeFingerprint()));
    }
    StageInput input =
        hasScan(stage)
            ? new ScanInput(stage, sources, range, policy, runMonitor)
            : new MeteredInput(stage, sources, assignment.exchangeSizes(), policy, runMonitor);
    return writeRows(
            stage,
            sources,
            context,
            input.createOperator(context),
            bounds -> sources.createExchangeReader(context, bounds))
        .withCoverage(input.getCoverage());
  }

  /** Runs one operator at a time, each with the task's whole minimum. It never ends early. */
  TaskResult runSequentially(TaskContext task) throws IOException {
    TaskAssignment assignment = storedAssignment.loadValue(task);
    Stage stage = replaceByCopy(heldStage.plan.loadValue(task), assignment);
    if (assignment.phaseOutputs() != null) {
      throw new AttemptAbandonedException(TaskFailure.Abandoned.Reason.WIDE_ROW);
    }
    hasPositions = false;
    AssignedSources sources = createSources(assignment);
    ScanInput input =
        new ScanInput(
            stage,
            sources,
            assignment.range(),
            InputCursor.Policy.NEVER,
            AttemptMonitor.createIdle());
    try (SequentialExecution execution =
        new SequentialExecution(task, sources, assignment.resources().maxRowBytes())) {
      return execution
          .runStage(
              stage,
              input,
              (context, root) ->
                  writeRows(
                      stage,
                      sources,
                      context,
                      root,
                      bounds -> sources.createExchangeReader(context, bounds)))
          .withCoverage(input.getCoverage());
    }
  }

  /** See {@link AttemptMonitor#requestEnd}. Returns whether ending now would keep its output. */
  boolean requestEnd(long minRemainingNanos) {
    monitor.requestEnd(minRemainingNanos);
    return hasPositions;
  }

  @Override
  public void close() {
    storedAssignment.close();
  }

  private TaskResult writeRows(
      Stage stage,
      AssignedSources sources,
      OperatorContext context,
      Operator root,
      Function<PlanNode.Exchange, Operator> boundsReaders) {
    List<DataType> types = stage.root().types();
    int partitionCount =
        !sources.assignment().range().isIntermediate()
            ? heldStage.definition.partitionCount()
            : stage.output() instanceof StageOutput.Single ? 1 : PhasePlan.PARTITION_COUNT;
    return switch (stage.output()) {
      case StageOutput.Single _ ->
          writeShuffle(sources, context, root, types, Partitioner.SINGLE, partitionCount);
      case StageOutput.Hash hash -> {
        int[] keyColumns = hash.keys().stream().mapToInt(Integer::intValue).toArray();
        HotKeySampler sampler =
            new HotKeySampler(
                new HashPartitioner(keyColumns, partitionCount, context.getScratch()),
                keyColumns,
                context.getScratch());
        yield writeShuffle(sources, context, root, types, sampler, partitionCount)
            .withHotKey(sampler.findHotKey());
      }
      case StageOutput.Range range -> {
        try (RangePartitioner partitioner =
            RangePartitioner.create(
                context,
                boundsReaders.apply(range.bounds()),
                types,
                range.keys(),
                partitionCount)) {
          yield writeShuffle(sources, context, root, types, partitioner::partition, partitionCount);
        }
      }
      case StageOutput.Result _ ->
          writeOutput(root, new ResultWriter(context.task(), environment.shuffle()));
      case StageOutput.Table table -> writeTable(sources, context, root, table);
    };
  }

  private TaskResult writeShuffle(
      AssignedSources sources,
      OperatorContext context,
      Operator root,
      List<DataType> types,
      Partitioner partitioner,
      int partitionCount) {
    TaskAttemptId id = sources.assignment().attemptId();
    ShuffleStore store = environment.shuffle();
    if (!sources.assignment().range().isIntermediate()) {
      return writeOutput(
          root, new ShuffleWriter(context, types, id, partitioner, partitionCount, store));
    }
    // The stage's dictionary is for the columns of its own output.
    TaskAttemptId writerId =
        new TaskAttemptId(id.jobId(), ~id.stageId(), id.taskIndex(), id.attempt());
    Runnable dictionaryRelease = store.embedDictionary(writerId.jobId(), writerId.stageId());
    try {
      return writeOutput(
          root, new ShuffleWriter(context, types, writerId, partitioner, partitionCount, store));
    } finally {
      dictionaryRelease.run();
    }
  }

  private static TaskResult writeOutput(Operator root, OutputWriter writer) {
    try (writer) {
      root.produce(writer);
      return new TaskResult(
          writer.getRowCount(),
          writer.maxRowBytes(),
          writer.finish(),
          CompletableFuture.completedFuture(List.of()));
    }
  }

  private TaskResult writeTable(
      AssignedSources sources, OperatorContext context, Operator root, StageOutput.Table table) {
    TaskAssignment assignment = sources.assignment();
    Supplier<BlockId> blockIds = () -> new BlockId(assignment.attemptId(), nextFileIndex++);
    writtenRowCount = 0;
    Operator countedRoot =
        sink ->
            root.produce(
                batch -> {
                  writtenRowCount += batch.rowCount();
                  sink.push(batch);
                });
    if (table.target().directory() instanceof TableTarget.Directory directory) {
      DirectoryOutputFactory files =
          new DirectoryOutputFactory(
              sources.environment().externalStorage(), directory, assignment.range(), blockIds);
      TableWriter.writeTable(context, countedRoot, table, files, files::setMetrics);
      return new TaskResult(writtenRowCount, 0, null, files.collectBlocks());
    }
    BlockOutputFactory files =
        new BlockOutputFactory(
            sources.environment().blocks(),
            blockIds,
            assignment.replicaCandidates(),
            assignment.replicaCount());
    TableWriter.writeTable(context, countedRoot, table, files, _ -> {});
    return new TaskResult(writtenRowCount, 0, null, files.collectBlocks());
  }
}
