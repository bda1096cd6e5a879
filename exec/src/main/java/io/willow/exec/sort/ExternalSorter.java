package io.willow.exec.sort;

import io.willow.columnar.Batch;
import io.willow.columnar.row.LongArrays;
import io.willow.columnar.row.RowBufferReader;
import io.willow.columnar.row.RowCursor;
import io.willow.columnar.row.RowGather;
import io.willow.columnar.row.RowLayout;
import io.willow.columnar.row.RowScatter;
import io.willow.columnar.row.SpillableRowBuffer;
import io.willow.columnar.sort.KeyPosition;
import io.willow.columnar.sort.KeyPrefixEncoder;
import io.willow.columnar.sort.RowOrder;
import io.willow.columnar.sort.SortColumn;
import io.willow.exec.BatchSink;
import io.willow.exec.OperatorContext;
import io.willow.memory.MinimumTooSmallException;
import io.willow.memory.Reservation;
import io.willow.memory.Scratch;
import io.willow.memory.TaskContext;
import io.willow.plan.sizing.SortMinimums;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Sorts any number of rows within {@link SortMinimums#getSortBytes}: {@link #add} every batch, then
 * {@link #emit}, after which the sorter is empty.
 *
 * <p>Rows collect in a buffer that grows as far as it is granted memory. A refusal turns the
 * buffer's unread rows into a sorted run. So does a revocation, except before the first row is
 * read: then it unpins pages unsorted, which takes microseconds, and they return to the buffer when
 * the input ends. A large buffer of wide rows that is being read likewise gives up its last pages,
 * whose unread rows it copies. Runs are merged in as many passes as the memory requires. A revoked
 * merge stops where it is, and its output and the rest of its inputs remain as runs, so no work is
 * repeated and the next merge takes whatever width is then available.
 */
public final class ExternalSorter implements AutoCloseable {
  private static final int MAX_MERGE_WIDTH = 512;

  /** Bounds the heap of the run list: above this count, runs are merged during input. */
  private static final int MAX_RUN_COUNT = 1024;

  /** The passes over a smaller buffer end within a few milliseconds. */
  private static final int MIN_ABANDONED_ROWS = 1 << 16;

  /** Writing a smaller buffer as a run frees it within about 20 ms. */
  private static final long MIN_LARGE_BUFFER_BYTES = 32 << 20;

  /** A run of narrower rows frees its entries, which are then a notable share, from the start. */
  private static final int MIN_EVICTED_ROW_BYTES = 256;

  /** Bounds how often revocations of a large buffer make a row unsorted again, on average. */
  private static final int MAX_ABANDONMENTS_PER_ROW = 4;

  private final TaskContext task;
  private final Scratch scratch;
  private final RowLayout layout;
  private final RowOrder order;
  private final KeyPrefixEncoder encoder;

  /** Covers the buffer, or the inputs of a merge. */
  private final Reservation reservation;

  /** Covers the page of the run being written, which the buffer must never be able to take. */
  private final Reservation writeReservation;

  private final SortBuffer buffer;

  /** Rows that a revocation took from the buffer. */
  private final SpillableRowBuffer unsortedRows;

  private final @Nullable RankFilter rankFilter;
  private final List<SortedRun> runs = new ArrayList<>();
  private @Nullable SortedRunMerger merger;

  /** The reservation that the current merge needs once every run is at its largest page. */
  private long mergeBytes;

  /** The run that the buffer is being copied to. */
  private @Nullable SpillableRowBuffer bufferRun;

  private boolean isTransferringBatch;
  private boolean isPreparingBuffer;
  private boolean inputEnded;
  private boolean outputStarted;
  private long inputRowCount;

  /** The total rows whose sorting a revocation has ended or postponed after the input. */
  private long abandonedRowCount;

  private int revokedMergeCount;
  private int pendingMinimumMergeCount;
  private long writtenRunCount;

  /** Receives row addresses that are valid during the call. It may leave scratch allocated. */
  interface RowSink {
    void push(long rows, int count);
  }

  /** Creates a sorter into {@linkplain RowOrder#createTotalOrder total order}. */
  public ExternalSorter(OperatorContext context, RowLayout layout, List<SortColumn> keys) {
    this(context, RowOrder.createTotalOrder(layout, keys), null);
  }

  /** Creates a sorter that applies {@code rankFilter} to its runs and to its output. */
  ExternalSorter(OperatorContext context, RowOrder order, @Nullable RankFilter rankFilter) {
    SortMinimums minimums = new SortMinimums(context.getPageBytes(), context.maxRowBytes());
    this.task = context.task();
    this.scratch = context.getScratch();
    this.layout = order.getLayout();
    this.order = order;
    this.encoder = new KeyPrefixEncoder(order);
    this.reservation =
        task.newReservation("sort", minimums.getSortBytes() - minimums.getRowPageBytes());
    this.writeReservation = task.newReservation("sort run writer", minimums.getRowPageBytes());
    this.buffer = new SortBuffer(task, reservation, order, encoder);
    this.unsortedRows =
        SpillableRowBuffer.createUnpinned(layout, writeReservation, task.pageBytes());
    this.rankFilter = rankFilter;
    reservation.setRevocable(this::revoke);
  }

  /** Adds the rows of {@code batch}. Contains safe points if it spills. */
  public void add(Batch batch) {
    int start = 0;
    while (start < batch.rowCount()) {
      Batch remainder = batch.slice(start, batch.rowCount() - start);
      int appendedCount = buffer.tryAppend(remainder);
      if (buffer.getMaxRowBytes() > writeReservation.minimumBytes()) {
        throw new MinimumTooSmallException(buffer.getMaxRowBytes());
      }
      if (buffer.getRowCount() == 0) {
        throw new MinimumTooSmallException(
            RowScatter.computeFirstRowBytes(layout, remainder, scratch));
      }
      spillIfNeeded(/* isBufferFull= */ appendedCount == 0);
      start += appendedCount;
    }
    inputRowCount += batch.rowCount();
  }

  /** Pushes all rows to {@code sink} in sorted order. */
  public void emit(BatchSink sink) {
    emitRows((rows, count) -> sink.push(RowGather.gatherBatch(layout, rows, count, scratch)));
  }

  @Override
  public void close() {
    freeRows();
    writeReservation.close();
    reservation.close();
  }

  /** Like {@link #emit}, without gathering. */
  void emitRows(RowSink sink) {
    int maxRows = RowGather.getMaxBatchRows(layout, scratch);
    inputEnded = true;
    sortRemainingRows();
    RowCursor cursor = openOutputCursor();
    RankFilter filter = restartRankFilter();
    outputStarted = true;
    while (transferBatch(cursor, maxRows, filter, sink)) {
      passSafePoint();
      if (unsortedRows.getRowCount() > 0) {
        spillBuffer();
        sortRemainingRows();
      }
      cursor = openOutputCursor();
    }
    freeRows();
    inputEnded = false;
    outputStarted = false;
    inputRowCount = 0;
    abandonedRowCount = 0;
    encoder.reset(KeyPosition.START, Long.SIZE - 1);
  }

  /** Its minimum covers two rows for a merge, whereas the buffer needs only one. */
  Reservation getBufferReservation() {
    return reservation;
  }

  long getBufferedRowCount() {
    return buffer.getRowCount();
  }

  /** Returns the size of the rows that are neither runs nor unpinned. */
  long getBufferedBytes() {
    return buffer.getRowBytes();
  }

  boolean hasRuns() {
    return !runs.isEmpty();
  }

  long getWrittenRunCount() {
    return writtenRunCount;
  }

  /**
   * Sorts and filters the buffer. Returns its new, sorted content, which stays pinned until the
   * next run is written, or null if that content became a run for lack of memory.
   */
  @Nullable SpillableRowBuffer compactBuffer() {
    spillBuffer();
    SpillableRowBuffer spillableBuffer = runs.getLast().buffer();
    if (!buffer.tryAdopt(spillableBuffer)) {
      return null;
    }
    runs.removeLast();
    return spillableBuffer;
  }

  private void spillIfNeeded(boolean isBufferFull) {
    if (isBufferFull || runs.size() > MAX_RUN_COUNT) {
      spillBuffer();
    }
    while (runs.size() > MAX_RUN_COUNT) {
      int width = reserveMergeWidth();
      if (width < 2) {
        return; // The input holds the memory for the second run's row.
      }
      mergeSmallestRuns(width);
    }
  }

  /** Leaves all unread rows either in the prepared buffer or in runs. */
  private void sortRemainingRows() {
    do {
      restoreUnsortedRows();
      if (runs.isEmpty()) {
        prepareBuffer();
      } else {
        spillBuffer();
      }
    } while (unsortedRows.getRowCount() > 0);
  }

  private void restoreUnsortedRows() {
    int prefetchBytes =
        unsortedRows.getRowCount() > 0 ? RowBufferReader.choosePrefetchBytes(task, 1) : 0;
    while (unsortedRows.getRowCount() > 0) {
      task.await(unsortedRows.prefetchLastPages(prefetchBytes));
      boolean isBufferFull = !buffer.tryTakeLastPage(unsortedRows);
      if (isBufferFull && buffer.getRowCount() == 0) {
        throw new MinimumTooSmallException(unsortedRows.getMaxPageBytes());
      }
      spillIfNeeded(isBufferFull);
    }
  }

  /**
   * Cutoffs of a rank filter point into the buffer, and the entries of a page of tiny rows could
   * exceed the minimum.
   */
  private boolean supportsUnsortedRows() {
    return rankFilter == null && layout.getFixedBytes() >= Long.BYTES;
  }

  /** Returns whether a run of the whole buffer would delay a revocation for too long. */
  private boolean isBufferLarge() {
    return supportsUnsortedRows()
        && buffer.getRowBytes() >= MIN_LARGE_BUFFER_BYTES
        && abandonedRowCount <= MAX_ABANDONMENTS_PER_ROW * inputRowCount;
  }

  /** Unsorted pages may be written twice, so a small buffer limits their share of the input. */
  private boolean canUnpinUnsortedRows() {
    if (isBufferLarge()) {
      return isPreparingBuffer || !buffer.isSorting();
    }
    return supportsUnsortedRows()
        && bufferRun == null
        && unsortedRows.getRowCount() <= inputRowCount / 2
        && (isPreparingBuffer
            ? buffer.getRowCount() >= MIN_ABANDONED_ROWS && abandonedRowCount <= inputRowCount
            : !inputEnded);
  }

  /** Runs the passes over the whole buffer, or returns false if a revocation has ended them. */
  private boolean prepareBuffer() {
    if (!buffer.isSorting()) {
      isPreparingBuffer = true;
      buffer.prepareRead();
      isPreparingBuffer = false;
    }
    return buffer.isSorting() || buffer.getRowCount() == 0;
  }

  private void revoke(long targetBytes) {
    if (isTransferringBatch || reservation.pinnedBytes() <= reservation.minimumBytes()) {
      return;
    }
    long limitBytes = Math.max(reservation.minimumBytes(), reservation.pinnedBytes() - targetBytes);
    if (merger != null) {
      interruptMerge();
    } else if (canUnpinUnsortedRows()) {
      unpinUnsortedRows(limitBytes);
    } else if (isBufferLarge()
        && buffer.getRowBytes() >= MIN_EVICTED_ROW_BYTES * buffer.getRowCount()) {
      evictUnreadRows(limitBytes);
    } else if (!isPreparingBuffer && bufferRun == null) {
      spillBuffer();
    }
  }

  private void unpinUnsortedRows(long limitBytes) {
    long rowCount = buffer.getRowCount();
    while (reservation.pinnedBytes() > limitBytes && buffer.getRowCount() > 0) {
      buffer.moveLastPageTo(unsortedRows);
      if (reservation.availableBytes() >= MIN_LARGE_BUFFER_BYTES) {
        reservation.releaseUnused();
      }
    }
    if (isPreparingBuffer) {
      abandonedRowCount += rowCount;
    } else if (inputEnded) {
      abandonedRowCount += rowCount - buffer.getRowCount();
    }
  }

  /** Each step passes over all entries, so the steps grow until they outweigh those. */
  private void evictUnreadRows(long limitBytes) {
    if (bufferRun != null) {
      bufferRun.unpinAll(); // The unsorted rows need its reservation.
    }
    long previousRowCount = unsortedRows.getRowCount();
    long maxStepBytes = Math.max(MIN_LARGE_BUFFER_BYTES, 2L * Long.BYTES * buffer.getRowCount());
    long stepBytes = MIN_LARGE_BUFFER_BYTES / 4;
    while (reservation.pinnedBytes() > limitBytes && buffer.getRowCount() > 0) {
      buffer.evictLastPages(stepBytes, unsortedRows);
      reservation.releaseUnused();
      stepBytes = Math.min(2 * stepBytes, maxStepBytes);
    }
    abandonedRowCount += unsortedRows.getRowCount() - previousRowCount;
  }

  /** A safe point may take back the unpinned part of a merge's grant without a callback. */
  private void passSafePoint() {
    task.safePoint();
    if (merger != null && reservation.reservedBytes() < mergeBytes) {
      interruptMerge();
    }
  }

  private void interruptMerge() {
    closeMerger();
    // An interrupted merge adds a run. Merges at the minimum cannot be interrupted, and ever
    // more of them follow each interruption, so the run count falls under any revocations.
    pendingMinimumMergeCount = revokedMergeCount++;
  }

  private void spillBuffer() {
    // A revocation may shrink the buffer, and the passes then start again.
    boolean isPrepared;
    do {
      isPrepared = prepareBuffer();
    } while (!isPrepared);
    if (buffer.getRowCount() > 0) {
      writeRun(buffer);
    }
    buffer.close();
  }

  /** Returns the cursor of all remaining rows, first merging runs until one merge covers them. */
  private RowCursor openOutputCursor() {
    while (merger == null && !runs.isEmpty()) {
      int width = reserveMergeWidth();
      if (width == runs.size()) {
        merger = new SortedRunMerger(runs, order, encoder, reservation, task);
      } else {
        // As in a Huffman tree, only the first and cheapest merge is narrower than the width.
        mergeSmallestRuns((runs.size() - 2) % (width - 1) + 2);
      }
    }
    return merger == null ? buffer : merger;
  }

  /** Orders the runs by size and returns how many of the smallest the reservation can merge. */
  private int reserveMergeWidth() {
    reservation.releaseUnused();
    boolean mayGrow = pendingMinimumMergeCount == 0;
    pendingMinimumMergeCount = Math.max(0, pendingMinimumMergeCount - 1);
    runs.sort(Comparator.comparingLong(SortedRun::getRemainingRowCount));
    long inputBytes = 0;
    int width = 0;
    for (; width < Math.min(runs.size(), MAX_MERGE_WIDTH); width++) {
      inputBytes += runs.get(width).buffer().getMaxPageBytes();
      long bytes = inputBytes + SortedRunMerger.getBatchPageBytes(width + 1);
      if (bytes > reservation.availableBytes()
          && !(mayGrow && reservation.tryEnsureAvailable(bytes))) {
        break;
      }
      mergeBytes = bytes;
    }
    return width;
  }

  private void mergeSmallestRuns(int width) {
    merger = new SortedRunMerger(runs.subList(0, width), order, encoder, reservation, task);
    writeRun(merger);
    closeMerger();
  }

  /** Copies {@code cursor} to a new run, until its end or until its merge is revoked. */
  private void writeRun(RowCursor cursor) {
    RankFilter filter = outputStarted ? null : restartRankFilter();
    SpillableRowBuffer spillableBuffer =
        SpillableRowBuffer.createUnpinned(layout, writeReservation, task.pageBytes());
    bufferRun = cursor == buffer ? spillableBuffer : null;
    try {
      while ((cursor == buffer || cursor == merger)
          && transferBatch(cursor, Batch.MAX_ROWS, filter, spillableBuffer::appendRows)) {
        passSafePoint();
      }
    } finally {
      bufferRun = null;
      spillableBuffer.transferTo(reservation);
      runs.add(new SortedRun(spillableBuffer));
      writtenRunCount++;
    }
  }

  /** Passes one batch of rows from {@code cursor} to {@code sink}. Returns false at the end. */
  private boolean transferBatch(
      RowCursor cursor, int maxRows, @Nullable RankFilter filter, RowSink sink) {
    isTransferringBatch = true;
    buffer.prepareRead();
    long mark = scratch.mark();
    long rows = LongArrays.allocate(maxRows, scratch);
    int count = cursor.read(rows, maxRows);
    int selectedCount = filter == null || count == 0 ? count : filter.selectRanked(rows, count);
    if (selectedCount > 0) {
      sink.push(rows, selectedCount);
    }
    scratch.release(mark);
    isTransferringBatch = false;
    if (filter != null && filter.isFinished()) {
      if (merger != null) {
        merger.skipRemainingRows();
      }
      return false;
    }
    return count > 0;
  }

  private @Nullable RankFilter restartRankFilter() {
    if (rankFilter != null) {
      rankFilter.reset();
    }
    return rankFilter;
  }

  /** Ends the current merge, if any, and frees the runs that it exhausted. */
  private void closeMerger() {
    if (merger != null) {
      merger.close();
      merger = null;
    }
    for (int index = runs.size() - 1; index >= 0; index--) {
      if (runs.get(index).getRemainingRowCount() == 0) {
        runs.remove(index).close();
      }
    }
  }

  private void freeRows() {
    closeMerger();
    runs.forEach(SortedRun::close);
    runs.clear();
    unsortedRows.close();
    buffer.close();
  }
}
