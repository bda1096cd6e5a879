package io.willow.memory.executor;

import io.willow.memory.AdmissionRejectedException;
import io.willow.memory.Forecast;
import io.willow.memory.GatherPage;
import io.willow.memory.MemoryConfig;
import io.willow.memory.MemoryManager;
import io.willow.memory.MemoryStatistics;
import io.willow.memory.Page;
import io.willow.memory.Reservation;
import io.willow.memory.TaskBody;
import io.willow.memory.TaskHandle;
import io.willow.memory.TaskSpec;
import io.willow.memory.TaskStatistics;
import io.willow.memory.arbiter.TaskScheduler;
import io.willow.memory.pool.PagePool;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Connects the pool and the scheduler to real threads and a real clock. */
public final class PooledMemoryManager implements MemoryManager {
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final long RECLAIM_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long TRIM_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final MemoryConfig config;
  private final PoolLayout layout;
  private final PagePool pool;
  private final SchedulerLock schedulerLock;
  private final ExecutorServices services;
  private final Watchdog watchdog;

  /** Runs the ticker and blocking calls; a task has one call at a time, so slots bound it. */
  private final ExecutorService platformThreads =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("task-io-", 0).daemon().factory());

  private final Semaphore monitorWakeups = new Semaphore(0);
  private final Semaphore tickerWakeups = new Semaphore(0);
  private volatile boolean tickerIdle;
  private volatile boolean tickerStopped;

  // Guarded by the scheduler's lock.
  private boolean closed;
  private long requestedBudgetBytes;
  private long poolReductionBytes;

  public PooledMemoryManager(MemoryConfig config) {
    this.config = config;
    layout = PoolLayout.of(config);
    pool =
        new PagePool(
            config, layout.spillBuffers(), layout.writeBackBytes(), Task::awaitOnCurrentThread);
    schedulerLock = new SchedulerLock(layout.createArbiterSettings(config));
    setBudgetBytes(layout.grantableBytes());
    long[] scratchAddresses = new long[layout.scratchRegionCount()];
    Arrays.setAll(scratchAddresses, _ -> pool.allocatePermanentMemory(config.scratchBytes()));
    services =
        new ExecutorServices(
            config,
            pool,
            new PooledPageCache(pool, config.poolBytes()),
            schedulerLock,
            new CpuShareMeter(schedulerLock::getRunningNanos),
            scratchAddresses,
            platformThreads,
            new LatencyHistogram(),
            new LatencyHistogram(),
            new LatencyHistogram());
    watchdog = new Watchdog(schedulerLock, config.watchdogTimeout());
    platformThreads.execute(this::runTicker);
    if (config.processLimit() != null) {
      platformThreads.execute(
          new ResidentSizeMonitor(
              config.processLimit(),
              config.poolBytes(),
              pool,
              this::resizePool,
              () -> layout.fixedBytes() + schedulerLock.call(TaskScheduler::getMinimumBytes),
              () -> tickerIdle,
              monitorWakeups,
              () -> tickerStopped));
    }
  }

  @Override
  public <T extends @Nullable Object> TaskHandle<T> submit(TaskSpec spec, TaskBody<T> body) {
    TaskHandle<T> handle =
        schedulerLock.call(
            scheduler -> {
              if (closed) {
                throw new IllegalStateException(
                    "Cannot submit task " + spec.name() + ": the memory manager is closed");
              }
              long maxMinimumBytes = getMaxMinimumBytes(scheduler);
              if (spec.getTotalMinimumBytes() > maxMinimumBytes) {
                throw new AdmissionRejectedException(
                    "Task " + spec.name(), spec.getTotalMinimumBytes(), maxMinimumBytes);
              }
              Task<T> task = new Task<>(services, scheduler, spec, body);
              scheduler.submit(task.getScheduledTask());
              return task;
            });
    wakeTicker();
    return handle;
  }

  @Override
  public Reservation newReservation(String name, long minimumBytes) {
    return new SharedReservation(name, minimumBytes, services, this::wakeTicker);
  }

  @Override
  public GatherPage newGatherPage() {
    return pool.newGatherPage(pageBytes());
  }

  @Override
  public boolean hasFastDisks() {
    long rate = pool.getSpillStatistics().writeBytesPerSecond();
    return rate > 0 && !MemoryStatistics.Spill.isSlow(rate, config.cores());
  }

  @Override
  public long getReadAheadBudgetBytes() {
    return pool.getReadAheadBudgetBytes();
  }

  @Override
  public int readAhead(List<Page> pages, int minCount) {
    return pool.readAhead(pages, minCount);
  }

  @Override
  public int pageBytes() {
    return config.pageBytes();
  }

  @Override
  public long scratchBytes() {
    return config.scratchBytes();
  }

  @Override
  public long getMaxMinimumBytes() {
    return schedulerLock.call(this::getMaxMinimumBytes);
  }

  /** A minimum is never revoked, so it must fit the guaranteed part of the pool. */
  private long getMaxMinimumBytes(TaskScheduler scheduler) {
    return scheduler.getMaxMinimumBytes() - (config.poolBytes() - config.getGuaranteedPoolBytes());
  }

  @Override
  public void setBudgetBytes(long budgetBytes) {
    schedulerLock.run(
        scheduler -> {
          requestedBudgetBytes = budgetBytes;
          applyBudget(scheduler);
        });
    wakeTicker();
  }

  /** Evicts unpinned pages and revokes grants until at most {@code poolBytes} are resident. */
  void resizePool(long poolBytes) {
    pool.setTargetBytes(poolBytes);
    schedulerLock.run(
        scheduler -> {
          poolReductionBytes = config.poolBytes() - poolBytes;
          applyBudget(scheduler);
        });
    wakeTicker();
  }

  private void applyBudget(TaskScheduler scheduler) {
    scheduler.setBudgetBytes(
        Math.min(requestedBudgetBytes, layout.grantableBytes() - poolReductionBytes));
  }

  @Override
  public MemoryStatistics getStatistics() {
    MemoryStatistics.Latencies latencies =
        new MemoryStatistics.Latencies(
            services.grantLatency().summarize(),
            services.safePointLatency().summarize(),
            services.firstFreedLatency().summarize());
    MemoryStatistics.Pages pages = pool.getPageStatistics();
    MemoryStatistics.Spill spill = pool.getSpillStatistics();
    return schedulerLock.call(
        scheduler ->
            new MemoryStatistics(
                scheduler.getGrantStatistics(
                    config.poolBytes(),
                    layout.fixedBytes(),
                    latencies.firstFreedBytes().count(),
                    schedulerLock.getHeldNanos()),
                scheduler.getTaskStatistics(watchdog.getReportCount()),
                pages,
                spill,
                latencies));
  }

  @Override
  public MemoryStatistics.Pages getPageStatistics() {
    return pool.getPageStatistics();
  }

  @Override
  public MemoryStatistics.Spill getSpillStatistics() {
    return pool.getSpillStatistics();
  }

  @Override
  public List<TaskStatistics> listTasks() {
    return listHandles().stream().map(TaskHandle::getStatistics).toList();
  }

  @Override
  public Forecast computeForecast() {
    return schedulerLock.call(TaskScheduler::computeForecast);
  }

  private List<TaskHandle<?>> listHandles() {
    return schedulerLock.call(TaskScheduler::listTasks).stream()
        .<TaskHandle<?>>map(task -> (Task<?>) task.getDriver())
        .toList();
  }

  private void wakeTicker() {
    if (tickerIdle) {
      tickerWakeups.release();
    }
  }

  private void runTicker() {
    long lastReclaimNanos = 0;
    long lastTrimNanos = 0;
    long lastWatchdogNanos = 0;
    while (!tickerStopped) {
      boolean wasIdle = tickerIdle;
      MemoryStatistics.Spill spill = pool.getSpillStatistics();
      pool.setSlowDisks(MemoryStatistics.Spill.isSlow(spill.writeBytesPerSecond(), config.cores()));
      long unpinnedBytes = pool.getPageStatistics().unpinnedBytes();

      schedulerLock.run(
          scheduler -> {
            scheduler.setRetainedBytes(
                unpinnedBytes, spill.usedBytes(), spill.writeBytesPerSecond());
            scheduler.tick();
            tickerIdle = scheduler.isIdle();
          });
      if (wasIdle && !tickerIdle) {
        monitorWakeups.release();
      }
      long nowNanos = schedulerLock.getNowNanos();
      services.cpuShares().sampleIfDue(nowNanos);
      if (nowNanos - lastReclaimNanos >= RECLAIM_INTERVAL_NANOS) {
        lastReclaimNanos = nowNanos;
        pool.reclaimScarceDiskSpace();
        pool.abandonStalledIo();
      }
      if (nowNanos - lastTrimNanos >= TRIM_INTERVAL_NANOS) {
        lastTrimNanos = nowNanos;
        pool.trimSpillFiles();
      }
      if (nowNanos - lastWatchdogNanos >= config.watchdogTimeout().toNanos()) {
        lastWatchdogNanos = nowNanos;
        watchdog.checkProgress();
      }
      try {
        if (tickerWakeups.tryAcquire(
            tickerIdle ? TRIM_INTERVAL_NANOS : TICK_NANOS, TimeUnit.NANOSECONDS)) {
          tickerWakeups.drainPermits();
        }
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        return;
      }
    }
  }

  @Override
  public void close() {
    boolean wasClosed =
        schedulerLock.call(
            _ -> {
              boolean previous = closed;
              closed = true;
              return previous;
            });
    if (wasClosed) {
      return;
    }
    List<TaskHandle<?>> handles = listHandles();
    // Queued tasks go first, so that none is admitted in place of a cancelled one.
    handles.reversed().forEach(TaskHandle::cancel);
    handles.forEach(handle -> handle.result().handle((_, _) -> true).join());
    tickerStopped = true;
    monitorWakeups.release();
    tickerWakeups.release();
    platformThreads.close();
    pool.close();
  }
}
