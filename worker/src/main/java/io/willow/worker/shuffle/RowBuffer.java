package io.willow.worker.shuffle;

import io.willow.columnar.Batch;
import io.willow.columnar.Selection;
import io.willow.columnar.Vector;
import io.willow.memory.NativeMemory;
import io.willow.memory.Page;
import io.willow.memory.Reservation;
import io.willow.memory.TaskContext;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The rows of the next run, in pinned pages. Its size does not depend on the partition count, and
 * sorting it allocates nothing: the pages of the sorted order are reserved as rows arrive.
 */
final class RowBuffer {
  private final BufferedRowLayout layout;
  private final RowAppender appender;
  private final Reservation reservation;
  private final int pageBytes;
  private final int orderShift;

  private final List<Page> rowPages = new ArrayList<>();
  private final List<Page> orderPages = new ArrayList<>();
  private int[] pageRowCounts = new int[8];

  /** The row count of each partition; after sorting, its end position in the order. */
  private final int[] partitionEnds;

  private final boolean[] mayHaveNulls;

  private int rowCount;
  private long sizeBytes;
  private int maxRowBytes;

  // The unused range of the last row page.
  private long freeStart;
  private long freeEnd;

  RowBuffer(
      BufferedRowLayout layout,
      int partitionCount,
      StageDictionary dictionary,
      Reservation reservation,
      TaskContext task) {
    this.layout = layout;
    this.appender =
        new RowAppender(
            layout,
            new DictionaryCodes(dictionary, layout.getColumnCount(), partitionCount),
            task.scratch());
    this.reservation = reservation;
    this.pageBytes = task.pageBytes();
    this.orderShift = Integer.numberOfTrailingZeros(pageBytes / Long.BYTES);
    this.partitionEnds = new int[partitionCount];
    this.mayHaveNulls = new boolean[layout.getColumnCount()];
  }

  long computeRowSizes(Batch batch) {
    return appender.computeRowSizes(batch);
  }

  /**
   * Appends the rows of {@code batch} from {@code offset} on that fit one page.
   *
   * @param partitions the partition of each row of the batch
   * @param sizes the result of {@link #computeRowSizes}
   * @return the number of appended rows, which is 0 if memory was refused
   */
  int appendRows(Batch batch, int offset, long partitions, long sizes) {
    int limit = Math.min(batch.rowCount() - offset, 1 << orderShift);
    if (!tryReserveOrder(limit) || !tryReserveRow(Selection.get(sizes, offset))) {
      return 0;
    }
    int count = countFittingRows(sizes + 4L * offset, limit);
    Batch slice = batch.slice(offset, count);
    long firstRow = freeEnd - layout.getRowBytes();
    appender.writeHeaders(
        firstRow, partitions + 4L * offset, sizes + 4L * offset, count, partitionEnds);
    for (int column = 0; column < layout.getColumnCount(); column++) {
      Vector vector = batch.column(column);
      mayHaveNulls[column] |= vector.mayHaveNulls();
      freeStart = appender.writeColumn(slice, column, firstRow, freeStart);
    }
    freeEnd -= (long) count * layout.getRowBytes();
    pageRowCounts[rowPages.size() - 1] += count;
    rowCount += count;
    return count;
  }

  private boolean tryReserveOrder(int additionalRows) {
    return rowCount + additionalRows <= orderPages.size() << orderShift
        || tryAddPage(orderPages, pageBytes);
  }

  private boolean tryReserveRow(int size) {
    // A nearly full page would take a few rows at a time, at the cost of a whole slice each.
    long requiredBytes = (long) size + BufferedRowLayout.COPY_SLACK_BYTES;
    if (freeEnd - freeStart >= Math.max(requiredBytes, pageBytes / 16)) {
      return true;
    }
    if (!tryAddPage(rowPages, Math.max(pageBytes, requiredBytes))) {
      return false;
    }
    if (rowPages.size() > pageRowCounts.length) {
      pageRowCounts = Arrays.copyOf(pageRowCounts, 2 * pageRowCounts.length);
    }
    freeStart = rowPages.getLast().address();
    freeEnd = freeStart + rowPages.getLast().sizeBytes();
    return true;
  }

  private boolean tryAddPage(List<Page> pages, long bytes) {
    Page page = reservation.tryAllocate(bytes);
    if (page != null) {
      pages.add(page);
      sizeBytes += page.sizeBytes();
    }
    return page != null;
  }

  private int countFittingRows(long sizes, int limit) {
    long freeBytes = freeEnd - freeStart - BufferedRowLayout.COPY_SLACK_BYTES;

    int largestSize = maxRowBytes;
    int count = 0;
    for (; count < limit; count++) {
      int size = Selection.get(sizes, count);
      largestSize = Math.max(largestSize, size);
      freeBytes -= size;
      if (freeBytes < 0) {
        break;
      }
    }
    maxRowBytes = largestSize;
    return count;
  }

  /** Orders the rows by partition with a stable counting sort. */
  void sortByPartition() {
    int start = 0;
    for (int partition = 0; partition < partitionEnds.length; partition++) {
      int count = partitionEnds[partition];
      partitionEnds[partition] = start;
      start += count;
    }
    long[] orderAddresses = new long[orderPages.size()];
    Arrays.setAll(orderAddresses, index -> orderPages.get(index).address());
    for (int index = 0; index < rowPages.size(); index++) {
      Page page = rowPages.get(index);
      scatterRows(page.address() + page.sizeBytes(), pageRowCounts[index], orderAddresses);
    }
  }

  private void scatterRows(long pageEnd, int count, long[] orderAddresses) {
    int mask = (1 << orderShift) - 1;
    int rowBytes = layout.getRowBytes();
    long row = pageEnd;
    for (int i = 0; i < count; i++) {
      row -= rowBytes;
      int position = partitionEnds[NativeMemory.getInt(row)]++;
      NativeMemory.putLong(orderAddresses[position >>> orderShift] + 8L * (position & mask), row);
    }
  }

  /** Returns the position in the sorted order after the last row of {@code partition}. */
  int getPartitionEnd(int partition) {
    return partitionEnds[partition];
  }

  /** Copies the addresses of {@code count} rows from {@code position} in the sorted order. */
  void copyRowAddresses(int position, int count, long target) {
    while (count > 0) {
      int offset = position & ((1 << orderShift) - 1);
      int length = Math.min(count, (1 << orderShift) - offset);
      NativeMemory.copy(
          orderPages.get(position >>> orderShift).address() + 8L * offset, target, 8L * length);
      position += length;
      count -= length;
      target += 8L * length;
    }
  }

  boolean mayHaveNulls(int column) {
    return mayHaveNulls[column];
  }

  boolean isEmpty() {
    return rowCount == 0;
  }

  long sizeBytes() {
    return sizeBytes;
  }

  /** Returns the size of the largest row that was ever appended. */
  int maxRowBytes() {
    return maxRowBytes;
  }

  /** Drops all rows and frees all pages. */
  void clear() {
    rowPages.forEach(reservation::free);
    rowPages.clear();
    orderPages.forEach(reservation::free);
    orderPages.clear();
    Arrays.fill(mayHaveNulls, false);
    Arrays.fill(partitionEnds, 0);
    Arrays.fill(pageRowCounts, 0);
    rowCount = 0;
    sizeBytes = 0;
    freeStart = 0;
    freeEnd = 0;
  }
}
