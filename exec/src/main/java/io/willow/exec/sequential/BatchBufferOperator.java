package io.willow.exec.sequential;

import io.willow.exec.BatchSink;
import io.willow.exec.Operator;
import io.willow.memory.Page;
import io.willow.memory.Reservation;
import io.willow.memory.Scratch;
import io.willow.memory.TaskContext;
import org.jspecify.annotations.Nullable;

/** Produces a buffer's rows. A wide row goes to the consumer's spare memory, or else to scratch. */
final class BatchBufferOperator implements Operator {
  private final SpillableBatchBuffer buffer;
  private final TaskContext task;
  private @Nullable Reservation rowMemory;

  BatchBufferOperator(SpillableBatchBuffer buffer, TaskContext task) {
    this.buffer = buffer;
    this.task = task;
  }

  @Override
  public void offerRowMemory(Reservation reservation) {
    rowMemory = reservation;
  }

  @Override
  public void produce(BatchSink sink) {
    Reservation reservation = rowMemory;
    if (reservation == null || buffer.maxRowBytes() < SpillableBatchBuffer.MAX_SLICE_BYTES) {
      buffer.pushBatches(task, task.scratch(), sink);
      return;
    }
    Page page = reservation.allocate(buffer.maxRowBytes());
    try {
      buffer.pushBatches(task, new Scratch(page.address(), page.sizeBytes()), sink);
    } finally {
      reservation.free(page);
    }
  }
}
