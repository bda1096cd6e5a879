package io.willow.plan;

import java.util.Map;

/**
 * The part of a file that one task scans: the row groups that start in a byte range. Any set of
 * ranges that covers a file without overlap therefore yields each row once.
 *
 * @param partitionValues the unescaped directory value of each partition column, by lower-case
 *     name; {@link #NULL_PARTITION_VALUE} stands for NULL
 * @param estimatedBytes the decoded size of the columns that the scan reads, for balancing tasks
 */
public record ScanSplit(
    DataFile file,
    FileFormat format,
    long offset,
    long length,
    Map<String, String> partitionValues,
    long estimatedRowCount,
    long estimatedBytes) {
  /** Hive's and Spark's directory value for NULL. */
  public static final String NULL_PARTITION_VALUE = "__HIVE_DEFAULT_PARTITION__";

  /** Returns the split for all of an unpartitioned Parquet file. */
  public static ScanSplit ofFile(DataFile file) {
    return new ScanSplit(file, FileFormat.PARQUET, 0, file.length(), Map.of(), 0, file.length());
  }
}
