package io.willow.plan.sizing;

import io.willow.columnar.DataType;
import io.willow.columnar.PhysicalType;
import io.willow.columnar.row.RowLayout;
import io.willow.columnar.sort.SortColumn;
import io.willow.memory.Page;
import java.util.List;

/** The minimum reservations of the operators that sort. */
public record SortMinimums(int pageBytes, long maxRowBytes) {
  /** The most memory that the bounds of a range partitioner take. */
  public static final int RANGE_PARTITIONER_BYTES = 256 << 10;

  /** Bounds a sampled row, which has few columns and truncated strings. */
  public static final int MAX_SAMPLE_ROW_BYTES = 4096;

  /** Returns the size of a page that holds any row. */
  public long getRowPageBytes() {
    return Page.roundUpSize(Math.max(pageBytes, maxRowBytes));
  }

  /** Covers a merge of two runs into a third, and a wider merge if rows fit standard pages. */
  public long getSortBytes() {
    return 3 * getRowPageBytes() + 5L * pageBytes;
  }

  /** Covers the keys of the previous row, which ranking compares with. */
  public long getRankFilterBytes(List<DataType> types, List<SortColumn> keys) {
    boolean hasStringKey =
        keys.stream().anyMatch(key -> types.get(key.column()).physicalType() == PhysicalType.VIEW);
    return hasStringKey
        ? getRowPageBytes()
        : Page.roundUpSize(new RowLayout(types).getFixedBytes());
  }

  public long getTopNBytes(List<DataType> types, List<SortColumn> keys) {
    return getSortBytes() + getRankFilterBytes(types, keys);
  }

  /** Covers a top-N by hash and, for the final sample, a sort by key. */
  public long getKeySampleBytes(boolean partial) {
    SortMinimums sample = new SortMinimums(pageBytes, MAX_SAMPLE_ROW_BYTES);
    return sample.getRowPageBytes() + (partial ? 1 : 2) * sample.getSortBytes();
  }
}
