package io.willow.worker.task;

import io.willow.columnar.DataType;
import io.willow.exec.Operator;
import io.willow.exec.OperatorContext;
import io.willow.exec.sequential.SequentialExecution;
import io.willow.exec.sort.RangePartitioner;
import io.willow.exec.stage.StageInput;
import io.willow.exec.write.TableWriter;
import io.willow.format.InputCursor;
import io.willow.memory.TaskContext;
import io.willow.plan.HeapEstimate;
import io.willow.plan.MemoryMinimums;
import io.willow.plan.Stage;
import io.willow.plan.StageOutput;
import io.willow.plan.TableTarget;
import io.willow.rpc.BlockId;
import io.willow.rpc.codec.RecordCodec;
import io.willow.rpc.control.MapLocations;
import io.willow.rpc.control.TaskAssignment;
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
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Connects a stage's operators to one attempt's inputs and output. It may run more than once. */
final class TaskRunner implements AutoCloseable {
  private static final RecordCodec<TaskAssignment> ASSIGNMENT_CODEC =
      RecordCodec.of(TaskAssignment.class);
  private static final long TASK_HEAP_BYTES = Runtime.getRuntime().maxMemory() / 4;

  private final HeldStage heldStage;
  private final int partitionCount;
  private final Map<Integer, MapLocations> mapLocations;
  private final TaskEnvironment environment;

  /** Stored, so that the splits of queued tasks stay within a budget. */
  private final RecordStore.Entry<TaskAssignment> storedAssignment;

  /** Continues over runs, so that a rerun never reuses the ID of an abandoned block. */
  private int nextFileIndex;

  private long writtenRowCount;

  private volatile @Nullable InputCursor cursor;

  /** A request that arrived while the task was queued. */
  private volatile boolean mustEndEarly;

  TaskRunner(
      HeldStage heldStage,
      TaskAssignment assignment,
      Map<Integer, MapLocations> mapLocations,
      RecordStore records,
      TaskEnvironment environment) {
    this.heldStage = heldStage;
    this.mapLocations = mapLocations;
    this.environment = environment;
    partitionCount = heldStage.definition.partitionCount();
    storedAssignment = records.createEntry(ASSIGNMENT_CODEC);
    storedAssignment.storeValue(assignment);
  }

  private AssignedSources createSources(TaskAssignment assignment) {
    return new AssignedSources(assignment, mapLocations, heldStage.resources, environment);
  }

  double estimateHeapShare() {
    return HeapEstimate.estimateTaskBytes(
            heldStage.plan.loadValue(), createSources(storedAssignment.loadValue())::getSplits)
        / (double) TASK_HEAP_BYTES;
  }

  long computeMinimumBytes(long maxRowBytes) {
    Stage stage = heldStage.plan.loadValue();
    AssignedSources sources = createSources(storedAssignment.loadValue());
    MemoryMinimums minimums = new MemoryMinimums(environment.memory().pageBytes(), maxRowBytes);
    return minimums.getTaskBytes(stage, sources::getSplits)
        + new StageInput(stage, sources, sources.assignment().range())
            .getExtraMinimumBytes(minimums);
  }

  TaskResult run(OperatorContext context) throws IOException {
    Stage stage = heldStage.plan.loadValue(context.task());
    TaskAssignment assignment = storedAssignment.loadValue(context.task());
    AssignedSources sources = createSources(assignment);
    StageInput input = new StageInput(stage, sources, assignment.range());
    boolean mayEndEarly = assignment.mayEndEarly() && input.isDivisible();
    InputCursor newCursor =
        input.createCursor(
            assignment.exchangeRowCounts(),
            mayEndEarly ? environment.checkpointPolicy() : InputCursor.Policy.NEVER);
    cursor = mayEndEarly ? newCursor : null;
    if (mustEndEarly) {
      requestEnd(0);
    }
    Operator root = input.createOperator(context, newCursor);
    Operator checkedRoot =
        sink -> {
          root.produce(sink);
          if (newCursor.isUnordered() && newCursor.hasEndedEarly()) {
            throw new TaskDividedException(newCursor.getCoverage());
          }
        };
    return writeRows(stage, sources, context, checkedRoot).withCoverage(newCursor.getCoverage());
  }

  /** Runs one operator at a time, each with the task's whole minimum. It never ends early. */
  TaskResult runSequentially(TaskContext task) throws IOException {
    Stage stage = heldStage.plan.loadValue(task);
    TaskAssignment assignment = storedAssignment.loadValue(task);
    AssignedSources sources = createSources(assignment);
    StageInput input = new StageInput(stage, sources, assignment.range());
    InputCursor newCursor =
        input.createCursor(assignment.exchangeRowCounts(), InputCursor.Policy.NEVER);
    cursor = null;
    try (SequentialExecution execution =
        new SequentialExecution(task, sources, assignment.resources().maxRowBytes())) {
      return execution
          .runStage(
              stage, input, newCursor, (context, root) -> writeRows(stage, sources, context, root))
          .withCoverage(newCursor.getCoverage());
    }
  }

  /** See {@link InputCursor#requestEnd}. Returns whether ending now would keep its output. */
  boolean requestEnd(long minRemainingNanos) {
    if (minRemainingNanos == 0) {
      mustEndEarly = true;
    }
    InputCursor current = cursor;
    if (current != null) {
      current.requestEnd(minRemainingNanos);
    }
    return current != null && !current.isUnordered();
  }

  @Override
  public void close() {
    storedAssignment.close();
  }

  private TaskResult writeRows(
      Stage stage, AssignedSources sources, OperatorContext context, Operator root) {
    List<DataType> types = stage.root().types();
    return switch (stage.output()) {
      case StageOutput.Single _ -> writeShuffle(sources, context, root, types, Partitioner.SINGLE);
      case StageOutput.Hash hash -> {
        int[] keyColumns = hash.keys().stream().mapToInt(Integer::intValue).toArray();
        HotKeySampler sampler =
            new HotKeySampler(
                new HashPartitioner(keyColumns, partitionCount, context.getScratch()),
                keyColumns,
                context.getScratch());
        yield writeShuffle(sources, context, root, types, sampler).withHotKey(sampler.findHotKey());
      }
      case StageOutput.Range range -> writeRanges(sources, context, root, types, range);
      case StageOutput.Result _ ->
          writeOutput(root, new ResultWriter(context.task(), environment.shuffle()));
      case StageOutput.Table table -> writeTable(sources, context, root, table);
    };
  }

  private TaskResult writeRanges(
      AssignedSources sources,
      OperatorContext context,
      Operator root,
      List<DataType> types,
      StageOutput.Range range) {
    Operator bounds = sources.createExchangeReader(context, range.bounds());
    try (RangePartitioner partitioner =
        RangePartitioner.create(context, bounds, types, range.keys(), partitionCount)) {
      return writeShuffle(sources, context, root, types, partitioner::partition);
    }
  }

  private TaskResult writeShuffle(
      AssignedSources sources,
      OperatorContext context,
      Operator root,
      List<DataType> types,
      Partitioner partitioner) {
    return writeOutput(
        root,
        new ShuffleWriter(
            context,
            types,
            sources.assignment().attemptId(),
            partitioner,
            partitionCount,
            environment.shuffle()));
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
          new DirectoryOutputFactory(sources.environment().externalStorage(), directory, blockIds);
      TableWriter.writeTable(context, countedRoot, table, files, files::setMetrics);
      return new TaskResult(
          writtenRowCount, 0, null, CompletableFuture.completedFuture(files.getFinishedFiles()));
    }
    BlockOutputFactory files =
        new BlockOutputFactory(
            sources.environment().blocks(), blockIds, assignment.replicaCandidates());
    TableWriter.writeTable(context, countedRoot, table, files, _ -> {});
    return new TaskResult(writtenRowCount, 0, null, files.collectBlocks());
  }
}
