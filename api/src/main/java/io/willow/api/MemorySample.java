package io.willow.api;

/**
 * A point on a worker's memory timeline. The spill and pause counters are cumulative.
 *
 * @param grantedBytes the peak since the previous sample
 * @param limitBytes the pool's current size, or the worker's memory budget if that is lower
 * @param followsGap whether the worker was restarted or not heard since the previous sample
 */
public record MemorySample(
    long timeMillis,
    long grantedBytes,
    long predictedBytes,
    long limitBytes,
    long spilledBytes,
    long pauseCount,
    boolean followsGap) {}
