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
import io.willow.rpc.control.TaskAssignment;
import io.willow.worker.shuffle.HashPartitioner;
import io.willow.worker.shuffle.OutputWriter;
import io.willow.worker.shuffle.Partitioner;
import io.willow.worker.shuffle.ResultWriter;
import io.willow.worker.shuffle.ShuffleWriter;
import io.willow.worker.store.BlockOutputFactory;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Connects a stage's operators to one attempt's inputs and output. It may run more than once. */
final class TaskRunner {
  private static final long TASK_HEAP_BYTES = Runtime.getRuntime().maxMemory() / 4;

  private final PlanStore.StoredPlan plan;
  private final int partitionCount;
  private final AssignedSources sources;

  /** Continues over runs, so that a rerun never reuses the ID of an abandoned block. */
  private int nextFileIndex;

  private long writtenRowCount;

  TaskRunner(PlanStore.StoredPlan plan, int partitionCount, AssignedSources sources) {
    this.plan = plan;
    this.partitionCount = partitionCount;
    this.sources = sources;
  }

  double estimateHeapShare() {
    return HeapEstimate.estimateTaskBytes(plan.loadStage(), sources::getSplits)
        / (double) TASK_HEAP_BYTES;
  }

  long computeMinimumBytes(long maxRowBytes) {
    return new MemoryMinimums(sources.environment().memory().pageBytes(), maxRowBytes)
        .getTaskBytes(plan.loadStage(), sources::getSplits);
  }

  TaskResult run(OperatorContext context) throws IOException {
    Stage stage = plan.loadStage(context.task());
    return writeRows(
        stage, context, new OperatorFactory(context, sources).createOperator(stage.root()));
  }

  /** Runs one operator at a time, each with the task's whole minimum. */
  TaskResult runSequentially(TaskContext task) throws IOException {
    Stage stage = plan.loadStage(task);
    try (SequentialExecution execution =
        new SequentialExecution(task, sources, sources.assignment().resources().maxRowBytes())) {
      return execution.runStage(stage, (context, root) -> writeRows(stage, context, root));
    }
  }

  private TaskResult writeRows(Stage stage, OperatorContext context, Operator root) {
    List<DataType> types = stage.root().types();
    return switch (stage.output()) {
      case StageOutput.Single _ -> writeShuffle(context, root, types, Partitioner.SINGLE);
      case StageOutput.Hash hash ->
          writeShuffle(
              context,
              root,
              types,
              new HashPartitioner(
                  hash.keys().stream().mapToInt(Integer::intValue).toArray(),
                  partitionCount,
                  context.getScratch()));
      case StageOutput.Range range -> writeRanges(context, root, types, range);
      case StageOutput.Result _ ->
          writeOutput(root, new ResultWriter(context.task(), sources.environment().shuffle()));
      case StageOutput.Table table -> writeTable(context, root, table);
    };
  }

  private TaskResult writeRanges(
      OperatorContext context, Operator root, List<DataType> types, StageOutput.Range range) {
    Operator bounds = sources.createExchangeReader(context, range.bounds());
    try (RangePartitioner partitioner =
        RangePartitioner.create(context, bounds, types, range.keys(), partitionCount)) {
      return writeShuffle(context, root, types, partitioner::partition);
    }
  }

  private TaskResult writeShuffle(
      OperatorContext context, Operator root, List<DataType> types, Partitioner partitioner) {
    return writeOutput(
        root,
        new ShuffleWriter(
            context,
            types,
            sources.assignment().attemptId(),
            partitioner,
            partitionCount,
            sources.environment().shuffle()));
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
