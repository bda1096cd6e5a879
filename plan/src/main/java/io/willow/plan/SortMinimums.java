package io.willow.plan;

import io.willow.memory.Page;

/** The minimum reservations of the operators that sort. */
public record SortMinimums(int pageBytes, long maxRowBytes) {
  /** The most memory that the bounds of a range partitioner take. */
  public static final int RANGE_PARTITIONER_BYTES = 256 << 10;

  /** Returns the size of a page that holds any row. */
  public long getRowPageBytes() {
    return Page.roundUpSize(Math.max(pageBytes, maxRowBytes));
  }

  /** Covers a merge of two runs into a third, and a wider merge if rows fit standard pages. */
  public long getSortBytes() {
    return 3 * getRowPageBytes() + 5L * pageBytes;
  }

  /** Covers a sort and the previous row, which ranking compares with. */
  public long getTopNBytes() {
    return getSortBytes() + getRowPageBytes();
  }

  /** Covers a top-N by hash and, for the final sample, a sort by key. */
  public long getKeySampleBytes(boolean partial) {
    return getTopNBytes() + (partial ? 0 : getSortBytes());
  }
}
