package io.willow.exec.window;

import static io.willow.memory.NativeMemory.getLong;
import static io.willow.memory.NativeMemory.putLong;

import io.willow.columnar.Batch;
import io.willow.columnar.DataType;
import io.willow.columnar.Validity;
import io.willow.columnar.Vector;
import io.willow.columnar.Vectors;
import io.willow.columnar.row.LongArrays;
import io.willow.columnar.row.RowBufferReader;
import io.willow.columnar.row.RowLayout;
import io.willow.columnar.row.SpillableRowBuffer;
import io.willow.exec.sort.ExternalSorter;
import io.willow.memory.Scratch;
import io.willow.plan.expression.AggregateCall;
import java.util.List;

/**
 * COUNT(DISTINCT) over any frames, in constant time per row after two spilling sorts.
 *
 * <p>Each row is linked to the previous and the next row that have its value. A row that enters or
 * leaves the frame at one end changes the count if its link toward the other end leaves the frame.
 */
final class DistinctCountEvaluator extends MovingFrame implements WindowEvaluator {
  private static final long NO_PREVIOUS = -1;
  private static final long NO_NEXT = Long.MAX_VALUE;

  /** The row index, the previous row and the next row. */
  private static final RowLayout LINK_LAYOUT =
      new RowLayout(List.of(DataType.BIGINT, DataType.BIGINT, DataType.BIGINT));

  private final WindowStorage storage;
  private final Scratch scratch;
  private final AggregateInput input;
  private final FrameLocator frames;

  /** The value and the row index of each row that counts. */
  private final ArgumentBuffer values;

  private final GroupDetector valueDetector;
  private final SpillableRowBuffer links;
  private final RowBufferReader startReader;
  private final RowBufferReader endReader;
  private long rowCount;

  private long distinctCount;

  /** While linking: the last row in value order, whose next row is not yet known, and its link. */
  private long pendingRow;

  private long pendingPrevious;

  DistinctCountEvaluator(WindowStorage storage, AggregateCall call, FrameLocator frames) {
    super(storage);
    List<DataType> types = List.of(call.getArgumentTypes().getFirst(), DataType.BIGINT);
    this.storage = storage;
    this.scratch = storage.getScratch();
    this.input = new AggregateInput(call, scratch);
    this.frames = frames;
    this.values = new ArgumentBuffer(storage, types);
    this.valueDetector = new GroupDetector(storage, types, new int[] {0});
    this.links = storage.createBuffer(new RowLayout(List.of(), 2 * Long.BYTES));
    this.startReader = storage.openReader(links);
    this.endReader = storage.openReader(links);
  }

  @Override
  public void collect(Batch rows) {
    Batch arguments = input.applyFilter(input.project(rows));
    Batch counted = Vectors.selectNonNull(arguments.column(0), arguments, scratch);
    values.append(
        counted.withColumns(counted.column(0), ArgumentBuffer.numberRows(rows, rowCount, scratch)));
    rowCount += rows.rowCount();
  }

  @Override
  public void startEvaluating() {
    try (ExternalSorter byRow = storage.openSorter(LINK_LAYOUT)) {
      pendingRow = -1;
      values.sortRows(batch -> addLinks(batch, byRow));
      if (pendingRow >= 0) {
        long mark = scratch.mark();
        Batch last = allocateLinks(1);
        setLink(last, 0, NO_NEXT);
        byRow.add(last);
        scratch.release(mark);
      }
      byRow.emit(this::appendLinks);
    }
    skipUncountedRows(rowCount);
    links.unpinAll();
    rowCount = 0;
    start = 0;
    end = 0;
  }

  private void addLinks(Batch sorted, ExternalSorter byRow) {
    long isNewValue = valueDetector.findStarts(sorted);
    Batch output = allocateLinks(sorted.rowCount());
    int count = 0;
    for (int index = 0; index < sorted.rowCount(); index++) {
      long row = sorted.column(1).getLong(index);
      boolean isFirst = Validity.isSet(isNewValue, index);
      if (pendingRow >= 0) {
        setLink(output, count++, isFirst ? NO_NEXT : row);
      }
      pendingPrevious = isFirst || pendingRow < 0 ? NO_PREVIOUS : pendingRow;
      pendingRow = row;
    }
    byRow.add(output.slice(0, count));
  }

  private Batch allocateLinks(int count) {
    return new Batch(
        LINK_LAYOUT.getTypes().stream()
            .map(type -> Vector.allocate(type, count, scratch))
            .toArray(Vector[]::new),
        count);
  }

  private void setLink(Batch output, int index, long next) {
    LongArrays.set(output.column(0).values(), index, pendingRow);
    LongArrays.set(output.column(1).values(), index, pendingPrevious);
    LongArrays.set(output.column(2).values(), index, next);
  }

  private void appendLinks(Batch sorted) {
    for (int index = 0; index < sorted.rowCount(); index++) {
      skipUncountedRows(sorted.column(0).getLong(index));
      appendLink(sorted.column(1).getLong(index), sorted.column(2).getLong(index));
    }
  }

  /** Links such rows so that they seem to have a duplicate in every frame. */
  private void skipUncountedRows(long endRow) {
    while (links.getRowCount() < endRow) {
      appendLink(Long.MAX_VALUE, -1);
    }
  }

  private void appendLink(long previous, long next) {
    long link = links.allocateRow(links.getLayout().getFixedBytes());
    putLong(link, previous);
    putLong(link + Long.BYTES, next);
  }

  @Override
  public Vector evaluate(WindowBatch batch) {
    long starts = frames.getStarts();
    long ends = frames.getEnds();
    long results = LongArrays.allocate(batch.getRowCount(), scratch);
    for (int row = 0; row < batch.getRowCount(); row++) {
      moveTo(LongArrays.get(starts, row), LongArrays.get(ends, row));
      LongArrays.set(results, row, distinctCount);
    }
    return Vector.flat(DataType.BIGINT, results, 0);
  }

  @Override
  void addRow(long row, boolean isAtEnd) {
    distinctCount += isUnique(row, isAtEnd) ? 1 : 0;
  }

  @Override
  void removeRow(long row, boolean isAtEnd) {
    distinctCount -= isUnique(row, isAtEnd) ? 1 : 0;
  }

  @Override
  void clear() {
    distinctCount = 0;
  }

  private boolean isUnique(long row, boolean isAtEnd) {
    return isAtEnd
        ? getLong(endReader.getRow(row)) < start
        : getLong(startReader.getRow(row) + Long.BYTES) >= end;
  }

  @Override
  public long getScratchBytesPerRow(long maxPartitionRows) {
    return 3L * Long.BYTES;
  }
}
