package io.willow.worker.task;

import io.willow.columnar.DataType;
import io.willow.exec.Operator;
import io.willow.exec.OperatorContext;
import io.willow.exec.OperatorFactory;
import io.willow.exec.sequential.SequentialExecution;
import io.willow.exec.sort.RangePartitioner;
import io.willow.exec.write.TableWriter;
import io.willow.memory.TaskContext;
import io.willow.plan.HeapEstimate;
import io.willow.plan.MemoryMinimums;
import io.willow.plan.Stage;
import io.willow.plan.StageOutput;
import io.willow.rpc.BlockId;
import io.willow.rpc.codec.RecordCodec;
import io.willow.rpc.control.MapLocations;
import io.willow.rpc.control.TaskAssignment;
import io.willow.worker.shuffle.HashPartitioner;
import io.willow.worker.shuffle.OutputWriter;
import io.willow.worker.shuffle.Partitioner;
import io.willow.worker.shuffle.ResultWriter;
import io.willow.worker.shuffle.ShuffleWriter;
import io.willow.worker.store.BlockOutputFactory;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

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
    return new MemoryMinimums(environment.memory().pageBytes(), maxRowBytes)
        .getTaskBytes(
            heldStage.plan.loadValue(), createSources(storedAssignment.loadValue())::getSplits);
  }

  TaskResult run(OperatorContext context) throws IOException {
    Stage stage = heldStage.plan.loadValue(context.task());
    AssignedSources sources = createSources(storedAssignment.loadValue(context.task()));
    return writeRows(
        stage,
        sources,
        context,
        new OperatorFactory(context, sources).createOperator(stage.root()));
  }

  /** Runs one operator at a time, each with the task's whole minimum. */
  TaskResult runSequentially(TaskContext task) throws IOException {
    Stage stage = heldStage.plan.loadValue(task);
    AssignedSources sources = createSources(storedAssignment.loadValue(task));
    try (SequentialExecution execution =
        new SequentialExecution(task, sources, sources.assignment().resources().maxRowBytes())) {
      return execution.runStage(stage, (context, root) -> writeRows(stage, sources, context, root));
    }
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
      case StageOutput.Hash hash ->
          writeShuffle(
              sources,
              context,
              root,
              types,
              new HashPartitioner(
                  hash.keys().stream().mapToInt(Integer::intValue).toArray(),
                  partitionCount,
                  context.getScratch()));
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
    BlockOutputFactory files =
        new BlockOutputFactory(
            environment.blocks(),
            () -> new BlockId(assignment.attemptId(), nextFileIndex++),
            assignment.replicaCandidates());
    writtenRowCount = 0;
    Operator countedRoot =
        sink ->
            root.produce(
                batch -> {
                  writtenRowCount += batch.rowCount();
                  sink.push(batch);
                });
    TableWriter.writeTable(context, countedRoot, table.schema(), table.partitionColumns(), files);
    return new TaskResult(writtenRowCount, 0, null, files.collectBlocks());
  }
}
