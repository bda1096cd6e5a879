package io.willow.format.parquet.read;

import io.willow.memory.Scratch;

/** Decodes the non-null values of one page. */
@FunctionalInterface
interface ValueDecoder {
  /**
   * Invalidates earlier results, and returns how many values the next {@link #decode} may ask for:
   * at least 1, and {@code maxCount} if all that remain are in memory.
   */
  default int prepare(int maxCount) {
    return maxCount;
  }

  /**
   * Returns the address of the next {@code count} values: bytes for BOOLEAN, string views for
   * BYTE_ARRAY, and otherwise the PLAIN layout. They may lie in the page itself.
   */
  long decode(int count, Scratch scratch);
}
