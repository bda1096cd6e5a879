package io.willow.memory.pool;

import io.willow.memory.GatherPage;
import io.willow.memory.MemoryConfig;
import io.willow.memory.MemoryStatistics;
import io.willow.memory.Page;
import io.willow.memory.SpillDiskFullException;
import io.willow.memory.spill.SpillBuffers;
import io.willow.memory.spill.SpillStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps pinned pages resident and evicts unpinned ones. Callers guarantee, through reservations,
 * that pinned bytes never exceed the capacity; hence a pin waits for disk I/O at most.
 *
 * <p>Thread-safe. No I/O happens and no thread is woken under the pool's lock.
 */
public final class PagePool implements AutoCloseable {
  /**
   * Committed but untouched memory hides as much of the JVM's overhead. Smaller pools have no slack
   * for that, so they take their page faults at once.
   */
  private static final long MIN_LAZY_POOL_BYTES = 512 << 20;

  private static final int MAX_OVERHEAD_READINGS = 3;

  private final PoolLock lock = new PoolLock();
  private final PoolAllocator allocator;
  private final FrameTable frames;
  private final long maxPageCount;
  private final SpillStore<Frame> spillStore;
  private final Consumer<CompletableFuture<?>> diskWaiter;

  /** Creates a pool whose callers wait for disk I/O by passing a future to {@code diskWaiter}. */
  public PagePool(
      MemoryConfig config,
      SpillBuffers spillBuffers,
      long writeBackBytes,
      Consumer<CompletableFuture<?>> diskWaiter) {
    long maxPoolBytes = config.poolBytes();
    this.maxPageCount = config.spill().maxPageCount();
    this.allocator =
        new PoolAllocator(
            maxPoolBytes,
            config.pageBytes(),
            config.processLimit() != null && maxPoolBytes < MIN_LAZY_POOL_BYTES);
    this.diskWaiter = diskWaiter;
    try {
      frames = new FrameTable(config, spillBuffers, writeBackBytes, lock, allocator);
      spillStore = frames.getSpillStore();
    } catch (RuntimeException e) {
      allocator.close();
      throw e;
    }
  }

  /**
   * Returns the address of an allocation that lives as long as the pool. Only before any page
   * exists.
   */
  public long allocatePermanentMemory(long bytes) {
    return lock.call(() -> frames.allocatePermanentMemory(bytes));
  }

  /** Resizes the pool. It stays larger than {@code targetBytes} only while more is pinned. */
  public void setTargetBytes(long targetBytes) {
    lock.run(() -> frames.setTargetBytes(targetBytes));
  }

  /** Returns what can be allocated without an eviction. */
  public long getFreeBytes() {
    return lock.call(allocator::getFreeBytes);
  }

  public long getResidentBytes() {
    return lock.call(allocator::getResidentBytes);
  }

  /**
   * Returns the resident bytes outside the pool. If the pool's own resident size changes during
   * every reading of {@code processResidentBytes}, the result is an upper bound.
   */
  public long measureOverheadBytes(LongSupplier processResidentBytes) {
    for (int readingCount = 1; ; readingCount++) {
      PoolAllocator.CommitTotals before = lock.call(allocator::getCommitTotals);
      long processBytes = processResidentBytes.getAsLong();
      PoolAllocator.CommitTotals after = lock.call(allocator::getCommitTotals);
      if (before.equals(after) || readingCount == MAX_OVERHEAD_READINGS) {
        return processBytes - Math.max(0, before.committedBytes() - after.decommittedBytes());
      }
    }
  }

  public GatherPage newGatherPage(int sizeBytes) {
    return new PoolGatherPage(this, lock, sizeBytes);
  }

  /**
   * Returns a new pinned page; {@code sizeBytes} is a page size. Each write of the page is added to
   * {@code spilledBytesCounter}.
   */
  public Page allocate(int sizeBytes, AtomicLong spilledBytesCounter) {
    PoolPage page = new PoolPage(this, sizeBytes, spilledBytesCounter);
    Frame frame = new Frame(page);
    CompletableFuture<?> loaded =
        lock.<@Nullable CompletableFuture<?>>call(
            () -> {
              if (frames.getLivePageCount() >= maxPageCount) {
                throw new SpillDiskFullException(
                    "The heap cannot index more than " + maxPageCount + " pages");
              }
              return frames.addPage(frame);
            });
    if (loaded != null) {
      try {
        diskWaiter.accept(loaded);
      } catch (RuntimeException e) {
        free(page);
        throw e;
      }
    }
    allocator.populateMemory(page.address(), sizeBytes);
    return page;
  }

  /**
   * Like {@link #allocate}, for up to {@code maxCount} pages of the standard size. It returns only
   * those that need no eviction and no wait, and so possibly none.
   */
  public List<Page> allocateFreePages(int sizeBytes, int maxCount, AtomicLong spilledBytesCounter) {
    Frame[] newFrames = new Frame[maxCount];
    Arrays.setAll(newFrames, _ -> new Frame(new PoolPage(this, sizeBytes, spilledBytesCounter)));
    int count =
        lock.call(
            () -> {
              int addedCount = 0;
              while (addedCount < maxCount
                  && frames.getLivePageCount() < maxPageCount / 2
                  && frames.tryAddPage(newFrames[addedCount])) {
                addedCount++;
              }
              return addedCount;
            });
    List<Page> pages = new ArrayList<>(count);
    for (int index = 0; index < count; index++) {
      allocator.populateMemory(newFrames[index].address, sizeBytes);
      pages.add(newFrames[index].page);
    }
    return pages;
  }

  /** Frees {@code pages}. {@code pinCounts} maps the index of each to the caller's pins of it. */
  public void freeAll(List<Page> pages, IntUnaryOperator pinCounts) {
    lock.run(
        () -> {
          for (int index = 0; index < pages.size(); index++) {
            PoolPage page = (PoolPage) pages.get(index);
            int pinCount = pinCounts.applyAsInt(index);
            if (pinCount == 0) {
              frames.freePage(page);
            }
            for (; pinCount > 0; pinCount--) {
              frames.dropPin(page, Retention.FREE);
            }
          }
        });
  }

  /** Returns the memory of a new page to the kernel, and keeps its size allocated. */
  public void convertToExternal(Page page, Runnable releaser) {
    lock.run(() -> frames.convertToExternal((PoolPage) page, releaser));
  }

  /** Adds a pin, waiting for memory and for the page's content if it was evicted. */
  public void pin(Page handle, boolean writable) {
    PoolPage page = (PoolPage) handle;
    if (page.tryChangePinCount(1)) {
      return;
    }
    CompletableFuture<?> loaded =
        lock.<@Nullable CompletableFuture<?>>call(
            () -> {
              if (page.freed) {
                throw new IllegalStateException("Cannot pin a page that was freed");
              }
              CompletableFuture<?> load = frames.addPin(page);
              if (load == null && writable) {
                frames.markModified(page);
              }
              return load;
            });
    if (loaded != null) {
      diskWaiter.accept(loaded);
      if (writable) {
        lock.run(() -> frames.markModified(page));
      }
    }
  }

  /**
   * Serves the pin that waits for {@code load}, if any, out of order and from the reserve. A victim
   * of a revocation must not wait for writes, because other tasks wait for it.
   */
  public void expedite(CompletableFuture<?> load) {
    lock.run(() -> frames.expediteLoad(load));
  }

  /** Adds a read-only pin if that needs no I/O. */
  public boolean pinIfResident(Page handle) {
    PoolPage page = (PoolPage) handle;
    return page.tryChangePinCount(1)
        || lock.call(() -> !page.freed && page.isResident() && frames.addPin(page) == null);
  }

  /** What happens to a page when its last pin is dropped. */
  public enum Retention {
    KEEP,
    DISCARDABLE,
    FREE
  }

  /** Drops one pin. */
  public void unpin(Page handle, Retention retention) {
    PoolPage page = (PoolPage) handle;
    boolean keepsQueue =
        retention == Retention.KEEP || (retention == Retention.DISCARDABLE && page.discardable);
    if (!keepsQueue || !page.tryChangePinCount(-1)) {
      lock.run(() -> frames.dropPin(page, retention));
    }
  }

  /** Prefetches {@code pages}, which belong to one pool. Takes no lock if none is on disk. */
  public static void prefetchAll(List<Page> pages) {
    for (Page handle : pages) {
      if (handle instanceof PoolPage page && page.isOnDisk()) {
        page.pool.lock.run(() -> page.pool.frames.startPrefetches(pages));
        return;
      }
    }
  }

  /** See {@link SpillStore#hasSlowSeeks}. */
  public boolean hasSlowSeeks() {
    return spillStore.hasSlowSeeks();
  }

  /** See {@link io.willow.memory.MemoryManager#getReadAheadBudgetBytes}. */
  public long getReadAheadBudgetBytes() {
    return spillStore.hasSlowSeeks() ? lock.call(frames::getReadAheadBudgetBytes) : 0;
  }

  /** See {@link io.willow.memory.MemoryManager#readAhead}. */
  public int readAhead(List<Page> pages, int minCount) {
    return lock.call(() -> frames.readAhead(pages, minCount));
  }

  void evictFirst(List<Page> pages) {
    lock.run(() -> pages.reversed().forEach(page -> frames.evictFirst((PoolPage) page)));
  }

  /** See {@link PoolAllocator#setRetainsLargeRanges}. */
  public void setSlowDisks(boolean hasSlowDisks) {
    lock.run(() -> allocator.setRetainsLargeRanges(!hasSlowDisks));
  }

  CompletableFuture<?> getReadCompletion(PoolPage page) {
    return lock.<CompletableFuture<?>>call(
        () ->
            page.frame == null || page.frame.loaded == null
                ? CompletableFuture.completedFuture(true)
                : page.frame.loaded.copy());
  }

  void free(PoolPage page) {
    lock.run(() -> frames.freePage(page));
  }

  public MemoryStatistics.Pages getPageStatistics() {
    return lock.call(frames::getStatistics);
  }

  /** The budget includes the limit on the page count, at the current mean size of a page. */
  public MemoryStatistics.Spill getSpillStatistics() {
    return lock.call(this::collectSpillStatistics);
  }

  private MemoryStatistics.Spill collectSpillStatistics() {
    MemoryStatistics.Spill spill = spillStore.getStatistics();
    long livePageCount = frames.getLivePageCount();
    if (livePageCount < maxPageCount / 2) {
      return spill;
    }
    long budgetBytes =
        Math.min(
            spill.budgetBytes(), Math.ceilDiv(spill.usedBytes(), livePageCount) * maxPageCount);
    return new MemoryStatistics.Spill(
        spill.spilledBytes(),
        spill.writtenBytes(),
        spill.readBytes(),
        spill.usedBytes(),
        budgetBytes,
        spill.writeBytesPerSecond(),
        spill.readCount());
  }

  /** Returns unused spill file space to the file system, in the background. */
  public void trimSpillFiles() {
    spillStore.trimFiles();
  }

  /**
   * Like {@link #trimSpillFiles}, but includes files in use if their file system is nearly full.
   */
  public void reclaimScarceDiskSpace() {
    spillStore.reclaimScarceSpace();
  }

  /** See {@link SpillStore#abandonStalledIo}. */
  public void abandonStalledIo() {
    spillStore.abandonStalledIo();
  }

  /** Deletes the spill files and, unless a page is still pinned and so in use, unmaps the pool. */
  @Override
  public void close() {
    lock.run(frames::rejectPins);
    spillStore.close();
    lock.run(
        () -> {
          if (frames.getStatistics().pinnedBytes() == 0) {
            allocator.close();
          }
        });
  }
}
