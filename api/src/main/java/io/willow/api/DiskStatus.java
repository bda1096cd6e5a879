package io.willow.api;

import org.jspecify.annotations.Nullable;

/**
 * One of a worker's data directories.
 *
 * @param usable false while the worker leaves the disk out
 * @param faultCount how often it failed or was erased since the worker started
 */
public record DiskStatus(
    String dataDir, boolean usable, long freeBytes, int faultCount, @Nullable String lastFault) {}
