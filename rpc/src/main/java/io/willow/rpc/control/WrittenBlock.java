package io.willow.rpc.control;

import io.willow.rpc.BlockId;
import java.util.List;
import java.util.Map;

/**
 * A Parquet file that a task wrote.
 *
 * @param partitionValues as in {@link io.willow.plan.ScanSplit}
 * @param workerIds the workers that have verified and synced a copy
 */
public record WrittenBlock(
    BlockId blockId,
    long sizeBytes,
    long rowCount,
    Map<String, String> partitionValues,
    List<String> workerIds) {}
