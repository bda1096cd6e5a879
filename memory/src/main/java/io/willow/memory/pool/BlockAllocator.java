package io.willow.memory.pool;

import static io.willow.memory.pool.AddressSpace.HUGE_PAGE_BYTES;

/**
 * Allocates power-of-two blocks, never fails from fragmentation, and keeps at most {@code
 * capacityBytes} resident.
 *
 * <p>Freed blocks stay resident, and split and merge as buddies, so memory normally moves between
 * sizes with no system call or page fault. When no resident block is large enough, smaller ones are
 * decommitted and the block is placed in unused address space. Not thread-safe.
 */
final class BlockAllocator implements AutoCloseable {
  /** Exceeds a buddy system's worst-case expansion, which is 2 for each of the 19 block sizes. */
  private static final int ADDRESS_SPACE_FACTOR = 64;

  private final long capacityBytes;
  private final AddressSpace addressSpace;
  private final BuddyFreeList residentBlocks = new BuddyFreeList();
  private final BuddyFreeList uncommittedBlocks = new BuddyFreeList();
  private long allocatedBytes;
  private long residentBytes;
  private long peakResidentBytes;

  BlockAllocator(long capacityBytes) {
    this.capacityBytes = capacityBytes;
    long addressBytes = (Long.highestOneBit(capacityBytes - 1) << 1) * ADDRESS_SPACE_FACTOR;
    addressSpace = new AddressSpace(addressBytes);
    uncommittedBlocks.add(0, addressBytes);
  }

  long getFreeBytes() {
    return capacityBytes - allocatedBytes;
  }

  long getPeakResidentBytes() {
    return peakResidentBytes;
  }

  /** Returns the address of a block of {@code bytes}, which must not exceed the free bytes. */
  long allocate(long bytes) {
    if (bytes > getFreeBytes()) {
      throw new IllegalStateException(
          "bytes=%d exceeds freeBytes=%d".formatted(bytes, getFreeBytes()));
    }
    if (residentBlocks.getLargestBlockBytes() < bytes) {
      boolean hugePageFits = residentBytes + HUGE_PAGE_BYTES <= capacityBytes;
      commitBlock(hugePageFits ? Math.max(bytes, HUGE_PAGE_BYTES) : bytes);
    }
    allocatedBytes += bytes;
    return addressSpace.baseAddress() + residentBlocks.take(bytes);
  }

  void free(long address, long bytes) {
    allocatedBytes -= bytes;
    residentBlocks.add(address - addressSpace.baseAddress(), bytes);
  }

  private void commitBlock(long bytes) {
    while (residentBytes + bytes > capacityBytes) {
      long victimBytes = residentBlocks.getLargestBlockBytes();
      long victimOffset = residentBlocks.take(victimBytes);
      addressSpace.decommit(victimOffset, victimBytes);
      uncommittedBlocks.add(victimOffset, victimBytes);
      residentBytes -= victimBytes;
    }
    long offset = uncommittedBlocks.take(bytes);
    if (offset == BuddyFreeList.NONE) {
      throw new IllegalStateException("No address range is free for bytes=" + bytes);
    }
    addressSpace.commit(offset, bytes);
    residentBlocks.add(offset, bytes);
    residentBytes += bytes;
    peakResidentBytes = Math.max(peakResidentBytes, residentBytes);
  }

  @Override
  public void close() {
    addressSpace.close();
  }
}
