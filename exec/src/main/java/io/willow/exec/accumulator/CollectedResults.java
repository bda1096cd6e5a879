package io.willow.exec.accumulator;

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
import io.willow.plan.expression.AggregateCall;
import io.willow.plan.function.AggregateFunction;
import java.util.List;

/** Computes the results of a {@link CollectingAccumulator} from each group's sorted entries. */
final class CollectedResults {
  private final AggregateFunction function;
  private final List<DataType> argumentTypes;
  private final Vector result;
  private final Percentiles percentiles;
  private final ByteWriter writer;
  private final ByteWriter decodedStrings;

  /** Holds one decoded value in vector layout. */
  private final long value;

  CollectedResults(AggregateCall call, Vector result, Scratch scratch) {
    this.function = call.function();
    this.argumentTypes =
        call.getArgumentTypes().subList(0, call.arguments().size() - call.orderings().size());
    this.result = result;
    this.percentiles = new Percentiles(call, scratch);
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
    } else if (count == 0 || !percentiles.tryAppendResults(entries, count, writer)) {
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

  private long skipValue(long element) {
    return NestedEncoding.skipElement(argumentTypes.getFirst(), element);
  }
}
