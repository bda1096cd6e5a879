package io.willow.exec.window;

import static io.willow.memory.NativeMemory.getLong;
import static io.willow.memory.NativeMemory.putLong;

import io.willow.columnar.Batch;
import io.willow.columnar.DataType;
import io.willow.columnar.Decimals;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.Int128;
import io.willow.columnar.PhysicalType;
import io.willow.columnar.Validity;
import io.willow.columnar.Vector;
import io.willow.columnar.Vectors;
import io.willow.columnar.WillowException;
import io.willow.columnar.row.LongArrays;
import io.willow.columnar.row.RowBufferReader;
import io.willow.columnar.row.RowLayout;
import io.willow.columnar.row.SpillableRowBuffer;
import io.willow.memory.Scratch;
import io.willow.plan.expression.AggregateCall;
import io.willow.plan.expression.WindowCall;
import io.willow.plan.function.AggregateFunction;
import java.util.List;

/**
 * COUNT, and SUM of integers and decimals, as the difference of two prefix sums. These have 192
 * bits, so the result is exact and overflows only if the frame's own sum does.
 */
final class PrefixSumEvaluator implements WindowEvaluator {
  /** A buffered prefix has the count of its non-null values, and then the words of their sum. */
  private static final int LOW_OFFSET = 8;

  private static final int HIGH_OFFSET = 16;
  private static final int TOP_OFFSET = 24;
  private static final int PREFIX_BYTES = 32;

  private final Scratch scratch;
  private final FrameLocator frames;
  private final int column;
  private final boolean isSum;
  private final DataType resultType;

  /** Row {@code i} describes the rows before row {@code i}. */
  private final SpillableRowBuffer prefixes;

  private final RowBufferReader startReader;
  private final RowBufferReader endReader;
  private final Int128 sum = new Int128();
  private long valueCount;
  private long low;
  private long high;
  private long top;

  PrefixSumEvaluator(WindowStorage storage, AggregateCall call, FrameLocator frames) {
    this.scratch = storage.getScratch();
    this.frames = frames;
    this.column = call.arguments().isEmpty() ? -1 : call.arguments().getFirst().index();
    this.isSum = call.function() == AggregateFunction.SUM;
    this.resultType = call.type();
    this.prefixes = storage.createBuffer(new RowLayout(List.of(), PREFIX_BYTES));
    this.startReader = storage.openReader(prefixes);
    this.endReader = storage.openReader(prefixes);
  }

  /** The sum of a whole partition is cheaper to compute from its values. */
  static boolean supports(WindowCall call, AggregateCall aggregate, FrameLocator frames) {
    if (!call.arguments().isEmpty()
        || aggregate.filterColumn() != AggregateCall.NO_FILTER
        || aggregate.arguments().size() > 1) {
      return false;
    }
    return switch (aggregate.function()) {
      case COUNT -> aggregate.arguments().isEmpty() || !frames.isWholePartition();
      case SUM ->
          (call.type().isInteger() || call.type().isDecimal()) && !frames.isWholePartition();
      default -> false;
    };
  }

  @Override
  public Lookahead getLookahead() {
    return frames.getLookahead();
  }

  @Override
  public void collect(Batch rows) {
    if (column < 0) {
      return;
    }
    if (prefixes.getRowCount() == 0) {
      appendPrefix();
    }
    Vector input = Vectors.flatten(rows.column(column), rows, scratch);
    for (int row = 0; row < rows.rowCount(); row++) {
      if (Validity.isValid(input.validity(), row)) {
        valueCount++;
        if (isSum) {
          addValue(input, row);
        }
      }
      appendPrefix();
    }
  }

  @Override
  public Vector evaluate(WindowBatch batch) {
    int count = batch.getRowCount();
    long starts = frames.getStarts();
    long ends = frames.getEnds();
    Vector result = Vector.allocateNullable(resultType, count, scratch);
    if (column < 0) {
      for (int row = 0; row < count; row++) {
        LongArrays.set(
            result.values(), row, LongArrays.get(ends, row) - LongArrays.get(starts, row));
      }
      return result.withoutNulls();
    }
    boolean hasNulls = false;
    for (int row = 0; row < count; row++) {
      long before = startReader.getRow(LongArrays.get(starts, row));
      long after = endReader.getRow(LongArrays.get(ends, row));
      long frameValueCount = getLong(after) - getLong(before);
      if (!isSum) {
        LongArrays.set(result.values(), row, frameValueCount);
      } else if (frameValueCount == 0) {
        Validity.setNull(result.validity(), row);
        hasNulls = true;
      } else {
        writeDifference(after, before, result.valueAddress(row));
      }
    }
    return hasNulls ? result : result.withoutNulls();
  }

  @Override
  public boolean canStartAtAnyRow() {
    return true;
  }

  private void addValue(Vector input, int row) {
    long valueLow;
    long valueHigh;
    if (input.physicalType() == PhysicalType.INT128) {
      valueLow = LongArrays.get(input.values(), 2 * row);
      valueHigh = LongArrays.get(input.values(), 2 * row + 1);
    } else {
      valueLow =
          input.physicalType() == PhysicalType.INT32 ? input.getInt(row) : input.getLong(row);
      valueHigh = valueLow >> 63;
    }
    long newHigh = high + valueHigh + Int128.getCarry(low, valueLow);
    top += (valueHigh >> 63) + (((high & valueHigh) | ((high | valueHigh) & ~newHigh)) >>> 63);
    high = newHigh;
    low += valueLow;
  }

  private void appendPrefix() {
    long prefix = prefixes.allocateRow(prefixes.getLayout().getFixedBytes());
    putLong(prefix, valueCount);
    putLong(prefix + LOW_OFFSET, low);
    putLong(prefix + HIGH_OFFSET, high);
    putLong(prefix + TOP_OFFSET, top);
  }

  private void writeDifference(long after, long before, long target) {
    long sumLow = getLong(after + LOW_OFFSET) - getLong(before + LOW_OFFSET);
    long sumHigh =
        getLong(after + HIGH_OFFSET)
            - getLong(before + HIGH_OFFSET)
            - getBorrow(after, before, LOW_OFFSET, sumLow);
    long sumTop =
        getLong(after + TOP_OFFSET)
            - getLong(before + TOP_OFFSET)
            - getBorrow(after, before, HIGH_OFFSET, sumHigh);
    sum.set(sumHigh, sumLow);
    putLong(target, sumLow);
    if (sumTop != sumHigh >> 63
        || !(resultType.isDecimal()
            ? Decimals.tryStore(resultType, target, sum)
            : sum.fitsInLong())) {
      throw new WillowException(
          ErrorCode.ARITHMETIC_OVERFLOW,
          "Arithmetic overflow: the result of SUM does not fit in " + resultType);
    }
  }

  /** Returns the borrow of the subtraction of the words at {@code offset}. */
  private static long getBorrow(long after, long before, int offset, long difference) {
    long minuend = getLong(after + offset);
    long subtrahend = getLong(before + offset);
    return ((~minuend & subtrahend) | ((~minuend | subtrahend) & difference)) >>> 63;
  }
}
