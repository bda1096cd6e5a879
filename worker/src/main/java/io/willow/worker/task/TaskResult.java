package io.willow.worker.task;

import io.willow.plan.node.InputCoverage;
import io.willow.rpc.control.HotKey;
import io.willow.rpc.control.WrittenBlock;
import io.willow.worker.shuffle.TaskOutput;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * What one run of a task produced.
 *
 * @param output the shuffle data or query result, or null for a table write
 * @param blocks completes once the task's files are durable, which needs no task slot
 */
record TaskResult(
    long rowCount,
    long maxRowBytes,
    @Nullable TaskOutput output,
    CompletableFuture<List<WrittenBlock>> blocks,
    InputCoverage coverage,
    @Nullable HotKey hotKey) {
  TaskResult(
      long rowCount,
      long maxRowBytes,
      @Nullable TaskOutput output,
      CompletableFuture<List<WrittenBlock>> blocks) {
    this(rowCount, maxRowBytes, output, blocks, InputCoverage.ALL, null);
  }

  TaskResult withCoverage(InputCoverage newCoverage) {
    return new TaskResult(rowCount, maxRowBytes, output, blocks, newCoverage, hotKey);
  }

  TaskResult withHotKey(@Nullable HotKey newKey) {
    return new TaskResult(rowCount, maxRowBytes, output, blocks, coverage, newKey);
  }
}
