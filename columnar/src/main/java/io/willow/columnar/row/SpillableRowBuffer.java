package io.willow.columnar.row;

import io.willow.columnar.Batch;
import io.willow.columnar.Selection;
import io.willow.memory.MinimumTooSmallException;
import io.willow.memory.NativeMemory;
import io.willow.memory.Page;
import io.willow.memory.Reservation;
import io.willow.memory.Scratch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * An append-only sequence of rows in pages. Rows are contiguous within a page and never span pages;
 * a row that exceeds the standard page size gets a larger page.
 *
 * <p>A buffer is in one of two modes:
 *
 * <ul>
 *   <li><b>Unpinned:</b> only the page being written is pinned, and the reservation never grows.
 *       This is how operators spill.
 *   <li><b>Pinned:</b> every page is pinned, so row addresses are stable. Appending grows the
 *       reservation.
 * </ul>
 *
 * <p>No method is a safe point. Not thread-safe, except that a buffer that is no longer modified
 * may have readers on several threads.
 */
public final class SpillableRowBuffer implements AutoCloseable {
  private final RowLayout layout;

  private int pageBytes;
  private final List<Page> pages = new ArrayList<>();
  private long[] firstRowIndexes = new long[2];
  private Reservation reservation;
  private boolean pinned;
  private long rowCount;
  private long allocatedBytes;
  private int maxPageBytes;
  private int maxRowBytes;

  /** The unused range of the last page. Both are 0 unless that page is pinned for writing. */
  private long writeAddress;

  private long writeLimit;

  private SpillableRowBuffer(
      RowLayout layout, Reservation reservation, int pageBytes, boolean pinned) {
    this.layout = layout;
    this.reservation = reservation;
    this.pageBytes = pageBytes;
    this.pinned = pinned;
  }

  public static SpillableRowBuffer createUnpinned(
      RowLayout layout, Reservation reservation, int pageBytes) {
    return new SpillableRowBuffer(layout, reservation, pageBytes, false);
  }

  public static SpillableRowBuffer createPinned(
      RowLayout layout, Reservation reservation, int pageBytes) {
    return new SpillableRowBuffer(layout, reservation, pageBytes, true);
  }

  /**
   * Appends every row of {@code batch}, with uninitialized headers.
   *
   * @throws MinimumTooSmallException if the reservation does not cover a page
   */
  public void append(Batch batch, Scratch scratch) {
    long mark = scratch.mark();
    long rows = LongArrays.allocate(batch.rowCount(), scratch);
    int appendedCount = tryAppend(batch, rows, scratch);
    if (appendedCount < batch.rowCount()) {
      throw new MinimumTooSmallException(
          RowScatter.computeFirstRowBytes(layout, batch.slice(appendedCount, 1), scratch));
    }
    scratch.release(mark);
  }

  /**
   * Appends leading rows of {@code batch} until a page is refused, and returns their count.
   *
   * @param rows receives the rows' addresses, which are valid only if the buffer is pinned
   */
  public int tryAppend(Batch batch, long rows, Scratch scratch) {
    long mark = scratch.mark();
    int count = batch.rowCount();
    long sizes = scratch.allocate(4L * count);
    RowScatter.computeRowSizes(layout, batch, sizes, scratch);
    int start = 0;
    while (start < count && tryEnsureCapacity(Selection.get(sizes, start))) {
      int end = allocateRows(sizes, start, count, rows);
      RowScatter.scatterAdjacent(
          layout,
          batch.slice(start, end - start),
          LongArrays.slice(rows, start),
          writeLimit,
          scratch);
      start = end;
    }
    scratch.release(mark);
    return start;
  }

  /**
   * Appends copies, with headers, of the {@code count} rows whose addresses are in {@code rows}.
   *
   * @throws MinimumTooSmallException if the reservation does not cover a page
   */
  public void appendRows(long rows, int count) {
    for (int index = 0; index < count; index++) {
      long row = LongArrays.get(rows, index);
      int rowBytes = layout.getRowBytes(row);
      NativeMemory.copy(row, allocateRow(rowBytes), rowBytes);
    }
  }

  /**
   * Appends an uninitialized row, which the caller writes before its next call on this buffer.
   *
   * @throws MinimumTooSmallException if the reservation does not cover a page
   */
  public long allocateRow(int rowBytes) {
    if (!tryEnsureCapacity(rowBytes)) {
      throw new MinimumTooSmallException(rowBytes);
    }
    long row = writeAddress;
    writeAddress += rowBytes;
    maxRowBytes = Math.max(maxRowBytes, rowBytes);
    rowCount++;
    return row;
  }

  /** Unpins every page, including the last, and switches to unpinned mode. Appends may follow. */
  public void unpinAll() {
    closeLastPage();
    if (pinned) {
      pages.forEach(reservation::unpin);
      pinned = false;
    }
  }

  /** Unpins every page, and makes {@code newReservation} cover all later pins. */
  public void transferTo(Reservation newReservation) {
    unpinAll();
    reservation = newReservation;
  }

  /**
   * Pins every page for reading and writing, growing the reservation, and switches to pinned mode.
   * If the reservation is refused, returns false with every page unpinned.
   */
  public boolean tryPinAll() {
    if (pinned) {
      return true;
    }
    closeLastPage();
    if (!reservation.tryEnsureAvailable(allocatedBytes)) {
      return false;
    }
    for (int pageIndex = 0; pageIndex < pages.size(); pageIndex++) {
      prefetchAfter(pageIndex, RowBufferReader.DEFAULT_PREFETCH_BYTES);
      reservation.pin(pages.get(pageIndex));
    }
    pinned = true;
    return true;
  }

  /**
   * Prefetches the last {@code prefetchBytes}, in bursts of half that size, for a caller that
   * removes one page after each call. Returns the end of the last page's read.
   */
  public CompletableFuture<?> prefetchLastPages(int prefetchBytes) {
    int pageCount = Math.ceilDiv(prefetchBytes, pageBytes);
    if (pages.size() % Math.ceilDiv(pageCount, 2) == 0 || !pages.getLast().isResident()) {
      Page.prefetchAll(pages.subList(Math.max(0, pages.size() - pageCount), pages.size()));
    }
    return pages.getLast().getReadCompletion();
  }

  public long getLastPageRowCount() {
    return rowCount - firstRowIndexes[pages.size() - 1];
  }

  /**
   * Moves the last page, without copying, to {@code target}. A pinned target pins it read-only, so
   * it must get no appends until it is closed. Returns false if that pin is refused.
   */
  public boolean tryMoveLastPage(SpillableRowBuffer target) {
    closeLastPage();
    target.closeLastPage();
    Page page = pages.getLast();
    if (target.pinned) {
      if (!target.reservation.tryEnsureAvailable(page.sizeBytes())) {
        return false;
      }
      target.reservation.pinReadOnly(page);
    }
    if (pinned) {
      reservation.unpin(page);
    }
    long movedRowCount = getLastPageRowCount();
    target.addPage(pages.removeLast());
    target.rowCount += movedRowCount;
    target.maxRowBytes = Math.max(target.maxRowBytes, maxRowBytes);
    rowCount -= movedRowCount;
    allocatedBytes -= page.sizeBytes();
    return true;
  }

  /** Frees the last page with its rows. */
  public void freeLastPage() {
    closeLastPage();
    rowCount -= getLastPageRowCount();
    allocatedBytes -= pages.getLast().sizeBytes();
    reservation.free(pages.removeLast());
  }

  public int getPageCount() {
    return pages.size();
  }

  /** Returns a reader at the first row, which pins pages with this buffer's reservation. */
  public RowBufferReader openReader() {
    return openReader(reservation);
  }

  /** Returns a reader at the first row, which pins pages with {@code readerReservation}. */
  public RowBufferReader openReader(Reservation readerReservation) {
    return new RowBufferReader(this, readerReservation, false);
  }

  /** Returns the buffer's last reader, which frees each page once it has read past it. */
  public RowBufferReader openConsumingReader() {
    return openConsumingReader(reservation);
  }

  /** Like {@link #openConsumingReader()}, but pins pages with {@code readerReservation}. */
  public RowBufferReader openConsumingReader(Reservation readerReservation) {
    return new RowBufferReader(this, readerReservation, true);
  }

  /** Sets the standard size of the pages that are opened from now on. */
  public void setPageBytes(int pageBytes) {
    this.pageBytes = pageBytes;
  }

  public RowLayout getLayout() {
    return layout;
  }

  public boolean isPinned() {
    return pinned;
  }

  public long getRowCount() {
    return rowCount;
  }

  /** Returns the total size of the pages: the reservation that pinning all of them needs. */
  public long getAllocatedBytes() {
    return allocatedBytes;
  }

  /** Returns the size of the largest page: the reservation that a reader needs. */
  public int getMaxPageBytes() {
    return maxPageBytes;
  }

  /** Returns the address of each page of a pinned buffer. */
  public long[] getPageAddresses() {
    return pages.stream().mapToLong(Page::address).toArray();
  }

  public int getMaxRowBytes() {
    return maxRowBytes;
  }

  /** Frees every page. The buffer is then empty, keeps its mode, and may be used again. */
  @Override
  public void close() {
    reservation.freeAll(pages);
    pages.clear();
    rowCount = 0;
    allocatedBytes = 0;
    maxPageBytes = 0;
    maxRowBytes = 0;
    writeAddress = 0;
    writeLimit = 0;
  }

  Page getPage(int pageIndex) {
    return pages.get(pageIndex);
  }

  /** Returns the index of a page's first row, or the row count for the page after the last. */
  long getFirstRowIndex(int pageIndex) {
    return pageIndex == pages.size() ? rowCount : firstRowIndexes[pageIndex];
  }

  /** Returns the index of the page that holds row {@code rowIndex}. */
  public int findPageIndex(long rowIndex) {
    int result = Arrays.binarySearch(firstRowIndexes, 0, pages.size(), rowIndex);
    return result >= 0 ? result : -result - 2;
  }

  /**
   * Prefetches the pages after {@code pageIndex} that together fit in {@code prefetchBytes}. It
   * waits until half of them are missing, so that they share a disk request.
   */
  void prefetchAfter(int pageIndex, int prefetchBytes) {
    if (pageIndex % Math.max(1, prefetchBytes / maxPageBytes / 2) != 0) {
      return;
    }
    int startIndex = pageIndex + 1;
    int endIndex = startIndex;
    for (long bytes = 0;
        endIndex < pages.size() && (bytes += pages.get(endIndex).sizeBytes()) <= prefetchBytes; ) {
      endIndex++;
    }
    Page.prefetchAll(pages.subList(startIndex, endIndex));
  }

  /** Assigns addresses in the last page to rows from {@code start}, and returns their end. */
  private int allocateRows(long sizes, int start, int count, long rows) {
    long address = writeAddress;
    long limit = writeLimit;
    int maxBytes = maxRowBytes;
    int index = start;
    for (; index < count; index++) {
      int rowBytes = Selection.get(sizes, index);
      if (address + rowBytes > limit) {
        break;
      }
      LongArrays.set(rows, index, address);
      address += rowBytes;
      maxBytes = Math.max(maxBytes, rowBytes);
    }
    writeAddress = address;
    maxRowBytes = maxBytes;
    rowCount += index - start;
    return index;
  }

  /** Returns whether a row of {@code rowBytes} can be appended now, opening a page if needed. */
  public boolean tryEnsureCapacity(int rowBytes) {
    return writeLimit - writeAddress >= rowBytes || tryOpenPage(rowBytes);
  }

  private boolean tryOpenPage(int rowBytes) {
    closeLastPage();
    if (tryReopenLastPage(rowBytes)) {
      return true;
    }
    long sizeBytes = Page.roundUpSize(Math.max(pageBytes, rowBytes));
    if (pinned
        ? !reservation.tryEnsureAvailable(sizeBytes)
        : reservation.availableBytes() < sizeBytes) {
      return false;
    }
    Page page = reservation.allocate(sizeBytes);
    addPage(page);
    writeAddress = page.address();
    writeLimit = writeAddress + sizeBytes;
    return true;
  }

  private void addPage(Page page) {
    if (pages.size() == firstRowIndexes.length) {
      firstRowIndexes = Arrays.copyOf(firstRowIndexes, 2 * pages.size());
    }
    firstRowIndexes[pages.size()] = rowCount;
    if (!pages.isEmpty()) {
      pages.getLast().setSuccessor(page);
    }
    pages.add(page);
    allocatedBytes += page.sizeBytes();
    maxPageBytes = Math.max(maxPageBytes, page.sizeBytes());
  }

  /** Continues a partly filled page, so that frequent revocation leaves no nearly empty pages. */
  private boolean tryReopenLastPage(int rowBytes) {
    if (pages.isEmpty()) {
      return false;
    }
    Page page = pages.getLast();
    if (page.sizeBytes() - page.usedBytes() < rowBytes) {
      return false;
    }
    if (!pinned) {
      if (Math.min(reservation.availableBytes(), pageBytes) < page.sizeBytes()) {
        return false;
      }
      reservation.pin(page);
    }
    writeAddress = page.address() + page.usedBytes();
    writeLimit = page.address() + page.sizeBytes();
    return true;
  }

  private void closeLastPage() {
    if (writeLimit == 0) {
      return;
    }
    Page page = pages.getLast();
    page.setUsedBytes((int) (writeAddress - page.address()));
    writeAddress = 0;
    writeLimit = 0;
    if (!pinned) {
      reservation.unpin(page);
    }
  }
}
