package io.willow.format.column;

import io.willow.columnar.DataType;
import io.willow.format.ScanContext;
import io.willow.format.ScanFilter.Residual;
import io.willow.format.buffer.BufferAllocator;
import io.willow.format.buffer.GrantDeniedException;
import io.willow.format.buffer.PagedBytes;
import io.willow.memory.Page;
import io.willow.memory.Reservation;
import io.willow.memory.Scratch;
import io.willow.memory.ScratchExhaustedException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * Scans one row group in whatever memory is granted.
 *
 * <p>Normally all columns are decoded side by side, which takes a page and a dictionary of each. If
 * that memory is refused or revoked, the scan keeps only its row number. It tries again with large
 * pages streamed, and finally <em>buffers</em> the next rows: it decodes one column at a time into
 * spillable pages and forms batches from those.
 */
public final class RowGroupScanner {
  /** zstd is about twice as fast on a whole page as through its ring buffer. */
  public static final int FAST_WHOLE_PAGE_BYTES = 16 << 20;

  /** Up to this size, a page is no larger than the state for streaming it. */
  private static final int SMALL_WHOLE_PAGE_BYTES = 2 << 20;

  /** A buffer of about this size usually stays in the pool. */
  private static final int MIN_BUFFER_BYTES = 12 << 20;

  /** Each range decodes its way to its first row, so their number is bounded. */
  private static final int MAX_BUFFER_RANGES = 32;

  /** The storage for one range of rows, whose columns have {@code partCount} parts in all. */
  private record Buffer(
      PagedBytes values,
      PagedBytes dictionaries,
      BufferAllocator windows,
      long rowCount,
      int partCount) {}

  private final ScanContext context;
  private final Reservation reservation;
  private final Scratch scratch;
  private final RowGroup rowGroup;
  private final BatchAssembler assembler;
  private final int columnCount;
  private boolean isRevoked;

  /** The memory that did not suffice for the first batch of the last attempt, or 0. */
  private long refusedAtBytes;

  /** {@code firstRow} is the index in the split of the row group's first row. */
  public RowGroupScanner(
      ScanContext context, RowGroup rowGroup, long firstRow, Residual filter, RowMask mask) {
    this.context = context;
    this.rowGroup = rowGroup;
    reservation = context.reservation();
    scratch = context.task().scratch();
    assembler = new BatchAssembler(context, filter, firstRow, rowGroup.getRowCount(), mask);
    columnCount = context.columns().size();
  }

  public void scanRows() {
    // A batch may be in use downstream, so the buffers are freed after it.
    reservation.setRevocable(
        _ -> isRevoked |= reservation.pinnedBytes() > reservation.minimumBytes());
    while (assembler.nextRow() < assembler.getEndRow()) {
      // An attempt that decoded and evicted much in vain is repeated only with more memory.
      boolean mayFit =
          refusedAtBytes <= MIN_BUFFER_BYTES
              || context.task().estimateGrantableBytes() > 2 * refusedAtBytes;
      if (!mayFit
          || (!tryScanDirectly(getPreferredWholePageBytes())
              && !(rowGroup.mayHavePagesAbove(SMALL_WHOLE_PAGE_BYTES)
                  && tryScanDirectly(SMALL_WHOLE_PAGE_BYTES)))) {
        scanThroughBuffer(
            Math.min(assembler.getEndRow() - assembler.nextRow(), getBufferRowCount()));
      }
    }
  }

  /**
   * Whole pages of all columns can leave a shuffle writer only short runs, each of which costs
   * seeks if it spills. See journal/shuffle-read-ahead.md.
   */
  private int getPreferredWholePageBytes() {
    long maxBytes = context.task().getFairShareBytes() / 2;
    return context.task().hasSlowSpillDisks() && rowGroup.estimateDecodedBytes() > maxBytes
        ? SMALL_WHOLE_PAGE_BYTES
        : Math.clamp(maxBytes, SMALL_WHOLE_PAGE_BYTES, FAST_WHOLE_PAGE_BYTES);
  }

  private long getBufferRowCount() {
    long decodedBytes = rowGroup.estimateDecodedBytes();
    long targetBytes = Math.max(MIN_BUFFER_BYTES, context.task().estimateGrantableBytes() / 3);
    return Math.ceilDiv(
        rowGroup.getRowCount(), Math.clamp(decodedBytes / targetBytes, 1, MAX_BUFFER_RANGES));
  }

  /** Returns true at the end of the row group, and false when memory is refused or revoked. */
  private boolean tryScanDirectly(int maxWholePageBytes) {
    isRevoked = false;
    long firstRow = assembler.nextRow();
    try (BufferAllocator allocator = new BufferAllocator(reservation, null)) {
      RowGroup.ColumnOpener opener =
          rowGroup.createOpener(allocator, columnCount, maxWholePageBytes, null);
      ColumnReader[] readers = new ColumnReader[columnCount];
      for (int column = 0; column < columnCount; column++) {
        readers[column] = openColumn(opener, column, getType(column));
      }
      while (assembler.nextRow() < assembler.getEndRow() && !isRevoked) {
        assembler.pushBatch(readers, rowGroup.getRowCount());
        context.task().safePoint();
      }
    } catch (GrantDeniedException _) {
      // The assembler has counted exactly the rows that it pushed or filtered out.
    }
    if (assembler.nextRow() == assembler.getEndRow()) {
      return true;
    }
    refusedAtBytes = assembler.nextRow() == firstRow ? reservation.reservedBytes() : 0;
    reservation.releaseUnused();
    context.task().safePoint();
    return false;
  }

  private void scanThroughBuffer(long rowCount) {
    long endRow = assembler.nextRow() + rowCount;
    List<List<DataType>> partTypes = rowGroup.splitColumnTypes();
    int partCount = partTypes.stream().mapToInt(List::size).sum();
    // Refilling a window may load a whole page, so wide tables get small pages.
    int pageBytes = Math.min(2 * getWindowBytes(partCount), context.task().pageBytes());
    try (Reservation bufferReservation = context.task().newReservation("scan buffer", pageBytes);
        PagedBytes values = new PagedBytes(bufferReservation, pageBytes);
        PagedBytes dictionaries = new PagedBytes(bufferReservation, pageBytes);
        BufferAllocator windows = new BufferAllocator(reservation, null)) {
      Buffer buffer = new Buffer(values, dictionaries, windows, rowCount, partCount);
      List<Supplier<ColumnReader>> bufferedColumns = new ArrayList<>();
      for (int column = 0; column < columnCount; column++) {
        bufferedColumns.add(bufferColumn(buffer, column, partTypes.get(column)));
      }
      // The readers' windows take the memory that decoding no longer needs.
      ColumnReader[] readers =
          bufferedColumns.stream().map(Supplier::get).toArray(ColumnReader[]::new);
      while (assembler.nextRow() < Math.min(endRow, assembler.getEndRow())) {
        assembler.pushBatch(readers, endRow);
        context.task().safePoint();
      }
    }
  }

  private Supplier<ColumnReader> bufferColumn(Buffer buffer, int column, List<DataType> partTypes) {
    List<Supplier<ColumnReader>> parts = new ArrayList<>();
    for (DataType type : partTypes) {
      parts.add(bufferPart(buffer, column, type));
      buffer.dictionaries.close();
      reservation.releaseUnused();
      context.task().safePoint();
    }
    return parts.size() == 1
        ? parts.getFirst()
        : () ->
            new StructPartsReader(
                getType(column), partTypes, parts.stream().map(Supplier::get).toList());
  }

  /**
   * Buffers that are refused here come from scratch. If that overflows too, the worker reruns the
   * task with a larger one.
   */
  private Supplier<ColumnReader> bufferPart(Buffer buffer, int column, DataType type) {
    long columnMark = scratch.mark();
    long overflowBytes = scratch.availableBytes() - context.getBatchBytes();
    Scratch overflow = new Scratch(scratch.allocate(overflowBytes), overflowBytes);
    try (BufferAllocator allocator = new BufferAllocator(reservation, overflow)) {
      ColumnReader reader =
          openColumn(
              rowGroup.createOpener(allocator, 1, SMALL_WHOLE_PAGE_BYTES, buffer.dictionaries),
              column,
              type);
      if (reader instanceof ConstantReader) {
        return () -> reader;
      }
      long maxBatchBytes = 2 * context.getBatchBytes() / buffer.partCount;
      BufferedColumn buffered = new BufferedColumn(buffer.values, type, buffer.rowCount);
      for (long remainingRows = buffer.rowCount; remainingRows > 0; ) {
        int count =
            reader.prepare((int) Math.min(remainingRows, ColumnReader.STEP_VALUES), scratch);
        long mark = scratch.mark();
        buffered.appendRows(reader.read(count, scratch), count, scratch);
        scratch.release(mark);
        remainingRows -= count;
        context.task().safePoint();
      }

      return () ->
          buffered.openReader(buffer.windows, getWindowBytes(buffer.partCount), maxBatchBytes);
    } catch (ScratchExhaustedException failure) {
      throw failure.withSubject("a value of column " + context.columns().field(column).name());
    } finally {
      scratch.release(columnMark);
    }
  }

  /** Divides the minimum reservation among the windows of the buffered columns. */
  private int getWindowBytes(int partCount) {
    long bytes = Long.highestOneBit(reservation.minimumBytes() / (2L * partCount));
    return Math.clamp(bytes, Page.MIN_BYTES, context.task().pageBytes());
  }

  private ColumnReader openColumn(RowGroup.ColumnOpener opener, int column, DataType type) {
    ColumnReader reader = opener.openColumn(column, type);
    reader.skip(assembler.nextRow());
    return reader;
  }

  private DataType getType(int column) {
    return context.columns().field(column).type();
  }
}
