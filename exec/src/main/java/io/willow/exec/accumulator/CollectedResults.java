package io.willow.exec.accumulator;

import static io.willow.memory.NativeMemory.getByte;
import static io.willow.memory.NativeMemory.getDouble;
import static io.willow.memory.NativeMemory.putDouble;

import io.willow.columnar.ByteWriter;
import io.willow.columnar.DataType;
import io.willow.columnar.NestedEncoding;
import io.willow.columnar.PhysicalType;
import io.willow.columnar.StringView;
import io.willow.columnar.Validity;
import io.willow.columnar.Vector;
import io.willow.columnar.row.LongArrays;
import io.willow.memory.NativeMemory;
import io.willow.memory.Scratch;
import io.willow.plan.AggregateCall;
import io.willow.plan.AggregateFunction;
import java.util.List;

/** Computes the results of a {@link CollectingAccumulator} from each group's sorted entries. */
final class CollectedResults {
  private final AggregateFunction function;
  private final List<DataType> argumentTypes;
  private final Vector result;
  private final ByteWriter writer;
  private final ByteWriter decodedStrings;

  /** Holds one decoded value in vector layout. */
  private final long value;

  CollectedResults(AggregateCall call, Vector result, Scratch scratch) {
    this.function = call.function();
    this.argumentTypes =
        call.getArgumentTypes().subList(0, call.arguments().size() - call.orderings().size());
    this.result = result;
    this.writer = new ByteWriter(scratch);
    this.decodedStrings = new ByteWriter(scratch);
    this.value = scratch.allocate(StringView.BYTES);
  }

  /** Writes {@code row} of the result from {@code count} addresses of encoded arguments. */
  void write(int row, long entries, int count) {
    if (function == AggregateFunction.COLLECT_LIST || function == AggregateFunction.COLLECT_SET) {
      appendElements(entries, count);
    } else if (count > 0 && function == AggregateFunction.STRING_AGG) {
      appendStrings(entries, count);
    } else if (count == 0 || !tryAppendPercentiles(entries, count)) {
      Validity.setNull(result.validity(), row);
      return;
    }
    if (result.physicalType() == PhysicalType.VIEW) {
      writer.finish(result.valueAddress(row));
    } else {
      NestedEncoding.readElement(writer.address(), result, row, decodedStrings);
      writer.truncate(0);
    }
  }

  private void appendElements(long entries, int count) {
    long previous = 0;
    long previousBytes = 0;
    for (int index = 0; index < count; index++) {
      long element = LongArrays.get(entries, index);
      long bytes = skipValue(element) - element;
      if (function == AggregateFunction.COLLECT_LIST
          || bytes != previousBytes
          || !NativeMemory.equals(element, previous, bytes)) {
        writer.writeBytes(element, bytes);
      }
      previous = element;
      previousBytes = bytes;
    }
  }

  private void appendStrings(long entries, int count) {
    for (int index = 0; index < count; index++) {
      long element = LongArrays.get(entries, index);
      if (index > 0 && argumentTypes.size() > 1) {
        appendString(skipValue(element));
      }
      appendString(element);
    }
  }

  private void appendString(long element) {
    if (!NestedEncoding.isNull(element)) {
      NestedEncoding.readElement(DataType.VARCHAR, element, value, decodedStrings);
      writer.writeView(value);
    }
  }

  /** Appends one encoded element per fraction. Returns false if the fraction argument is NULL. */
  private boolean tryAppendPercentiles(long entries, int count) {
    if (function == AggregateFunction.MEDIAN) {
      appendPercentile(entries, count, 0.5);
      return true;
    }
    long fraction = skipValue(LongArrays.get(entries, 0));
    if (NestedEncoding.isNull(fraction)) {
      return false;
    }
    if (!argumentTypes.get(1).isNested()) {
      appendPercentile(entries, count, readDouble(fraction));
      return true;
    }
    for (long element = fraction + 1;
        getByte(element) != NestedEncoding.END;
        element = NestedEncoding.skipElement(DataType.DOUBLE, element)) {
      appendPercentile(
          entries, count, NestedEncoding.isNull(element) ? Double.NaN : readDouble(element));
    }
    return true;
  }

  private void appendPercentile(long entries, int count, double fraction) {
    AggregateFunction.checkFraction(fraction);
    if (function == AggregateFunction.PERCENTILE_APPROX) {
      long element = LongArrays.get(entries, Math.max(0, (int) Math.ceil(fraction * count) - 1));
      writer.writeBytes(element, skipValue(element) - element);
      return;
    }
    double position = fraction * (count - 1);
    double weight = position - Math.floor(position);
    double lower = readDouble(LongArrays.get(entries, (int) position));
    double upper = readDouble(LongArrays.get(entries, (int) Math.ceil(position)));
    putDouble(value, lower == upper ? lower : (1 - weight) * lower + weight * upper);
    NestedEncoding.writeElement(DataType.DOUBLE, value, writer);
  }

  private double readDouble(long element) {
    NestedEncoding.readElement(DataType.DOUBLE, element, value, decodedStrings);
    return getDouble(value);
  }

  private long skipValue(long element) {
    return NestedEncoding.skipElement(argumentTypes.getFirst(), element);
  }
}
