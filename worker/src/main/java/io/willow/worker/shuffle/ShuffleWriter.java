package io.willow.worker.shuffle;

import io.willow.columnar.Batch;
import io.willow.columnar.DataType;
import io.willow.columnar.Selection;
import io.willow.exec.OperatorContext;
import io.willow.memory.MinimumTooSmallException;
import io.willow.memory.Reservation;
import io.willow.memory.Scratch;
import io.willow.memory.TaskContext;
import io.willow.plan.ShuffleMinimums;
import io.willow.rpc.TaskAttemptId;
import java.util.List;

/** Writes a map task's rows as runs of blocks. Revocation ends the current run early. */
public final class ShuffleWriter implements OutputWriter {
  /** Above this size the buffer's cache misses cost more than longer segments save. */
  private static final long MAX_BUFFER_BYTES = 16 << 20;

  /** With few partitions the buffer stays in the L2 cache. See journal/shuffle.md. */
  private static final long MIN_BUFFER_BYTES = 384 << 10;

  private static final long BUFFER_BYTES_PER_PARTITION = 16 << 10;

  private final TaskContext task;
  private final Partitioner partitioner;
  private final int partitionCount;
  private final long targetBufferBytes;
  private final BufferedRowLayout layout;
  private final Reservation reservation;
  private final RowBuffer buffer;
  private final RunList runs;
  private final StageDictionary dictionary;
  private long rowCount;
  private long decodedBytes;
  private boolean isFlushing;

  public ShuffleWriter(
      OperatorContext context,
      List<DataType> types,
      TaskAttemptId writerId,
      Partitioner partitioner,
      int partitionCount,
      ShuffleStore store) {
    this.task = context.task();
    this.partitioner = partitionCount == 1 ? Partitioner.SINGLE : partitioner;
    this.partitionCount = partitionCount;
    this.targetBufferBytes =
        Math.clamp(partitionCount * BUFFER_BYTES_PER_PARTITION, MIN_BUFFER_BYTES, MAX_BUFFER_BYTES);
    this.layout = new BufferedRowLayout(types);
    this.runs = new RunList(task, partitionCount, store);
    this.reservation =
        task.newReservation(
            "shuffle writer",
            ShuffleMinimums.getRowBufferBytes(
                types.size(), task.pageBytes(), context.maxRowBytes()));
    this.dictionary =
        store
            .dictionaries()
            .retainOrCreate(new StageDictionary.Key(writerId.jobId(), writerId.stageId()));
    this.buffer = new RowBuffer(layout, partitionCount, dictionary, reservation, task);
    reservation.setRevocable(_ -> revokeBuffer());
  }

  private void revokeBuffer() {
    if (task.scratch().availableBytes()
        >= BlockEncoder.getScratchBytes(layout, buffer.maxRowBytes())) {
      flushBuffer(false);
    }
  }

  @Override
  public void push(Batch batch) {
    if (buffer.isEmpty()) {
      runs.mergeFullLevels(); // A revocation does not merge, so that it frees memory sooner.
    }
    Scratch scratch = task.scratch();
    long mark = scratch.mark();
    long partitions = scratch.allocate(4L * batch.rowCount());
    partitioner.assignPartitions(batch, partitions);
    long sizes = buffer.computeRowSizes(batch);
    for (int offset = 0; offset < batch.rowCount(); ) {
      int count = buffer.appendRows(batch, offset, partitions, sizes);
      if (count == 0 && buffer.isEmpty()) {
        throw new MinimumTooSmallException(Selection.get(sizes, offset));
      }
      if (count == 0) {
        flushBuffer(true);
      }
      offset += count;
    }
    scratch.release(mark);
    rowCount += batch.rowCount();
    if (buffer.sizeBytes() > targetBufferBytes) {
      flushBuffer(true);
    }
  }

  private void flushBuffer(boolean hasSafePoints) {
    if (isFlushing || buffer.isEmpty()) {
      return;
    }
    isFlushing = true;
    buffer.sortByPartition();
    long mark = task.scratch().mark();
    BlockEncoder encoder = new BlockEncoder(layout, buffer, dictionary, task.scratch());
    try (RunWriter writer = runs.newRunWriter()) {
      int position = 0;
      for (int partition = 0; partition < partitionCount; partition++) {
        for (int end = buffer.getPartitionEnd(partition); position < end; ) {
          position = encoder.encodeBlock(position, end, writer);
          decodedBytes += encoder.getDecodedBytes();
          if (hasSafePoints) {
            task.safePoint();
          }
        }
        writer.endPartition(partition);
      }
      runs.addRun(writer.finish());
    }
    task.scratch().release(mark);
    buffer.clear();
    isFlushing = false;
    if (hasSafePoints) {
      runs.mergeFullLevels();
    }
  }

  @Override
  public TaskOutput finish() {
    flushBuffer(true);
    reservation.releaseUnused();
    return new TaskOutput(runs.finish(), partitionCount, decodedBytes, dictionary.retain());
  }

  @Override
  public long rowCount() {
    return rowCount;
  }

  @Override
  public long maxRowBytes() {
    return buffer.maxRowBytes();
  }

  @Override
  public void close() {
    buffer.clear();
    reservation.close();
    runs.close();
    dictionary.release();
  }
}
