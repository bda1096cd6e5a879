package io.willow.exec.window;

import io.willow.columnar.Batch;
import io.willow.columnar.PhysicalType;
import io.willow.columnar.Validity;
import io.willow.columnar.Vector;
import io.willow.columnar.row.LongArrays;
import io.willow.columnar.row.RowLayout;
import io.willow.columnar.row.RowSpool;
import io.willow.columnar.row.RowSpoolReader;
import io.willow.exec.accumulator.Percentiles;
import io.willow.memory.NativeMemory;
import io.willow.memory.Scratch;
import io.willow.plan.AggregateCall;
import io.willow.plan.AggregateFunction;
import java.util.List;
import java.util.Set;
import java.util.function.LongConsumer;

/** A percentile over frames of any size. Rows enter and leave a {@link RankSelector}. */
final class PercentileEvaluator implements WindowEvaluator {
  /** A value as a signed sort key, and then 1 if the value counts. */
  private static final RowLayout LAYOUT = new RowLayout(List.of(), 2 * Long.BYTES);

  private static final int BLOCK_INDEX_BITS = 6;
  private static final int SAFE_POINT_ROWS = 1024;

  private final WindowStorage storage;
  private final Scratch scratch;
  private final AggregateCall call;
  private final FrameLocator frames;
  private final RowSpool keys;
  private final RowSpoolReader startReader;
  private final RowSpoolReader endReader;
  private final RankSelector selector;
  private long start;
  private long end;

  PercentileEvaluator(WindowStorage storage, AggregateCall call, FrameLocator frames) {
    this.storage = storage;
    this.scratch = storage.getScratch();
    this.call = call;
    this.frames = frames;
    this.keys = storage.createSpool(LAYOUT);
    this.startReader = storage.openReader(keys);
    this.endReader = storage.openReader(keys);
    this.selector =
        new RankSelector(storage.createBuffer().allocate(RankSelector.BYTES), this::readFrame);
  }

  static boolean supports(AggregateCall call) {
    return Set.of(
                AggregateFunction.MEDIAN,
                AggregateFunction.PERCENTILE,
                AggregateFunction.PERCENTILE_APPROX)
            .contains(call.function())
        && Set.of(PhysicalType.INT32, PhysicalType.INT64, PhysicalType.FLOAT, PhysicalType.DOUBLE)
            .contains(call.type().physicalType());
  }

  @Override
  public void collect(Batch rows) {
    frames.collect(rows);
    Vector values = rows.column(call.arguments().getFirst().index());
    Vector filter =
        call.filterColumn() == AggregateCall.NO_FILTER ? null : rows.column(call.filterColumn());
    for (int index = 0; index < rows.rowCount(); index++) {
      int row = rows.rowAt(index);
      boolean counts =
          !values.isNull(row)
              && (filter == null || (!filter.isNull(row) && filter.getBoolean(row)));
      long entry = keys.allocateRow(LAYOUT.getFixedBytes());
      NativeMemory.putLong(entry, counts ? encodeKey(values, row) : 0);
      NativeMemory.putLong(entry + Long.BYTES, counts ? 1 : 0);
    }
  }

  @Override
  public Vector evaluate(WindowBatch batch) {
    long starts = frames.computeStarts(batch);
    long ends = frames.computeEnds(batch, starts);
    Vector fractions =
        call.arguments().size() == 1 ? null : batch.rows().column(call.arguments().get(1).index());
    Vector results = Vector.allocateNullable(call.type(), batch.getRowCount(), scratch);
    for (int row = 0; row < batch.getRowCount(); row++) {
      moveFrame(
          LongArrays.get(starts, row), LongArrays.get(ends, row), batch.firstRowIndex() + row == 0);
      if (selector.getKeyCount() == 0 || (fractions != null && fractions.isNull(row))) {
        Validity.setNull(results.validity(), row);
      } else {
        writePercentile(fractions == null ? 0.5 : fractions.getDouble(row), results, row);
      }
    }
    return results;
  }

  @Override
  public long getScratchBytesPerRow(long maxPartitionRows) {
    return 4L * Long.BYTES;
  }

  private void moveFrame(long newStart, long newEnd, boolean isFirstRow) {
    if (isFirstRow || newStart >= end || newStart < start || newEnd < end) {
      selector.clear();
      start = newStart;
      end = newStart;
    }
    readKeys(startReader, start, newStart, selector::removeKey);
    readKeys(endReader, end, newEnd, selector::addKey);
    start = newStart;
    end = newEnd;
  }

  /**
   * Reads blocks in bit-reversed order, because sorted keys would each displace the nearest one.
   */
  private void readFrame(LongConsumer consumer) {
    int blockCount = 1 << BLOCK_INDEX_BITS;
    long blockRows = Math.ceilDiv(end - start, blockCount);
    for (int index = 0; index < blockCount; index++) {
      long blockStart =
          start + (Integer.reverse(index) >>> (Integer.SIZE - BLOCK_INDEX_BITS)) * blockRows;
      readKeys(startReader, blockStart, Math.min(end, blockStart + blockRows), consumer);
    }
  }

  private void readKeys(
      RowSpoolReader reader, long firstIndex, long endIndex, LongConsumer consumer) {
    for (long index = firstIndex; index < endIndex; index++) {
      long entry = reader.getRow(index);
      if (NativeMemory.getLong(entry + Long.BYTES) != 0) {
        consumer.accept(NativeMemory.getLong(entry));
      }
      if (index % SAFE_POINT_ROWS == 0) {
        storage.getTask().safePoint();
      }
    }
  }

  private void writePercentile(double fraction, Vector results, int row) {
    double position = Percentiles.getPosition(call.function(), fraction, selector.getKeyCount());
    long key = selector.selectKey((long) position);
    long target = results.valueAddress(row);
    switch (results.physicalType()) {
      case INT32 -> NativeMemory.putInt(target, (int) key);
      case INT64 -> NativeMemory.putLong(target, key);
      case FLOAT -> NativeMemory.putFloat(target, (float) decodeDouble(key));
      default ->
          NativeMemory.putDouble(
              target,
              Percentiles.interpolate(
                  decodeDouble(key),
                  decodeDouble(selector.selectKey((long) Math.ceil(position))),
                  position));
    }
  }

  private static long encodeKey(Vector values, int row) {
    return switch (values.physicalType()) {
      case INT32 -> values.getInt(row);
      case INT64 -> values.getLong(row);
      case FLOAT ->
          flipNegative(
              Double.doubleToLongBits(NativeMemory.getFloat(values.valueAddress(row)) + 0.0));
      default -> flipNegative(Double.doubleToLongBits(values.getDouble(row) + 0.0));
    };
  }

  private static double decodeDouble(long key) {
    return Double.longBitsToDouble(flipNegative(key));
  }

  private static long flipNegative(long bits) {
    return bits ^ ((bits >> 63) >>> 1);
  }
}
