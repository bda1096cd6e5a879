package io.willow.memory;

/**
 * A stack arena for batch-lifetime data. Allocations are 64-byte aligned and not zeroed. Reading up
 * to 64 bytes past an allocation is safe; writing there is not.
 *
 * <p>A task keeps one {@code Scratch} object for its lifetime, but the region behind it belongs to
 * the executor and may change whenever the arena is empty. There are only about two regions per
 * core: a task whose arena is not empty keeps its region while it waits, and cannot be paused. So
 * allocate per batch, and keep longer-lived data in pages.
 *
 * <p>Not thread-safe.
 */
public final class Scratch {
  /** Alignment of every allocation, in bytes. */
  public static final int ALIGNMENT = 64;

  private final long capacityBytes;
  private long baseAddress;
  private long usedBytes;
  private long allocationCount;

  /** Creates an arena over caller-owned memory, such as a pinned page. */
  public Scratch(long baseAddress, long capacityBytes) {
    this.baseAddress = baseAddress;
    this.capacityBytes = capacityBytes & -ALIGNMENT;
  }

  /** Returns the current stack position, for {@link #release}. */
  public long mark() {
    return usedBytes;
  }

  /**
   * Returns the address of {@code bytes} uninitialized bytes.
   *
   * @throws ScratchExhaustedException if {@code bytes} exceeds {@link #availableBytes()}
   */
  public long allocate(long bytes) {
    long offset = usedBytes;
    if (Long.compareUnsigned(bytes, capacityBytes - offset) > 0) {
      throw new ScratchExhaustedException(bytes, offset, capacityBytes);
    }
    usedBytes = (offset + bytes + ALIGNMENT - 1) & -ALIGNMENT;
    allocationCount++;
    return baseAddress + offset;
  }

  /** Like {@link #allocate}, with the bytes set to zero. */
  public long allocateZeroed(long bytes) {
    long address = allocate(bytes);
    NativeMemory.fill(address, bytes, (byte) 0);
    return address;
  }

  /** Frees everything allocated since {@code mark} was taken. */
  public void release(long mark) {
    assert mark >= 0 && mark <= usedBytes : "mark " + mark + " exceeds usedBytes " + usedBytes;
    usedBytes = mark;
  }

  public long capacityBytes() {
    return capacityBytes;
  }

  public long allocationCount() {
    return allocationCount;
  }

  public long availableBytes() {
    return capacityBytes - usedBytes;
  }

  public boolean isEmpty() {
    return usedBytes == 0;
  }

  /** Moves an empty arena to another region of the same capacity. For the arena's creator only. */
  public void relocate(long newBaseAddress) {
    if (usedBytes != 0 && newBaseAddress != baseAddress) {
      throw new IllegalStateException("Cannot relocate a scratch with usedBytes=" + usedBytes);
    }
    baseAddress = newBaseAddress;
  }
}
