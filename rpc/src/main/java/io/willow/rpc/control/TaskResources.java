package io.willow.rpc.control;

/**
 * What a worker needs to admit a task. It computes the minimum reservation itself.
 *
 * @param age the task's rank on the worker; lower runs first
 * @param maxRowBytes the largest input row known, or 0 for the default
 * @param predictedPeakBytes the expected peak reservation, or 0 if unknown
 * @param predictedCpuNanos the expected CPU time, or 0 if unknown
 */
public record TaskResources(
    long age, long maxRowBytes, long predictedPeakBytes, long predictedCpuNanos) {}
