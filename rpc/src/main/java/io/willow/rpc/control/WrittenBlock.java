package io.willow.rpc.control;

import io.willow.rpc.BlockId;
import java.util.List;
import java.util.Map;

/**
 * A Parquet file that a task wrote.
 *
 * @param partitionValues the Hive partition values by column name; an absent one is NULL
 * @param workerIds the workers that have verified and synced a copy
 */
public record WrittenBlock(
    BlockId blockId,
    long sizeBytes,
    long rowCount,
    int rowGroupCount,
    Map<String, String> partitionValues,
    List<String> workerIds) {}
