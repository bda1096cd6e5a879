package io.willow.api;

/** A point on a worker's memory timeline. The spill and pause counters are cumulative. */
public record MemorySample(
    long timeMillis,
    long grantedBytes,
    long predictedBytes,
    long limitBytes,
    long spilledBytes,
    long pauseCount) {}
