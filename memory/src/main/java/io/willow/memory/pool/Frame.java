package io.willow.memory.pool;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicIntegerFieldUpdater;
import org.jspecify.annotations.Nullable;

/** The state of a page that is resident or about to be. Guarded by the pool. */
final class Frame {
  private static final int DISABLED = -1;
  private static final AtomicIntegerFieldUpdater<Frame> LOCK_FREE_PIN_COUNT =
      AtomicIntegerFieldUpdater.newUpdater(Frame.class, "lockFreePinCount");

  final PoolPage page;

  /** The allocation's address, or 0 while the frame waits for memory. */
  long address;

  /** Set if the memory is outside the pool. The frame then has no allocation. */
  @Nullable Runnable externalReleaser;

  /**
   * The allocation's address if the page was created in it, and 0 from before its release. A frame
   * never gets it back, so equal readings before and after a copy prove that the allocation was not
   * reused.
   */
  volatile long originalAddress;

  int pinCount;

  /**
   * All pins of the frame while {@link LockFreePins} has enabled it, and otherwise {@link
   * #DISABLED}. Not guarded.
   */
  private volatile int lockFreePinCount = DISABLED;

  /** Completes when the frame has memory and content; null from then on. */
  @Nullable CompletableFuture<@Nullable Void> loaded;

  /** Whether a spill writer is reading the allocation, which therefore must not be reused. */
  boolean writeInProgress;

  /** Whether the page was pinned for writing since the last spill write began. */
  boolean modified;

  /** In stress mode, the content's checksum if every pin since it was taken is read-only. */
  @Nullable Integer readOnlyChecksum;

  /** The {@link System#nanoTime} of the last prefetch. */
  long prefetchNanos;

  /** Whether the frame was created for a read-ahead. */
  boolean isReadAhead;

  /** See {@link PoolPage#setSuccessor}. Written without the lock; a stale value costs a seek. */
  @Nullable PoolPage successor;

  @Nullable FrameQueue queue;
  @Nullable Frame previous;
  @Nullable Frame next;

  Frame(PoolPage page) {
    this.page = page;
  }

  int sizeBytes() {
    return page.sizeBytes();
  }

  /** Needs no lock. The result is exact for a caller that has a pin. */
  boolean isPinned() {
    return lockFreePinCount > 0 || pinCount > 0;
  }

  /** Adds or drops a pin without the lock, or returns false if that is disabled. */
  boolean tryChangePinCount(int change) {
    for (int count; (count = lockFreePinCount) != DISABLED; ) {
      if (LOCK_FREE_PIN_COUNT.compareAndSet(this, count, count + change)) {
        return true;
      }
    }
    return false;
  }

  void enableLockFreePins() {
    assert pinCount == 0;
    lockFreePinCount = 0;
  }

  /** Moves the lock-free pins to {@link #pinCount}, and returns whether there were any. */
  boolean disableLockFreePins() {
    for (int count; (count = lockFreePinCount) != DISABLED; ) {
      pinCount = count; // Before the exchange, so that isPinned always sees one of the counts.
      if (LOCK_FREE_PIN_COUNT.compareAndSet(this, count, DISABLED)) {
        return count > 0;
      }
    }
    return false;
  }

  void moveTo(FrameQueue target) {
    leaveQueue();
    target.addLast(this);
  }

  void leaveQueue() {
    if (queue != null) {
      queue.remove(this);
    }
  }
}
