package io.willow.memory.executor;

import io.willow.memory.MemoryCurve;
import io.willow.memory.Page;
import io.willow.memory.Reservation;
import io.willow.memory.TaskState;
import io.willow.memory.arbiter.GrantResult;
import io.willow.memory.arbiter.ScheduledTask;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Divides one task's account among its reservations, and runs their revocations. It requests memory
 * in increments and keeps the surplus, so most grants do not reach the arbiter. Confined to the
 * task's thread, except for the volatile fields.
 */
final class TaskMemory {
  private static final int MIN_SURPLUS_PAGES = 4;

  /** A large pool serves many cores, whose requests contend for the scheduler's lock. */
  private static final int POOL_BYTES_PER_SURPLUS_BYTE = 16 << 10;

  private static final long MAX_SURPLUS_BYTES = 32 << 20;

  private static final int MAX_SPARE_PAGE_COUNT = 31;

  /** A reservation takes at most one spare page for this many that it has pinned. */
  private static final int PINNED_PAGES_PER_SPARE_PAGE = 8;

  private final ExecutorServices services;
  private final SchedulerLock schedulerLock;
  private final ScheduledTask account;
  private final long minimumBytes;
  private final Runnable grantWaiter;
  private final RevocationTimer revocationTimer;
  private final List<TaskReservation> reservations = new ArrayList<>();
  private final AtomicLong spilledBytes = new AtomicLong();

  private final MemoryCurveRecorder curveRecorder = new MemoryCurveRecorder();

  /**
   * Standard pages that were allocated ahead, with one acquisition of the pool's lock. They are
   * pinned, and charged to the surplus. See journal/density-experiment.md.
   */
  private final ArrayDeque<Page> sparePages = new ArrayDeque<>();

  private long unassignedMinimumBytes;

  /** The sum of the reservations' bytes above their minimums. */
  private long assignedBytes;

  private boolean revoking;
  private long pinCount;

  private volatile long peakBytes;
  private volatile MemoryCurve memoryCurve = MemoryCurve.ZERO;
  private volatile long shrinkCount;

  /** {@code grantWaiter} suspends the task until its pending request is decided. */
  TaskMemory(
      ExecutorServices services, ScheduledTask account, long minimumBytes, Runnable grantWaiter) {
    this.services = services;
    this.schedulerLock = services.schedulerLock();
    this.account = account;
    this.minimumBytes = minimumBytes;
    this.grantWaiter = grantWaiter;
    this.revocationTimer = new RevocationTimer(services, account);
    this.unassignedMinimumBytes = minimumBytes;
    this.peakBytes = minimumBytes;
    curveRecorder.recordBytes(0, minimumBytes);
  }

  Reservation newReservation(String name, long reservationMinimumBytes) {
    if (reservationMinimumBytes > unassignedMinimumBytes) {
      throw new IllegalStateException(
          "Reservation %s needs minimumBytes=%d, but only %d of the task's %d are unassigned; open: %s"
              .formatted(
                  name,
                  reservationMinimumBytes,
                  unassignedMinimumBytes,
                  minimumBytes,
                  reservations));
    }
    TaskReservation reservation = new TaskReservation(name, reservationMinimumBytes);
    unassignedMinimumBytes -= reservationMinimumBytes;
    reservations.add(reservation);
    return reservation;
  }

  /** Releases a victim's surplus and unused grants, at any safe point, even inside a callback. */
  void releaseUnusedIfVictim() {
    if (account.getRevocationBytes() > 0) {
      revocationTimer.recordSafePoint();
      releaseSurplus(0);
      for (TaskReservation reservation : reservations) {
        if (reservation.isRevocable()) {
          reservation.releaseUnused();
        }
      }
    }
  }

  /** Serves revocation requests at a safe point. */
  void runRevocations() {
    revoking = true;
    try {
      for (TaskReservation reservation : List.copyOf(reservations)) {
        if (reservation.revocationRequested || services.config().stress()) {
          reservation.revocationRequested = false;
          reservation.revoke(Long.MAX_VALUE);
        }
      }
      if (account.getRevocationBytes() > 0) {
        shrinkAccount();
      }
    } finally {
      revoking = false;
    }
  }

  /** Revokes the operators' state, largest first. */
  private void shrinkAccount() {
    List<TaskReservation> candidates = new ArrayList<>(reservations);
    candidates.removeIf(reservation -> !reservation.isRevocable());
    candidates.sort(Comparator.comparingLong(TaskReservation::getRevocableBytes).reversed());
    for (TaskReservation reservation : candidates) {
      long targetBytes = account.getRevocationBytes();
      if (targetBytes > 0 && reservation.getRevocableBytes() > 0) {
        reservation.revoke(targetBytes);
      }
    }
  }

  private boolean acquire(long bytes) {
    if (revoking) {
      return false;
    }
    if (bytes > getSurplusBytes()) {
      freeSparePages();
    }
    if (bytes > getSurplusBytes()) {
      requestFromArbiter(bytes - getSurplusBytes());
      if (bytes > getSurplusBytes()) {
        countShrink();
        return false;
      }
    }
    addAssignedBytes(bytes);
    if (minimumBytes + assignedBytes > peakBytes) {
      peakBytes = minimumBytes + assignedBytes;
    }
    return true;
  }

  private void addAssignedBytes(long bytes) {
    assignedBytes += bytes;
    curveRecorder.recordBytes(getCpuNanos(), minimumBytes + assignedBytes);
  }

  private long getCpuNanos() {
    return account.getNanosIn(TaskState.RUNNING, schedulerLock.getNowNanos());
  }

  private void requestFromArbiter(long bytes) {
    long startNanos = System.nanoTime();
    long preferredBytes = bytes + getTargetSurplusBytes();
    if (schedulerLock.call(scheduler -> scheduler.request(account, bytes, preferredBytes))
        == GrantResult.PENDING) {
      grantWaiter.run();
    }
    services.grantLatency().record(System.nanoTime() - startNanos);
  }

  private void release(long bytes) {
    addAssignedBytes(-bytes);
    if (account.isVictim()) {
      releaseSurplus(0);
    } else if (getSurplusBytes() > 2 * getTargetSurplusBytes()) {
      releaseSurplus(getTargetSurplusBytes());
    }
  }

  /** Allocates spare pages for a reservation that has {@code pinnedBytes}, if they are worth it. */
  private void allocateSparePages(long pinnedBytes) {
    int pageBytes = services.config().pageBytes();
    // One page of surplus remains, since each page is granted before a spare one replaces it.
    long count =
        Math.min(pinnedBytes / PINNED_PAGES_PER_SPARE_PAGE, getSurplusBytes() - pageBytes)
            / pageBytes;
    if (count > 1 && !account.isVictim()) {
      int batchCount = (int) Math.min(count, MAX_SPARE_PAGE_COUNT) + 1;
      sparePages.addAll(services.pool().allocateFreePages(pageBytes, batchCount, spilledBytes));
    }
  }

  private void freeSparePages() {
    if (!sparePages.isEmpty()) {
      services.pool().freeAll(List.copyOf(sparePages), _ -> 1);
      sparePages.clear();
    }
  }

  void releaseSurplus(long retainedBytes) {
    freeSparePages();
    long bytes = Math.min(getSurplusBytes() - retainedBytes, account.getRevocableBytes());
    if (bytes <= 0) {
      return;
    }
    if (account.isVictim() && revocationTimer.recordResponse()) {
      countShrink();
    }
    schedulerLock.run(scheduler -> scheduler.release(account, bytes));
  }

  /** Includes what a baseline policy guarantees above the task's own minimum. */
  private long getSurplusBytes() {
    long spareBytes = (long) sparePages.size() * services.config().pageBytes();
    return account.getMinimumBytes()
        + account.getRevocableBytes()
        - minimumBytes
        - assignedBytes
        - spareBytes;
  }

  private long getTargetSurplusBytes() {
    long floorBytes =
        Math.max(
            (long) MIN_SURPLUS_PAGES * services.config().pageBytes(),
            services.config().poolBytes() / POOL_BYTES_PER_SURPLUS_BYTE);
    return Math.max(floorBytes, Math.min(Long.highestOneBit(assignedBytes / 8), MAX_SURPLUS_BYTES));
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // Only the task's thread writes.
  private void countShrink() {
    shrinkCount++;
  }

  void closeReservations() {
    freeSparePages();
    List.copyOf(reservations).forEach(Reservation::close);
    memoryCurve = curveRecorder.createCurve(getCpuNanos());
  }

  boolean isRevoking() {
    return revoking;
  }

  long unassignedMinimumBytes() {
    return unassignedMinimumBytes;
  }

  MemoryCurve getMemoryCurve() {
    return memoryCurve;
  }

  long getReservedBytes() {
    return minimumBytes + assignedBytes;
  }

  long getPeakBytes() {
    return peakBytes;
  }

  long getSpilledBytes() {
    return spilledBytes.get();
  }

  /** Returns how often the task has allocated or pinned a page. */
  long pinCount() {
    return pinCount;
  }

  long shrinkCount() {
    return shrinkCount;
  }

  private final class TaskReservation extends AbstractReservation {
    volatile boolean revocationRequested;

    TaskReservation(String name, long minimumBytes) {
      super(name, minimumBytes, services, spilledBytes);
    }

    long getRevocableBytes() {
      return reservedBytes() - minimumBytes();
    }

    @Override
    boolean acquireGrant(long bytes) {
      return acquire(bytes);
    }

    @Override
    void releaseGrant(long bytes) {
      release(bytes);
    }

    @Override
    Page allocatePage(int sizeBytes) {
      if (sizeBytes != services.config().pageBytes()) {
        return super.allocatePage(sizeBytes);
      }
      if (sparePages.isEmpty()) {
        allocateSparePages(pinnedBytes());
      }
      return sparePages.isEmpty() ? super.allocatePage(sizeBytes) : sparePages.removeFirst();
    }

    @Override
    void onPagePinned() {
      pinCount++;
    }

    @Override
    void releaseMinimum() {
      unassignedMinimumBytes += minimumBytes();
      reservations.remove(this);
    }

    @Override
    public void requestRevocation() {
      revocationRequested = true;
      schedulerLock.run(scheduler -> scheduler.interrupt(account));
    }
  }
}
