package io.willow.memory.executor;

import io.willow.memory.MemoryConfig;
import io.willow.memory.PageCache;
import io.willow.memory.pool.PagePool;
import java.util.concurrent.Executor;

/** What the tasks and reservations of one manager share. */
record ExecutorServices(
    MemoryConfig config,
    PagePool pool,
    PageCache pageCache,
    SchedulerLock schedulerLock,
    CpuShareMeter cpuShares,
    long[] scratchAddresses,
    Executor blockingExecutor,
    LatencyHistogram grantLatency,
    LatencyHistogram safePointLatency,
    LatencyHistogram firstFreedLatency) {}
