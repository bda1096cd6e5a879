package io.willow.rpc.control;

import org.jspecify.annotations.Nullable;

/**
 * The state of one of a worker's data directories.
 *
 * @param colocatedWriteCount how many events may have left all copies of a file on one disk: a
 *     replica from the same disk, a move, or a damaged copy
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
    long faultAgeMillis) {
  /** A disk with less space takes a replica only if the others have none either, and no move. */
  public static final long MIN_FREE_BYTES = 64L << 20;
}
