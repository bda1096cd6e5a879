package io.willow.exec.accumulator;

import static io.willow.memory.NativeMemory.getLong;
import static io.willow.memory.NativeMemory.putLong;

import io.willow.columnar.Batch;
import io.willow.columnar.DataType;
import io.willow.columnar.Decimals;
import io.willow.columnar.Int128;
import io.willow.columnar.Selection;
import io.willow.columnar.Values;
import io.willow.columnar.Vector;
import io.willow.columnar.Vectors;
import io.willow.memory.Scratch;
import java.math.BigDecimal;
import java.math.BigInteger;

/** The exact sum of 128-bit decimals: {@link IntegerSumAccumulator} with a 128-bit low part. */
final class DecimalSumAccumulator implements SumAccumulator {
  private static final int TAG_OFFSET = 16;

  private final DataType inputType;
  private final DataType resultType;
  private final Scratch scratch;
  private final Int128 sum = new Int128();

  DecimalSumAccumulator(DataType inputType, DataType resultType, Scratch scratch) {
    this.inputType = inputType;
    this.resultType = resultType;
    this.scratch = scratch;
  }

  @Override
  public int getStateBytes() {
    return TAG_OFFSET + 8;
  }

  @Override
  public void update(Batch arguments, States states) {
    Batch batch = Vectors.selectNonNull(arguments.column(0), arguments, scratch);
    long values = Arguments.toArray(batch, 0, scratch);
    long rows = Selection.toArray(batch.selection());
    int count = batch.rowCount();
    for (int i = 0; i < count; i++) {
      add(states.getAddress(Selection.get(rows, i)), values + 16L * i);
    }
  }

  private static void add(long state, long value) {
    long low = getLong(state);
    long high = getLong(state + 8);
    long valueHigh = getLong(value + 8);
    long newHigh = high + valueHigh + Int128.getCarry(low, getLong(value));
    long tag = getLong(state + TAG_OFFSET) | 1;
    if (((high ^ newHigh) & (valueHigh ^ newHigh)) < 0) {
      tag += valueHigh < 0 ? -2 : 2;
    }
    putLong(state, low + getLong(value));
    putLong(state + 8, newHigh);
    putLong(state + TAG_OFFSET, tag);
  }

  @Override
  public void merge(Batch intermediates, States states) {
    update(intermediates, states);
    IntegerSumAccumulator.addWraps(intermediates, states.skip(TAG_OFFSET), scratch);
  }

  @Override
  public Vector[] emitIntermediate(States states, int count) {
    Vector lows = Vector.allocateNullable(inputType, count, scratch);
    for (int row = 0; row < count; row++) {
      sum.load(states.getAddress(row));
      sum.store(lows.valueAddress(row));
    }
    return IntegerSumAccumulator.emitWithWraps(lows, states.skip(TAG_OFFSET), count, scratch);
  }

  @Override
  public Vector emitResult(States states, int count) {
    Vector[] parts = emitIntermediate(states, count);
    for (int row = 0; row < count; row++) {
      sum.load(parts[0].valueAddress(row));
      if (parts[1].getLong(row) != 0 || !Decimals.fitsPrecision(sum, resultType.precision())) {
        throw SumAccumulator.createOverflowError("SUM", resultType);
      }
    }
    return parts[0].withType(resultType);
  }

  @Override
  public void writeMean(long state, long count, long target) {
    sum.load(state);
    BigInteger wrapped = BigInteger.valueOf(getLong(state + TAG_OFFSET) >> 1).shiftLeft(128);
    BigDecimal exactSum = new BigDecimal(wrapped.add(sum.toBigInteger()), inputType.scale());
    SumAccumulator.writeDecimalMean(exactSum, count, resultType, target);
  }

  @Override
  public Vector[] convertToIntermediate(Batch arguments) {
    return new Vector[] {arguments.column(0), Values.constant(DataType.BIGINT, 0L, scratch)};
  }
}
