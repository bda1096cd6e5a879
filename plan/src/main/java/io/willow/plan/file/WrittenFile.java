package io.willow.plan.file;

import java.util.List;
import java.util.Map;

/**
 * A durable file that a task wrote to a {@link TableTarget.Directory}.
 *
 * @param partitionValues as in {@link ScanSplit}, in the order of the partition fields
 * @param metrics empty unless the target has field ids
 */
public record WrittenFile(
    String location,
    long sizeBytes,
    long rowCount,
    Map<String, String> partitionValues,
    List<ColumnMetrics> metrics) {}
