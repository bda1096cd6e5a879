package io.willow.exec.window;

import io.willow.columnar.Batch;
import io.willow.columnar.ByteWriter;
import io.willow.columnar.DataType;
import io.willow.columnar.NestedEncoding;
import io.willow.columnar.Validity;
import io.willow.columnar.Vector;
import io.willow.columnar.row.LongArrays;
import io.willow.columnar.row.RowBuffer;
import io.willow.columnar.row.RowGather;
import io.willow.columnar.row.RowLayout;
import io.willow.exec.accumulator.Accumulator;
import io.willow.exec.accumulator.Accumulators;
import io.willow.exec.accumulator.StateHeap;
import io.willow.exec.accumulator.States;
import io.willow.memory.Scratch;
import io.willow.memory.TaskContext;
import io.willow.plan.expression.AggregateCall;
import io.willow.plan.expression.Expression;
import io.willow.plan.function.AggregateFunction;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * An aggregate whose state holds all of its values. A list or string copies its frame, a set is
 * maintained as the frame moves, and any other function aggregates each distinct frame from its
 * rows.
 */
final class CollectingEvaluator implements WindowEvaluator {
  private final TaskContext task;
  private final Scratch scratch;
  private final AggregateInput input;
  private final Accumulator accumulator;
  private final FrameLocator frames;
  private final ArgumentBuffer arguments;
  private final RowLayout resultLayout;
  private final RowBuffer resultBuffer;
  private final boolean copiesFrame;
  private final boolean joinsStrings;
  private final @Nullable FrameSet set;
  private long resultRow;
  private long resultStart = Long.MAX_VALUE;
  private long resultEnd;

  CollectingEvaluator(
      WindowStorage storage, AggregateCall call, int inputColumnCount, FrameLocator frames) {
    boolean maintainsSet =
        call.function() == AggregateFunction.COLLECT_SET && !frames.isWholePartition();
    this.joinsStrings =
        call.function() == AggregateFunction.STRING_AGG && call.orderings().isEmpty();
    this.copiesFrame =
        call.function() == AggregateFunction.COLLECT_LIST && call.orderings().isEmpty();
    AggregateCall orderedCall = maintainsSet ? orderByColumn(call, inputColumnCount) : call;
    this.set = maintainsSet ? new FrameSet(storage, call.type().elementType()) : null;
    this.task = storage.getTask();
    this.scratch = storage.getScratch();
    this.input = new AggregateInput(orderedCall, scratch);
    this.accumulator = Accumulators.create(orderedCall, StateHeap.NONE, scratch);
    this.frames = frames;
    this.arguments = new ArgumentBuffer(storage, input.getTypes());
    this.resultLayout = new RowLayout(List.of(call.type()));
    this.resultBuffer = storage.createBuffer();
  }

  static boolean supports(AggregateFunction function) {
    return switch (function) {
      case COLLECT_LIST, COLLECT_SET, STRING_AGG, MEDIAN, PERCENTILE, PERCENTILE_APPROX -> true;
      default -> false;
    };
  }

  @Override
  public void collect(Batch rows) {
    arguments.append(
        input.project(
            rows.appendColumns(ArgumentBuffer.numberRows(rows, arguments.getRowCount(), scratch))));
  }

  @Override
  public Vector evaluate(WindowBatch batch) {
    long starts = frames.getStarts();
    long ends = frames.getEnds();
    long results = LongArrays.allocate(batch.getRowCount(), scratch);
    for (int row = 0; row < batch.getRowCount(); row++) {
      long start = LongArrays.get(starts, row);
      long end = LongArrays.get(ends, row);
      if (batch.firstRowIndex() + row == 0) {
        resultStart = Long.MAX_VALUE;
      }
      boolean hasMoved = start != resultStart || end != resultEnd;
      if (hasMoved) {
        computeResult(start, end);
      }
      LongArrays.set(
          results,
          row,
          hasMoved || row == 0
              ? resultLayout.copyToScratch(resultRow, scratch)
              : LongArrays.get(results, row - 1));
    }
    return RowGather.gatherColumn(resultLayout, 0, results, batch.getRowCount(), scratch);
  }

  @Override
  public boolean canStartAtAnyRow() {
    return true;
  }

  @Override
  public long getScratchBytesPerRow(long maxPartitionRows) {
    // Encoding at most doubles a value. An array of fractions is one of the arguments.
    long resultBytes =
        resultLayout.isFixedWidth()
            ? 0
            : 2L * arguments.getMaxRowBytes() * frames.getMaxFrameRows(maxPartitionRows);
    return 2L * Scratch.ALIGNMENT + resultBytes;
  }

  private void computeResult(long start, long end) {
    long mark = scratch.mark();
    Vector result =
        joinsStrings
            ? joinStrings(start, end)
            : copiesFrame || set != null ? collectArray(start, end) : aggregateFrame(start, end);
    resultRow =
        resultBuffer.storeFirstRow(resultLayout, new Batch(new Vector[] {result}, 1), scratch);
    resultStart = start;
    resultEnd = end;
    scratch.release(mark);
  }

  private Vector collectArray(long start, long end) {
    ByteWriter writer = new ByteWriter(scratch);
    if (set instanceof FrameSet values) {
      boolean overlapsPrevious = resultStart <= start && start <= resultEnd && resultEnd <= end;
      if (!overlapsPrevious) {
        values.clear();
      }
      readBlocks(overlapsPrevious ? resultEnd : start, end, block -> values.addRows(block, start));
      values.writeElements(start, writer);
    } else {
      readBlocks(start, end, block -> appendElements(block, writer));
    }
    Vector result = Vector.allocate(DataType.array(input.getTypes().getFirst()), 1, scratch);
    writer.finish(result.valueAddress(0));
    return result;
  }

  private static void appendElements(Batch block, ByteWriter writer) {
    for (int index = 0; index < block.rowCount(); index++) {
      if (!block.column(0).isNull(block.rowAt(index))) {
        NestedEncoding.writeElement(block.column(0), block.rowAt(index), writer);
      }
    }
  }

  /** Each value but the first is preceded by its row's separator. */
  private Vector joinStrings(long start, long end) {
    Vector result = Vector.allocateNullable(resultLayout.getTypes().getFirst(), 1, scratch);
    Validity.setNull(result.validity(), 0);
    ByteWriter writer = new ByteWriter(scratch);
    readBlocks(
        start,
        end,
        block -> {
          for (int index = 0; index < block.rowCount(); index++) {
            int row = block.rowAt(index);
            if (block.column(0).isNull(row)) {
              continue;
            }
            CollectionAggregator.writeString(block, row, result.isNull(0), writer);
            Validity.setValid(result.validity(), 0);
          }
        });
    writer.finish(result.valueAddress(0));
    return result;
  }

  private Vector aggregateFrame(long start, long end) {
    States state = States.allocate(1, accumulator.getStateBytes(), scratch);
    readBlocks(start, end, block -> accumulator.updateOne(block, state.getAddress(0), scratch));
    return accumulator.emitResult(state, 1);
  }

  private void readBlocks(long start, long end, Consumer<Batch> consumer) {
    for (long position = start; position < end; ) {
      Batch block = arguments.readFirstRows(position, end);
      consumer.accept(input.applyFilter(block));
      position += block.rowCount();
      task.safePoint();
    }
  }

  /** Makes a call follow the window's row order. */
  private static AggregateCall orderByColumn(AggregateCall call, int rowIndexColumn) {

    List<Expression.ColumnReference> arguments = new ArrayList<>(call.arguments());
    arguments.add(new Expression.ColumnReference(rowIndexColumn, DataType.BIGINT));
    return new AggregateCall(
        call.function(),
        arguments,
        call.filterColumn(),
        List.of(new AggregateCall.Ordering(false, true)));
  }
}
