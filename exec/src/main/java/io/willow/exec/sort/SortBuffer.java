package io.willow.exec.sort;

import io.willow.columnar.Batch;
import io.willow.columnar.row.LongArrays;
import io.willow.columnar.row.RowCursor;
import io.willow.columnar.row.SpillableRowBuffer;
import io.willow.columnar.sort.KeyPrefixEncoder;
import io.willow.columnar.sort.RowOrder;
import io.willow.memory.Reservation;
import io.willow.memory.Scratch;
import io.willow.memory.TaskContext;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * The rows that a sort holds in memory: appended first, then read in sorted order. The memory for
 * sorting is allocated along with the rows, so spilling the buffer needs no grant.
 */
final class SortBuffer implements RowCursor {
  private static final int MAX_ROWS = 1 << 28;

  private final TaskContext task;
  private final RowOrder order;
  private final KeyPrefixEncoder encoder;
  private final EntryArray primaryEntries;
  private final EntryArray secondaryEntries;
  private final BitSet nullableColumns = new BitSet();
  private SpillableRowBuffer buffer;
  private @Nullable RadixSortCursor cursor;

  /** Creates a buffer that shows every appended row to {@code encoder}. */
  SortBuffer(TaskContext task, Reservation reservation, RowOrder order, KeyPrefixEncoder encoder) {
    this.task = task;
    this.order = order;
    this.encoder = encoder;
    this.primaryEntries = new EntryArray(reservation, task.pageBytes());
    this.secondaryEntries = new EntryArray(reservation, task.pageBytes());
    this.buffer = SpillableRowBuffer.createPinned(order.getLayout(), reservation, task.pageBytes());
  }

  long getRowCount() {
    return buffer.getRowCount();
  }

  long getRowBytes() {
    return buffer.getAllocatedBytes();
  }

  int getMaxRowBytes() {
    return buffer.getMaxRowBytes();
  }

  /** Appends leading rows of {@code batch} until memory is refused, and returns their count. */
  int tryAppend(Batch batch) {
    // Entries grow only when they are full, so that they take no memory that rows need first.
    int count = (int) Math.min(batch.rowCount(), growEntries(getRowCount() + 1) - getRowCount());
    if (count == 0) {
      return 0;
    }
    Scratch scratch = task.scratch();
    long mark = scratch.mark();
    long rows = LongArrays.allocate(count, scratch);
    int appendedCount = buffer.tryAppend(batch.slice(0, count), rows, scratch);
    if (appendedCount > 0) {
      encoder.observe(rows, appendedCount, scratch);
      batch.markNullableColumns(nullableColumns);
    }
    scratch.release(mark);
    return appendedCount;
  }

  /** Makes {@code run} the content of this empty buffer, or returns false if memory is refused. */
  boolean tryAdopt(SpillableRowBuffer run) {
    if (growEntries(run.getRowCount()) < run.getRowCount() || !run.tryPinAll()) {
      close();
      return false;
    }
    buffer = run;
    return true;
  }

  boolean isSorting() {
    return cursor != null;
  }

  /**
   * Moves the last page of rows to the unpinned {@code target}. Only before the first read; it ends
   * a {@link #prepareRead} that is at a safe point, whose work is lost.
   */
  void moveLastPageTo(SpillableRowBuffer target) {
    if (cursor != null) {
      cursor.abandon();
      cursor = null;
    }
    buffer.tryMoveLastPage(target);
    primaryEntries.shrink(getRowCount());
    secondaryEntries.shrink(getRowCount());
  }

  /** Reverses {@link #moveLastPageTo}, unless memory is refused. No append may follow. */
  boolean tryTakeLastPage(SpillableRowBuffer source) {
    long rowCount = getRowCount() + source.getLastPageRowCount();
    return growEntries(rowCount) >= rowCount && source.tryMoveLastPage(buffer);
  }

  /**
   * Frees the last pages of rows, about {@code bytes} of them, after copying their unread rows to
   * the unpinned {@code target}. Only between reads, after the first {@link #prepareRead}. Later
   * reads omit those rows and a few others that {@code target} also receives.
   */
  void evictLastPages(long bytes, SpillableRowBuffer target) {
    int pageCount = buffer.getPageCount();
    int keptPageCount =
        (int) Math.max(0, pageCount - Math.ceilDiv(bytes * pageCount, getRowBytes()));
    getOrCreateCursor().removeUnreadRows(keptPageCount, target);
    target.unpinAll();
    while (buffer.getPageCount() > keptPageCount) {
      buffer.freeLastPage();
    }
  }

  /** Does the long part of the next {@link #read}, which the task can then yield in. */
  void prepareRead() {
    if (getRowCount() > 0) {
      getOrCreateCursor().prepareRead();
    }
  }

  @Override
  public int read(long rows, int maxRows) {
    return getRowCount() == 0 ? 0 : getOrCreateCursor().read(rows, maxRows);
  }

  /** Frees all memory. The buffer is then empty and may be used again. */
  @Override
  public void close() {
    cursor = null;
    buffer.close();
    primaryEntries.close();
    secondaryEntries.close();
  }

  private RadixSortCursor getOrCreateCursor() {
    if (cursor == null) {
      cursor =
          new RadixSortCursor(
              task,
              buffer,
              order.withNullableColumns(nullableColumns),
              encoder,
              primaryEntries,
              secondaryEntries);
    }
    return cursor;
  }

  /** Grows the entries toward {@code rowCount}, and returns how many rows they have room for. */
  private long growEntries(long rowCount) {
    long limit = Math.min(rowCount, MAX_ROWS);
    return Math.min(MAX_ROWS, Math.min(primaryEntries.grow(limit), secondaryEntries.grow(limit)));
  }
}
