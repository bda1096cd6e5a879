package io.willow.memory.executor;

import io.willow.memory.Page;
import io.willow.memory.PageCache;
import io.willow.memory.Reservation;
import io.willow.memory.Scratch;
import io.willow.memory.TaskBody;
import io.willow.memory.TaskCancelledException;
import io.willow.memory.TaskContext;
import io.willow.memory.TaskHandle;
import io.willow.memory.TaskKilledException;
import io.willow.memory.TaskSpec;
import io.willow.memory.TaskState;
import io.willow.memory.TaskStatistics;
import io.willow.memory.arbiter.ScheduledTask;
import io.willow.memory.arbiter.TaskDriver;
import io.willow.memory.arbiter.TaskScheduler;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** A coroutine: a virtual thread that runs only while the scheduler has it in state RUNNING. */
final class Task<R extends @Nullable Object> implements TaskContext, TaskHandle<R>, TaskDriver {
  private static final ScopedValue<Task<?>> CURRENT = ScopedValue.newInstance();
  private static final long MAX_YIELD_DELAY_NANOS = 300_000;

  private final ExecutorServices services;
  private final SchedulerLock schedulerLock;
  private final TaskSpec spec;
  private final Thread thread;
  private final Scratch scratch;
  private final ScheduledTask scheduled;
  private final TaskMemory memory;
  private final CompletableFuture<R> result = new CompletableFuture<>();
  private final AtomicInteger servedSignalCount = new AtomicInteger();

  /** Set by other threads when there is a new request to examine. */
  private volatile boolean signalled;

  private volatile boolean cancelled;
  private volatile @Nullable CompletableFuture<?> awaitedDiskOperation;

  /** Whether a request that was examined is still unserved, so every safe point must retry it. */
  private boolean requestDeferred;

  /** When the task yields even with scratch in use; 0 if it has seen no request to yield. */
  private long yieldDeadlineNanos;

  private int noPauseDepth;

  /** Guarded by the scheduler's lock. */
  private boolean started;

  /** Taken at the first dispatch, and guarded by the scheduler's lock. */
  private CpuShareMeter.Sample startSample;

  /** Must be called under the scheduler's lock. */
  Task(ExecutorServices services, TaskScheduler scheduler, TaskSpec spec, TaskBody<R> body) {
    this.services = services;
    this.schedulerLock = services.schedulerLock();
    this.spec = spec;
    this.startSample = services.cpuShares().getRecentSample();
    this.requestDeferred = services.config().stress();
    this.scratch =
        new Scratch(
            0,
            spec.privateScratchBytes() == 0
                ? services.config().scratchBytes()
                : Page.roundUpSize(spec.privateScratchBytes()));
    this.scheduled = scheduler.createTask(spec, this);
    this.memory =
        new TaskMemory(
            services,
            scheduled,
            spec.getTotalMinimumBytes(),
            () -> suspend(TaskState.WAITING_FOR_GRANT));
    this.thread =
        Thread.ofVirtual()
            .name(spec.name())
            .unstarted(() -> ScopedValue.where(CURRENT, this).run(() -> runToCompletion(body)));
  }

  /** Waits for a bounded operation. If the caller is a task, it gives up its core meanwhile. */
  static <T extends @Nullable Object> T awaitOnCurrentThread(CompletableFuture<T> future) {
    // A finished task's thread still runs the dependents of its result.
    return CURRENT.isBound() && CURRENT.get().scheduled.getState() == TaskState.RUNNING
        ? CURRENT.get().awaitUninterruptibly(future)
        : Futures.joinUnwrapped(future);
  }

  ScheduledTask getScheduledTask() {
    return scheduled;
  }

  private void runToCompletion(TaskBody<R> body) {
    try {
      result.complete(runBody(body));
    } catch (Throwable e) {
      result.completeExceptionally(e);
    }
  }

  private R runBody(TaskBody<R> body) throws Exception {
    try {
      if (spec.privateScratchBytes() > 0) {
        return runWithPrivateScratch(body);
      }
      bindScratchRegion();
      return body.run(this);
    } catch (Exception e) {
      if (cancelled || !scheduled.hasExceededReservation()) {
        throw e;
      }
      // An operator may have failed on the refused grant before it reached a safe point.
      schedulerLock.run(TaskScheduler::countKill);
      throw createKillException();
    } finally {
      try {
        memory.closeReservations();
      } finally {
        schedulerLock.run(scheduler -> scheduler.finish(scheduled));
      }
    }
  }

  private TaskKilledException createKillException() {
    return new TaskKilledException(spec.name(), scheduled.getMinimumBytes());
  }

  private R runWithPrivateScratch(TaskBody<R> body) throws Exception {
    Reservation reservation = newReservation("scratch", scratch.capacityBytes());
    Page page = reservation.allocate(scratch.capacityBytes());
    try {
      scratch.relocate(page.address());
      return body.run(this);
    } finally {
      reservation.free(page);
    }
  }

  @Override
  public void dispatch() {
    schedulerLock.deferWakeup(started ? () -> LockSupport.unpark(thread) : thread::start);
    if (!started) {
      startSample = services.cpuShares().getRecentSample();
    }
    started = true;
  }

  @Override
  public void signal() {
    signalled = true;
    CompletableFuture<?> operation = awaitedDiskOperation;
    if (operation != null && scheduled.isVictim()) {
      schedulerLock.deferWakeup(() -> services.pool().expedite(operation));
    }
  }

  /** Returns a counter that advances at the first safe point after each {@link #signal}. */
  int getServedSignalCount() {
    return servedSignalCount.get();
  }

  /**
   * Returns a counter that advances whenever the task processes data. The task publishes it when it
   * suspends and when it serves a signal.
   */
  long getProgressCount() {
    return scratch.allocationCount() + memory.pinCount();
  }

  @Override
  public void safePoint() {
    if (signalled || requestDeferred) {
      serveRequests();
    }
  }

  private void serveRequests() {
    // A task that was suspended here may have been dispatched only to serve a new request.
    do {
      signalled = false;
      servedSignalCount.incrementAndGet();
      requestDeferred = true;
      if (cancelled) {
        throw new TaskCancelledException(spec.name());
      }
      if (scheduled.hasExceededReservation()) {
        throw createKillException();
      }
      memory.releaseUnusedIfVictim();
      if (memory.isRevoking()) {
        yieldIfRequested();
        return;
      }
      memory.runRevocations();
      if (scheduled.isPauseRequested()
          && noPauseDepth == 0
          && scheduled.canPause(scratch.isEmpty())) {
        suspendUnlessSignalled(TaskState.PAUSED);
      }
      yieldIfRequested();
    } while (signalled);
    requestDeferred =
        scheduled.isVictim() || scheduled.isYieldRequested() || services.config().stress();
  }

  /** Briefly waits for a safe point with an empty scratch, whose region can go to the next task. */
  private void yieldIfRequested() {
    if (!scheduled.isYieldRequested()) {
      return;
    }
    if (yieldDeadlineNanos == 0) {
      yieldDeadlineNanos = schedulerLock.getNowNanos() + MAX_YIELD_DELAY_NANOS;
    }
    if (scratch.isEmpty() || schedulerLock.getNowNanos() >= yieldDeadlineNanos) {
      suspendUnlessSignalled(TaskState.RUNNABLE);
    }
  }

  @Override
  public void runWithoutPausing(Runnable action) {
    noPauseDepth++;
    try {
      action.run();
    } finally {
      noPauseDepth--;
    }
  }

  private void suspendUnlessSignalled(TaskState state) {
    suspendUnless(state, () -> signalled);
  }

  private void suspend(TaskState state) {
    suspendUnless(state, () -> false);
  }

  /** Tests {@code wakeCondition} under the scheduler's lock, so that no wakeup is lost. */
  private void suspendUnless(TaskState state, BooleanSupplier wakeCondition) {
    yieldDeadlineNanos = 0;
    if (state == TaskState.WAITING_FOR_INPUT || state == TaskState.RUNNABLE) {
      // These waits can be long, and an unused grant is the cheapest memory for others to get.
      memory.releaseSurplus(0);
    }
    schedulerLock.run(
        scheduler -> {
          if (!wakeCondition.getAsBoolean()) {
            scheduler.suspend(scheduled, state, scratch.isEmpty());
          }
        });
    while (scheduled.getState() != TaskState.RUNNING) {
      LockSupport.park(this);
    }
    bindScratchRegion();
  }

  private void bindScratchRegion() {
    if (scheduled.getScratchRegion() != ScheduledTask.NO_REGION) {
      scratch.relocate(services.scratchAddresses()[scheduled.getScratchRegion()]);
    }
  }

  @Override
  public <T extends @Nullable Object> T await(CompletableFuture<T> future) {
    safePoint();
    wakeOnCompletion(future);
    while (!future.isDone()) {
      suspendUnless(TaskState.WAITING_FOR_INPUT, () -> signalled || future.isDone());
      safePoint();
    }
    return Futures.joinUnwrapped(future);
  }

  @Override
  public <T extends @Nullable Object> T awaitUninterruptibly(CompletableFuture<T> future) {
    awaitedDiskOperation = future;
    if (scheduled.isVictim()) {
      services.pool().expedite(future);
    }
    wakeOnCompletion(future);
    while (!future.isDone()) {
      suspendUnless(TaskState.WAITING_FOR_DISK, future::isDone);
    }
    awaitedDiskOperation = null;
    return Futures.joinUnwrapped(future);
  }

  private void wakeOnCompletion(CompletableFuture<?> future) {
    if (!future.isDone()) {
      var _ =
          future.whenComplete((_, _) -> schedulerLock.run(scheduler -> scheduler.wake(scheduled)));
    }
  }

  @Override
  public <T extends @Nullable Object> T callBlocking(BlockingCall<T> call) throws IOException {
    CompletableFuture<T> future = new CompletableFuture<>();
    services
        .blockingExecutor()
        .execute(
            () -> {
              try {
                future.complete(call.call());
              } catch (Throwable e) {
                future.completeExceptionally(e);
              }
            });
    try {
      return awaitUninterruptibly(future);
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  @Override
  public int pageBytes() {
    return services.config().pageBytes();
  }

  @Override
  public Scratch scratch() {
    return scratch;
  }

  @Override
  public Reservation newReservation(String name, long minimumBytes) {
    return memory.newReservation(name, minimumBytes);
  }

  @Override
  public long unassignedMinimumBytes() {
    return memory.unassignedMinimumBytes();
  }

  @Override
  public PageCache getPageCache() {
    return services.pageCache();
  }

  @Override
  public long getFairShareBytes() {
    return schedulerLock.call(TaskScheduler::getFairShareBytes);
  }

  @Override
  public boolean hasSlowSpillDisks() {
    return services.pool().hasSlowSeeks();
  }

  @Override
  public long getReservedBytes() {
    return memory.getReservedBytes();
  }

  @Override
  public long estimateGrantableBytes() {
    return schedulerLock.call(scheduler -> scheduler.estimateGrantableBytes(scheduled));
  }

  @Override
  public CompletableFuture<R> result() {
    return result;
  }

  @Override
  public void cancel() {
    cancelled = true;
    if (schedulerLock.call(this::dequeueOrInterrupt)) {
      result.completeExceptionally(new TaskCancelledException(spec.name()));
    }
  }

  @Override
  public long getCurrentPauseNanos() {
    return scheduled.getState() == TaskState.PAUSED
        ? schedulerLock.call(_ -> schedulerLock.getNowNanos() - scheduled.getStateStartNanos())
        : 0;
  }

  @Override
  public void resume() {
    schedulerLock.run(
        scheduler -> {
          if (scheduled.getState() == TaskState.PAUSED) {
            scheduler.interrupt(scheduled);
          }
        });
  }

  /** Returns true if the task was still queued, and so will never run. */
  private boolean dequeueOrInterrupt(TaskScheduler scheduler) {
    if (scheduled.getState() == TaskState.QUEUED) {
      scheduler.finish(scheduled);
      return true;
    }
    scheduler.interrupt(scheduled);
    return false;
  }

  @Override
  public TaskStatistics getStatistics() {
    return schedulerLock.call(_ -> createStatistics());
  }

  private TaskStatistics createStatistics() {
    long runningNanos = sumNanos(TaskState.RUNNING);
    long cpuNanos = (long) (runningNanos * services.cpuShares().getShareSince(startSample));
    return new TaskStatistics(
        spec.name(),
        scheduled.getState(),
        scheduled.getMinimumBytes(),
        getGrantedBytes(),
        memory.getPeakBytes(),
        memory.getMemoryCurve(),
        cpuNanos,
        sumNanos(TaskState.QUEUED, TaskState.RUNNABLE) + runningNanos - cpuNanos,
        sumNanos(TaskState.WAITING_FOR_DISK),
        sumNanos(TaskState.WAITING_FOR_INPUT),
        sumNanos(TaskState.PAUSED, TaskState.WAITING_FOR_GRANT),
        scheduled.pauseCount(),
        memory.shrinkCount(),
        memory.getSpilledBytes());
  }

  private long getGrantedBytes() {
    boolean admitted =
        scheduled.getState() != TaskState.QUEUED && scheduled.getState() != TaskState.FINISHED;
    return admitted ? scheduled.getMinimumBytes() + scheduled.getRevocableBytes() : 0;
  }

  private long sumNanos(TaskState... states) {
    long nowNanos = schedulerLock.getNowNanos();
    long totalNanos = 0;
    for (TaskState state : states) {
      totalNanos += scheduled.getNanosIn(state, nowNanos);
    }
    return totalNanos;
  }
}
