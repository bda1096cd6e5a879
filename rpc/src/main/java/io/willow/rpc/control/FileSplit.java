package io.willow.rpc.control;

import java.util.Map;

/**
 * The part {@code [start, end)} of a file: row group indexes for Parquet, byte offsets for text.
 *
 * @param partitionValues the file's Hive partition values by column name; an absent one is NULL
 */
public record FileSplit(
    FileLocation file, long start, long end, Map<String, String> partitionValues) {}
