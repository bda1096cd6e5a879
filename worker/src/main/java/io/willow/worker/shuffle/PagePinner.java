package io.willow.worker.shuffle;

import io.willow.memory.Page;
import io.willow.memory.Reservation;
import java.util.concurrent.Semaphore;

/** Pins pages for reading, a bounded number at a time. No thread holds two pins. Thread-safe. */
public final class PagePinner {
  private final Reservation reservation;
  private final Semaphore permits;

  /** {@code reservation} must cover {@code pinCount} standard pages. */
  public PagePinner(Reservation reservation, int pinCount) {
    this.reservation = reservation;
    this.permits = new Semaphore(pinCount);
  }

  /** Pins {@code page}, which may wait for the disk, and returns its address. */
  long pin(Page page) {
    permits.acquireUninterruptibly();
    try {
      reservation.pinReadOnly(page);
      return page.address();
    } catch (RuntimeException e) {
      permits.release();
      throw e;
    }
  }

  void unpin(Page page) {
    reservation.unpin(page);
    permits.release();
  }
}
