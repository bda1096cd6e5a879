package io.willow.worker.shuffle.write;

import io.willow.columnar.Batch;
import io.willow.columnar.DataType;
import io.willow.columnar.Selection;
import io.willow.exec.OperatorContext;
import io.willow.memory.MinimumTooSmallException;
import io.willow.memory.Reservation;
import io.willow.memory.Scratch;
import io.willow.memory.TaskContext;
import io.willow.plan.sizing.ShuffleMinimums;
import io.willow.rpc.TaskAttemptId;
import io.willow.worker.shuffle.ShuffleStore;
import io.willow.worker.shuffle.TaskOutput;
import io.willow.worker.shuffle.chunk.LiteralCompressor;
import io.willow.worker.shuffle.chunk.StageDictionary;
import io.willow.worker.shuffle.chunk.StageKey;
import java.util.ArrayList;
import java.util.List;

/**
 * Writes a map task's rows as runs of chunks. Revocation ends the current run early.
 *
 * <p>Encoding reads rows in random order, which is fast only within the L2 cache. So each group of
 * adjacent partitions has a staging buffer of that size, which is flushed by itself. See
 * journal/columnar-exchange.md.
 */
public final class ShuffleWriter implements OutputWriter {
  private static final long MAX_STAGING_BYTES = 128 << 20;
  private static final long GROUP_BYTES = 512 << 10;

  /** About fifty rows, over which a chunk's setup costs less than more groups would. */
  private static final long STAGING_BYTES_PER_PARTITION = 4 << 10;

  /** Where bytes are expensive, chunks are longer to spread their headers too. */
  private static final long COMPACT_STAGING_BYTES_PER_PARTITION = 16 << 10;

  /** More groups get too few rows of each batch. */
  private static final int MAX_GROUP_COUNT = 64;

  /** Bounds the heap of the groups' statistics, if rows are wide. */
  private static final int MAX_TOTAL_ARRAY_COUNT = 2048;

  /** A run of this size takes a spinning disk several times longer to read than to find. */
  private static final long MIN_LONG_RUN_BYTES = 4 << 20;

  private final TaskContext task;
  private final Partitioner partitioner;
  private final int partitionCount;
  private final long maxStagingBytes;
  private final StagingLayout layout;
  private final Reservation reservation;
  private final StringAppender strings;
  private final RowAppender appender;
  private final ChunkEncoder encoder;
  private final RunBuilder runs;
  private final StageDictionary dictionary;

  /** Falls when memory is refused or revoked, and then doubles with each complete run. */
  private long targetStagingBytes;

  private final List<StagingBuffer> groups = new ArrayList<>();

  /** A partition's group is {@code partition >>> groupShift}. */
  private int groupShift;

  private long groupBytes;
  private long rowCount;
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
    StageKey stage = new StageKey(writerId.jobId(), writerId.stageId());
    boolean compresses = store.shouldCompress(stage);
    boolean isSpillLikely = store.isSpillLikely();
    long partitionBytes =
        compresses || isSpillLikely
            ? COMPACT_STAGING_BYTES_PER_PARTITION
            : STAGING_BYTES_PER_PARTITION;
    this.layout = new StagingLayout(types, task.pageBytes());
    this.reservation =
        task.newReservation(
            "shuffle writer",
            ShuffleMinimums.getRowBufferBytes(
                types.size(), task.pageBytes(), context.maxRowBytes()));
    this.runs = new RunBuilder(task, partitionCount, reservation, store);
    this.maxStagingBytes =
        Math.clamp(
            Math.min(partitionCount * partitionBytes, runs.getShareBytes() / 4),
            GROUP_BYTES,
            MAX_STAGING_BYTES);
    this.targetStagingBytes = maxStagingBytes;
    this.dictionary = store.getDictionaries().retainOrCreate(stage);
    dictionary.setFetchCount(Math.min(partitionCount, store.countRemoteReaderHosts(stage)));
    Scratch scratch = task.scratch();
    this.strings = new StringAppender(layout, dictionary, partitionCount, compresses, scratch);
    this.appender = new RowAppender(layout, strings, scratch);
    LiteralCompressor compressor = new LiteralCompressor(types.size(), scratch, isSpillLikely);
    this.encoder = new ChunkEncoder(layout, dictionary, compressor, compresses, scratch);
    reservation.setRevocable(_ -> revokeMemory());
  }

  private void revokeMemory() {
    if (!isFlushing
        && task.scratch().availableBytes() >= ChunkEncoder.getScratchBytes(layout, maxRowBytes())) {
      targetStagingBytes = Math.max(GROUP_BYTES, targetStagingBytes / 2);
      flushAndFreeGroups(/* isUrgent= */ true);
    }
  }

  @Override
  public void push(Batch batch) {
    Scratch scratch = task.scratch();
    long mark = scratch.mark();
    long partitions = scratch.allocate(4L * batch.rowCount());
    long spareRows = scratch.allocate(4L * batch.rowCount());
    partitioner.assignPartitions(batch, partitions);
    strings.prepareBatch(batch);
    rowCount += batch.rowCount();
    for (InputRows input = InputRows.of(batch, partitions); input.count() > 0; ) {
      if (groups.isEmpty()) {
        runs.mergeFullLevels(); // A revocation does not merge, so that it frees memory sooner.
        createGroups();
      }
      input = appendRows(input, spareRows);
    }
    scratch.release(mark);
  }

  private void createGroups() {
    int maxCount = Math.clamp(MAX_TOTAL_ARRAY_COUNT / layout.getArrayCount(), 1, MAX_GROUP_COUNT);
    int countLimit = Math.clamp(targetStagingBytes / GROUP_BYTES, 1, maxCount);
    groupShift = Integer.SIZE - Integer.numberOfLeadingZeros((partitionCount - 1) / countLimit);
    for (long first = 0; first < partitionCount; first += 1L << groupShift) {
      int count = (int) Math.min(partitionCount - first, 1L << groupShift);
      groups.add(new StagingBuffer(layout, (int) first, count, reservation, task.pageBytes()));
    }
    groupBytes = Math.max(GROUP_BYTES, targetStagingBytes / maxCount);
  }

  /** Returns the rows that remain because the groups were freed, maybe in {@code spareRows}. */
  private InputRows appendRows(InputRows input, long spareRows) {
    Scratch scratch = task.scratch();
    long mark = scratch.mark();
    int groupCount = groups.size();
    long groupEnds = scratch.allocate(4L * groupCount);
    InputRows sorted = input.sortByGroup(groupShift, groupCount, groupEnds, scratch);
    int offset = 0;
    for (int group = 0; group < groups.size(); group++) {
      for (int end = Selection.get(groupEnds, group); offset < end && !groups.isEmpty(); ) {
        offset += appendToGroup(groups.get(group), sorted.slice(offset, end - offset));
      }
    }
    InputRows remaining = sorted.slice(offset, sorted.count() - offset);
    if (groupCount > 1) {
      remaining = remaining.moveTo(input.partitions(), spareRows);
    }
    scratch.release(mark);
    return remaining;
  }

  /** Buffers a prefix of {@code input}, and returns its length, which may be 0. */
  private int appendToGroup(StagingBuffer group, InputRows input) {
    boolean hadPages = reservation.pinnedBytes() > 0;
    int count = appender.appendRows(input, group, 2 * groupBytes);
    if (count == 0) {
      if (!hadPages) {
        throw new MinimumTooSmallException(maxRowBytes());
      }
      long stagedBytes = groups.stream().mapToLong(StagingBuffer::sizeBytes).sum();
      targetStagingBytes = Math.clamp(stagedBytes, GROUP_BYTES, targetStagingBytes);
      flushAndFreeGroups(/* isUrgent= */ false);
    } else if (group.sizeBytes() >= groupBytes) {
      flushFullGroup(group);
    }
    return count;
  }

  private void flushFullGroup(StagingBuffer group) {
    boolean endsRun = runs.isRunComplete(group.sizeBytes());
    if (endsRun && (targetStagingBytes < maxStagingBytes || runs.isMergeDue())) {
      // The next rows find no groups, which is when runs are merged and the group count changes.
      targetStagingBytes = Math.min(2 * targetStagingBytes, maxStagingBytes);
      flushAndFreeGroups(/* isUrgent= */ false);
    } else if (!endsRun
        && groups.size() > 1
        && !reservation.tryEnsureAvailable(group.sizeBytes())) {
      // Without memory for its chunks, each group would become a short run with a whole index.
      flushGroups(groups, /* endsRun= */ true, /* isUrgent= */ false);
    } else {
      flushGroups(List.of(group), endsRun, /* isUrgent= */ false);
    }
  }

  private void flushAndFreeGroups(boolean isUrgent) {
    flushGroups(groups, /* endsRun= */ true, isUrgent);
    freeGroups();
    reservation.releaseUnused();
  }

  /** Encodes the staged rows. The run ends if {@code endsRun}, or if its chunks do not fit. */
  private void flushGroups(List<StagingBuffer> flushed, boolean endsRun, boolean isUrgent) {
    isFlushing = true;
    long stagedBytes = 0;
    for (StagingBuffer group : flushed) {
      stagedBytes += group.sizeBytes();
    }
    runs.startFlush(endsRun, stagedBytes);
    for (StagingBuffer group : flushed) {
      if (!group.isEmpty()) {
        encoder.encodeRows(group, /* isCached= */ groups.size() == 1, !isUrgent, runs);
        group.clearRows();
      }
    }
    runs.finishFlush();
    isFlushing = false;
  }

  private void freeGroups() {
    groups.forEach(StagingBuffer::freePages);
    groups.clear();
  }

  @Override
  public TaskOutput finish() {
    flushAndFreeGroups(/* isUrgent= */ false);
    TaskOutput output =
        new TaskOutput(
            runs.finish(), partitionCount, encoder.getDecodedBytes(), dictionary.retain());
    if (runs.writesLongRuns()
        && !output.runs().isEmpty()
        && output.getEncodedBytes() >= MIN_LONG_RUN_BYTES * output.runs().size()) {
      output.disableMerging();
    }
    return output;
  }

  @Override
  public long getRowCount() {
    return rowCount;
  }

  @Override
  public long maxRowBytes() {
    return rowCount == 0 ? 0 : layout.getDecodedRowBytes() + strings.getMaxRowStringBytes();
  }

  @Override
  public void close() {
    freeGroups();
    runs.close();
    reservation.close();
    dictionary.release();
  }
}
