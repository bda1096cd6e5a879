package io.willow.memory.pool;

import static io.willow.memory.pool.AddressSpace.HUGE_PAGE_BYTES;

import io.willow.memory.Page;
import io.willow.memory.spill.FreeRanges;
import io.willow.memory.spill.FreeRanges.Range;
import java.util.ArrayDeque;

/**
 * Allocates memory, never fails from fragmentation, and keeps at most {@code capacityBytes}
 * resident.
 *
 * <p>Freed allocations stay resident, so memory is normally reused with no system call or page
 * fault. When no resident range is large enough, smaller ones are decommitted and the allocation is
 * placed in unused address space. That is slow, so the ranges that large allocations leave are kept
 * apart, and small allocations split them only as a last resort. Not thread-safe.
 */
final class PoolAllocator implements AutoCloseable {
  /** Allocations above the largest standard page size are large. */
  private static final long MAX_SMALL_ALLOCATION_BYTES = 256 << 10;

  private static final long MAX_RETAINED_BYTES = 128 << 20;

  /** Bounds the time for which merging recent allocations holds the pool's lock. */
  private static final int MAX_MERGED_ALLOCATION_COUNT = 512;

  /**
   * Recent allocations may take this fraction of the pool, since a task frees its pages all at
   * once.
   */
  private static final int RECENT_ALLOCATIONS_DIVISOR = 16;

  private static final int ADDRESS_SPACE_FACTOR = 64;

  /** Cumulative counters, whose difference is the resident size. */
  record CommitTotals(long committedBytes, long decommittedBytes) {}

  private final int pageBytes;
  private final long maxRecentAllocationCount;
  private final boolean populatesRanges;
  private final AddressSpace addressSpace;
  private final FreeRanges smallAllocationRanges = new FreeRanges();
  private final FreeRanges largeAllocationRanges = new FreeRanges();
  private final FreeRanges uncommittedRanges = new FreeRanges();

  /**
   * Offsets of freed allocations of the standard page size. Reusing the last needs no tree search
   * and finds it in the CPU cache.
   */
  private final ArrayDeque<Long> recentAllocationOffsets = new ArrayDeque<>();

  private long maxRetainedBytes = MAX_RETAINED_BYTES;
  private long capacityBytes;
  private long allocatedBytes;
  private long residentBytes;

  /** The part of the allocated and the resident bytes that is outside this process. */
  private long externalBytes;

  private long decommittedBytes;
  private long peakResidentBytes;

  /** {@code populatesRanges} makes {@link #getResidentBytes} exact instead of an upper bound. */
  PoolAllocator(long capacityBytes, int pageBytes, boolean populatesRanges) {
    this.pageBytes = pageBytes;
    this.maxRecentAllocationCount =
        Math.max(
            MAX_MERGED_ALLOCATION_COUNT, capacityBytes / RECENT_ALLOCATIONS_DIVISOR / pageBytes);
    this.populatesRanges = populatesRanges;
    this.capacityBytes = capacityBytes & -Page.MIN_BYTES;
    long addressBytes = AddressSpace.roundUpToHugePage(capacityBytes) * ADDRESS_SPACE_FACTOR;
    addressSpace = new AddressSpace(addressBytes);
    uncommittedRanges.add(0, addressBytes);
  }

  /** Changes the capacity, up to the initial one. The free bytes may become negative. */
  void setCapacityBytes(long capacityBytes) {
    this.capacityBytes = capacityBytes & -Page.MIN_BYTES;
  }

  /** Returns the free memory above the capacity to the kernel. */
  void decommitExcessRanges() {
    decommitFreeRanges(residentBytes - Math.max(capacityBytes, allocatedBytes));
  }

  long getResidentBytes() {
    return residentBytes;
  }

  CommitTotals getCommitTotals() {
    return new CommitTotals(residentBytes - externalBytes + decommittedBytes, decommittedBytes);
  }

  long getAllocatedBytes() {
    return allocatedBytes;
  }

  long getFreeBytes() {
    return capacityBytes - allocatedBytes;
  }

  /**
   * Returns the free bytes that are worth keeping for large allocations at the cost of evictions.
   */
  long getRetainedBytes() {
    return Math.min(
        largeAllocationRanges.getTotalBytes(), Math.min(capacityBytes / 3, maxRetainedBytes));
  }

  /** Retained ranges save page faults, which cost far less than an eviction to a slow disk. */
  void setRetainsLargeRanges(boolean retainsRanges) {
    maxRetainedBytes = retainsRanges ? MAX_RETAINED_BYTES : 0;
  }

  long getPeakResidentBytes() {
    return peakResidentBytes;
  }

  /**
   * Returns whether a small allocation of {@code bytes} would split a retained range or decommit.
   */
  boolean lacksSmallRange(long bytes) {
    if (bytes > pageBytes
        && bytes <= MAX_SMALL_ALLOCATION_BYTES
        && !smallAllocationRanges.canTake(bytes)) {
      mergeRecentAllocations();
    }
    return bytes > 0
        && bytes <= MAX_SMALL_ALLOCATION_BYTES
        && recentAllocationOffsets.isEmpty()
        && !smallAllocationRanges.canTake(bytes)
        && residentBytes + bytes > capacityBytes
        && largeAllocationRanges.getTotalBytes() == getRetainedBytes();
  }

  /**
   * Returns the address of an allocation of {@code bytes}, which must not exceed the free bytes.
   */
  long allocate(long bytes) {
    return allocate(bytes, 0);
  }

  /** Like {@link #allocate(long)}, for a caller that then calls {@link #populateMemory}. */
  long allocateUnpopulated(long bytes) {
    return allocate(bytes, bytes > MAX_SMALL_ALLOCATION_BYTES ? bytes : 0);
  }

  /** Takes the page faults of a large allocation. Needs no lock until it is freed. */
  void populateMemory(long address, long bytes) {
    if (populatesRanges && bytes > MAX_SMALL_ALLOCATION_BYTES) {
      addressSpace.populate(address - addressSpace.getBaseAddress(), bytes);
    }
  }

  private long allocate(long bytes, long unpopulatedBytes) {
    if (bytes > getFreeBytes()) {
      throw new IllegalStateException(
          "bytes=%d exceeds freeBytes=%d".formatted(bytes, getFreeBytes()));
    }
    allocatedBytes += bytes;
    long offset =
        bytes == pageBytes && !recentAllocationOffsets.isEmpty()
            ? recentAllocationOffsets.pop()
            : takeOrCommitRange(bytes, unpopulatedBytes);
    return addressSpace.getBaseAddress() + offset;
  }

  void free(long address, long bytes) {
    allocatedBytes -= bytes;
    long offset = address - addressSpace.getBaseAddress();
    if (bytes == pageBytes && recentAllocationOffsets.size() < maxRecentAllocationCount) {
      recentAllocationOffsets.push(offset);
    } else {
      getRanges(bytes).add(offset, bytes);
    }
  }

  /** Decommits an allocation, whose size then stands for memory outside this process. */
  void convertToExternal(long address, long bytes) {
    long offset = address - addressSpace.getBaseAddress();
    addressSpace.decommit(offset, bytes);
    uncommittedRanges.add(offset, bytes);
    externalBytes += bytes;
    decommittedBytes += bytes;
  }

  void freeExternal(long bytes) {
    allocatedBytes -= bytes;
    residentBytes -= bytes;
    externalBytes -= bytes;
  }

  private void mergeRecentAllocations() {
    for (int count = 0;
        count < MAX_MERGED_ALLOCATION_COUNT && !recentAllocationOffsets.isEmpty();
        count++) {
      smallAllocationRanges.add(recentAllocationOffsets.removeLast(), pageBytes);
    }
  }

  private FreeRanges getRanges(long allocationBytes) {
    return allocationBytes <= MAX_SMALL_ALLOCATION_BYTES
        ? smallAllocationRanges
        : largeAllocationRanges;
  }

  private long takeOrCommitRange(long bytes, long unpopulatedBytes) {
    FreeRanges ranges = getRanges(bytes);
    if (ranges.canTake(bytes)) {
      return ranges.take(bytes);
    }
    mergeRecentAllocations();
    if (smallAllocationRanges.canTake(bytes)) {
      return smallAllocationRanges.take(bytes);
    }
    long uncommittedBytes = capacityBytes - residentBytes;
    if (largeAllocationRanges.canTake(bytes)
        && (bytes > uncommittedBytes
            || largeAllocationRanges.getTotalBytes() > getRetainedBytes())) {
      return largeAllocationRanges.take(bytes);
    }
    long commitBytes = Math.clamp(uncommittedBytes, bytes, AddressSpace.roundUpToHugePage(bytes));
    decommitFreeRanges(commitBytes - uncommittedBytes);
    long offset = commitRange(commitBytes);
    if (populatesRanges) {
      addressSpace.populate(offset + unpopulatedBytes, commitBytes - unpopulatedBytes);
    }
    ranges.add(offset + bytes, commitBytes - bytes);
    return offset;
  }

  /** Takes small allocations' ranges first, since any evicted page replaces them. */
  private void decommitFreeRanges(long bytes) {
    for (long remainingBytes = bytes; remainingBytes > 0; ) {
      mergeRecentAllocations();
      FreeRanges ranges =
          smallAllocationRanges.getTotalBytes() > 0 ? smallAllocationRanges : largeAllocationRanges;
      Range range = ranges.takeLargestRange();
      long decommitBytes = Math.min(remainingBytes, range.bytes());
      ranges.add(range.offset(), range.bytes() - decommitBytes);
      addressSpace.decommit(range.endOffset() - decommitBytes, decommitBytes);
      uncommittedRanges.add(range.endOffset() - decommitBytes, decommitBytes);
      residentBytes -= decommitBytes;
      decommittedBytes += decommitBytes;
      remainingBytes -= decommitBytes;
    }
  }

  private long commitRange(long bytes) {
    long paddingBytes = bytes >= HUGE_PAGE_BYTES ? HUGE_PAGE_BYTES : 0;
    long paddedOffset = uncommittedRanges.take(bytes + paddingBytes);
    long leadingBytes = paddingBytes == 0 ? 0 : Math.floorMod(-paddedOffset, HUGE_PAGE_BYTES);
    long offset = paddedOffset + leadingBytes;
    uncommittedRanges.add(paddedOffset, leadingBytes);
    uncommittedRanges.add(offset + bytes, paddingBytes - leadingBytes);
    addressSpace.commit(offset, bytes);
    residentBytes += bytes;
    peakResidentBytes = Math.max(peakResidentBytes, residentBytes);
    return offset;
  }

  @Override
  public void close() {
    addressSpace.close();
  }
}
