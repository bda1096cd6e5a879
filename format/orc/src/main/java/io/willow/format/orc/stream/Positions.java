package io.willow.format.orc.stream;

import io.willow.format.MalformedDataException;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Where a row group starts in each stream of one column, in the order of the streams. */
public final class Positions {
  private final Supplier<List<Long>> loader;
  private @Nullable List<Long> values;
  private int index;

  /** {@code loader} runs only if the column has a stream. */
  public Positions(Supplier<List<Long>> loader) {
    this.loader = loader;
  }

  long takePosition(long maxPosition) {
    if (values == null) {
      values = loader.get();
    }
    if (index == values.size() || Long.compareUnsigned(values.get(index), maxPosition) > 0) {
      throw new MalformedDataException("a row index has the invalid positions " + values);
    }
    return values.get(index++);
  }
}
