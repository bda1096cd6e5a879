package io.willow.api;

/**
 * A worker's last heartbeat. Spill, pause and watchdog counters run from the worker's start.
 *
 * @param drained whether a draining worker can stop without any loss of work or redundancy
 */
public record WorkerLoad(
    int cores,
    long poolBytes,
    long grantedBytes,
    int runningTaskCount,
    int queuedTaskCount,
    int pausedTaskCount,
    long spilledBytes,
    long pauseCount,
    long watchdogReportCount,
    boolean draining,
    boolean drained) {}
