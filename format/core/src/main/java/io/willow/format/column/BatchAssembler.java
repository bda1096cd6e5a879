package io.willow.format.column;

import io.willow.columnar.Batch;
import io.willow.columnar.Selection;
import io.willow.columnar.Vector;
import io.willow.columnar.Vectors;
import io.willow.format.ScanContext;
import io.willow.format.ScanFilter.Residual;
import io.willow.memory.Scratch;
import java.util.stream.IntStream;

/** Forms batches from column readers: first the filter's columns, then the payload if needed. */
final class BatchAssembler {
  private final ScanContext context;
  private final Scratch scratch;
  private final Residual filter;
  private final RowMask mask;
  private final int[] filterColumns;
  private final int[] payloadColumns;
  private final Vector[] placeholders;
  private final int maxBatchRows;
  private final long rowOffset;
  private final long rowGroupRowCount;
  private long nextRow;

  /** {@code rowOffset} is the index in the split of the row group's first row. */
  BatchAssembler(
      ScanContext context, Residual filter, long rowOffset, long rowGroupRowCount, RowMask mask) {
    this.mask = mask;
    this.rowOffset = rowOffset;
    this.rowGroupRowCount = rowGroupRowCount;
    nextRow = Math.max(0, context.cursor().getStartRow() - rowOffset);
    this.context = context;
    this.filter = filter;
    scratch = context.task().scratch();
    placeholders =
        context.columns().types().stream()
            .map(type -> Vector.constant(type, Selection.ZEROS))
            .toArray(Vector[]::new);
    filterColumns = filter.columns().stream().toArray();
    payloadColumns =
        IntStream.range(0, placeholders.length).filter(c -> !filter.columns().get(c)).toArray();
    maxBatchRows = context.getMaxBatchRows();
  }

  /** Returns the first row that was neither pushed nor filtered out. */
  long nextRow() {
    return nextRow;
  }

  /** Returns where the scan of the row group ends, which the cursor may lower at any batch. */
  long getEndRow() {
    return Math.min(rowGroupRowCount, context.cursor().getEndRow() - rowOffset);
  }

  /**
   * Consumes rows before {@code endRow}, unless the cursor ends here, and pushes those that match.
   */
  void pushBatch(ColumnReader[] readers, long endRow) {
    long firstRow = nextRow;
    long rangeStart = mask.findRangeStart(firstRow);
    if (rangeStart > firstRow) {
      nextRow = Math.min(rangeStart, Math.min(endRow, getEndRow()));
      for (ColumnReader reader : readers) {
        reader.skip(nextRow - firstRow);
      }
      return;
    }
    int maxRows = context.cursor().claimRows(rowOffset + firstRow);
    if (maxRows > 0) {
      long startNanos = System.nanoTime();
      pushRows(
          readers, Math.min(Math.min(endRow, mask.findRangeEnd(firstRow)), firstRow + maxRows));
      context.cursor().finishStep(nextRow - firstRow, startNanos);
    }
  }

  private void pushRows(ColumnReader[] readers, long endRow) {
    long mark = scratch.mark();
    try {
      Vector[] vectors = placeholders.clone();
      int maxRows = (int) Math.min(maxBatchRows, endRow - nextRow);
      int rowCount = readColumns(readers, filterColumns, maxRows, vectors);
      // First, so that a deleted row cannot make a filter fail.
      Batch rows = mask.removeRows(new Batch(vectors, rowCount), nextRow, scratch);
      Batch allMatches = rows.rowCount() == 0 ? rows : filter.selector().apply(rows);
      long filterMark = scratch.mark();
      long firstRow = nextRow;
      Batch matches = allMatches;
      while (matches.rowCount() > 0) {
        int pushedRows = pushPayload(readers, matches, rowCount);
        nextRow += pushedRows;
        rowCount -= pushedRows;
        if (rowCount == 0 || filterColumns.length == 0) {
          return;
        }
        scratch.release(filterMark);
        matches = dropRows(allMatches, (int) (nextRow - firstRow), rowCount);
      }
      for (int column : payloadColumns) {
        readers[column].skip(rowCount);
      }
      nextRow += rowCount;
    } finally {
      scratch.release(mark);
    }
  }

  private int readColumns(ColumnReader[] readers, int[] columns, int maxRows, Vector[] vectors) {
    int rowCount = maxRows;
    for (int column : columns) {
      rowCount = readers[column].prepare(rowCount, scratch);
    }
    for (int column : columns) {
      vectors[column] = readers[column].read(rowCount, scratch);
    }
    return rowCount;
  }

  /** Returns the rows consumed, which are fewer than {@code maxRows} at the end of a page. */
  private int pushPayload(ColumnReader[] readers, Batch matches, int maxRows) {
    long mark = scratch.mark();
    Vector[] vectors = matches.columns();
    int rowCount = readColumns(readers, payloadColumns, maxRows, vectors);
    int matchCount = countMatchesBefore(matches, rowCount);
    if (matchCount > 0) {
      context.sink().accept(new Batch(vectors, matchCount, matches.selection()));
    }
    scratch.release(mark);
    return rowCount;
  }

  private static int countMatchesBefore(Batch matches, int row) {
    int count = Math.min(matches.rowCount(), row);
    while (count > 0 && matches.rowAt(count - 1) >= row) {
      count--;
    }
    return count;
  }

  /** Returns the {@code rowCount} rows from {@code firstRow} on, numbered from 0. */
  private Batch dropRows(Batch matches, int firstRow, int rowCount) {
    Vector[] vectors = matches.columns();
    for (int column : filterColumns) {
      vectors[column] =
          Vectors.take(vectors[column], Selection.IDENTITY + 4L * firstRow, rowCount, scratch);
    }
    int firstMatch = countMatchesBefore(matches, firstRow);
    int matchCount = matches.rowCount() - firstMatch;
    long selection = scratch.allocate(4L * matchCount);
    for (int index = 0; index < matchCount; index++) {
      Selection.set(selection, index, matches.rowAt(firstMatch + index) - firstRow);
    }
    return new Batch(vectors, matchCount, selection);
  }
}
