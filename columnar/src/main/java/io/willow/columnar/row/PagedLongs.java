package io.willow.columnar.row;

import io.willow.memory.NativeMemory;
import io.willow.memory.Page;
import io.willow.memory.Reservation;
import io.willow.memory.TaskContext;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * An array of 64-bit integers, initially 0, in pages that can spill. It pins as many pages as it is
 * granted, and works with {@link #MIN_PAGE_COUNT}. No method is a safe point.
 */
public final class PagedLongs implements AutoCloseable {
  public static final int MIN_PAGE_COUNT = 2;

  /** After a refused grant, this many page misses pass before the next request. */
  private static final int MISSES_PER_REQUEST = 1024;

  private final Reservation reservation;
  private final int pageBytes;
  private final int pageShift;
  private final List<Page> pages = new ArrayList<>();

  /** The indexes of the pinned pages, oldest first. */
  private final ArrayDeque<Integer> pinnedIndexes = new ArrayDeque<>();

  /** The address of each page; 0 unless it is pinned. */
  private long[] addresses = new long[1];

  private boolean isReadOnly;
  private int missesUntilRequest;

  public PagedLongs(TaskContext task, String name) {
    this.pageBytes = task.pageBytes();
    this.pageShift = Integer.numberOfTrailingZeros(pageBytes / Long.BYTES);
    this.reservation = task.newReservation(name, (long) MIN_PAGE_COUNT * pageBytes);
    reservation.setRevocable(_ -> unpinAll());
  }

  public long get(long index) {
    return NativeMemory.getLong(getAddress(index));
  }

  public void set(long index, long value) {
    NativeMemory.putLong(getAddress(index), value);
  }

  /** Ends the writes, so that a page is written to disk at most once more. */
  public void makeReadOnly() {
    isReadOnly = true;
  }

  private long getAddress(long index) {
    int pageIndex = (int) (index >>> pageShift);
    long address = pageIndex < addresses.length ? addresses[pageIndex] : 0;
    return (address != 0 ? address : pinPage(pageIndex)) + ((index << 3) & (pageBytes - 1));
  }

  private long pinPage(int pageIndex) {
    if (pageIndex >= addresses.length) {
      addresses = Arrays.copyOf(addresses, 2 * pageIndex);
    }
    while (pages.size() < pageIndex) {
      pinPage(pages.size());
    }
    if (reservation.availableBytes() < pageBytes && !tryGrow()) {
      unpinOldest();
    }
    if (pageIndex == pages.size()) {
      pages.add(reservation.allocate(pageBytes));
      NativeMemory.fill(pages.getLast().address(), pageBytes, (byte) 0);
    } else if (isReadOnly) {
      reservation.pinReadOnly(pages.get(pageIndex));
    } else {
      reservation.pin(pages.get(pageIndex));
    }
    pinnedIndexes.add(pageIndex);
    addresses[pageIndex] = pages.get(pageIndex).address();
    return addresses[pageIndex];
  }

  private boolean tryGrow() {
    if (--missesUntilRequest > 0) {
      return false;
    }
    boolean isGranted = reservation.tryEnsureAvailable(pageBytes);
    missesUntilRequest = isGranted ? 0 : MISSES_PER_REQUEST;
    return isGranted;
  }

  private void unpinOldest() {
    int pageIndex = pinnedIndexes.remove();
    addresses[pageIndex] = 0;
    reservation.unpin(pages.get(pageIndex));
  }

  private void unpinAll() {
    while (!pinnedIndexes.isEmpty()) {
      unpinOldest();
    }
  }

  /** Frees all pages, which makes every element 0 and the array writable. */
  public void clear() {
    pages.forEach(reservation::free);
    pages.clear();
    pinnedIndexes.clear();
    addresses = new long[1];
    isReadOnly = false;
    reservation.releaseUnused();
  }

  @Override
  public void close() {
    clear();
    reservation.close();
  }
}
