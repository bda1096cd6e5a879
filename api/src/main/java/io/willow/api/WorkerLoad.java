package io.willow.api;

import java.util.List;

/**
 * A worker's last heartbeat. Counters and percentiles run from the worker's start.
 *
 * @param limitBytes the pool's current size, or the worker's memory budget if that is lower
 * @param livePageCount allocated pages, in memory or spilled
 * @param spillUsedBytes the disk space of the spilled pages
 * @param safePointP99Micros from a revocation request until its victim is at a safe point
 * @param firstFreedP99Micros from a revocation request until its victim returns memory
 * @param admissionCount the tasks that were admitted, including restarts
 * @param killCount the tasks that the {@code kill} baseline has killed; 0 under any other policy
 * @param spillWrittenBytes the part of {@code spilledBytes} that is left after compression
 * @param spillReadCount reads from the spill disks; consecutive, contiguous reads count as one
 * @param drained whether a draining worker can stop without any loss of work or redundancy
 */
public record WorkerLoad(
    int cores,
    long poolBytes,
    long limitBytes,
    long grantedBytes,
    int runningTaskCount,
    int queuedTaskCount,
    int pausedTaskCount,
    long spilledBytes,
    long pauseCount,
    long watchdogReportCount,
    long livePageCount,
    long spillUsedBytes,
    long revocationCount,
    long safePointP99Micros,
    long firstFreedP99Micros,
    long admissionCount,
    long killCount,
    long spillWrittenBytes,
    long spillReadBytes,
    long spillReadCount,
    long meanSpillReadBytes,
    boolean draining,
    boolean drained,
    List<DiskStatus> disks) {
  public long countFailedDisks() {
    return disks.stream().filter(disk -> !disk.usable()).count();
  }
}
