package io.willow.exec.window;

import io.willow.columnar.Batch;
import io.willow.columnar.DataType;
import io.willow.columnar.Validity;
import io.willow.columnar.Vector;
import io.willow.columnar.Vectors;
import io.willow.columnar.row.LongArrays;
import io.willow.memory.NativeMemory;
import io.willow.memory.Scratch;
import java.util.List;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/** The n-th value from either end of a frame: FIRST_VALUE, LAST_VALUE, NTH_VALUE, LAG and LEAD. */
final class NthValueEvaluator implements WindowEvaluator {
  private final List<Integer> columns;
  private final FrameLocator frames;
  private final long position;
  private final ArgumentBuffer values;
  private final @Nullable NonNullCounts nonNullCounts;
  private final Scratch scratch;

  /** For each row, the number of non-null values up to and including it. */
  private record NonNullCounts(
      IndexBuffer buffer, LongUnaryOperator startReader, LongUnaryOperator endReader) {
    NonNullCounts(IndexBuffer buffer) {
      this(buffer, buffer.openReader(), buffer.openReader());
    }
  }

  /**
   * Creates an evaluator.
   *
   * @param columns the value column and, optionally, the result for a frame that is too short
   * @param position 1 for the first value of the frame, -1 for the last
   */
  NthValueEvaluator(
      WindowStorage storage,
      List<Integer> columns,
      DataType type,
      FrameLocator frames,
      long position,
      boolean ignoreNulls) {
    this.columns = columns;
    this.frames = frames;
    this.position = position;
    this.values = new ArgumentBuffer(storage, List.of(type));
    this.nonNullCounts = ignoreNulls ? new NonNullCounts(new IndexBuffer(storage)) : null;
    this.scratch = storage.getScratch();
  }

  @Override
  public Lookahead getLookahead() {
    return frames.startsAtNextRow() && position > 0 && nonNullCounts == null
        ? new Lookahead(position, false)
        : frames.getLookahead();
  }

  @Override
  public void collect(Batch rows) {
    Batch argument = rows.project(columns.getFirst());
    if (nonNullCounts != null) {
      long nonNullCount = values.getRowCount();
      for (int index = 0; index < rows.rowCount(); index++) {
        nonNullCount += argument.column(0).isNull(rows.rowAt(index)) ? 0 : 1;
        nonNullCounts.buffer().append(nonNullCount);
      }
      argument = Vectors.selectNonNull(argument.column(0), argument, scratch);
    }
    values.append(argument);
  }

  @Override
  public Vector evaluate(WindowBatch batch) {
    int count = batch.getRowCount();
    long starts = frames.getStarts();
    long ends = frames.getEnds();
    if (nonNullCounts != null) {
      convertToNonNullIndexes(starts, count, nonNullCounts.startReader());
      convertToNonNullIndexes(ends, count, nonNullCounts.endReader());
    }
    long valueIndexes = LongArrays.allocate(count, scratch);
    for (int row = 0; row < count; row++) {
      long start = LongArrays.get(starts, row);
      long end = LongArrays.get(ends, row);
      long valueIndex = position > 0 ? start + position - 1 : end + position;
      LongArrays.set(valueIndexes, row, Math.abs(position) <= end - start ? valueIndex : -1);
    }
    Vector result = values.copyRows(valueIndexes, count).column(0);
    if (columns.size() > 1) {
      applyDefaults(batch.rows().column(columns.get(1)), valueIndexes, count, result);
    }
    return result;
  }

  @Override
  public boolean canStartAtAnyRow() {
    return true;
  }

  @Override
  public long getScratchBytesPerRow(long maxPartitionRows) {
    return 2L * Scratch.ALIGNMENT + values.getMaxRowBytes();
  }

  private static void convertToNonNullIndexes(
      long rowIndexes, int count, LongUnaryOperator counts) {
    for (int row = 0; row < count; row++) {
      long rowIndex = LongArrays.get(rowIndexes, row);
      LongArrays.set(rowIndexes, row, rowIndex == 0 ? 0 : counts.applyAsLong(rowIndex - 1));
    }
  }

  private static void applyDefaults(Vector defaults, long valueIndexes, int count, Vector result) {
    for (int row = 0; row < count; row++) {
      if (LongArrays.get(valueIndexes, row) < 0 && !defaults.isNull(row)) {
        NativeMemory.copy(
            defaults.valueAddress(row),
            result.valueAddress(row),
            result.physicalType().byteWidth());
        Validity.setValid(result.validity(), row);
      }
    }
  }
}
