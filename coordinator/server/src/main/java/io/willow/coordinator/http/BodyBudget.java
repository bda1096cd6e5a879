package io.willow.coordinator.http;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Bounds the total size of request bodies. A body of unknown length reserves bytes as they arrive.
 *
 * <p>Such growing bodies cannot deadlock: all but the largest fit in {@code capacityBytes -
 * headroomBytes - maxBodyBytes}, so the largest can reach {@code maxBodyBytes} once the other
 * requests have ended.
 */
final class BodyBudget {
  private final long capacityBytes;
  private final long maxBodyBytes;

  /** A large growing body leaves this much free, so that small requests pass while it waits. */
  private final long headroomBytes;

  @GuardedBy("this")
  private final Set<Reservation> growingReservations = new HashSet<>();

  @GuardedBy("this")
  private long reservedBytes;

  BodyBudget(long capacityBytes, long maxBodyBytes, long headroomBytes) {
    this.capacityBytes = capacityBytes;
    this.maxBodyBytes = maxBodyBytes;
    this.headroomBytes = headroomBytes;
  }

  /** One body's part of the budget. Its fields are accessed under the budget's lock. */
  static final class Reservation {
    private long byteCount;
    private long remainingWaitNanos;

    /** {@code timeout} bounds the sum of the reservation's waits. */
    Reservation(Duration timeout) {
      remainingWaitNanos = timeout.toNanos();
    }
  }

  /**
   * Raises {@code reservation} to {@code byteCount}, or returns false after its timeout.
   *
   * @param isFinal whether the reservation will not be raised again
   */
  synchronized boolean tryReserveBytes(Reservation reservation, long byteCount, boolean isFinal)
      throws InterruptedException {
    long limitBytes =
        isFinal || byteCount <= getSmallBodyBytes() ? capacityBytes : capacityBytes - headroomBytes;
    while (reservedBytes + byteCount - reservation.byteCount > limitBytes
        || (!isFinal && !isGrowthSafe(reservation, byteCount))) {
      if (reservation.remainingWaitNanos <= 0) {
        return false;
      }
      long startNanos = System.nanoTime();
      TimeUnit.NANOSECONDS.timedWait(this, reservation.remainingWaitNanos);
      reservation.remainingWaitNanos -= System.nanoTime() - startNanos;
    }
    reservedBytes += byteCount - reservation.byteCount;
    reservation.byteCount = byteCount;
    if (!isFinal) {
      growingReservations.add(reservation);
    } else if (growingReservations.remove(reservation)) {
      notifyAll();
    }
    return true;
  }

  @GuardedBy("this")
  private boolean isGrowthSafe(Reservation reservation, long byteCount) {
    long totalBytes = byteCount;
    long largestBytes = byteCount;
    for (Reservation other : growingReservations) {
      if (other != reservation) {
        totalBytes += other.byteCount;
        largestBytes = Math.max(largestBytes, other.byteCount);
      }
    }
    boolean mustLeaveRoom = byteCount > getSmallBodyBytes() && byteCount < largestBytes;
    return totalBytes - largestBytes + (mustLeaveRoom ? getSmallBodyBytes() : 0)
        <= capacityBytes - headroomBytes - maxBodyBytes;
  }

  private long getSmallBodyBytes() {
    return headroomBytes / 2;
  }

  synchronized void releaseBytes(Reservation reservation) {
    if (reservation.byteCount > 0) {
      growingReservations.remove(reservation);
      reservedBytes -= reservation.byteCount;
      reservation.byteCount = 0;
      notifyAll();
    }
  }
}
