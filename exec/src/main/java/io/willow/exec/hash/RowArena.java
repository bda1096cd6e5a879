package io.willow.exec.hash;

import io.willow.columnar.Selection;
import io.willow.columnar.row.LongArrays;
import io.willow.memory.Page;
import io.willow.memory.Reservation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * The pinned pages that hold the rows of a hash table.
 *
 * <p>A row is named by an unsigned 32-bit id, which is its page number and its offset. Ids are half
 * the size of addresses, stay valid when pages are evicted, and grow in the order of allocation.
 * Page numbers start at 1, so the id 0 means no row, and its address is 0. Offsets count units of
 * the arena's alignment, so it holds 4 GB for each byte of that.
 */
public final class RowArena implements AutoCloseable {
  private static final int RELEASE_STEP_BYTES = 1 << 20;
  private static final int FREED_STEP_DIVISOR = 64;
  private static final int MAX_FREED_STEP_PAGE_COUNT = 16;
  private static final int CACHED_BYTES = 512 << 10;

  private final Reservation reservation;
  private final int pageBytes;
  private final int alignmentShift;
  private final int pageShift;
  private final List<Page> pages = new ArrayList<>();
  private long[] pageAddresses = new long[4];
  private long allocatedBytes;
  private int freedPageCount;
  private int usedBytes;
  private int capacityBytes;

  /** Creates an arena without padding between rows. */
  public RowArena(Reservation reservation, int pageBytes) {
    this(reservation, pageBytes, 1);
  }

  /** Creates an arena whose rows start at multiples of {@code alignmentBytes}, a power of two. */
  public RowArena(Reservation reservation, int pageBytes, int alignmentBytes) {
    this.reservation = reservation;
    this.pageBytes = pageBytes;
    this.alignmentShift = Integer.numberOfTrailingZeros(alignmentBytes);
    this.pageShift = Integer.numberOfTrailingZeros(pageBytes) - alignmentShift;
  }

  /** Returns the id of {@code bytes} uninitialized bytes, or 0 if the reservation is refused. */
  public int tryAllocate(int bytes) {
    if (!hasRoom(bytes) && !tryAddPage(bytes)) {
      return 0;
    }
    int id = getId(pages.size(), usedBytes);
    usedBytes += alignSize(bytes);
    return id;
  }

  /** Returns the distance from a row of {@code bytes} to the next. */
  int alignSize(int bytes) {
    return -(-bytes >> alignmentShift << alignmentShift);
  }

  /** Returns whether {@code bytes} can be allocated without a new page. */
  public boolean hasRoom(int bytes) {
    return bytes <= capacityBytes - usedBytes;
  }

  private boolean tryAddPage(int rowBytes) {
    int newCapacity = Math.max(alignSize(rowBytes), pageBytes);
    boolean hasIds = pages.size() < getPageNumber(-1);
    Page page = hasIds ? reservation.tryAllocate(newCapacity) : null;
    if (page == null) {
      return false;
    }
    seal();
    pages.add(page);
    if (pages.size() == pageAddresses.length) {
      pageAddresses = Arrays.copyOf(pageAddresses, 2 * pages.size());
    }
    pageAddresses[pages.size()] = page.address();
    allocatedBytes += page.sizeBytes();
    capacityBytes = newCapacity;
    return true;
  }

  /** Ends the last page, so that {@link Page#usedBytes} is the size of every page's rows. */
  public void seal() {
    if (capacityBytes > 0) {
      pages.getLast().setUsedBytes(usedBytes);
    }
    usedBytes = 0;
    capacityBytes = 0;
  }

  public long getAddress(int id) {
    return getAddress(pageAddresses, pageShift, alignmentShift, id);
  }

  private static long getAddress(long[] pageAddresses, int pageShift, int alignmentShift, int id) {
    return pageAddresses[id >>> pageShift] + ((id & ((1 << pageShift) - 1)) << alignmentShift);
  }

  /** Stores the address of each of the {@code count} rows in {@code ids}. */
  public void resolveIds(long ids, int count, long addresses) {
    // Off-heap stores would make the compiler load fields again in each iteration.
    long[] pageStarts = pageAddresses;
    int shift = pageShift;
    int offsetShift = alignmentShift;
    for (int i = 0; i < count; i++) {
      LongArrays.set(
          addresses, i, getAddress(pageStarts, shift, offsetShift, Selection.get(ids, i)));
    }
  }

  public int getPageNumber(int id) {
    return id >>> pageShift;
  }

  public int getOffset(int id) {
    return (id << alignmentShift) & (pageBytes - 1);
  }

  int getId(int pageNumber, int offset) {
    return (pageNumber << pageShift) | (offset >>> alignmentShift);
  }

  public Page getPage(int pageNumber) {
    return pages.get(pageNumber - 1);
  }

  public int getPageCount() {
    return pages.size();
  }

  public long getAllocatedBytes() {
    return allocatedBytes;
  }

  /** Returns whether a random row is likely to miss the L2 cache. */
  public boolean exceedsCache() {
    return allocatedBytes > CACHED_BYTES;
  }

  /** Frees the pages before {@code pageNumber}, and returns their grant in steps. */
  void freePagesBefore(int pageNumber) {
    int endIndex = Math.min(pageNumber - 1, pages.size());
    // A large arena frees several pages at a time, since that takes the pool's lock.
    int minCount = Math.clamp(pages.size() / FREED_STEP_DIVISOR, 1, MAX_FREED_STEP_PAGE_COUNT);
    if (endIndex - freedPageCount >= minCount) {
      reservation.freeAll(pages.subList(freedPageCount, endIndex));
      freedPageCount = endIndex;
    }
    if (reservation.availableBytes() >= RELEASE_STEP_BYTES) {
      reservation.releaseUnused();
    }
  }

  /** Unpins the pages of a sealed arena. Ids stay valid, and addresses do not. */
  public void unpin() {
    pages.forEach(reservation::unpin);
  }

  /** Pins all pages again, or none if the reservation is refused or {@code isRevoked} meanwhile. */
  public boolean tryPin(BooleanSupplier isRevoked) {
    pages.forEach(Page::prefetch);
    int pinnedCount = 0;
    try {
      while (pinnedCount < pages.size()
          && !isRevoked.getAsBoolean()
          && reservation.tryPin(pages.get(pinnedCount))) {
        pinnedCount++;
        pageAddresses[pinnedCount] = getPage(pinnedCount).address();
      }
      return pinnedCount == pages.size();
    } finally {
      if (pinnedCount < pages.size()) {
        pages.subList(0, pinnedCount).forEach(reservation::unpin);
      }
    }
  }

  /** Frees all rows. The arena may be used again. */
  @Override
  public void close() {
    reservation.freeAll(pages.subList(freedPageCount, pages.size()));
    pages.clear();
    freedPageCount = 0;
    allocatedBytes = 0;
    usedBytes = 0;
    capacityBytes = 0;
  }
}
