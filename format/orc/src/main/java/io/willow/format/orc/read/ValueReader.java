package io.willow.format.orc.read;

import io.willow.columnar.Vector;
import io.willow.format.orc.stream.Positions;
import io.willow.memory.Scratch;

/** A cursor over the values of a column that are not NULL. Every count is positive. */
interface ValueReader {
  /**
   * Invalidates earlier vectors, and returns how many values the next {@link #read} may ask for,
   * from 1 to {@code maxCount}. At least {@code maxCount} must remain.
   */
  default int prepare(int maxCount) {
    return maxCount;
  }

  /** The vector may point into the reader's buffers. A dictionary's last entry is NULL. */
  Vector read(int count, Scratch scratch);

  /** Moves to the start of {@code rowGroup}, whose {@code positions} are those of this column. */
  void seek(Positions positions, long rowGroup);
}
