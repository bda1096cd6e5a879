package io.willow.exec.accumulator;

import static io.willow.memory.NativeMemory.getLong;
import static io.willow.memory.NativeMemory.putLong;

import io.willow.columnar.Batch;
import io.willow.columnar.DataType;
import io.willow.columnar.Decimals;
import io.willow.columnar.Int128;
import io.willow.columnar.Selection;
import io.willow.columnar.Validity;
import io.willow.columnar.Values;
import io.willow.columnar.Vector;
import io.willow.columnar.Vectors;
import io.willow.memory.Scratch;
import io.willow.plan.expression.AggregateCall;
import io.willow.plan.function.AggregateFunction;
import java.math.BigDecimal;
import java.math.BigInteger;

/** The exact sum of 128-bit decimals: {@link IntegerSumAccumulator} with a 128-bit low part. */
final class DecimalSumAccumulator implements SumAccumulator {
  private static final int TAG_OFFSET = 16;

  private final DataType inputType;
  private final AggregateFunction function;
  private final DataType resultType;
  private final Scratch scratch;
  private final Int128 sum = new Int128();

  DecimalSumAccumulator(AggregateCall call, Scratch scratch) {
    this.function = call.function();
    this.inputType = call.getArgumentTypes().getFirst();
    this.resultType = call.type();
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
    Vector result = Vector.allocateNullable(resultType, count, scratch);
    for (int row = 0; row < count; row++) {
      long state = states.getAddress(row);
      long tag = getLong(state + TAG_OFFSET);
      sum.load(state);
      sum.store(result.valueAddress(row));
      if (tag == 0) {
        Validity.setNull(result.validity(), row);
      } else if (tag != 1 || !Decimals.fitsPrecision(sum, resultType.precision())) {
        SumAccumulator.handleOverflow(function, result, row);
      }
    }
    return result;
  }

  @Override
  public boolean tryWriteMean(long state, long count, long target) {
    sum.load(state);
    BigInteger wrapped = BigInteger.valueOf(getLong(state + TAG_OFFSET) >> 1).shiftLeft(128);
    BigDecimal exactSum = new BigDecimal(wrapped.add(sum.toBigInteger()), inputType.scale());
    return SumAccumulator.tryWriteDecimalMean(exactSum, count, resultType, target);
  }

  @Override
  public Vector[] convertToIntermediate(Batch arguments) {
    return new Vector[] {arguments.column(0), Values.constant(DataType.BIGINT, 0L, scratch)};
  }

  @Override
  public void combine(long target, long source) {
    long tag = getLong(source + TAG_OFFSET);
    if (tag != 0) {
      add(target, source);
      putLong(target + TAG_OFFSET, getLong(target + TAG_OFFSET) + tag - 1);
    }
  }
}
