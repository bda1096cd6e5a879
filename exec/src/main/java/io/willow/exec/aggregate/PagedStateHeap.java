package io.willow.exec.aggregate;

import static java.util.Objects.requireNonNull;

import io.willow.exec.accumulator.StateHeap;
import io.willow.exec.hash.RowArena;
import io.willow.memory.Page;
import io.willow.memory.Reservation;
import java.util.HashMap;
import java.util.Map;

/** A state heap in pages. Small allocations are freed only together; large ones have own pages. */
final class PagedStateHeap implements StateHeap, AutoCloseable {
  private final Reservation reservation;
  private final int maxSmallBytes;
  private final RowArena smallAllocations;
  private final Map<Long, Page> largeAllocations = new HashMap<>();
  private int refusedBytes;

  PagedStateHeap(Reservation reservation, int pageBytes) {
    this.reservation = reservation;
    this.maxSmallBytes = pageBytes / 4;
    this.smallAllocations = new RowArena(reservation, pageBytes);
  }

  @Override
  public long tryAllocate(int bytes) {
    long address = 0;
    if (refusedBytes == 0) {
      address =
          bytes <= maxSmallBytes
              ? smallAllocations.getAddress(smallAllocations.tryAllocate(bytes))
              : tryAllocatePage(bytes);
    }
    if (address == 0) {
      refusedBytes = Math.max(refusedBytes, bytes);
    }
    return address;
  }

  private long tryAllocatePage(int bytes) {
    Page page = reservation.tryAllocate(bytes);
    if (page == null) {
      return 0;
    }
    largeAllocations.put(page.address(), page);
    return page.address();
  }

  @Override
  public void free(long address, int bytes) {
    if (bytes > maxSmallBytes) {
      reservation.free(requireNonNull(largeAllocations.remove(address)));
    }
  }

  /** Returns the size of the largest refused allocation, or 0 if none was refused. */
  int getRefusedBytes() {
    return refusedBytes;
  }

  /** Frees all allocations. The heap may be used again. */
  @Override
  public void close() {
    smallAllocations.close();
    largeAllocations.values().forEach(reservation::free);
    largeAllocations.clear();
    refusedBytes = 0;
  }
}
