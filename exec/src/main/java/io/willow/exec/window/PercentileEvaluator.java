package io.willow.exec.window;

import static io.willow.memory.NativeMemory.putDouble;
import static io.willow.memory.NativeMemory.putLong;

import io.willow.columnar.Batch;
import io.willow.columnar.PhysicalType;
import io.willow.columnar.Validity;
import io.willow.columnar.Vector;
import io.willow.columnar.Vectors;
import io.willow.columnar.row.LongArrays;
import io.willow.columnar.row.RowLayout;
import io.willow.columnar.row.SpillableRowBuffer;
import io.willow.exec.accumulator.Arguments;
import io.willow.exec.accumulator.Percentiles;
import io.willow.memory.Scratch;
import io.willow.plan.expression.AggregateCall;
import java.util.List;

/** A percentile over frames of any size, in O(n log n) for n rows. */
final class PercentileEvaluator implements WindowEvaluator {
  /** A value as a signed sort key, and then 1 if the value counts, or else -1. */
  private static final RowLayout LAYOUT = new RowLayout(List.of(), 2 * Long.BYTES);

  private final Scratch scratch;
  private final AggregateCall call;
  private final AggregateInput input;
  private final FrameLocator frames;
  private final SpillableRowBuffer keys;
  private final SmallRankedFrame smallFrame;
  private final LargeRankedFrame largeFrame;

  /** The current frame. */
  private long start;

  private long end;
  private RankedFrame frame;

  PercentileEvaluator(WindowStorage storage, AggregateCall call, FrameLocator frames) {
    this.scratch = storage.getScratch();
    this.call = call;
    this.input = new AggregateInput(call, scratch);
    this.frames = frames;
    this.keys = storage.createBuffer(LAYOUT);
    this.smallFrame = new SmallRankedFrame(storage, keys);
    this.largeFrame = new LargeRankedFrame(storage, keys);
    this.frame = smallFrame;
  }

  @Override
  public void collect(Batch rows) {
    Batch arguments = input.applyFilter(input.project(rows));
    Batch counted = Vectors.selectNonNull(arguments.column(0), arguments, scratch);
    long values = Arguments.toOrderedLongs(counted, 0, true, scratch);
    for (int index = 0, countedIndex = 0; index < rows.rowCount(); index++) {
      boolean counts =
          countedIndex < counted.rowCount() && counted.rowAt(countedIndex) == rows.rowAt(index);
      long entry = keys.allocateRow(LAYOUT.getFixedBytes());
      putLong(entry, counts ? LongArrays.get(values, countedIndex++) : 0);
      putLong(entry + Long.BYTES, counts ? 1 : -1);
    }
  }

  @Override
  public void startEvaluating() {
    start = -1;
    smallFrame.moveTo(0, 0);
    largeFrame.reset();
  }

  @Override
  public Vector evaluate(WindowBatch batch) {
    long starts = frames.getStarts();
    long ends = frames.getEnds();
    Vector fractions =
        call.arguments().size() == 1 ? null : batch.rows().column(call.arguments().get(1).index());
    Vector results = Vector.allocateNullable(call.type(), batch.getRowCount(), scratch);
    for (int row = 0; row < batch.getRowCount(); row++) {
      moveFrame(LongArrays.get(starts, row), LongArrays.get(ends, row));
      if (frame.keyCount == 0 || (fractions != null && fractions.isNull(row))) {
        Validity.setNull(results.validity(), row);
      } else {
        writePercentile(fractions == null ? 0.5 : fractions.getDouble(row), results, row);
      }
    }
    return results;
  }

  @Override
  public boolean canStartAtAnyRow() {
    return true;
  }

  @Override
  public long getScratchBytesPerRow(long maxPartitionRows) {
    return 4L * Long.BYTES;
  }

  private void moveFrame(long newStart, long newEnd) {
    if (newStart == start && newEnd == end) {
      return;
    }
    start = newStart;
    end = newEnd;
    boolean isSmall = end - start <= SmallRankedFrame.MAX_ROWS;
    frame = isSmall ? smallFrame : largeFrame;
    if (!isSmall && frames.isWholePartition()) {
      largeFrame.sortFrame(start, end);
    } else {
      frame.moveTo(start, end);
    }
  }

  private void writePercentile(double fraction, Vector results, int row) {
    double position = Percentiles.getPosition(call.function(), fraction, frame.keyCount);
    long lower = frame.selectKey((long) position);
    if (results.physicalType() == PhysicalType.DOUBLE && position != Math.floor(position)) {
      putDouble(
          results.valueAddress(row),
          Percentiles.interpolate(
              Arguments.toDouble(lower),
              Arguments.toDouble(frame.selectKey((long) position + 1)),
              position));
    } else {
      Arguments.storeOrderedLong(results, row, lower);
    }
  }
}
