package io.willow.exec.accumulator;

import static io.willow.memory.NativeMemory.getDouble;
import static io.willow.memory.NativeMemory.getLong;
import static io.willow.memory.NativeMemory.putDouble;
import static io.willow.memory.NativeMemory.putLong;

import io.willow.columnar.Batch;
import io.willow.columnar.DataType;
import io.willow.columnar.Selection;
import io.willow.columnar.StringView;
import io.willow.columnar.Validity;
import io.willow.columnar.Vector;
import io.willow.memory.Scratch;
import io.willow.plan.function.AggregateFunction;
import org.jspecify.annotations.Nullable;

/**
 * Variance, standard deviation, covariance and correlation of DOUBLE arguments.
 *
 * <p>Streaming formulas such as Welford's depend on the order of the rows. This class uses power
 * sums instead, and avoids their cancellation by precision: products are split exactly into two
 * doubles, each {@link BinnedSum} keeps at least 186 bits, and the final subtraction is exact.
 *
 * <p>The state is the row count followed by the sums. The BINARY intermediate is the state, the
 * arguments of a single row, or no bytes.
 */
final class MomentsAccumulator implements Accumulator {
  private static final int BIN_COUNT = 4;
  private static final int SUM_BYTES = BIN_COUNT * BinnedSum.BIN_BYTES;
  private static final int X = Long.BYTES;
  private static final int XX = X + SUM_BYTES;
  private static final int Y = XX + SUM_BYTES;
  private static final int YY = Y + SUM_BYTES;
  private static final int XY = YY + SUM_BYTES;

  private static final double SMALL_INTEGER_LIMIT = 0x1p26;

  /** The states of this many rows fit the L1 cache. */
  private static final int PREFETCHED_ROW_COUNT = 64;

  private final AggregateFunction function;
  private final boolean isBivariate;
  private final DoubleDouble leftEstimate = new DoubleDouble();
  private final DoubleDouble rightEstimate = new DoubleDouble();
  private final DoubleDouble productEstimate = new DoubleDouble();
  private final Scratch scratch;

  /** Consumes the loads of {@link #prefetchStates}, so that the compiler keeps them. */
  @SuppressWarnings("unused")
  private long prefetchSink;

  MomentsAccumulator(AggregateFunction function, int argumentCount, Scratch scratch) {
    this.function = function;
    this.isBivariate = argumentCount == 2;
    this.scratch = scratch;
  }

  @Override
  public int getStateBytes() {
    return (isBivariate ? XY : XX) + SUM_BYTES;
  }

  @Override
  public void update(Batch arguments, States states) {
    Batch batch = Arguments.selectNonNull(arguments, scratch);
    long xValues = Arguments.toDoubles(batch, 0, scratch);
    long yValues = isBivariate ? Arguments.toDoubles(batch, 1, scratch) : 0;
    long rows = Selection.toArray(batch.selection());
    int count = batch.rowCount();
    for (int start = 0; start < count; start += PREFETCHED_ROW_COUNT) {
      int end = Math.min(count, start + PREFETCHED_ROW_COUNT);
      prefetchSink = prefetchStates(states, rows, start, end);
      addRows(states, rows, start, end, xValues, yValues);
    }
  }

  /** Overlaps the cache misses on the sums, which the long code of a row would serialize. */
  private long prefetchStates(States states, long rows, int start, int end) {
    long bases = states.bases();
    int offset = states.offset();
    int lastOffset = isBivariate ? XY : XX;
    long sum = 0;
    for (int i = start; i < end; i++) {
      long state = getLong(bases + 8L * Selection.get(rows, i)) + offset;
      sum += getLong(state + X) + getLong(state + XX) + getLong(state + lastOffset);
      sum += getLong(state + Math.min(Y, lastOffset)) + getLong(state + Math.min(YY, lastOffset));
    }
    return sum;
  }

  private void addRows(States states, long rows, int start, int end, long xValues, long yValues) {
    for (int i = start; i < end; i++) {
      addRow(states.getAddress(Selection.get(rows, i)), xValues + 8L * i, yValues + 8L * i);
    }
  }

  private static boolean isSmallInteger(double value) {
    return Math.abs(value) < SMALL_INTEGER_LIMIT && value == Math.rint(value);
  }

  private void addRow(long state, long xAddress, long yAddress) {
    double x = getDouble(xAddress);
    double y = isBivariate ? getDouble(yAddress) : 0;
    putLong(state, getLong(state) + 1);
    if (isSmallInteger(x) && isSmallInteger(y)) {
      addIntegers(state, (long) x, (long) y);
    } else {
      addDoubles(state, x, y);
    }
  }

  /** Gives the same state as {@link #addDoubles}, because these products have no rounding error. */
  private void addIntegers(long state, long x, long y) {
    BinnedSum.addInteger(state + X, BIN_COUNT, x);
    BinnedSum.addInteger(state + XX, BIN_COUNT, x * x);
    if (isBivariate) {
      BinnedSum.addInteger(state + Y, BIN_COUNT, y);
      BinnedSum.addInteger(state + YY, BIN_COUNT, y * y);
      BinnedSum.addInteger(state + XY, BIN_COUNT, x * y);
    }
  }

  private void addDoubles(long state, double x, double y) {
    BinnedSum.add(state + X, BIN_COUNT, x);
    addProduct(state + XX, x, x);
    if (isBivariate) {
      BinnedSum.add(state + Y, BIN_COUNT, y);
      addProduct(state + YY, y, y);
      addProduct(state + XY, x, y);
    }
  }

  private static void addProduct(long sum, double left, double right) {
    double product = left * right;
    BinnedSum.add(sum, BIN_COUNT, product);
    double roundingError = Math.fma(left, right, -product);
    if (roundingError != 0 && Double.isFinite(product)) {
      BinnedSum.add(sum, BIN_COUNT, roundingError);
    }
  }

  @Override
  public void merge(Batch intermediates, States states) {
    for (int i = 0; i < intermediates.rowCount(); i++) {
      int row = intermediates.rowAt(i);
      long state = states.getAddress(row);
      long view = intermediates.column(0).valueAddress(row);
      long bytes = StringView.dataAddress(view);
      if (StringView.length(view) == getStateBytes()) {
        combine(state, bytes);
      } else if (StringView.length(view) > 0) {
        addRow(state, bytes, bytes + Double.BYTES);
      }
    }
  }

  @Override
  public void combine(long state, long other) {
    putLong(state, getLong(state) + getLong(other));
    for (int offset = X; offset < getStateBytes(); offset += SUM_BYTES) {
      BinnedSum.merge(state + offset, BIN_COUNT, other + offset);
    }
  }

  @Override
  public Vector[] convertToIntermediate(Batch arguments) {
    return new Vector[] {Arguments.packDoubles(arguments, scratch)};
  }

  @Override
  public Vector[] emitIntermediate(States states, int count) {
    return new Vector[] {
      states.toBinary(count, getStateBytes(), state -> getLong(state) == 0, scratch)
    };
  }

  @Override
  public Vector emitResult(States states, int count) {
    Vector result = Vector.allocateNullable(DataType.DOUBLE, count, scratch);
    for (int row = 0; row < count; row++) {
      Double value = computeResult(states.getAddress(row));
      if (value == null) {
        Validity.setNull(result.validity(), row);
      } else {
        putDouble(result.valueAddress(row), value);
      }
    }
    return result;
  }

  private @Nullable Double computeResult(long state) {
    long rowCount = getLong(state);
    long degreesOfFreedom =
        switch (function) {
          case VAR_POP, STDDEV_POP, COVAR_POP -> rowCount;
          default -> rowCount - 1;
        };
    if (degreesOfFreedom <= 0) {
      return null;
    }
    boolean needsSquares =
        function != AggregateFunction.COVAR_POP && function != AggregateFunction.COVAR_SAMP;
    for (int offset = X; offset < getStateBytes(); offset += SUM_BYTES) {
      if (!BinnedSum.isFinite(state + offset) && (needsSquares || (offset != XX && offset != YY))) {
        return Double.NaN;
      }
    }
    double divisor = (double) rowCount * (double) degreesOfFreedom;
    return switch (function) {
      case COVAR_POP, COVAR_SAMP -> computeCovariance(state, X, Y, XY, divisor);
      case VAR_POP, VAR_SAMP -> computeVariance(state, X, XX, divisor);
      case STDDEV_POP, STDDEV_SAMP -> Math.sqrt(computeVariance(state, X, XX, divisor));
      default -> computeCorrelation(state, divisor);
    };
  }

  private @Nullable Double computeCorrelation(long state, double divisor) {
    double deviations =
        Math.sqrt(computeVariance(state, X, XX, divisor))
            * Math.sqrt(computeVariance(state, Y, YY, divisor));
    if (deviations == 0) {
      return null;
    }
    return Math.clamp(computeCovariance(state, X, Y, XY, divisor) / deviations, -1.0, 1.0);
  }

  private double computeVariance(long state, int values, int squares, double divisor) {
    // Squares below 1e-308 lose digits, which can make the difference negative.
    return Math.max(0, computeCovariance(state, values, values, squares, divisor));
  }

  /** Returns {@code (n * sum(products) - sum(left) * sum(right)) / divisor}. */
  private double computeCovariance(long state, int left, int right, int products, double divisor) {
    double estimate = estimateNumerator(state, left, right, products);
    return Double.isNaN(estimate)
        ? computeExactCovariance(state, left, right, products, divisor)
        : estimate / divisor;
  }

  /** Computes with 106 bits, and returns NaN unless at least 60 of them survive the subtraction. */
  private double estimateNumerator(long state, int left, int right, int products) {
    BinnedSum.toDoubleDouble(state + left, BIN_COUNT, leftEstimate);
    DoubleDouble rightSum =
        left == right
            ? leftEstimate
            : BinnedSum.toDoubleDouble(state + right, BIN_COUNT, rightEstimate);
    BinnedSum.toDoubleDouble(state + products, BIN_COUNT, productEstimate);
    return productEstimate.scaleAndSubtractProduct((double) getLong(state), leftEstimate, rightSum);
  }

  private static double computeExactCovariance(
      long state, int left, int right, int products, double divisor) {
    BinaryFraction leftSum = BinnedSum.toFraction(state + left, BIN_COUNT);
    return BinnedSum.toFraction(state + products, BIN_COUNT)
        .multiply(getLong(state))
        .subtract(leftSum.multiply(BinnedSum.toFraction(state + right, BIN_COUNT)))
        .divide(divisor);
  }
}
