package io.willow.exec.join;

import io.willow.columnar.Batch;
import io.willow.columnar.row.LongArrays;
import io.willow.columnar.row.RowBufferReader;
import io.willow.columnar.row.RowGather;
import io.willow.columnar.row.RowLayout;
import io.willow.columnar.row.SpillableRowBuffer;
import io.willow.exec.hash.HashMemory;
import io.willow.memory.MinimumTooSmallException;
import io.willow.memory.Page;
import io.willow.memory.Scratch;
import java.util.function.ObjLongConsumer;

/**
 * Block nested loops over two buffers, for build rows that partitioning cannot divide. Each block
 * of build rows is as large as the granted memory, and meets all probe rows.
 *
 * <p>A block that is revoked is spilled with its match flags, and joined in smaller blocks with the
 * probe rows that it has not met. Blocks shrink to the minimum, which is never revoked, so the
 * recursion ends.
 */
final class BlockNestedLoopJoin implements TableLease, AutoCloseable {
  private final JoinContext join;
  private final JoinSchema schema;
  private final HashMemory memory;
  private final Scratch scratch;
  private final SpillableRowBuffer probe;
  private final JoinTable table;
  private final PagedFlags probeFlags;

  private boolean isRevoked;

  private BlockNestedLoopJoin(JoinContext join, SpillableRowBuffer probe) {
    this.join = join;
    this.schema = join.schema();
    this.memory = join.memory();
    this.scratch = join.getScratch();
    this.probe = probe;
    this.table = join.createTable();
    this.probeFlags = new PagedFlags(memory.writer(), memory.context().getPageBytes());
  }

  static void run(JoinContext join, SpillableRowBuffer build, SpillableRowBuffer probe) {
    try (BlockNestedLoopJoin loops = new BlockNestedLoopJoin(join, probe)) {
      join.memory().table().setRevocable(_ -> loops.isRevoked |= join.isAboveMinimum());
      loops.joinBlocks(build, 0, Long.MAX_VALUE);
      if (join.schema().tracksProbeMatches()) {
        loops.scanProbeRows(0, join.output()::finishProbeRows);
      }
    }
  }

  /** Joins {@code build} with the probe rows from {@code probeStart} on, and frees it. */
  private void joinBlocks(SpillableRowBuffer build, long probeStart, long maxBlockBytes) {
    try (RowBufferReader reader = build.openConsumingReader(memory.reader())) {
      while (reader.getRemainingRowCount() > 0) {

        loadBlock(reader, Math.max(maxBlockBytes, memory.table().minimumBytes()));
        joinBlock(probeStart);
        table.close();
        isRevoked = false;
      }
    }
  }

  private void loadBlock(RowBufferReader reader, long maxBlockBytes) {
    while (!isRevoked && tryLoadRows(reader, maxBlockBytes)) {
      join.getTask().safePoint();
    }
    reader.close();
  }

  /** Appends the next rows if the table can still be indexed afterwards. */
  private boolean tryLoadRows(RowBufferReader reader, long maxBlockBytes) {
    RowLayout layout = schema.getBuildLayout();
    long mark = scratch.mark();
    int pageBytes = memory.context().getPageBytes();
    int maxCount = Math.min(RowGather.getMaxBatchRows(layout, scratch), pageBytes / 16);
    long rows = LongArrays.allocate(maxCount, scratch);
    long position = reader.getPosition();
    int count = reader.read(rows, maxCount);
    int appendedCount = 0;
    if (count > 0) {
      int firstRowBytes =
          schema.getTableLayout().getHeaderBytes() + layout.getRowBytes(LongArrays.get(rows, 0));
      long bytes =
          Page.roundUpSize(Math.max(pageBytes, firstRowBytes))
              + JoinTable.getIndexBytes(table.getRowCount() + count);
      if (memory.table().pinnedBytes() + bytes <= maxBlockBytes
          && memory.table().tryEnsureAvailable(bytes)) {
        int fittingCount = countRowsOnOnePage(rows, count);
        appendedCount =
            table.tryAppend(RowGather.gatherBatch(layout, rows, fittingCount, scratch), scratch);
      }
      if (table.getRowCount() == 0) {
        throw new MinimumTooSmallException(firstRowBytes);
      }
    }
    reader.setPosition(position + appendedCount);
    scratch.release(mark);
    return appendedCount > 0;
  }

  /** Returns how many leading rows, at least one, fit in one page of the table. */
  private int countRowsOnOnePage(long rows, int count) {
    long freeBytes = memory.context().getPageBytes();
    for (int i = 0; i < count; i++) {
      freeBytes -=
          schema.getTableLayout().getHeaderBytes()
              + schema.getBuildLayout().getRowBytes(LongArrays.get(rows, i));
      if (freeBytes < 0) {
        return Math.max(i, 1);
      }
    }
    return count;
  }

  private void joinBlock(long probeStart) {
    long position = probeStart;
    if (!isRevoked && table.tryBuildIndex(memory, /* isCompact= */ true, this::isRevoked)) {
      position =
          scanProbeRows(probeStart, (batch, flags) -> join.prober().join(batch, this, flags));
    }
    if (position < probe.getRowCount()) {
      long blockBytes = table.getArena().getAllocatedBytes();
      try (SpillableRowBuffer block = memory.createBuffer(schema.getBuildLayout())) {
        table.drain(memory, batch -> block.append(batch, scratch));
        block.unpinAll();
        isRevoked = false;
        joinBlocks(block, position, blockBytes / 2);
      }
    } else if (schema.tracksBuildMatches()) {
      // The table is unpinned first, because the next operator may take long over its rows.
      table.unpin();
      table.drain(memory, join.output()::finishBuildRows);
    }
  }

  /**
   * Passes the probe rows from {@code start} on, with their match flags, to {@code consumer}.
   * Returns the position reached, which is before the end only if the table was revoked.
   */
  private long scanProbeRows(long start, ObjLongConsumer<Batch> consumer) {
    RowLayout layout = schema.getProbeLayout();
    try (RowBufferReader reader = probe.openReader(memory.reader())) {
      reader.setPosition(start);
      HashMemory.RowSink sink =
          (rows, count) -> {
            long position = reader.getPosition() - count;
            long flags = scratch.allocate(count);
            int flagCount = schema.tracksProbeMatches() ? count : 0;
            probeFlags.read(position, flagCount, flags);
            consumer.accept(RowGather.gatherBatch(layout, rows, count, scratch), flags);
            probeFlags.write(position, flagCount, flags);
          };
      while (!isRevoked && memory.scanSlice(reader, layout, sink)) {
        join.getTask().safePoint();
      }
      return reader.getPosition();
    } finally {
      probeFlags.unpin();
    }
  }

  @Override
  public JoinTable getTable() {
    return table;
  }

  @Override
  public boolean isRevoked() {
    return isRevoked;
  }

  @Override
  public void close() {
    table.close();
    probeFlags.close();
  }
}
