package io.willow.format.parquet.read;

import io.willow.columnar.DataType;
import io.willow.filesystem.InputFile;
import io.willow.format.ScanContext;
import io.willow.format.ScanFilter.Residual;
import io.willow.format.buffer.BufferAllocator;
import io.willow.format.buffer.GrantRefusedException;
import io.willow.format.buffer.PagedBytes;
import io.willow.format.parquet.ColumnMapping;
import io.willow.format.parquet.ColumnNode;
import io.willow.format.parquet.ColumnNode.Group;
import io.willow.format.parquet.ColumnNode.Leaf;
import io.willow.format.parquet.RowGroupMetadata;
import io.willow.memory.Page;
import io.willow.memory.Reservation;
import io.willow.memory.Scratch;
import io.willow.memory.ScratchExhaustedException;
import io.willow.plan.file.DataFile;
import io.willow.plan.file.MetadataColumns;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Scans one row group in whatever memory is granted.
 *
 * <p>Normally all columns are decoded side by side, which takes a page and a dictionary of each. If
 * that memory is refused or revoked, the scan keeps only its row number. It tries again with large
 * pages streamed, and finally <em>spools</em> the next rows: it decodes one column at a time into
 * spillable pages and forms batches from those.
 */
final class RowGroupScanner {
  /** zstd is about twice as fast on a whole page as through its ring buffer. */
  private static final int FAST_WHOLE_PAGE_BYTES = 16 << 20;

  /** Up to this size, a page is no larger than the state for streaming it. */
  private static final int SMALL_WHOLE_PAGE_BYTES = 2 << 20;

  /** A spool of about this size usually stays in the pool. */
  private static final int MIN_SPOOL_BYTES = 12 << 20;

  /** Each range decodes its way to its first row, so their number is bounded. */
  private static final int MAX_SPOOL_RANGES = 32;

  /** This many columns get the file's preferred read size; more columns share that memory. */
  private static final int FULL_READ_AHEAD_COLUMNS = 16;

  /** A wide struct is spooled in parts of at least this many leaves. */
  private static final int MIN_PART_LEAVES = 8;

  /** The windows of this many parts fit in the workspace of a struct that has several. */
  private static final int MAX_EXTRA_PARTS = 256;

  /** The storage for one range of rows, whose columns have {@code partCount} parts in all. */
  private record Spool(
      PagedBytes values,
      PagedBytes dictionaries,
      BufferAllocator windows,
      long rowCount,
      int partCount) {}

  private final ScanContext context;
  private final Reservation reservation;
  private final Scratch scratch;
  private final DataFile dataFile;
  private final InputFile file;
  private final RowGroupMetadata rowGroup;
  private final ColumnMapping mapping;
  private final BatchAssembler assembler;
  private final int columnCount;
  private boolean isRevoked;

  /** The memory that did not suffice for the first batch of the last attempt, or 0. */
  private long refusedAtBytes;

  RowGroupScanner(
      ScanContext context,
      DataFile dataFile,
      InputFile file,
      RowGroupMetadata rowGroup,
      long firstRow,
      ColumnMapping mapping,
      Residual filter,
      @Nullable DeletedRows deleted) {
    this.context = context;
    this.dataFile = dataFile;
    this.file = file;
    this.rowGroup = rowGroup;
    this.mapping = mapping;
    reservation = context.reservation();
    scratch = context.task().scratch();
    assembler = new BatchAssembler(context, filter, firstRow, rowGroup.rowCount(), deleted);
    columnCount = context.columns().size();
  }

  void scanRows() {
    // A batch may be in use downstream, so the buffers are freed after it.
    reservation.setRevocable(
        _ -> isRevoked |= reservation.pinnedBytes() > reservation.minimumBytes());
    while (assembler.nextRow() < assembler.getEndRow()) {
      // An attempt that decoded and evicted much in vain is repeated only with more memory.
      boolean mayFit =
          refusedAtBytes <= MIN_SPOOL_BYTES
              || context.task().estimateGrantableBytes() > 2 * refusedAtBytes;
      if (!mayFit
          || (!tryScanDirectly(getPreferredWholePageBytes())
              && !(hasLargeChunk() && tryScanDirectly(SMALL_WHOLE_PAGE_BYTES)))) {
        scanThroughSpool(Math.min(assembler.getEndRow() - assembler.nextRow(), getSpoolRowCount()));
      }
    }
  }

  private int getPreferredWholePageBytes() {
    return Math.clamp(
        context.task().getFairShareBytes() / 2, SMALL_WHOLE_PAGE_BYTES, FAST_WHOLE_PAGE_BYTES);
  }

  private long getSpoolRowCount() {
    long decodedBytes = mapping.getNodes().stream().mapToLong(rowGroup::estimateDecodedBytes).sum();
    long targetBytes = Math.max(MIN_SPOOL_BYTES, context.task().estimateGrantableBytes() / 3);
    return Math.ceilDiv(
        rowGroup.rowCount(), Math.clamp(decodedBytes / targetBytes, 1, MAX_SPOOL_RANGES));
  }

  private boolean hasLargeChunk() {
    return mapping.getNodes().stream()
        .flatMap(ColumnNode::streamLeaves)
        .anyMatch(leaf -> rowGroup.getChunk(leaf).uncompressedBytes() > SMALL_WHOLE_PAGE_BYTES);
  }

  /** Returns true at the end of the row group, and false when memory is refused or revoked. */
  private boolean tryScanDirectly(int maxWholePageBytes) {
    isRevoked = false;
    long firstRow = assembler.nextRow();
    try (BufferAllocator allocator = new BufferAllocator(reservation, null)) {
      ReadContext readContext = newReadContext(allocator, columnCount, maxWholePageBytes, null);
      ColumnReader[] readers = new ColumnReader[columnCount];
      for (int column = 0; column < columnCount; column++) {
        readers[column] = openColumn(readContext, column, getType(column));
      }
      while (assembler.nextRow() < assembler.getEndRow() && !isRevoked) {
        assembler.pushBatch(readers, rowGroup.rowCount());
        context.task().safePoint();
      }
    } catch (GrantRefusedException _) {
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

  private void scanThroughSpool(long rowCount) {
    long endRow = assembler.nextRow() + rowCount;
    List<List<DataType>> partTypes = splitColumnTypes();
    int partCount = partTypes.stream().mapToInt(List::size).sum();
    // Refilling a window may load a whole page, so wide tables get small pages.
    int pageBytes = Math.min(2 * getWindowBytes(partCount), context.task().pageBytes());
    try (Reservation spoolReservation = context.task().newReservation("scan spool", pageBytes);
        PagedBytes values = new PagedBytes(spoolReservation, pageBytes);
        PagedBytes dictionaries = new PagedBytes(spoolReservation, pageBytes);
        BufferAllocator windows = new BufferAllocator(reservation, null)) {
      Spool spool = new Spool(values, dictionaries, windows, rowCount, partCount);
      List<Supplier<ColumnReader>> spooledColumns = new ArrayList<>();
      for (int column = 0; column < columnCount; column++) {
        spooledColumns.add(spoolColumn(spool, column, partTypes.get(column)));
      }
      // The readers' windows take the memory that decoding no longer needs.
      ColumnReader[] readers =
          spooledColumns.stream().map(Supplier::get).toArray(ColumnReader[]::new);
      while (assembler.nextRow() < Math.min(endRow, assembler.getEndRow())) {
        assembler.pushBatch(readers, endRow);
        context.task().safePoint();
      }
    }
  }

  private List<List<DataType>> splitColumnTypes() {
    long leafCount = mapping.getNodes().stream().flatMap(ColumnNode::streamLeaves).count();
    long partLeafCount = Math.max(MIN_PART_LEAVES, Math.ceilDiv(leafCount, MAX_EXTRA_PARTS));
    return IntStream.range(0, columnCount)
        .mapToObj(
            column ->
                StructPartsReader.splitType(
                    getType(column), mapping.sources().get(column).node(), partLeafCount))
        .toList();
  }

  private Supplier<ColumnReader> spoolColumn(Spool spool, int column, List<DataType> partTypes) {
    List<Supplier<ColumnReader>> parts = new ArrayList<>();
    for (DataType type : partTypes) {
      parts.add(spoolPart(spool, column, type));
      spool.dictionaries.close();
      reservation.releaseUnused();
      context.task().safePoint();
    }
    return parts.size() == 1
        ? parts.getFirst()
        : () -> new StructPartsReader(getType(column), parts.stream().map(Supplier::get).toList());
  }

  /**
   * Buffers that are refused here come from scratch. If that overflows too, the worker reruns the
   * task with a larger one.
   */
  private Supplier<ColumnReader> spoolPart(Spool spool, int column, DataType type) {
    long columnMark = scratch.mark();
    long overflowBytes = scratch.availableBytes() - context.getBatchBytes();
    Scratch overflow = new Scratch(scratch.allocate(overflowBytes), overflowBytes);
    try (BufferAllocator allocator = new BufferAllocator(reservation, overflow)) {
      ColumnReader reader =
          openColumn(
              newReadContext(allocator, 1, SMALL_WHOLE_PAGE_BYTES, spool.dictionaries),
              column,
              type);
      if (reader instanceof ConstantReader) {
        return () -> reader;
      }
      long maxBatchBytes = 2 * context.getBatchBytes() / spool.partCount;
      SpooledColumn spooled = new SpooledColumn(spool.values, type, spool.rowCount);
      for (long remainingRows = spool.rowCount; remainingRows > 0; ) {
        int count = reader.prepare((int) Math.min(remainingRows, LeafReader.STEP_VALUES), scratch);
        long mark = scratch.mark();
        spooled.appendRows(reader.read(count, scratch), count, scratch);
        scratch.release(mark);
        remainingRows -= count;
        context.task().safePoint();
      }

      return () ->
          spooled.openReader(spool.windows, getWindowBytes(spool.partCount), maxBatchBytes);
    } catch (ScratchExhaustedException failure) {
      throw failure.withSubject("a value of column " + context.columns().field(column).name());
    } finally {
      scratch.release(columnMark);
    }
  }

  /** Divides the minimum reservation among the windows of the spooled columns. */
  private int getWindowBytes(int partCount) {
    long bytes = Long.highestOneBit(reservation.minimumBytes() / (2L * partCount));
    return Math.clamp(bytes, Page.MIN_BYTES, context.task().pageBytes());
  }

  private ReadContext newReadContext(
      BufferAllocator allocator,
      int openColumnCount,
      int maxWholePageBytes,
      @Nullable PagedBytes dictionaryStorage) {
    int sharingFactor = Math.max(1, Math.ceilDiv(openColumnCount, FULL_READ_AHEAD_COLUMNS));
    int readAheadBytes =
        Math.max(
            Page.MIN_BYTES, Integer.highestOneBit(file.getPreferredReadBytes() / sharingFactor));
    return new ReadContext(
        dataFile,
        file,
        readAheadBytes,
        maxWholePageBytes,
        rowGroup,
        context.settings(),
        context.task(),
        allocator,
        dictionaryStorage);
  }

  private ColumnReader openColumn(ReadContext readContext, int column, DataType type) {
    ColumnMapping.Source source = mapping.sources().get(column);
    ColumnReader reader =
        switch (source.node()) {
          case null ->
              context.columns().field(column).equals(MetadataColumns.ROW_ID)
                  ? new RowIdReader(readContext.rowGroup().offset())
                  : new ConstantReader(type, source.constant());
          case Leaf leaf -> new LeafReader(readContext, leaf, type);
          case Group group -> new NestedReader(readContext, group, type);
        };
    reader.skip(assembler.nextRow());
    return reader;
  }

  private DataType getType(int column) {
    return context.columns().field(column).type();
  }
}
