package io.willow.exec.sequential;

import io.willow.exec.BatchSink;
import io.willow.exec.Operator;
import io.willow.memory.Page;
import io.willow.memory.Reservation;
import io.willow.memory.Scratch;
import io.willow.memory.TaskContext;
import org.jspecify.annotations.Nullable;

/** Produces a spool's rows. A wide row goes to the consumer's spare memory, or else to scratch. */
final class SpoolOperator implements Operator {
  private final BatchSpool spool;
  private final TaskContext task;
  private @Nullable Reservation rowMemory;

  SpoolOperator(BatchSpool spool, TaskContext task) {
    this.spool = spool;
    this.task = task;
  }

  @Override
  public void offerRowMemory(Reservation reservation) {
    rowMemory = reservation;
  }

  @Override
  public void produce(BatchSink sink) {
    Reservation reservation = rowMemory;
    if (reservation == null || spool.maxRowBytes() < BatchSpool.MAX_SLICE_BYTES) {
      spool.pushBatches(task, task.scratch(), sink);
      return;
    }
    Page page = reservation.allocate(spool.maxRowBytes());
    try {
      spool.pushBatches(task, new Scratch(page.address(), page.sizeBytes()), sink);
    } finally {
      reservation.free(page);
    }
  }
}
