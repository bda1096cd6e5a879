package io.willow.memory.executor;

import io.willow.memory.Page;
import io.willow.memory.Reservation;
import io.willow.memory.Revocable;
import io.willow.memory.pool.PagePool;
import io.willow.memory.pool.PagePool.Retention;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Charges pins to a reservation before the pool sees them; subclasses obtain the grants. The
 * monitor guards only the counters: it is never held while waiting or while calling the pool or the
 * scheduler, and is uncontended for a task's reservation.
 */
abstract class AbstractReservation implements Reservation {
  /** Bounds the time for which {@link #freeAll} holds the pool's lock. */
  private static final int MAX_FREED_BATCH_COUNT = 32;

  private final String name;
  private final long minimumBytes;
  private final PagePool pool;
  private final AtomicLong spilledBytesCounter;
  private final boolean stress;
  private final IdentityHashMap<Page, Integer> pinCounts = new IdentityHashMap<>(4);
  private long reservedBytes;
  private long pinnedBytes;
  private boolean closed;
  private volatile @Nullable Revocable revocable;

  AbstractReservation(
      String name, long minimumBytes, ExecutorServices services, AtomicLong spilledBytesCounter) {
    if (minimumBytes < 0) {
      throw new IllegalArgumentException(
          "Reservation %s has negative minimumBytes=%d".formatted(name, minimumBytes));
    }
    this.name = name;
    this.spilledBytesCounter = spilledBytesCounter;
    this.minimumBytes = minimumBytes;
    this.reservedBytes = minimumBytes;
    this.pool = services.pool();
    this.stress = services.config().stress();
  }

  /** Obtains exactly {@code bytes} more, or returns false. */
  abstract boolean acquireGrant(long bytes);

  abstract void releaseGrant(long bytes);

  /** Returns the minimum to its source. Called once, after the last grant was released. */
  abstract void releaseMinimum();

  void onPagePinned() {}

  /** Returns a new pinned page whose size was just charged. */
  Page allocatePage(int sizeBytes) {
    return pool.allocate(sizeBytes, spilledBytesCounter);
  }

  @Override
  public final long minimumBytes() {
    return minimumBytes;
  }

  @Override
  public final synchronized long reservedBytes() {
    return reservedBytes;
  }

  @Override
  public final synchronized long pinnedBytes() {
    return pinnedBytes;
  }

  @Override
  public final synchronized long availableBytes() {
    return reservedBytes - pinnedBytes;
  }

  @Override
  public final boolean tryReserve(long bytes) {
    if (bytes <= 0) {
      return true;
    }
    if (isClosed() || !acquireGrant(bytes)) {
      return false;
    }
    synchronized (this) {
      // After a concurrent close, the grant was released with the account.
      reservedBytes += closed ? 0 : bytes;
      return !closed;
    }
  }

  @Override
  public final boolean tryEnsureAvailable(long bytes) {
    return tryReserve(bytes - availableBytes());
  }

  @Override
  public final void releaseUnused() {
    long unusedBytes;
    synchronized (this) {
      unusedBytes = Math.max(0, reservedBytes - Math.max(minimumBytes, pinnedBytes));
      reservedBytes -= unusedBytes;
    }
    if (unusedBytes > 0) {
      releaseGrant(unusedBytes);
    }
  }

  @Override
  public final Page allocate(long bytes) {
    if (bytes < 0 || bytes > Page.MAX_BYTES) {
      throw new IllegalArgumentException(
          "bytes=%d is outside 0 to %d".formatted(bytes, Page.MAX_BYTES));
    }
    int sizeBytes = (int) Page.roundUpSize(bytes);
    charge(sizeBytes);
    return allocateCharged(sizeBytes);
  }

  @Override
  public final Page allocateExternal(long bytes, Runnable releaser) {
    Page page = allocate(bytes);
    pool.convertToExternal(page, releaser);
    return page;
  }

  @Override
  public final @Nullable Page tryAllocate(long bytes) {
    if (bytes < 0) {
      throw new IllegalArgumentException("bytes=" + bytes + " is negative");
    }
    long sizeBytes = Page.roundUpSize(bytes);
    return bytes <= Page.MAX_BYTES && tryGrowAndCharge(sizeBytes)
        ? allocateCharged((int) sizeBytes)
        : null;
  }

  @Override
  public final void pin(Page page) {
    charge(page.sizeBytes());
    pinCharged(page, true);
  }

  @Override
  public final void pinReadOnly(Page page) {
    charge(page.sizeBytes());
    pinCharged(page, false);
  }

  @Override
  public final boolean tryPin(Page page) {
    if (!tryGrowAndCharge(page.sizeBytes())) {
      return false;
    }
    pinCharged(page, true);
    return true;
  }

  @Override
  public final boolean pinIfResident(Page page) {
    charge(page.sizeBytes());
    if (!pool.pinIfResident(page)) {
      refund(page.sizeBytes());
      return false;
    }
    recordPin(page);
    return true;
  }

  @Override
  public final void unpin(Page page) {
    requirePin(tryUnpin(page, Retention.KEEP));
  }

  @Override
  public final void unpinDiscardable(Page page) {
    requirePin(tryUnpin(page, Retention.DISCARDABLE));
  }

  @Override
  public final void free(Page page) {
    if (dropAllPins(page, Retention.FREE) == 0) {
      page.free();
    }
  }

  @Override
  public final void freeAll(List<Page> pages) {
    for (int start = 0; start < pages.size(); start += MAX_FREED_BATCH_COUNT) {
      List<Page> batch =
          pages.subList(start, Math.min(pages.size(), start + MAX_FREED_BATCH_COUNT));
      int[] droppedPinCounts = new int[batch.size()];
      long bytes = 0;
      synchronized (this) {
        for (int index = 0; index < batch.size(); index++) {
          droppedPinCounts[index] =
              Objects.requireNonNullElse(pinCounts.remove(batch.get(index)), 0);
          bytes += (long) droppedPinCounts[index] * batch.get(index).sizeBytes();
        }
      }
      pool.freeAll(batch, index -> droppedPinCounts[index]);
      refund(bytes);
    }
  }

  @Override
  public final void setRevocable(@Nullable Revocable revocable) {
    this.revocable = revocable;
  }

  @Override
  public final void close() {
    List<Page> pinnedPages;
    synchronized (this) {
      if (closed) {
        return;
      }
      closed = true;
      pinnedPages = List.copyOf(pinCounts.keySet());
    }
    revocable = null;
    // A pin that outlived its grant would break the pool's guarantee to other reservations.
    pinnedPages.forEach(page -> dropAllPins(page, Retention.KEEP));
    releaseUnused();
    synchronized (this) {
      reservedBytes = 0;
    }
    releaseMinimum();
  }

  final boolean isRevocable() {
    return revocable != null;
  }

  /** Runs the callback, if any, and releases what it unpinned. */
  final void revoke(long targetBytes) {
    Revocable callback = revocable;
    if (callback != null) {
      callback.revoke(targetBytes);
      releaseUnused();
    }
  }

  private synchronized boolean isClosed() {
    return closed;
  }

  private Page allocateCharged(int sizeBytes) {
    Page page;
    try {
      page = allocatePage(sizeBytes);
    } catch (RuntimeException e) {
      refund(sizeBytes);
      throw e;
    }
    recordPin(page);
    return page;
  }

  private void pinCharged(Page page, boolean writable) {
    try {
      pool.pin(page, writable);
    } catch (RuntimeException e) {
      refund(page.sizeBytes());
      throw e;
    }
    recordPin(page);
  }

  /** Exceeding the reservation is the caller's bug; outside stress mode a grant may cover it. */
  private void charge(long bytes) {
    if (!(stress ? tryCharge(bytes) : tryGrowAndCharge(bytes))) {
      throw new IllegalStateException("Cannot pin %d more bytes in %s".formatted(bytes, this));
    }
  }

  private boolean tryGrowAndCharge(long bytes) {
    // Repeats only if another thread of a shared reservation took the new grant.
    while (!tryCharge(bytes)) {
      if (isClosed() || !tryEnsureAvailable(bytes)) {
        return false;
      }
    }
    return true;
  }

  private synchronized boolean tryCharge(long bytes) {
    if (closed || bytes > reservedBytes - pinnedBytes) {
      return false;
    }
    pinnedBytes += bytes;
    return true;
  }

  private synchronized void refund(long bytes) {
    pinnedBytes -= bytes;
  }

  private synchronized void recordPin(Page page) {
    pinCounts.merge(page, 1, Integer::sum);
    onPagePinned();
  }

  private int dropAllPins(Page page, Retention retention) {
    int pinCount = 0;
    while (tryUnpin(page, retention)) {
      pinCount++;
    }
    return pinCount;
  }

  private boolean tryUnpin(Page page, Retention retention) {
    synchronized (this) {
      Integer pinCount = pinCounts.remove(page);
      if (pinCount == null) {
        return false;
      }
      if (pinCount > 1) {
        pinCounts.put(page, pinCount - 1);
      }
    }
    // The refund comes second, so that the pool's pinned bytes never exceed the charges.
    pool.unpin(page, retention);
    refund(page.sizeBytes());
    return true;
  }

  private void requirePin(boolean wasPinned) {
    if (!wasPinned) {
      throw new IllegalStateException("The page is not pinned by " + this);
    }
  }

  @Override
  public final synchronized String toString() {
    return "reservation %s (minimumBytes=%d, reservedBytes=%d, pinnedBytes=%d, closed=%b)"
        .formatted(name, minimumBytes, reservedBytes, pinnedBytes, closed);
  }
}
