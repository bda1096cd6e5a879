package io.willow.memory.pool;

import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A lock whose holder wakes other threads only after releasing it. A wakeup is a system call that
 * takes far longer than the critical section, and would make contending threads block.
 *
 * <p>A release wakes all blocked threads, which then spin again. Waking each only after the one
 * before it, as {@link ReentrantLock#lock} does, would idle their cores for milliseconds.
 */
public final class PoolLock {
  /** Outlasts most operations. A task that blocks instead keeps its core, which then stays idle. */
  private static final int SPIN_COUNT = 2_000;

  private final ReentrantLock lock = new ReentrantLock();
  private final List<Runnable> deferredWakeups = new ArrayList<>();
  private final Queue<Semaphore> blockedThreads = new ConcurrentLinkedQueue<>();

  public <T extends @Nullable Object> T call(Supplier<T> operation) {
    acquireLock();
    try {
      return operation.get();
    } finally {
      List<Runnable> wakeups = deferredWakeups.isEmpty() ? List.of() : List.copyOf(deferredWakeups);
      deferredWakeups.clear();
      lock.unlock();
      if (!blockedThreads.isEmpty() && !lock.isHeldByCurrentThread()) {
        wakeBlockedThreads();
      }
      wakeups.forEach(Runnable::run);
    }
  }

  private void acquireLock() {
    while (!lock.tryLock() && !spinForLock()) {
      Semaphore wakeup = new Semaphore(0);
      blockedThreads.add(wakeup);
      // A holder that this test sees will in turn see the queue's new element after its release.
      if (lock.isLocked()) {
        wakeup.acquireUninterruptibly();
      }
    }
  }

  private boolean spinForLock() {
    for (int spin = 0; spin < SPIN_COUNT; spin++) {
      Thread.onSpinWait();
      if (!lock.isLocked() && lock.tryLock()) {
        return true;
      }
    }
    return false;
  }

  /** Threads that block again meanwhile are left to the next holder, so that this call ends. */
  private void wakeBlockedThreads() {
    for (int count = blockedThreads.size();
        count > 0 && blockedThreads.poll() instanceof Semaphore wakeup;
        count--) {
      wakeup.release();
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
  public void deferWakeup(Runnable wakeup) {
    deferredWakeups.add(wakeup);
  }
}
