package io.willow.exec.window;

import io.willow.columnar.Batch;
import io.willow.columnar.DataType;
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
import io.willow.plan.AggregateCall;
import io.willow.plan.AggregateFunction;
import io.willow.plan.Expression;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * An aggregate whose state holds all of its values, such as COLLECT_LIST or MEDIAN. Such states are
 * as costly to combine as to build, so each distinct frame is aggregated once from its rows.
 */
final class CollectingEvaluator implements WindowEvaluator {
  private final TaskContext task;
  private final Scratch scratch;
  private final AggregateInput input;
  private final Accumulator accumulator;
  private final FrameLocator frames;
  private final ArgumentSpool arguments;
  private final RowLayout resultLayout;
  private final RowBuffer resultBuffer;
  private long resultRow;
  private long resultStart;
  private long resultEnd;

  CollectingEvaluator(
      WindowStorage storage, AggregateCall call, int inputColumnCount, FrameLocator frames) {
    AggregateCall orderedCall = orderByColumn(call, inputColumnCount);
    this.task = storage.getTask();
    this.scratch = storage.getScratch();
    this.input = new AggregateInput(orderedCall, scratch);
    this.accumulator = Accumulators.create(orderedCall, StateHeap.NONE, scratch);
    this.frames = frames;
    this.arguments = new ArgumentSpool(storage, input.getTypes());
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
    frames.collect(rows);
    Vector rowIndexes = Vector.allocate(DataType.BIGINT, rows.rowLimit(), scratch);
    for (int index = 0; index < rows.rowCount(); index++) {
      LongArrays.set(rowIndexes.values(), rows.rowAt(index), arguments.getRowCount() + index);
    }
    Vector[] columns = Arrays.copyOf(rows.columns(), rows.columnCount() + 1);
    columns[rows.columnCount()] = rowIndexes;
    arguments.append(input.project(rows.withColumns(columns)));
  }

  @Override
  public Vector evaluate(WindowBatch batch) {
    long starts = frames.computeStarts(batch);
    long ends = frames.computeEnds(batch, starts);
    long results = LongArrays.allocate(batch.rowCount(), scratch);
    for (int row = 0; row < batch.rowCount(); row++) {
      long start = LongArrays.get(starts, row);
      long end = LongArrays.get(ends, row);
      if (batch.firstRowIndex() + row == 0 || start != resultStart || end != resultEnd) {
        computeResult(start, end);
      }
      LongArrays.set(results, row, resultLayout.copyToScratch(resultRow, scratch));
    }
    return RowGather.gatherColumn(resultLayout, 0, results, batch.rowCount(), scratch);
  }

  @Override
  public long getScratchBytesPerRow() {
    // The size of an array or string result is unknown in advance, so its batches have one row.
    return resultLayout.isFixedWidth() ? 2L * Scratch.ALIGNMENT : scratch.capacityBytes();
  }

  private void computeResult(long start, long end) {
    long mark = scratch.mark();
    States state = States.allocate(1, accumulator.stateBytes(), scratch);
    long position = start;
    while (position < end) {
      Batch block = arguments.readFirstRows(position, end);
      FrameState.updateState(accumulator, state.getAddress(0), input.applyFilter(block), scratch);
      position += block.rowCount();
      task.safePoint();
    }
    resultRow =
        resultBuffer.storeFirstRow(
            resultLayout, new Batch(new Vector[] {accumulator.emitResult(state, 1)}, 1), scratch);
    resultStart = start;
    resultEnd = end;
    scratch.release(mark);
  }

  /** Makes a list or string without ORDER BY follow the window's row order. */
  private static AggregateCall orderByColumn(AggregateCall call, int rowIndexColumn) {
    AggregateFunction function = call.function();
    if (!call.orderings().isEmpty()
        || (function != AggregateFunction.COLLECT_LIST
            && function != AggregateFunction.STRING_AGG)) {
      return call;
    }
    List<Expression.ColumnReference> arguments = new ArrayList<>(call.arguments());
    arguments.add(new Expression.ColumnReference(rowIndexColumn, DataType.BIGINT));
    return new AggregateCall(
        function, arguments, call.filterColumn(), List.of(new AggregateCall.Ordering(false, true)));
  }
}
