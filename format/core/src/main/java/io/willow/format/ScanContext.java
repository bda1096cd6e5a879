package io.willow.format;

import io.willow.columnar.Batch;
import io.willow.columnar.Schema;
import io.willow.memory.Reservation;
import io.willow.memory.Scratch;
import io.willow.memory.TaskContext;
import io.willow.plan.file.ReadSettings;
import java.util.function.Consumer;

/**
 * What a task's splits are scanned with.
 *
 * @param task has one standard page of its minimum unassigned
 * @param columns the table's columns to read; those that a file lacks are NULL
 */
public record ScanContext(
    TaskContext task,
    Reservation reservation,
    Schema columns,
    ReadSettings settings,
    ScanFilter filter,
    InputCursor cursor,
    Consumer<Batch> sink) {
  /** Returns a context for an auxiliary scan within this one's memory. */
  public ScanContext withOutput(Schema newColumns, ScanFilter newFilter, Consumer<Batch> newSink) {
    return new ScanContext(
        task, reservation, newColumns, settings, newFilter, InputCursor.createUnlimited(), newSink);
  }

  /** A safe point inside a batch, unless too little scratch is left for revocation callbacks. */
  public static void offerSafePoint(TaskContext task) {
    Scratch scratch = task.scratch();
    if (scratch.availableBytes() >= scratch.capacityBytes() / 4 * 3) {
      task.safePoint();
    }
  }

  /** Returns the scratch that the vectors of one batch may take. */
  public long getBatchBytes() {
    return task.scratch().capacityBytes() / 8;
  }

  public int getMaxBatchRows() {
    long rowBytes = columns.types().stream().mapToLong(t -> t.physicalType().byteWidth()).sum();
    return Math.clamp(getBatchBytes() / Math.max(1, rowBytes), 1, Batch.MAX_ROWS);
  }
}
