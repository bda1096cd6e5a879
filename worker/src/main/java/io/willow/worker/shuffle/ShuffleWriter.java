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
  private static final long MAX_BUFFER_BYTES = 4 << 20;

  /** With few partitions the buffer stays in the L2 cache. See journal/shuffle.md. */
  private static final long MIN_BUFFER_BYTES = 384 << 10;

  private static final long BUFFER_BYTES_PER_PARTITION = 6 << 10;

  /** Reading a segment of this size costs little more than its bytes. */
  private static final long TARGET_SEGMENT_BYTES = 64 << 10;

  private static final long MAX_RUN_BYTES = 32 << 20;

  private final TaskContext task;
  private final Partitioner partitioner;
  private final int partitionCount;
  private final long targetBufferBytes;
  private final BufferedRowLayout layout;
  private final Reservation reservation;
  private final RowBuffer buffer;
  private final BlockBuffer blocks;
  private final RunList runs;
  private final StageDictionary dictionary;
  private final LiteralCompressor compressor;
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
        Math.clamp(
            Math.min(partitionCount * BUFFER_BYTES_PER_PARTITION, task.getFairShareBytes() / 6),
            MIN_BUFFER_BYTES,
            MAX_BUFFER_BYTES);
    this.layout = new BufferedRowLayout(types);
    this.runs = new RunList(task, partitionCount, store);
    this.reservation =
        task.newReservation(
            "shuffle writer",
            ShuffleMinimums.getRowBufferBytes(
                types.size(), task.pageBytes(), context.maxRowBytes()));
    this.dictionary =
        store
            .getDictionaries()
            .retainOrCreate(new StageDictionary.Key(writerId.jobId(), writerId.stageId()));
    this.buffer = new RowBuffer(layout, partitionCount, dictionary, reservation, task);
    this.blocks = new BlockBuffer(partitionCount, reservation, task.pageBytes());
    this.compressor = new LiteralCompressor(types.size(), task.scratch(), store.isSpillLikely());
    reservation.setRevocable(_ -> revokeBuffer());
  }

  private void revokeBuffer() {
    if (task.scratch().availableBytes()
        >= BlockEncoder.getScratchBytes(layout, buffer.maxRowBytes())) {
      flushRows(true, false);
    }
  }

  @Override
  public void push(Batch batch) {
    if (isEmpty()) {
      runs.mergeFullLevels(); // A revocation does not merge, so that it frees memory sooner.
    }
    Scratch scratch = task.scratch();
    long mark = scratch.mark();
    long partitions = scratch.allocate(4L * batch.rowCount());
    partitioner.assignPartitions(batch, partitions);
    long sizes = buffer.computeRowSizes(batch);
    for (int offset = 0; offset < batch.rowCount(); ) {
      int count = buffer.appendRows(batch, offset, partitions, sizes);
      if (count == 0 && isEmpty()) {
        throw new MinimumTooSmallException(Selection.get(sizes, offset));
      }
      if (count == 0) {
        flushRows(true, true);
      }
      offset += count;
    }
    scratch.release(mark);
    rowCount += batch.rowCount();
    if (buffer.sizeBytes() > targetBufferBytes) {
      flushRows(isRunComplete(), true);
    }
  }

  /** Returns whether the segments are long enough, or the blocks have used up the fair share. */
  private boolean isRunComplete() {
    long additionalBytes = buffer.sizeBytes() / 4;
    long runBytes = blocks.sizeBytes() + additionalBytes;
    if (runBytes >= Math.min(partitionCount * TARGET_SEGMENT_BYTES, MAX_RUN_BYTES)) {
      return true;
    }
    long shareBytes = task.getFairShareBytes();
    return runBytes >= shareBytes / 4
        && task.getReservedBytes() - reservation.availableBytes() + additionalBytes > shareBytes;
  }

  private boolean isEmpty() {
    return buffer.isEmpty() && blocks.isEmpty();
  }

  /** Encodes the buffered rows. The run ends if {@code endsRun}, or if its blocks do not fit. */
  private void flushRows(boolean endsRun, boolean mayMerge) {
    if (isFlushing || isEmpty()) {
      return;
    }
    isFlushing = true;
    buffer.sortByPartition();
    long mark = task.scratch().mark();
    Flush flush = new Flush();
    if (endsRun || !flush.tryBufferBlocks()) {
      flush.writeRun();
    }
    task.scratch().release(mark);
    buffer.clear();
    isFlushing = false;
    if (blocks.isEmpty()) {
      reservation.releaseUnused();
    }
    if (mayMerge) {
      runs.mergeFullLevels();
    }
  }

  /** One pass over the sorted rows. */
  private final class Flush {
    private final BlockEncoder encoder =
        new BlockEncoder(layout, buffer, dictionary, compressor, task.scratch());

    /** The number of rows that are encoded. */
    private int position;

    boolean tryBufferBlocks() {
      for (int partition = 0; partition < partitionCount; partition++) {
        int target = partition;
        if (!tryEncodePartition(
            partition, (block, length) -> blocks.tryAppendBlock(target, block, length))) {
          return false;
        }
      }
      return true;
    }

    /** Writes the buffered blocks and the remaining rows. */
    void writeRun() {
      try (RunWriter writer = runs.newRunWriter(blocks.sizeBytes() + buffer.sizeBytes())) {
        BlockEncoder.BlockSink sink =
            (block, length) -> {
              writer.append(block, length);
              return true;
            };
        blocks.startDraining();
        for (int partition = 0; partition < partitionCount; partition++) {
          blocks.drainPartition(partition, writer);
          tryEncodePartition(partition, sink);
          writer.endPartition(partition);
          task.safePoint();
        }
        runs.addRun(writer.finish());
      }
    }

    private boolean tryEncodePartition(int partition, BlockEncoder.BlockSink sink) {
      for (int end = buffer.getPartitionEnd(partition); position < end; ) {
        int blockEnd = encoder.encodeBlock(position, end, sink);
        if (blockEnd == position) {
          return false;
        }
        position = blockEnd;
        decodedBytes += encoder.getDecodedBytes();
        task.safePoint();
      }
      return true;
    }
  }

  @Override
  public TaskOutput finish() {
    flushRows(true, true);
    reservation.releaseUnused();
    return new TaskOutput(runs.finish(), partitionCount, decodedBytes, dictionary.retain());
  }

  @Override
  public long getRowCount() {
    return rowCount;
  }

  @Override
  public long maxRowBytes() {
    return buffer.maxRowBytes();
  }

  @Override
  public void close() {
    buffer.clear();
    blocks.clear();
    reservation.close();
    runs.close();
    dictionary.release();
  }
}
