package io.willow.exec.sequential;

import io.willow.columnar.Batch;
import io.willow.columnar.DataType;
import io.willow.columnar.PhysicalType;
import io.willow.columnar.RowDescriptions;
import io.willow.columnar.Selection;
import io.willow.columnar.StringView;
import io.willow.columnar.Validity;
import io.willow.columnar.Vector;
import io.willow.columnar.Vectors;
import io.willow.columnar.row.RowLayout;
import io.willow.columnar.row.RowScatter;
import io.willow.exec.BatchSink;
import io.willow.format.buffer.PagedBytes;
import io.willow.memory.NativeMemory;
import io.willow.memory.Reservation;
import io.willow.memory.Scratch;
import io.willow.memory.TaskContext;
import io.willow.plan.node.PlanNode;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * Rows in unpinned pages, in their order. Values span pages, so the buffer pins one standard page
 * however wide a row is. A slice is a header and each column's validity, values and strings.
 */
final class SpillableBatchBuffer implements AutoCloseable {
  static final int MAX_SLICE_BYTES = 128 << 10;

  /** A slice's row count, and the size of its rows, which bounds that of its strings. */
  private static final int HEADER_BYTES = 2 * Integer.BYTES;

  private final List<DataType> types;
  private final RowLayout layout;
  private final PagedBytes bytes;
  private long readOffset;
  private long stringAddress;
  private long maxRowBytes;
  private long maxValueBytes;
  private int widestColumn = -1;
  private String widestRowKey = "";

  SpillableBatchBuffer(List<DataType> types, Reservation reservation, int pageBytes) {
    this.types = types;
    this.layout = new RowLayout(types);
    this.bytes = new PagedBytes(reservation, pageBytes);
  }

  long maxRowBytes() {
    return maxRowBytes;
  }

  long maxValueBytes() {
    return maxValueBytes;
  }

  void appendBatch(Batch batch, Scratch scratch) {
    long mark = scratch.mark();
    long sizes = scratch.allocate(4L * batch.rowCount());
    RowScatter.computeRowSizes(layout, batch, sizes, scratch);
    int start = 0;
    long sliceBytes = 0;
    for (int index = 0; index < batch.rowCount(); index++) {
      int rowBytes = Selection.get(sizes, index);
      if (rowBytes > maxRowBytes && rowBytes > MAX_SLICE_BYTES) {
        recordWidestRow(batch, batch.rowAt(index));
      }
      maxRowBytes = Math.max(maxRowBytes, rowBytes);
      if (index > start && sliceBytes + rowBytes > MAX_SLICE_BYTES) {
        appendSlice(batch.slice(start, index - start), sliceBytes, scratch);
        start = index;
        sliceBytes = 0;
      }
      sliceBytes += rowBytes;
    }
    appendSlice(batch.slice(start, batch.rowCount() - start), sliceBytes, scratch);
    scratch.release(mark);
  }

  private void recordWidestRow(Batch batch, int row) {
    widestRowKey = RowDescriptions.describeKey(batch, row);
    int maxLength = -1;
    for (int column = 0; column < batch.columnCount(); column++) {
      Vector vector = batch.column(column);
      if (vector.physicalType() == PhysicalType.VIEW
          && !vector.isNull(row)
          && StringView.length(vector.valueAddress(row)) > maxLength) {
        maxLength = StringView.length(vector.valueAddress(row));
        widestColumn = column;
      }
    }
  }

  /**
   * Describes the largest value of the widest row, which {@code node} produced; "" if all rows are
   * small.
   */
  String describeWidestRow(PlanNode node) {
    return widestColumn < 0 ? "" : RowSizeError.describeColumn(node, widestColumn) + widestRowKey;
  }

  private void appendSlice(Batch slice, long sliceBytes, Scratch scratch) {
    int rowCount = slice.rowCount();
    long mark = scratch.mark();
    long header = scratch.allocate(HEADER_BYTES);
    NativeMemory.putInt(header, rowCount);
    NativeMemory.putInt(header + Integer.BYTES, (int) sliceBytes);
    bytes.append(header, HEADER_BYTES);
    scratch.release(mark);
    for (Vector column : slice.columns()) {
      Vector flat = Vectors.flatten(column, slice, scratch);
      bytes.append(
          flat.mayHaveNulls() ? flat.validity() : Validity.allocateAllValid(rowCount, scratch),
          Validity.byteSize(rowCount));
      bytes.append(flat.values(), (long) rowCount * flat.physicalType().byteWidth());
      forEachLongString(flat, rowCount, this::appendString);
      scratch.release(mark);
    }
  }

  private void appendString(long view) {
    maxValueBytes = Math.max(maxValueBytes, StringView.length(view));
    bytes.append(StringView.dataAddress(view), StringView.length(view));
  }

  /**
   * Pushes all rows, as copies in the task's scratch and, for long strings, in {@code stringArena}.
   */
  void pushBatches(TaskContext task, Scratch stringArena, BatchSink sink) {
    Scratch scratch = task.scratch();
    for (readOffset = 0; readOffset < bytes.getLength(); task.safePoint()) {
      long mark = scratch.mark();
      long stringMark = stringArena.mark();
      long header = readBytes(HEADER_BYTES, scratch);
      int rowCount = NativeMemory.getInt(header);
      stringAddress = stringArena.allocate(NativeMemory.getInt(header + Integer.BYTES));
      Vector[] columns = new Vector[types.size()];
      for (int index = 0; index < columns.length; index++) {
        columns[index] = readColumn(types.get(index), rowCount, scratch);
      }
      sink.push(new Batch(columns, rowCount));
      stringArena.release(stringMark);
      scratch.release(mark);
    }
  }

  private Vector readColumn(DataType type, int rowCount, Scratch scratch) {
    long validity = readBytes(Validity.byteSize(rowCount), scratch);
    long values = readBytes((long) rowCount * type.physicalType().byteWidth(), scratch);
    Vector column = Vector.flat(type, values, validity);
    forEachLongString(
        column,
        rowCount,
        view -> {
          int length = StringView.length(view);
          StringView.set(view, readBytes(length, stringAddress), length);
          stringAddress += length;
        });
    return column;
  }

  private long readBytes(long length, Scratch scratch) {
    return readBytes(length, scratch.allocate(length));
  }

  private long readBytes(long length, long address) {
    bytes.read(readOffset, address, length);
    readOffset += length;
    return address;
  }

  private static void forEachLongString(Vector flat, int rowCount, LongConsumer action) {
    for (int row = 0; flat.physicalType() == PhysicalType.VIEW && row < rowCount; row++) {
      if (!flat.isNull(row) && !StringView.isInline(flat.valueAddress(row))) {
        action.accept(flat.valueAddress(row));
      }
    }
  }

  /** Frees the pages. The buffer is then empty, and may be used again. */
  @Override
  public void close() {
    bytes.close();
  }
}
