package io.willow.rpc.control;

import org.jspecify.annotations.Nullable;

/**
 * The state of one of a worker's data directories.
 *
 * @param colocatedWriteCount how many replicas it took although their source is on the same disk
 * @param faultCount how often it failed or was erased since the worker started
 * @param lastFault what happened last, or null if {@code faultCount} is 0
 * @param faultAgeMillis the time since {@code lastFault}
 */
public record DiskReport(
    String directory,
    DiskId id,
    long colocatedWriteCount,
    boolean isUsable,
    long freeBytes,
    int faultCount,
    @Nullable String lastFault,
    long faultAgeMillis) {}
