package io.willow.memory.executor;

import io.willow.memory.arbiter.ArbiterSettings;
import io.willow.memory.arbiter.TaskScheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Serializes access to the {@link TaskScheduler}, supplies its clock and measures the time spent in
 * it. No operator code and no I/O runs under this lock.
 */
final class SchedulerLock {
  private final long originNanos = System.nanoTime();
  private final TaskScheduler scheduler;
  private final List<Runnable> deferredWakeups = new ArrayList<>();
  private long operationStartNanos;
  private long heldNanos;

  SchedulerLock(ArbiterSettings settings) {
    scheduler = new TaskScheduler(settings, () -> operationStartNanos);
  }

  /** Returns the current time on the scheduler's clock. */
  long getNowNanos() {
    return System.nanoTime() - originNanos;
  }

  <T> T call(Function<TaskScheduler, T> operation) {
    List<Runnable> wakeups = List.of();
    try {
      synchronized (this) {
        operationStartNanos = getNowNanos();
        try {
          return operation.apply(scheduler);
        } finally {
          if (!deferredWakeups.isEmpty()) {
            wakeups = List.copyOf(deferredWakeups);
            deferredWakeups.clear();
          }
          heldNanos += getNowNanos() - operationStartNanos;
        }
      }
    } finally {
      wakeups.forEach(Runnable::run);
    }
  }

  /** Runs {@code wakeup} when the current operation ends: waking a thread is a system call. */
  synchronized void deferWakeup(Runnable wakeup) {
    deferredWakeups.add(wakeup);
  }

  void run(Consumer<TaskScheduler> operation) {
    call(
        lockedScheduler -> {
          operation.accept(lockedScheduler);
          return true;
        });
  }

  synchronized long getHeldNanos() {
    return heldNanos;
  }
}
