package io.willow.memory.pool;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A lock whose holder wakes other threads only after releasing it. A wakeup is a system call that
 * takes far longer than the critical section, and would make contending threads block.
 */
final class PoolLock {
  private final List<Runnable> deferredWakeups = new ArrayList<>();

  <T extends @Nullable Object> T call(Supplier<T> operation) {
    List<Runnable> wakeups = List.of();
    try {
      synchronized (this) {
        try {
          return operation.get();
        } finally {
          if (!deferredWakeups.isEmpty()) {
            wakeups = List.copyOf(deferredWakeups);
            deferredWakeups.clear();
          }
        }
      }
    } finally {
      wakeups.forEach(Runnable::run);
    }
  }

  void run(Runnable operation) {
    call(
        () -> {
          operation.run();
          return true;
        });
  }

  /** Runs {@code wakeup} when the current operation ends. The caller holds the lock. */
  void deferWakeup(Runnable wakeup) {
    deferredWakeups.add(wakeup);
  }
}
