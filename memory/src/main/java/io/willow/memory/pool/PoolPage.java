package io.willow.memory.pool;

import io.willow.memory.NativeMemory;
import io.willow.memory.Page;
import io.willow.memory.spill.DiskCopy;
import io.willow.memory.spill.DiskRead;
import java.lang.invoke.VarHandle;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * A page handle. It is all the heap that an evicted page costs (about 48 bytes), so the disk copy
 * is stored inline and resident state is in {@link Frame}. Guarded by the pool.
 */
sealed class PoolPage implements Page permits PoolGatherPage {
  final PagePool pool;
  private final byte sizeMantissa;
  private final byte sizeExponent;
  private int usedBytes;

  private byte diskIndex;
  private long diskOffset;
  private int checksum;

  /** The length of the disk copy, or -1 if there is none. */
  private int storedBytes = -1;

  final AtomicLong spilledBytesCounter;
  @Nullable Frame frame;
  boolean compressible = true;
  boolean discardable;
  boolean freed;

  PoolPage(PagePool pool, int sizeBytes, AtomicLong spilledBytesCounter) {
    this.spilledBytesCounter = spilledBytesCounter;
    this.pool = pool;
    this.sizeExponent = (byte) Integer.numberOfTrailingZeros(sizeBytes);
    this.sizeMantissa = (byte) (sizeBytes >> sizeExponent);
    this.usedBytes = sizeBytes;
  }

  @Override
  public long address() {
    Frame current = frame;
    if (current == null || !current.isPinned()) {
      throw new IllegalStateException(freed ? "The page was freed" : "The page is not pinned");
    }
    return current.address;
  }

  @Override
  public int sizeBytes() {
    return sizeMantissa << sizeExponent;
  }

  @Override
  public int usedBytes() {
    return usedBytes;
  }

  @Override
  public void setUsedBytes(int usedBytes) {
    if (usedBytes < 0 || usedBytes > sizeBytes()) {
      throw new IllegalArgumentException(
          "usedBytes=%d is outside a page of sizeBytes=%d".formatted(usedBytes, sizeBytes()));
    }
    if (!isPinned() || hasDiskCopy()) {
      throw new IllegalStateException(
          "Cannot set usedBytes of a page that is not pinned for writing");
    }
    this.usedBytes = usedBytes;
  }

  @Override
  public void disableCompression() {
    compressible = false;
  }

  @Override
  public void setSuccessor(Page next) {
    if (frame instanceof Frame current) {
      current.successor = (PoolPage) next;
    }
  }

  @Override
  public boolean tryCopyUnpinned(int offset, long target, int bytes) {
    Objects.checkFromIndexSize(offset, bytes, sizeBytes());
    Frame current = frame;
    long address = current == null ? 0 : current.originalAddress;
    // A page with a disk copy needs the pin, which ends its claim on the read-ahead budget.
    if (current == null || address == 0 || hasDiskCopy()) {
      return false;
    }
    NativeMemory.copy(address + offset, target, bytes);
    VarHandle.loadLoadFence();
    return current.originalAddress == address;
  }

  @Override
  public boolean isPinned() {
    Frame current = frame;
    return current != null && current.isPinned();
  }

  @Override
  public boolean isResident() {
    Frame current = frame;
    return current != null && current.loaded == null;
  }

  @Override
  public void evictFirstInPool(List<Page> pages) {
    pool.evictFirst(pages);
  }

  @Override
  public void prefetchInPool(List<Page> pages) {
    PagePool.prefetchAll(pages);
  }

  @Override
  public void prefetch() {
    PagePool.prefetchAll(List.of(this));
  }

  @Override
  public CompletableFuture<?> getReadCompletion() {
    return pool.getReadCompletion(this);
  }

  @Override
  public void free() {
    pool.free(this);
  }

  /** See {@link Frame#tryChangePinCount}. */
  boolean tryChangePinCount(int change) {
    return frame instanceof Frame current && current.tryChangePinCount(change);
  }

  /** Returns whether the content can be read from disk, so that eviction needs no write. */
  boolean isOnDisk() {
    return hasDiskCopy();
  }

  DiskRead createRead(long address, DiskRead.Callback callback) {
    return new DiskRead.WholePage(getDiskCopy(), address, usedBytes, callback);
  }

  /** Returns whether a read may have seen other data. A page keeps its own copy during a read. */
  boolean isDiskSpaceReleased() {
    return false;
  }

  boolean hasDiskCopy() {
    return storedBytes >= 0;
  }

  boolean followsOnDisk(PoolPage previous) {
    return hasDiskCopy()
        && previous.hasDiskCopy()
        && diskIndex == previous.diskIndex
        && diskOffset == previous.diskOffset + DiskCopy.alignToBlock(previous.storedBytes);
  }

  DiskCopy getDiskCopy() {
    return new DiskCopy(diskIndex, diskOffset, storedBytes, checksum);
  }

  void setDiskCopy(DiskCopy copy) {
    diskIndex = (byte) copy.diskIndex();
    diskOffset = copy.offset();
    storedBytes = copy.storedBytes();
    checksum = copy.checksum();
  }

  void clearDiskCopy() {
    storedBytes = -1;
  }
}
