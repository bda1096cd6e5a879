package io.willow.format.parquet.read;

import io.willow.columnar.DataType;
import io.willow.format.ScanContext;
import io.willow.format.ScanFilter.Residual;
import io.willow.format.buffer.BufferAllocator;
import io.willow.format.buffer.GrantRefusedException;
import io.willow.format.buffer.PagedBytes;
import io.willow.format.io.InputFile;
import io.willow.format.parquet.ColumnMapping;
import io.willow.format.parquet.ColumnNode.Group;
import io.willow.format.parquet.ColumnNode.Leaf;
import io.willow.format.parquet.RowGroupMetadata;
import io.willow.memory.Page;
import io.willow.memory.Reservation;
import io.willow.memory.Scratch;

/**
 * Scans one row group in whatever memory is granted.
 *
 * <p>Normally all columns are decoded side by side, which takes a page and a dictionary of each. If
 * that memory is refused or revoked, the scan keeps only its row number, and <em>spools</em> the
 * next rows: it decodes one column at a time into spillable pages and forms batches from those.
 */
final class RowGroupScanner {
  private static final int MIN_SPOOL_ROWS = 128 << 10;

  /** Each range decodes its way to its first row, so their number is bounded. */
  private static final int MAX_SPOOL_RANGES = 16;

  /** This many columns get the file's preferred read size; more columns share that memory. */
  private static final int FULL_READ_AHEAD_COLUMNS = 16;

  private final ScanContext context;
  private final Reservation reservation;
  private final Scratch scratch;
  private final InputFile file;
  private final RowGroupMetadata rowGroup;
  private final ColumnMapping mapping;
  private final BatchAssembler assembler;
  private final int columnCount;
  private boolean isRevoked;

  RowGroupScanner(
      ScanContext context,
      InputFile file,
      RowGroupMetadata rowGroup,
      ColumnMapping mapping,
      Residual filter) {
    this.context = context;
    this.file = file;
    this.rowGroup = rowGroup;
    this.mapping = mapping;
    reservation = context.reservation();
    scratch = context.task().scratch();
    assembler = new BatchAssembler(context, filter);
    columnCount = context.columns().size();
  }

  void scanRows() {
    // A batch may be in use downstream, so the buffers are freed after it.
    reservation.setRevocable(
        _ -> isRevoked |= reservation.pinnedBytes() > reservation.minimumBytes());
    while (assembler.nextRow() < rowGroup.rowCount()) {
      scanDirectly();
      long remainingRows = rowGroup.rowCount() - assembler.nextRow();
      if (remainingRows > 0) {
        reservation.releaseUnused();
        context.task().safePoint();
        long rangeRows = Math.max(MIN_SPOOL_ROWS, rowGroup.rowCount() / MAX_SPOOL_RANGES);
        scanThroughSpool(Math.min(remainingRows, rangeRows));
      }
    }
  }

  /** Returns at the end of the row group, or when memory is refused or revoked. */
  private void scanDirectly() {
    isRevoked = false;
    try (BufferAllocator allocator = new BufferAllocator(reservation, null)) {
      ReadContext readContext = newReadContext(allocator, columnCount);
      ColumnReader[] readers = new ColumnReader[columnCount];
      for (int column = 0; column < columnCount; column++) {
        readers[column] = openColumn(readContext, column);
      }
      while (assembler.nextRow() < rowGroup.rowCount() && !isRevoked) {
        assembler.pushBatch(readers, rowGroup.rowCount());
        context.task().safePoint();
      }
    } catch (GrantRefusedException _) {
      // The assembler has counted exactly the rows that it pushed or filtered out.
    }
  }

  private void scanThroughSpool(long rowCount) {
    long endRow = assembler.nextRow() + rowCount;
    int pageBytes = context.task().pageBytes();
    try (Reservation spoolReservation = context.task().newReservation("scan spool", pageBytes);
        PagedBytes spool = new PagedBytes(spoolReservation, pageBytes)) {
      ColumnReader[] readers = new ColumnReader[columnCount];
      for (int column = 0; column < columnCount; column++) {
        readers[column] = spoolColumn(spool, column, rowCount);
        reservation.releaseUnused();
        context.task().safePoint();
      }
      while (assembler.nextRow() < endRow) {
        assembler.pushBatch(readers, endRow);
        context.task().safePoint();
      }
    }
  }

  /**
   * Buffers that are refused here come from scratch. If that overflows too, the worker reruns the
   * task with a larger one.
   */
  private ColumnReader spoolColumn(PagedBytes spool, int column, long rowCount) {
    long columnMark = scratch.mark();
    long overflowBytes = scratch.availableBytes() - context.getBatchBytes();
    Scratch overflow = new Scratch(scratch.allocate(overflowBytes), overflowBytes);
    try (BufferAllocator allocator = new BufferAllocator(reservation, overflow)) {
      ColumnReader reader = openColumn(newReadContext(allocator, 1), column);
      if (reader instanceof ConstantReader) {
        return reader;
      }
      long maxBatchBytes = 2 * context.getBatchBytes() / columnCount;
      SpooledColumn spooled = new SpooledColumn(spool, getType(column), rowCount, maxBatchBytes);
      for (long remainingRows = rowCount; remainingRows > 0; ) {
        int count = reader.prepare((int) Math.min(remainingRows, LeafReader.STEP_VALUES), scratch);
        long mark = scratch.mark();
        spooled.appendRows(reader.read(count, scratch), count, scratch);
        scratch.release(mark);
        remainingRows -= count;
        context.task().safePoint();
      }
      return spooled;
    } finally {
      scratch.release(columnMark);
    }
  }

  private ReadContext newReadContext(BufferAllocator allocator, int openColumnCount) {
    int sharingFactor = Math.max(1, Math.ceilDiv(openColumnCount, FULL_READ_AHEAD_COLUMNS));
    int readAheadBytes =
        Math.max(
            Page.MIN_BYTES, Integer.highestOneBit(file.getPreferredReadBytes() / sharingFactor));
    return new ReadContext(file, readAheadBytes, rowGroup, scratch, allocator);
  }

  private ColumnReader openColumn(ReadContext readContext, int column) {
    ColumnMapping.Source source = mapping.sources().get(column);
    ColumnReader reader =
        switch (source.node()) {
          case null -> new ConstantReader(getType(column), source.constant());
          case Leaf leaf -> new LeafReader(readContext, leaf, getType(column));
          case Group group -> new NestedReader(readContext, group, getType(column));
        };
    reader.skip(assembler.nextRow());
    return reader;
  }

  private DataType getType(int column) {
    return context.columns().field(column).type();
  }
}
