package io.willow.format.column;

import io.willow.columnar.Batch;
import io.willow.memory.Scratch;

/** The rows of a {@link RowGroup} that are known to be absent from the result without decoding. */
public interface RowMask {
  RowMask NONE = new RowMask() {};

  /** Returns the first row from {@code row} on that has to be decoded, or any later row if none. */
  default long findRangeStart(long row) {
    return row;
  }

  /** Returns the end of the rows to decode that include {@code row}. */
  default long findRangeEnd(long row) {
    return Long.MAX_VALUE;
  }

  /** Removes single rows of a batch that has no selection and starts at {@code firstRow}. */
  default Batch removeRows(Batch batch, long firstRow, Scratch scratch) {
    return batch;
  }
}
