package io.willow.columnar.row;

import io.willow.memory.MinimumTooSmallException;
import io.willow.memory.Page;
import io.willow.memory.Reservation;
import io.willow.memory.TaskContext;
import org.jspecify.annotations.Nullable;

/**
 * Reads a {@link SpillableRowBuffer} sequentially or by row index.
 *
 * <p>Of an unpinned buffer, the reader pins one page at a time without growing the reservation, and
 * prefetches the following pages. Of a pinned buffer it pins nothing; call {@link #close} before
 * unpinning that buffer. A closed reader keeps its position, and reading from it resumes.
 */
public final class RowBufferReader implements RowCursor {
  static final int DEFAULT_PREFETCH_BYTES = 512 * 1024;

  /** The read-ahead that many readers share on fast disks. */
  private static final int SHARED_PREFETCH_BYTES = 2 << 20;

  /** Half of it is read at a time, which takes a spinning disk several times as long as a seek. */
  private static final int MAX_PREFETCH_BYTES = 16 << 20;

  private static final int MAX_PREFETCHED_ROW_BYTES = 1024;

  private final SpillableRowBuffer buffer;
  private final RowLayout layout;
  private final Reservation reservation;
  private final boolean consuming;
  private final RowPrefetcher prefetcher = new RowPrefetcher();
  private int prefetchBytes = DEFAULT_PREFETCH_BYTES;
  private int freedPageCount;
  private long position;

  private @Nullable Page page;
  private boolean ownsPin;
  private long pageAddress;
  private long pageStartIndex;
  private long pageEndIndex;

  /** A known row of the current page, from which variable-width rows are found by traversal. */
  private long knownRowIndex;

  private long knownRowAddress;

  /** The first row of the last read in this page. A moving frame is read again from there. */
  private long readStartIndex;

  private long readStartAddress;

  /** Lets a reader that resumes on the same page keep its known row. */
  private @Nullable Page closedPage;

  private long closedKnownRowOffset;

  RowBufferReader(SpillableRowBuffer buffer, Reservation reservation, boolean consuming) {
    this.buffer = buffer;
    this.layout = buffer.getLayout();
    this.reservation = reservation;
    this.consuming = consuming;
  }

  /**
   * Returns the read-ahead for each of the {@code readerCount} readers that {@code task} has open.
   * It is longer on disks with slow seeks; see journal/spill-io.md.
   */
  public static int choosePrefetchBytes(TaskContext task, int readerCount) {
    int minBytes = readerCount == 1 ? DEFAULT_PREFETCH_BYTES : SHARED_PREFETCH_BYTES / readerCount;
    return task.hasSlowSpillDisks()
        ? Math.clamp(task.getFairShareBytes() / 4 / readerCount, minBytes, MAX_PREFETCH_BYTES)
        : minBytes;
  }

  /** Sets the read-ahead; see {@link #choosePrefetchBytes}. */
  public void setPrefetchBytes(int prefetchBytes) {
    this.prefetchBytes = prefetchBytes;
  }

  /** Returns the index of the row that {@link #read} returns next. */
  public long getPosition() {
    return position;
  }

  /** A consuming reader cannot move before the page that it read last. */
  public void setPosition(long rowIndex) {
    position = rowIndex;
  }

  /** Returns whether the next sequential {@link #read} invalidates the rows read so far. */
  public boolean isAtPageEnd() {
    return position >= pageEndIndex;
  }

  public long getRemainingRowCount() {
    return buffer.getRowCount() - position;
  }

  /**
   * {@inheritDoc} The rows of one call are on one page.
   *
   * @throws MinimumTooSmallException if the reservation does not cover the page
   */
  @Override
  public int read(long rows, int maxRows) {
    if (getRemainingRowCount() == 0) {
      close();
      return 0;
    }
    long row = getRow(position);
    readStartIndex = position;
    readStartAddress = row;
    int count = (int) Math.min(maxRows, pageEndIndex - position);
    if (!layout.isFixedWidth() && page != null) {
      // Each row's address depends on the previous row, so its cache misses could not overlap.
      long meanRowBytes = (pageAddress + page.usedBytes() - row) / (pageEndIndex - position);
      prefetcher.prefetchRange(
          row, meanRowBytes > MAX_PREFETCHED_ROW_BYTES ? 0 : (int) meanRowBytes * count);
    }
    for (int index = 0; index < count; index++) {
      LongArrays.set(rows, index, row);
      row += layout.getRowBytes(row);
    }
    position += count;
    knownRowIndex = position;
    knownRowAddress = row;
    return count;
  }

  /**
   * Returns the address of row {@code rowIndex}, valid until the next call, without changing the
   * position. For variable-width rows, a step backward traverses the page from its start.
   */
  public long getRow(long rowIndex) {
    if (rowIndex < pageStartIndex || rowIndex >= pageEndIndex) {
      openPage(buffer.findPageIndex(rowIndex));
    }
    if (layout.isFixedWidth()) {
      return pageAddress + (rowIndex - pageStartIndex) * layout.getFixedBytes();
    }
    if (rowIndex < knownRowIndex) {
      boolean followsReadStart = rowIndex >= readStartIndex;
      knownRowIndex = followsReadStart ? readStartIndex : pageStartIndex;
      knownRowAddress = followsReadStart ? readStartAddress : pageAddress;
    }
    for (; knownRowIndex < rowIndex; knownRowIndex++) {
      knownRowAddress += layout.getRowBytes(knownRowAddress);
    }
    return knownRowAddress;
  }

  /** Returns the index of the first row on the page of row {@code rowIndex}. */
  public long findPageStart(long rowIndex) {
    return buffer.getFirstRowIndex(buffer.findPageIndex(rowIndex));
  }

  @Override
  public void close() {
    if (page != null && ownsPin) {
      reservation.unpin(page);
    }
    if (page != null) {
      closedPage = page;
      closedKnownRowOffset = knownRowAddress - pageAddress;
    }
    page = null;
    pageStartIndex = 0;
    pageEndIndex = 0;
  }

  private void openPage(int pageIndex) {
    close();
    for (; consuming && freedPageCount < pageIndex; freedPageCount++) {
      reservation.free(buffer.getPage(freedPageCount));
    }
    Page next = buffer.getPage(pageIndex);
    ownsPin = !buffer.isPinned();
    if (ownsPin) {
      if (reservation.availableBytes() < next.sizeBytes()) {
        throw new MinimumTooSmallException(buffer.getMaxRowBytes());
      }
      buffer.prefetchAfter(pageIndex, prefetchBytes);
      reservation.pinReadOnly(next);
    }
    page = next;
    pageAddress = next.address();
    pageStartIndex = buffer.getFirstRowIndex(pageIndex);
    pageEndIndex = buffer.getFirstRowIndex(pageIndex + 1);
    readStartIndex = Long.MAX_VALUE;
    boolean isResuming = next.equals(closedPage);
    knownRowIndex = isResuming ? knownRowIndex : pageStartIndex;
    knownRowAddress = pageAddress + (isResuming ? closedKnownRowOffset : 0);
  }
}
