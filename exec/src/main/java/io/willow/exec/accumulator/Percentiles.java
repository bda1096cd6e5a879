package io.willow.exec.accumulator;

import static io.willow.memory.NativeMemory.getByte;
import static io.willow.memory.NativeMemory.getDouble;
import static io.willow.memory.NativeMemory.getLong;
import static io.willow.memory.NativeMemory.putDouble;

import io.willow.columnar.Batch;
import io.willow.columnar.ByteWriter;
import io.willow.columnar.DataType;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.NestedEncoding;
import io.willow.columnar.Selection;
import io.willow.columnar.Vector;
import io.willow.columnar.WillowException;
import io.willow.columnar.row.LongArrays;
import io.willow.columnar.sort.ValueOrder;
import io.willow.memory.Scratch;
import io.willow.plan.expression.AggregateCall;
import io.willow.plan.function.AggregateFunction;
import java.util.List;
import java.util.stream.DoubleStream;

/**
 * Computes percentiles from collected entries, each an encoded value and fraction argument.
 *
 * <p>The ranked functions also receive each row's last rank, the group's value count and the number
 * of values that the row stands for. They collect only the one or two values that each fraction
 * needs, so a group may have any size.
 */
public final class Percentiles {
  private static final double[] MEDIAN = {0.5};

  private final List<DataType> types;
  private final boolean isRanked;
  private final AggregateFunction function;
  private final Scratch scratch;
  private final ByteWriter buffer;

  /** Holds one decoded value in vector layout. */
  private final long decoded;

  Percentiles(AggregateCall call, Scratch scratch) {
    this.types = call.getArgumentTypes();
    this.isRanked = isRanked(call.function());
    this.function = call.function();
    this.scratch = scratch;
    this.buffer = new ByteWriter(scratch);
    this.decoded = scratch.allocate(Long.BYTES);
  }

  private static boolean interpolates(AggregateFunction function) {
    return function != AggregateFunction.PERCENTILE_APPROX
        && function != AggregateFunction.RANKED_PERCENTILE_APPROX;
  }

  static boolean isRanked(AggregateFunction function) {
    return function == AggregateFunction.RANKED_PERCENTILE
        || function == AggregateFunction.RANKED_PERCENTILE_APPROX;
  }

  /** Narrows the arguments of a ranked function to the rows that the result depends on. */
  Batch selectNeededRows(Batch arguments) {
    int count = arguments.rowCount();
    long selection = scratch.allocate(4L * count);
    long endIndexes = Arguments.toArray(arguments, 2, scratch);
    long valueCounts = Arguments.toArray(arguments, 3, scratch);
    long weights = Arguments.toArray(arguments, 4, scratch);
    Vector fractionColumn = arguments.column(1);
    int selectedCount = 0;
    double[] fractions = MEDIAN;
    long valueCount = -1;
    // No needed index lies in [gapStart, gapEnd), so most rows take two comparisons.
    long gapStart = 0;
    long gapEnd = 0;
    for (int i = 0; i < count; i++) {
      int row = arguments.rowAt(i);
      if (i == 0
          || (!fractionColumn.isConstant()
              && !hasSameValue(fractionColumn, row, arguments.rowAt(i - 1)))) {
        buffer.truncate(0);
        NestedEncoding.writeElement(fractionColumn, row, buffer);
        fractions = readFractions(buffer.address());
        valueCount = -1;
      }
      long endIndex = LongArrays.get(endIndexes, i);
      long index = endIndex - LongArrays.get(weights, i);
      if (LongArrays.get(valueCounts, i) != valueCount || index < gapStart || endIndex > gapEnd) {
        valueCount = LongArrays.get(valueCounts, i);
        gapStart = index;
        gapEnd = findNeededIndex(index, valueCount, fractions);
        if (gapEnd < endIndex) {
          Selection.set(selection, selectedCount++, row);
        }
      }
    }
    return arguments.withSelection(selection, selectedCount);
  }

  private static boolean hasSameValue(Vector column, int row, int otherRow) {
    return !column.isNull(row)
        && !column.isNull(otherRow)
        && ValueOrder.compare(
                column.physicalType(), column.valueAddress(row), column.valueAddress(otherRow))
            == 0;
  }

  /**
   * Returns the first index from {@code index} on that a result needs. The first value is always
   * needed, because its entry supplies the fractions and the count.
   */
  private long findNeededIndex(long index, long valueCount, double[] fractions) {
    long needed = index == 0 ? 0 : Long.MAX_VALUE;
    for (double fraction : fractions) {
      double position = getPosition(function, fraction, valueCount);
      if (index <= (long) Math.ceil(position)) {
        needed = Math.min(needed, Math.max(index, (long) position));
      }
    }
    return needed;
  }

  /** Returns the index, among the sorted values, at which a percentile lies. */
  public static double getPosition(AggregateFunction function, double fraction, long valueCount) {
    if (!(fraction >= 0 && fraction <= 1)) {
      throw new WillowException(
          ErrorCode.INVALID_ARGUMENT,
          "The fraction of a percentile must be between 0 and 1, but is " + fraction);
    }
    return interpolates(function)
        ? fraction * (double) (valueCount - 1)
        : Math.max(0, Math.ceil(fraction * (double) valueCount) - 1);
  }

  /** Appends one encoded element per fraction. Returns false if the fraction argument is NULL. */
  boolean tryAppendResults(long entries, int entryCount, ByteWriter output) {
    long first = LongArrays.get(entries, 0);
    if (types.size() > 1 && NestedEncoding.isNull(findArgument(first, 1))) {
      return false;
    }
    long valueCount =
        isRanked ? getLong(decode(DataType.BIGINT, findArgument(first, 3))) : entryCount;
    for (double fraction : types.size() > 1 ? readFractions(findArgument(first, 1)) : MEDIAN) {
      double position = getPosition(function, fraction, valueCount);
      long lower = findEntry(entries, entryCount, (long) position);
      if (interpolates(function)) {
        long upper = findEntry(entries, entryCount, (long) Math.ceil(position));
        putDouble(
            decoded,
            interpolate(
                getDouble(decode(DataType.DOUBLE, lower)),
                getDouble(decode(DataType.DOUBLE, upper)),
                position));
        NestedEncoding.writeElement(DataType.DOUBLE, decoded, output);
      } else {
        output.writeBytes(lower, findArgument(lower, 1) - lower);
      }
    }
    return true;
  }

  /** {@code lower} and {@code upper} are the values on both sides of {@code position}. */
  public static double interpolate(double lower, double upper, double position) {
    double weight = position - Math.floor(position);
    return lower == upper ? lower : (1 - weight) * lower + weight * upper;
  }

  private long findEntry(long entries, int entryCount, long index) {
    if (!isRanked) {
      return LongArrays.get(entries, (int) index);
    }
    for (int candidate = 0; candidate < entryCount; candidate++) {
      long entry = LongArrays.get(entries, candidate);
      long endIndex = getLong(decode(DataType.BIGINT, findArgument(entry, 2)));
      if (index < endIndex
          && index >= endIndex - getLong(decode(DataType.BIGINT, findArgument(entry, 4)))) {
        return entry;
      }
    }
    throw new WillowException(
        ErrorCode.INVALID_ARGUMENT,
        "The fraction of a percentile must be the same in all rows of a group");
  }

  private double[] readFractions(long argument) {
    if (NestedEncoding.isNull(argument)) {
      return new double[0];
    }
    if (!types.get(1).isNested()) {
      return new double[] {getDouble(decode(DataType.DOUBLE, argument))};
    }
    DoubleStream.Builder fractions = DoubleStream.builder();
    for (long element = argument + 1;
        getByte(element) != NestedEncoding.END;
        element = NestedEncoding.skipElement(DataType.DOUBLE, element)) {
      fractions.add(
          NestedEncoding.isNull(element)
              ? Double.NaN
              : getDouble(decode(DataType.DOUBLE, element)));
    }
    return fractions.build().toArray();
  }

  /** Returns the address of the decoded value, which is valid until the next call. */
  private long decode(DataType type, long element) {
    NestedEncoding.readElement(type, element, decoded, buffer);
    return decoded;
  }

  private long findArgument(long entry, int index) {
    long element = entry;
    for (int skipped = 0; skipped < index; skipped++) {
      element = NestedEncoding.skipElement(types.get(skipped), element);
    }
    return element;
  }
}
