package io.willow.exec.sort;

import io.willow.columnar.Batch;
import io.willow.columnar.row.LongArrays;
import io.willow.memory.NativeMemory;
import io.willow.memory.Page;
import io.willow.memory.Reservation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** A growable array of 64-bit entries in pinned standard pages, so growth never copies. */
final class EntryArray implements AutoCloseable {
  private final Reservation reservation;
  private final int pageShift;
  private final int indexMask;
  private final List<Page> pages = new ArrayList<>();
  private long[] pageAddresses = new long[4];
  private int freedPageCount;

  EntryArray(Reservation reservation, int pageBytes) {
    this.reservation = reservation;
    this.pageShift = Integer.numberOfTrailingZeros(pageBytes / Long.BYTES);
    this.indexMask = (1 << pageShift) - 1;
  }

  /** Grows toward {@code entryCount} until a page is refused, and returns the new capacity. */
  long grow(long entryCount) {
    while (getCapacity() < entryCount) {
      Page page = reservation.tryAllocate((long) Long.BYTES << pageShift);
      if (page == null) {
        break;
      }
      if (pages.size() == pageAddresses.length) {
        pageAddresses = Arrays.copyOf(pageAddresses, 2 * pages.size());
      }
      pageAddresses[pages.size()] = page.address();
      pages.add(page);
    }
    return getCapacity();
  }

  long getAddress(int index) {
    return LongArrays.slice(pageAddresses[index >>> pageShift], index & indexMask);
  }

  /** Returns how many entries of {@code [start, end)}, at most a batch, are contiguous. */
  int getChunkSize(int start, int end) {
    return Math.min(Math.min(end - start, Batch.MAX_ROWS), indexMask + 1 - (start & indexMask));
  }

  /** Copies entries {@code [start, end)} to the array {@code target}. */
  void copyTo(int start, int end, long target) {
    for (int index = start; index < end; index += getChunkSize(index, end)) {
      long bytes = (long) Long.BYTES * getChunkSize(index, end);
      NativeMemory.copy(getAddress(index), LongArrays.slice(target, index - start), bytes);
    }
  }

  /** Copies the array {@code source} to entries {@code [start, end)}. */
  void copyFrom(long source, int start, int end) {
    for (int index = start; index < end; index += getChunkSize(index, end)) {
      long bytes = (long) Long.BYTES * getChunkSize(index, end);
      NativeMemory.copy(LongArrays.slice(source, index - start), getAddress(index), bytes);
    }
  }

  /** Frees the pages that the first {@code entryCount} entries do not need. */
  void shrink(long entryCount) {
    while (getCapacity() - entryCount > indexMask) {
      reservation.free(pages.removeLast());
    }
  }

  /** Frees the pages that hold only entries before {@code index}. */
  void freeBefore(int index) {
    while (freedPageCount < index >>> pageShift) {
      reservation.free(pages.get(freedPageCount++));
    }
  }

  /** Frees the pages. The array may grow again. */
  @Override
  public void close() {
    reservation.freeAll(pages.subList(freedPageCount, pages.size()));
    pages.clear();
    freedPageCount = 0;
  }

  private long getCapacity() {
    return (long) pages.size() << pageShift;
  }
}
