package io.willow.memory.executor;

import io.willow.memory.arbiter.ArbiterSettings;
import io.willow.memory.arbiter.TaskScheduler;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Serializes access to the {@link TaskScheduler}, supplies its clock and measures the time spent in
 * it. No operator code and no I/O runs under this lock.
 */
final class SchedulerLock {
  private final long originNanos = System.nanoTime();
  private final TaskScheduler scheduler;
  private long operationStartNanos;
  private long heldNanos;

  SchedulerLock(ArbiterSettings settings) {
    scheduler = new TaskScheduler(settings, () -> operationStartNanos);
  }

  /** Returns the current time on the scheduler's clock. */
  long getNowNanos() {
    return System.nanoTime() - originNanos;
  }

  synchronized <T> T call(Function<TaskScheduler, T> operation) {
    operationStartNanos = getNowNanos();
    try {
      return operation.apply(scheduler);
    } finally {
      heldNanos += getNowNanos() - operationStartNanos;
    }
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
