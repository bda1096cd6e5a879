package io.willow.format.parquet.write;

import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.Statistics;

/** Buffers the non-null values of one page, encodes them, and tracks the chunk's bounds. */
interface ValueEncoder {
  /**
   * Buffers the elements of the array {@code values} at the {@code count} ints in {@code indexes}.
   *
   * @return how many were taken; fewer if the page is full or memory is refused
   */
  int append(long values, long indexes, int count);

  Encoding getEncoding();

  /** Encodes and removes the buffered values, and returns the address after the output. */
  long encodePage(long target, long temporary);

  /** Moves the bounds of the pages encoded so far to {@code statistics}. */
  void takeBounds(Statistics statistics);

  /** Frees the buffer, which must be empty. */
  void freeBuffer();
}
