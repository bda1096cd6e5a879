package io.willow.rpc.control;

import io.willow.rpc.WorkerAddress;
import java.util.List;

/**
 * What the parts of one intermediate phase of a task wrote, in the order of their ranges.
 *
 * @param workers for each part, the worker to read it from
 * @param attempts for each part, its {@link io.willow.rpc.TaskAttemptId#attempt()}
 * @param partitionBytes the decoded size of each partition, over all parts
 */
public record PhaseOutput(
    List<WorkerAddress> workers, long[] attempts, long rowCount, long[] partitionBytes) {}
