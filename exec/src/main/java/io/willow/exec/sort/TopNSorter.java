package io.willow.exec.sort;

import io.willow.columnar.Batch;
import io.willow.columnar.row.LongArrays;
import io.willow.columnar.row.RowBufferReader;
import io.willow.columnar.row.RowGather;
import io.willow.columnar.row.RowLayout;
import io.willow.columnar.row.SpillableRowBuffer;
import io.willow.columnar.sort.RowOrder;
import io.willow.columnar.sort.SortColumn;
import io.willow.exec.BatchSink;
import io.willow.exec.OperatorContext;
import io.willow.memory.Scratch;
import io.willow.plan.sizing.SortMinimums;
import java.util.List;

/**
 * An {@link ExternalSorter} with a {@link RankLimit}. It compacts its buffer to the rows within the
 * limit from time to time, and rejects input beyond the resulting cutoffs. A small result therefore
 * needs little memory and one comparison per input row, and a large one is an external sort.
 */
final class TopNSorter implements AutoCloseable {
  private static final long MIN_COMPACTION_ROWS = 8192;

  /** Lets a few hundred partitions reach their limit before the reduction is judged. */
  private static final long EXPECTED_PARTITION_COUNT = 512;

  private static final long MAX_FIRST_PARTITIONED_COMPACTION_ROWS = 65_536;

  /** After a compaction that removed little, the buffer grows by this factor before the next. */
  private static final long INEFFECTIVE_GROWTH_FACTOR = 256;

  private final RowLayout layout;
  private final Scratch scratch;
  private final RankFilter rankFilter;
  private final ExternalSorter sorter;
  private final CutoffTable cutoffs;
  private final long firstCompactionRowCount;
  private long compactionRowCount;

  /** The sorter's written run count when the cutoffs were loaded; a later run frees their rows. */
  private long cutoffRunCount;

  private boolean ineffective;

  TopNSorter(
      OperatorContext context, RowLayout layout, List<SortColumn> keys, RankLimit rankLimit) {
    long filterBytes =
        new SortMinimums(context.getPageBytes(), context.maxRowBytes())
            .getRankFilterBytes(layout.getTypes(), keys);
    this.layout = layout;
    this.scratch = context.getScratch();
    this.rankFilter =
        new RankFilter(
            layout, keys, rankLimit, context.task().newReservation("rank filter", filterBytes));
    this.sorter = new ExternalSorter(context, RowOrder.createTotalOrder(layout, keys), rankFilter);
    this.cutoffs = new CutoffTable(layout, keys, rankLimit.partitionKeyCount(), scratch);
    long limit = Math.min(rankLimit.limit(), Integer.MAX_VALUE);
    long partitionedRowCount =
        rankLimit.partitionKeyCount() == 0
            ? 0
            : Math.min(limit * EXPECTED_PARTITION_COUNT, MAX_FIRST_PARTITIONED_COMPACTION_ROWS);
    this.firstCompactionRowCount =
        Math.max(Math.max(2 * limit, MIN_COMPACTION_ROWS), partitionedRowCount);
    this.compactionRowCount = firstCompactionRowCount;
  }

  void add(Batch batch) {
    if (cutoffRunCount != sorter.getWrittenRunCount()) {
      clearCutoffs();
    }
    long mark = scratch.mark();
    sorter.add(cutoffs.filter(batch));
    scratch.release(mark);
    if (sorter.getBufferedRowCount() >= compactionRowCount) {
      compactBuffer();
    }
  }

  /** Returns whether the last compaction kept more than three quarters of its rows. */
  boolean isIneffective() {
    return ineffective;
  }

  boolean hasSpilled() {
    return sorter.hasRuns();
  }

  void emit(BatchSink sink) {
    sorter.emit(sink);
  }

  @Override
  public void close() {
    sorter.close();
    rankFilter.close();
  }

  private void clearCutoffs() {
    cutoffs.clear();
    cutoffRunCount = sorter.getWrittenRunCount();
  }

  private void compactBuffer() {
    long inputRowCount = sorter.getBufferedRowCount();
    SpillableRowBuffer retained = sorter.compactBuffer();
    clearCutoffs();
    if (retained == null) {
      return;
    }
    ineffective = 4 * retained.getRowCount() > 3 * inputRowCount;
    long growthFactor = ineffective ? INEFFECTIVE_GROWTH_FACTOR : 3;
    compactionRowCount = Math.max(firstCompactionRowCount, growthFactor * retained.getRowCount());
    if (!ineffective) {
      loadCutoffs(retained);
    }
  }

  private void loadCutoffs(SpillableRowBuffer sortedRows) {
    rankFilter.reset();
    int maxRows = RowGather.getMaxBatchRows(layout, scratch);
    try (RowBufferReader reader = sortedRows.openReader()) {
      while (reader.getRemainingRowCount() > 0) {
        long mark = scratch.mark();
        long rows = LongArrays.allocate(maxRows, scratch);
        int count = rankFilter.selectCutoffs(rows, reader.read(rows, maxRows));
        boolean added = count == 0 || cutoffs.tryAdd(rows, count);
        scratch.release(mark);
        if (!added) {
          // Most lookups would miss a table that has only the first of many partitions.
          cutoffs.clear();
          return;
        }
      }
    }
  }
}
