package io.willow.plan.file;

import java.util.List;
import java.util.Map;

/**
 * The part of a file that one task scans: the row groups or lines that start in a byte range. Any
 * set of ranges that covers a file without overlap therefore yields each row once.
 *
 * @param partitionValues the unescaped directory value of each partition column, by lower-case
 *     name; {@link #NULL_PARTITION_VALUE} stands for NULL
 * @param estimatedBytes the decoded size of the columns that the scan reads, for balancing tasks
 * @param workspaceBytes the memory for decoding any one column. The largest among a scan's splits
 *     is part of its minimum reservation
 */
public record ScanSplit(
    DataFile file,
    FileFormat format,
    long offset,
    long length,
    Map<String, String> partitionValues,
    long estimatedRowCount,
    long estimatedBytes,
    long workspaceBytes) {
  /** Enough to stream a page of any size that was compressed with default settings. */
  public static final long MAX_WORKSPACE_BYTES = 4608 << 10;

  /** Hive's and Spark's directory value for NULL. */
  public static final String NULL_PARTITION_VALUE = "__HIVE_DEFAULT_PARTITION__";

  /** Returns the split for all of an unpartitioned Parquet file. */
  public static ScanSplit ofFile(DataFile file) {
    return new ScanSplit(
        file,
        FileFormat.PARQUET,
        0,
        file.length(),
        Map.of(),
        0,
        file.length(),
        MAX_WORKSPACE_BYTES);
  }

  public ScanSplit withWorkspaceBytes(long bytes) {
    return new ScanSplit(
        file, format, offset, length, partitionValues, estimatedRowCount, estimatedBytes, bytes);
  }

  /** Returns what {@code splits} add to the minimum reservation of the scan that reads them. */
  public static long getMinimumBytes(List<ScanSplit> splits) {
    return splits.stream().mapToLong(ScanSplit::workspaceBytes).max().orElse(0);
  }
}
