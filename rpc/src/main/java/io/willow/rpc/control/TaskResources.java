package io.willow.rpc.control;

import io.willow.memory.TaskDemand;

/**
 * What a worker needs to admit a task. It computes the minimum reservation itself.
 *
 * @param rank its order on the worker; lower runs first
 * @param maxRowBytes the largest input row known, or 0 for the default
 * @param isIsolated whether the task runs alone on its worker, because it may have caused a crash
 */
public record TaskResources(long rank, long maxRowBytes, TaskDemand demand, boolean isIsolated) {}
