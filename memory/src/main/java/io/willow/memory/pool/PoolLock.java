package io.willow.memory.pool;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A lock whose holder wakes other threads only after releasing it. A wakeup is a system call that
 * takes far longer than the critical section, and would make contending threads block.
 */
public final class PoolLock {
  /** Outlasts most operations. A task that blocks instead keeps its core, which then stays idle. */
  private static final int SPIN_COUNT = 2_000;

  private final ReentrantLock lock = new ReentrantLock();
  private final List<Runnable> deferredWakeups = new ArrayList<>();

  public <T extends @Nullable Object> T call(Supplier<T> operation) {
    acquireLock();
    try {
      return operation.get();
    } finally {
      List<Runnable> wakeups = deferredWakeups.isEmpty() ? List.of() : List.copyOf(deferredWakeups);
      deferredWakeups.clear();
      lock.unlock();
      wakeups.forEach(Runnable::run);
    }
  }

  private void acquireLock() {
    for (int spin = 0; spin < SPIN_COUNT && !lock.isHeldByCurrentThread(); spin++) {
      if (!lock.isLocked() && lock.tryLock()) {
        return;
      }
      Thread.onSpinWait();
    }
    lock.lock();
  }

  void run(Runnable operation) {
    call(
        () -> {
          operation.run();
          return true;
        });
  }

  /** Runs {@code wakeup} when the current operation ends. The caller holds the lock. */
  public void deferWakeup(Runnable wakeup) {
    deferredWakeups.add(wakeup);
  }
}
