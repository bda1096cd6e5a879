package io.willow.plan.sizing;

import io.willow.columnar.DataType;
import io.willow.columnar.Field;
import io.willow.plan.file.ScanSplit;
import java.util.List;

/** The minimum reservations for reading and writing files. Neither depends on the row size. */
public final class FileMinimums {
  /** Two windows onto the buffer, for a scan that cannot decode all columns side by side. */
  private static final long SCAN_BYTES_PER_COLUMN = 8 << 10;

  /** The compressor, the output buffer, and the buffers of one column for one batch. */
  private static final long WRITE_BASE_BYTES = 1408 << 10;

  /** Keeps the pages of a very wide table from shrinking to a single batch. */
  private static final long WRITE_BYTES_PER_LEAF = 8 << 10;

  private static final int MAX_BUFFERED_LEAVES = 1024;

  private FileMinimums() {}

  /** Returns the part of a scan's minimum to which {@link ScanSplit#getMinimumBytes} is added. */
  public static long getScanBytes(int columnCount, int pageBytes) {
    return pageBytes + SCAN_BYTES_PER_COLUMN * columnCount;
  }

  public static long getWriteBytes(List<DataType> types, int pageBytes) {
    int leafCount = Math.min(countLeaves(types), MAX_BUFFERED_LEAVES);
    return WRITE_BASE_BYTES + pageBytes + WRITE_BYTES_PER_LEAF * leafCount;
  }

  public static int countLeaves(List<DataType> types) {
    int count = 0;
    for (DataType type : types) {
      count +=
          type.isNested() ? countLeaves(type.children().stream().map(Field::type).toList()) : 1;
    }
    return count;
  }
}
