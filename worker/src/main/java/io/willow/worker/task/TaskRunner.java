package io.willow.worker.task;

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
import io.willow.rpc.control.TaskAssignment;
import io.willow.worker.shuffle.HashPartitioner;
import io.willow.worker.shuffle.OutputWriter;
import io.willow.worker.shuffle.Partitioner;
import io.willow.worker.shuffle.ResultWriter;
import io.willow.worker.shuffle.ShuffleWriter;
import io.willow.worker.store.BlockOutputFactory;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Connects a stage's operators to one attempt's inputs and output. It may run more than once. */
final class TaskRunner {
  private static final long TASK_HEAP_BYTES = Runtime.getRuntime().maxMemory() / 4;

  private final Stage stage;
  private final int partitionCount;
  private final AssignedSources sources;

  /** Continues over runs, so that a rerun never reuses the ID of an abandoned block. */
  private int nextFileIndex;

  private long writtenRowCount;

  TaskRunner(Stage stage, int partitionCount, AssignedSources sources) {
    this.stage = stage;
    this.partitionCount = partitionCount;
    this.sources = sources;
  }

  double estimateHeapShare() {
    return HeapEstimate.estimateTaskBytes(stage, sources::getSplits) / (double) TASK_HEAP_BYTES;
  }

  long computeMinimumBytes(long maxRowBytes) {
    return new MemoryMinimums(sources.environment().memory().pageBytes(), maxRowBytes)
        .getTaskBytes(stage, sources::getSplits);
  }

  TaskResult run(OperatorContext context) {
    return writeRows(context, new OperatorFactory(context, sources).createOperator(stage.root()));
  }

  /** Runs one operator at a time, each with the task's whole minimum. */
  TaskResult runSequentially(TaskContext task) {
    try (SequentialExecution execution =
        new SequentialExecution(task, sources, sources.assignment().resources().maxRowBytes())) {
      return execution.runStage(stage, this::writeRows);
    }
  }

  private TaskResult writeRows(OperatorContext context, Operator root) {
    return switch (stage.output()) {
      case StageOutput.Single _ -> writeShuffle(context, root, Partitioner.SINGLE);
      case StageOutput.Hash hash ->
          writeShuffle(
              context,
              root,
              new HashPartitioner(
                  hash.keys().stream().mapToInt(Integer::intValue).toArray(),
                  partitionCount,
                  context.scratch()));
      case StageOutput.Range range -> writeRanges(context, root, range);
      case StageOutput.Result _ ->
          writeOutput(root, new ResultWriter(context.task(), sources.environment().shuffle()));
      case StageOutput.Table table -> writeTable(context, root, table);
    };
  }

  private TaskResult writeRanges(OperatorContext context, Operator root, StageOutput.Range range) {
    Operator bounds = sources.createExchangeReader(context, range.bounds());
    try (RangePartitioner partitioner =
        RangePartitioner.create(
            context, bounds, stage.root().types(), range.keys(), partitionCount)) {
      return writeShuffle(context, root, partitioner::partition);
    }
  }

  private TaskResult writeShuffle(OperatorContext context, Operator root, Partitioner partitioner) {
    return writeOutput(
        root,
        new ShuffleWriter(
            context,
            stage.root().types(),
            sources.assignment().attemptId(),
            partitioner,
            partitionCount,
            sources.environment().shuffle()));
  }

  private static TaskResult writeOutput(Operator root, OutputWriter writer) {
    try (writer) {
      root.produce(writer);
      return new TaskResult(
          writer.rowCount(),
          writer.maxRowBytes(),
          writer.finish(),
          CompletableFuture.completedFuture(List.of()));
    }
  }

  private TaskResult writeTable(OperatorContext context, Operator root, StageOutput.Table table) {
    TaskAssignment assignment = sources.assignment();
    BlockOutputFactory files =
        new BlockOutputFactory(
            sources.environment().blocks(),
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
