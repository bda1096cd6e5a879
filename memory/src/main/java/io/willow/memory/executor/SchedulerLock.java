package io.willow.memory.executor;

import io.willow.memory.arbiter.ArbiterSettings;
import io.willow.memory.arbiter.TaskScheduler;
import io.willow.memory.pool.PoolLock;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Serializes access to the {@link TaskScheduler}, supplies its clock and measures the time spent in
 * it. No operator code and no I/O runs under this lock.
 */
final class SchedulerLock {
  private final long originNanos = System.nanoTime();
  private final TaskScheduler scheduler;
  private final PoolLock lock = new PoolLock();
  private long operationStartNanos;
  private long heldNanos;
  private long runningNanos;

  SchedulerLock(ArbiterSettings settings) {
    scheduler = new TaskScheduler(settings, () -> operationStartNanos);
  }

  /** Returns the current time on the scheduler's clock. */
  long getNowNanos() {
    return System.nanoTime() - originNanos;
  }

  <T> T call(Function<TaskScheduler, T> operation) {
    return lock.call(
        () -> {
          long nowNanos = getNowNanos();
          runningNanos += (nowNanos - operationStartNanos) * scheduler.countRunningTasks();
          operationStartNanos = nowNanos;
          try {
            return operation.apply(scheduler);
          } finally {
            heldNanos += getNowNanos() - operationStartNanos;
          }
        });
  }

  /** Runs {@code wakeup} when the current operation ends: waking a thread is a system call. */
  void deferWakeup(Runnable wakeup) {
    lock.deferWakeup(wakeup);
  }

  void run(Consumer<TaskScheduler> operation) {
    call(
        lockedScheduler -> {
          operation.accept(lockedScheduler);
          return true;
        });
  }

  /** Returns the sum of all tasks' time in the state RUNNING. */
  long getRunningNanos() {
    return call(_ -> runningNanos);
  }

  long getHeldNanos() {
    return lock.call(() -> heldNanos);
  }
}
