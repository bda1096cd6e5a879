package io.willow.rpc.control;

import io.willow.rpc.TaskAttemptId;
import io.willow.rpc.WorkerAddress;

/**
 * The worker that merges the partitions {@code [firstPartition, endPartition)} of the maps that ran
 * on one group of workers.
 *
 * @param outputId names the result as the output of the map with the group's index, with a negative
 *     attempt number. Its partition 0 is {@code firstPartition}
 */
public record MergeTarget(
    TaskAttemptId outputId, WorkerAddress worker, int firstPartition, int endPartition) {}
