package io.willow.rpc.control;

import io.willow.rpc.WorkerAddress;

/** The worker that is expected to read the partitions {@code [firstPartition, endPartition)}. */
public record ForwardTarget(WorkerAddress worker, int firstPartition, int endPartition) {}
