package io.willow.exec.sequential;

import io.willow.exec.Operator;
import io.willow.exec.OperatorContext;
import io.willow.exec.TaskSources;
import io.willow.exec.stage.OperatorFactory;
import io.willow.exec.stage.ScanInput;
import io.willow.memory.MinimumTooSmallException;
import io.willow.memory.Page;
import io.willow.memory.Reservation;
import io.willow.memory.Scratch;
import io.willow.memory.ScratchExhaustedException;
import io.willow.memory.TaskContext;
import io.willow.plan.node.PlanNode;
import io.willow.plan.node.Stage;
import io.willow.plan.sizing.MemoryMinimums;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/**
 * Runs a task's operators one after another, each from buffers into a buffer. A pipeline needs room
 * for a few rows in every operator at once; here each operator has the task's whole minimum. For
 * rows that are too wide for the pipeline. See journal/wide-rows.md.
 */
public final class SequentialExecution implements AutoCloseable {
  /** Covers the headers that operators add to a row, and is the precision of the size search. */
  private static final long ROW_SLACK_BYTES = 64 << 10;

  private static final long INITIAL_SCRATCH_SLACK_BYTES = 3 << 20;

  private final TaskContext task;
  private final TaskSources sources;
  private final long maxExchangeRowBytes;
  private final Reservation bufferReservation;
  private final List<SpillableBatchBuffer> buffers = new ArrayList<>();
  private final IdentityHashMap<PlanNode, SpillableBatchBuffer> scanBuffers =
      new IdentityHashMap<>();

  /** {@code maxExchangeRowBytes} is the size of the widest row in the task's shuffled inputs. */
  public SequentialExecution(TaskContext task, TaskSources sources, long maxExchangeRowBytes) {
    this.task = task;
    this.sources = sources;
    this.maxExchangeRowBytes = maxExchangeRowBytes;
    this.bufferReservation = task.newReservation("operator buffers", task.pageBytes());
  }

  /** Passes the stage's rows to {@code writer}, which is called again if its memory is short. */
  public <T> T runStage(
      Stage stage, ScanInput input, BiFunction<OperatorContext, Operator, T> writer) {
    PlanNode root = materializeScans(stage.root(), input);
    SpillableBatchBuffer rows =
        materializeNode(NodeSplitter.splitNodes(root), (_, operator) -> operator);
    RowSizeError error = new RowSizeError();
    error.addCandidate(rows.maxRowBytes(), rows.describeWidestRow(stage.root()));
    return runStep(
        "output",
        error,
        rows.maxRowBytes(),
        rows.maxValueBytes(),
        minimums -> minimums.getOutputBytes(stage.output(), stage.root().types()),
        context -> writer.apply(context, new BatchBufferOperator(rows, context.task())));
  }

  /** Replaces each scan with a leaf that stands for the buffer of its rows in the task's range. */
  private PlanNode materializeScans(PlanNode node, ScanInput input) {
    if (!(node instanceof PlanNode.Scan scan)) {
      return node.mapInputs(child -> materializeScans(child, input));
    }
    PlanNode leaf = new PlanNode.Values(node.types(), List.of());
    scanBuffers.put(leaf, materializeNode(scan, (_, source) -> input.attachCursor(scan, source)));
    return leaf;
  }

  private SpillableBatchBuffer materializeNode(
      PlanNode node, BiFunction<OperatorContext, Operator, Operator> selectRows) {
    if (scanBuffers.get(node) instanceof SpillableBatchBuffer buffer) {
      return buffer;
    }
    IdentityHashMap<PlanNode, SpillableBatchBuffer> inputs = new IdentityHashMap<>();
    long rowBytes = node instanceof PlanNode.Exchange ? maxExchangeRowBytes : 0;
    long valueBytes = 0;
    RowSizeError error = new RowSizeError();
    error.addCandidate(rowBytes, "");
    for (PlanNode input : node.inputs()) {
      SpillableBatchBuffer buffer = materializeNode(input, (_, operator) -> operator);
      inputs.put(input, buffer);
      error.addCandidate(buffer.maxRowBytes(), buffer.describeWidestRow(input));
      rowBytes = Math.max(rowBytes, buffer.maxRowBytes());
      valueBytes = Math.max(valueBytes, buffer.maxValueBytes());
    }
    SpillableBatchBuffer output =
        new SpillableBatchBuffer(node.types(), bufferReservation, task.pageBytes());
    buffers.add(output);
    runStep(
        node.getClass().getSimpleName(),
        error,
        rowBytes,
        valueBytes,
        minimums -> minimums.getNodeBytes(node, sources::getSplits),
        context -> {
          output.close();
          OperatorFactory factory = new OperatorFactory(context, sources);
          inputs.forEach(
              (input, buffer) ->
                  factory.replaceNode(input, new BatchBufferOperator(buffer, context.task())));
          selectRows
              .apply(context, factory.createOperator(node))
              .produce(batch -> output.appendBatch(batch, context.getScratch()));
          return output;
        });
    inputs.values().forEach(SpillableBatchBuffer::close);
    return output;
  }

  /**
   * Divides the memory between the operator's minimum and scratch. The operator's own rows, such as
   * groups, can be wider than its input, so a binary search finds how much wider.
   */
  private <T> T runStep(
      String name,
      RowSizeError error,
      long inputRowBytes,
      long inputValueBytes,
      ToLongFunction<MemoryMinimums> minimum,
      Function<OperatorContext, T> step) {
    long tooSmallBytes = 0;
    long tooLargeBytes = task.unassignedMinimumBytes();
    for (long extraBytes = ROW_SLACK_BYTES;
        tooLargeBytes - tooSmallBytes > ROW_SLACK_BYTES;
        extraBytes = (tooSmallBytes + tooLargeBytes) / 2) {
      MemoryMinimums minimums =
          new MemoryMinimums(
              task.pageBytes(), inputRowBytes + extraBytes, inputValueBytes + extraBytes);
      try {
        return runWithGrowingScratch(
            Math.min(Page.MAX_BYTES, task.unassignedMinimumBytes() - minimum.applyAsLong(minimums)),
            minimums,
            step);
      } catch (MinimumTooSmallException _) {
        tooSmallBytes = extraBytes;
      } catch (ScratchExhaustedException failure) {
        error.addCandidate(failure.requestedBytes(), failure.subject());
        tooLargeBytes = extraBytes;
      }
    }
    throw error.createException(name, task.unassignedMinimumBytes());
  }

  /** Scratch is pinned, and whatever is not pinned stays available to the JVM. */
  private <T> T runWithGrowingScratch(
      long maxScratchBytes, MemoryMinimums minimums, Function<OperatorContext, T> step) {
    if (maxScratchBytes < task.scratch().capacityBytes()) {
      throw new ScratchExhaustedException(task.scratch().capacityBytes(), 0, maxScratchBytes);
    }
    for (long bytes = minimums.maxRowBytes() + INITIAL_SCRATCH_SLACK_BYTES;
        bytes < maxScratchBytes; ) {
      try {
        return runWithScratch(Page.roundDownSize(bytes), minimums, step);
      } catch (ScratchExhaustedException failure) {
        if (failure.requestedBytes() > maxScratchBytes) {
          throw failure;
        }
        bytes = Math.max(2 * bytes, failure.requiredCapacityBytes() + INITIAL_SCRATCH_SLACK_BYTES);
      }
    }
    return runWithScratch(Page.roundDownSize(maxScratchBytes), minimums, step);
  }

  private <T> T runWithScratch(
      long scratchBytes, MemoryMinimums minimums, Function<OperatorContext, T> step) {
    try (Reservation reservation = task.newReservation("operator scratch", scratchBytes)) {
      Page page = reservation.allocate(scratchBytes);
      try {
        return step.apply(
            new OperatorContext(
                new StepContext(task, new Scratch(page.address(), scratchBytes)),
                minimums.maxRowBytes(),
                minimums.maxValueBytes()));
      } finally {
        reservation.free(page);
      }
    }
  }

  @Override
  public void close() {
    buffers.forEach(SpillableBatchBuffer::close);
    bufferReservation.close();
  }
}
