package io.willow.scheduler;

import io.willow.memory.Forecast;

/**
 * What placement takes from a worker's heartbeat.
 *
 * @param taskCount the unfinished tasks of all coordinators
 * @param retainedBytes the memory that holds the output of earlier tasks
 * @param diskBytesPerSecond the write bandwidth of the spill disks, or 0 if it is unknown
 */
public record WorkerReport(
    int taskCount, Forecast forecast, long retainedBytes, long diskBytesPerSecond) {}
