package io.willow.function;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;

/** Bounds the memory of all child processes of a coordinator, busy or idle. Thread-safe. */
final class ChildBudget {
  private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private final long totalBytes;
  private final Runnable idleChildEvictor;
  private final AtomicLong usedBytes = new AtomicLong();

  /** Fair, so that small children cannot starve a large one. */
  private final Lock acquisitionLock = new ReentrantLock(true);

  /** {@code idleChildEvictor} ends an idle child, if there is one. */
  ChildBudget(long totalBytes, Runnable idleChildEvictor) {
    this.totalBytes = totalBytes;
    this.idleChildEvictor = idleChildEvictor;
  }

  long getTotalBytes() {
    return totalBytes;
  }

  /** Waits until {@code bytes}, which must not exceed the total, are free. */
  void acquireBytes(long bytes) {
    acquisitionLock.lock();
    try {
      while (usedBytes.get() + bytes > totalBytes) {
        idleChildEvictor.run();
        LockSupport.parkNanos(POLL_NANOS);
      }
      usedBytes.addAndGet(bytes);
    } finally {
      acquisitionLock.unlock();
    }
  }

  void releaseBytes(long bytes) {
    usedBytes.addAndGet(-bytes);
  }
}
