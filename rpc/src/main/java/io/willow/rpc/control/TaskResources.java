package io.willow.rpc.control;

import io.willow.memory.TaskDemand;

/**
 * What a worker needs to admit a task. It computes the minimum reservation itself.
 *
 * @param age the task's rank on the worker; lower runs first
 * @param maxRowBytes the largest input row known, or 0 for the default
 */
public record TaskResources(long age, long maxRowBytes, TaskDemand demand) {}
