package io.willow.memory.pool;

import io.willow.memory.GatherPage;
import io.willow.memory.MemoryConfig;
import io.willow.memory.MemoryStatistics;
import io.willow.memory.Page;
import io.willow.memory.PageLostException;
import io.willow.memory.SpillDiskFullException;
import io.willow.memory.spill.DiskCopy;
import io.willow.memory.spill.PageWrite;
import io.willow.memory.spill.SpillBuffers;
import io.willow.memory.spill.SpillStore;
import io.willow.memory.spill.WriteSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps pinned pages resident and evicts unpinned ones. Callers guarantee, through reservations,
 * that pinned bytes never exceed the capacity; hence a pin waits for disk I/O at most.
 *
 * <p>Eviction takes the cheapest page first: cached data, then pages that have a disk copy. Dirty
 * pages are written back, least recently unpinned first, once less than {@code writeBackBytes} is
 * obtainable without a write; they stay resident until their memory is needed.
 *
 * <p>Thread-safe. No I/O happens and no thread is woken under the pool's lock.
 */
public final class PagePool implements AutoCloseable {
  /**
   * Committed but untouched memory hides as much of the JVM's overhead. Smaller pools have no slack
   * for that, so they take their page faults at once, although the pool's lock is then held.
   */
  private static final long MIN_LAZY_POOL_BYTES = 512 << 20;

  /** A prefetched page that nobody pins for this long loses its protection from eviction. */
  private static final long PREFETCH_TIMEOUT_NANOS = 500_000_000;

  /** While writes are in progress, this fraction of their share is kept for {@link #expedite}. */
  static final int RESERVE_DIVISOR = 16;

  private final PoolLock lock = new PoolLock();
  private final BlockAllocator allocator;
  private final long maxPoolBytes;
  private final long maxPageCount;
  private final SpillStore<Frame> spillStore;
  private final Consumer<CompletableFuture<?>> diskWaiter;
  private final long writeBackBytes;
  private final long maxPrefetchBytes;
  private final boolean stress;

  private final FrameQueue discardableFrames = new FrameQueue();
  private final FrameQueue cleanFrames = new FrameQueue();
  private final FrameQueue dirtyFrames = new FrameQueue();
  private final FrameQueue prefetchedFrames = new FrameQueue();

  /** Clean frames that were pinned lately, such as the current page of each run in a merge. */
  private final FrameQueue recentFrames = new FrameQueue();

  /** Pinned frames without memory. Served in order, so small pages cannot starve a large one. */
  private final FrameQueue waitingFrames = new FrameQueue();

  private long targetBytes;
  private long permanentBytes;
  private long livePageCount;
  private long pinnedBytes;
  private long writingBytes;
  private long readingBytes;
  private boolean callerWaited;
  private boolean closed;

  /** Suspends write-back until disk space is freed or the failure is reported to a caller. */
  private @Nullable Throwable writeFailure;

  /** Creates a pool whose callers wait for disk I/O by passing a future to {@code diskWaiter}. */
  public PagePool(
      MemoryConfig config,
      SpillBuffers spillBuffers,
      long writeBackBytes,
      Consumer<CompletableFuture<?>> diskWaiter) {
    this.maxPoolBytes = config.poolBytes();
    this.maxPageCount = config.spill().maxPageCount();
    this.targetBytes = maxPoolBytes;
    this.allocator =
        new BlockAllocator(
            maxPoolBytes,
            config.pageBytes(),
            config.processLimit() != null && maxPoolBytes < MIN_LAZY_POOL_BYTES);
    this.diskWaiter = diskWaiter;
    this.writeBackBytes = writeBackBytes;
    this.maxPrefetchBytes = config.poolBytes() / 8;
    this.stress = config.stress();
    try {
      this.spillStore =
          new SpillStore<>(
              config.spill(),
              spillBuffers,
              this::allocatePermanentBlock,
              new WriteBack(),
              lock::deferWakeup);
    } catch (RuntimeException e) {
      allocator.close();
      throw e;
    }
  }

  /** Returns the address of a block that lives as long as the pool. Only before any page exists. */
  public long allocatePermanentBlock(long bytes) {
    return lock.call(
        () -> {
          permanentBytes += bytes;
          return allocator.allocate(bytes);
        });
  }

  /** Resizes the pool. It stays larger than {@code targetBytes} only while more is pinned. */
  public void setTargetBytes(long targetBytes) {
    lock.run(
        () -> {
          this.targetBytes = targetBytes;
          serveWaitingFrames();
        });
  }

  public long getResidentBytes() {
    return lock.call(allocator::getResidentBytes);
  }

  /** Returns the resident bytes outside the pool, whose size is constant during the reading. */
  public long measureOverheadBytes(LongSupplier processResidentBytes) {
    return lock.call(() -> processResidentBytes.getAsLong() - allocator.getResidentBytes());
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
    CompletableFuture<?> loaded =
        lock.<@Nullable CompletableFuture<?>>call(
            () -> {
              if (livePageCount >= maxPageCount) {
                throw new SpillDiskFullException(
                    "The heap cannot index more than " + maxPageCount + " pages");
              }
              livePageCount++;
              return addPin(page);
            });
    if (loaded != null) {
      try {
        diskWaiter.accept(loaded);
      } catch (RuntimeException e) {
        free(page);
        throw e;
      }
    }
    return page;
  }

  /** Adds a pin, waiting for memory and for the page's content if it was evicted. */
  public void pin(Page handle, boolean writable) {
    PoolPage page = (PoolPage) handle;
    CompletableFuture<?> loaded =
        lock.<@Nullable CompletableFuture<?>>call(
            () -> {
              if (page.freed) {
                throw new IllegalStateException("Cannot pin a page that was freed");
              }
              CompletableFuture<?> load = addPin(page);
              if (load == null && writable) {
                markModified(page);
              }
              return load;
            });
    if (loaded != null) {
      diskWaiter.accept(loaded);
      if (writable) {
        lock.run(() -> markModified(page));
      }
    }
  }

  /**
   * Serves the pin that waits for {@code load}, if any, out of order and from the reserve. A victim
   * of a revocation must not wait for writes, because other tasks wait for it.
   */
  @SuppressWarnings("UndefinedEquals") // Futures are compared by identity.
  public void expedite(CompletableFuture<?> load) {
    lock.run(
        () -> {
          Frame frame = waitingFrames.isEmpty() ? null : waitingFrames.getFirst();
          while (frame != null && !load.equals(frame.loaded)) {
            frame = frame.next;
          }
          if (frame != null && tryEvict(frame.sizeBytes())) {
            frame.leaveQueue();
            assignBlock(frame);
            serveWaitingFrames();
          }
        });
  }

  /** Adds a read-only pin if that needs no I/O. */
  public boolean pinIfResident(Page handle) {
    PoolPage page = (PoolPage) handle;
    return lock.call(() -> !page.freed && page.isResident() && addPin(page) == null);
  }

  /** What happens to a page when its last pin is dropped. */
  public enum Retention {
    KEEP,
    DISCARDABLE,
    FREE
  }

  /** Drops one pin. */
  public void unpin(Page page, Retention retention) {
    lock.run(() -> dropPin((PoolPage) page, retention));
  }

  private void dropPin(PoolPage page, Retention retention) {
    Frame frame = Objects.requireNonNull(page.frame);
    page.discardable |= retention == Retention.DISCARDABLE;
    if (retention == Retention.FREE) {
      markFreed(page);
    }
    if (--frame.pinCount > 0) {
      return;
    }
    pinnedBytes -= frame.sizeBytes();
    if (stress && !page.freed && !frame.writeInProgress) {
      StressChecks.verifyReadOnlyContent(frame);
      StressChecks.relocateBlock(frame, allocator);
    }
    enqueueIfIdle(frame, recentFrames);
    serveWaitingFrames();
  }

  /** Prefetches {@code pages}, which belong to one pool. Takes no lock if none is on disk. */
  public static void prefetchAll(List<Page> pages) {
    for (Page handle : pages) {
      if (handle instanceof PoolPage page && page.isOnDisk()) {
        page.pool.lock.run(() -> page.pool.startPrefetches(pages));
        return;
      }
    }
  }

  private void startPrefetches(List<Page> pages) {
    long nowNanos = System.nanoTime();
    expirePrefetches(nowNanos);
    for (Page page : pages) {
      startPrefetch((PoolPage) page, nowNanos);
    }
  }

  CompletableFuture<?> getReadCompletion(PoolPage page) {
    return lock.<CompletableFuture<?>>call(
        () ->
            page.frame == null || page.frame.loaded == null
                ? CompletableFuture.completedFuture(true)
                : page.frame.loaded.copy());
  }

  private void startPrefetch(PoolPage page, long nowNanos) {
    if (closed
        || !page.isOnDisk()
        || page.freed
        || prefetchedFrames.totalBytes() + readingBytes + page.sizeBytes() > maxPrefetchBytes) {
      return;
    }
    Frame frame = page.frame;
    if (frame == null) {
      startPrefetchRead(page, nowNanos);
    } else if (cleanFrames.equals(frame.queue) || recentFrames.equals(frame.queue)) {
      // Otherwise it could be evicted before the pin.
      frame.leaveQueue();
      frame.prefetchNanos = nowNanos;
      prefetchedFrames.addLast(frame);
      startWriteBack();
    }
  }

  private void expirePrefetches(long nowNanos) {
    while (!prefetchedFrames.isEmpty()
        && nowNanos - prefetchedFrames.getFirst().prefetchNanos > PREFETCH_TIMEOUT_NANOS) {
      Frame frame = prefetchedFrames.getFirst();
      frame.leaveQueue();
      cleanFrames.addLast(frame);
    }
  }

  private void startPrefetchRead(PoolPage page, long nowNanos) {
    if (!waitingFrames.isEmpty() || !tryEvict(page.sizeBytes())) {
      return;
    }
    Frame frame = new Frame(page);
    page.frame = frame;
    frame.prefetchNanos = nowNanos;
    frame.loaded = new CompletableFuture<>();
    assignBlock(frame);
    startWriteBack();
  }

  void free(PoolPage page) {
    lock.run(() -> freePage(page));
  }

  private void freePage(PoolPage page) {
    markFreed(page);
    Frame frame = page.frame;
    if (frame == null) {
      dropDiskCopy(page);
    } else if (frame.pinCount == 0) {
      frame.leaveQueue();
      enqueueIfIdle(frame, cleanFrames);
    }
    serveWaitingFrames();
  }

  /** Returns the future to wait for, or null if the page is usable now. */
  private @Nullable CompletableFuture<?> addPin(PoolPage page) {
    if (closed) {
      throw new IllegalStateException("The page pool is closed");
    }
    Frame frame = page.frame;
    if (frame != null) {
      if (frame.pinCount++ == 0) {
        pinnedBytes += frame.sizeBytes();
        frame.leaveQueue();
        startWriteBack();
      }
      return frame.loaded;
    }
    frame = new Frame(page);
    page.frame = frame;
    frame.pinCount = 1;
    pinnedBytes += frame.sizeBytes();
    CompletableFuture<@Nullable Void> loaded = new CompletableFuture<>();
    frame.loaded = loaded;
    waitingFrames.addLast(frame);
    serveWaitingFrames();
    return page.isResident() ? null : loaded;
  }

  private void markModified(PoolPage page) {
    Frame frame = Objects.requireNonNull(page.frame);
    frame.modified = true;
    frame.readOnlyChecksum = null;
    dropDiskCopy(page);
  }

  private void markFreed(PoolPage page) {
    if (!page.freed) {
      page.freed = true;
      livePageCount -= page instanceof GatherPage ? 0 : 1;
    }
  }

  private void dropDiskCopy(PoolPage page) {
    if (page.hasDiskCopy()) {
      spillStore.free(page.getDiskCopy());
      page.clearDiskCopy();
      writeFailure = null;
    }
  }

  /** Queues or releases a frame, unless a pin or an I/O operation still uses it. */
  private void enqueueIfIdle(Frame frame, FrameQueue queueIfClean) {
    if (frame.pinCount > 0 || frame.writeInProgress || frame.loaded != null) {
      return;
    }
    if (frame.page.freed) {
      releaseFrame(frame);
    } else if (frame.page.discardable) {
      discardableFrames.addLast(frame);
    } else if (frame.page.isOnDisk()) {
      queueIfClean.addLast(frame);
    } else {
      dirtyFrames.addLast(frame);
    }
  }

  private void releaseFrame(Frame frame) {
    PoolPage page = frame.page;
    frame.leaveQueue();
    page.frame = null;
    if (frame.address != 0) {
      if (stress && !closed) {
        StressChecks.poisonBlock(frame);
      }
      allocator.free(frame.address, frame.sizeBytes());
    }
    if (page.discardable) {
      markFreed(page);
    }
    if (page.freed) {
      dropDiskCopy(page);
    }
  }

  private long getObtainableBytes() {
    return allocator.getFreeBytes() + discardableFrames.totalBytes() + cleanFrames.totalBytes();
  }

  /** Evicts until {@code bytes} are free, if that is possible without a write. */
  private boolean tryEvict(long bytes) {
    if (getObtainableBytes() < bytes) {
      return false;
    }
    while (allocator.getFreeBytes() < bytes
        || (allocator.lacksSmallRange(bytes) && getObtainableBytes() > allocator.getFreeBytes())) {
      releaseFrame((discardableFrames.isEmpty() ? cleanFrames : discardableFrames).getFirst());
    }
    return true;
  }

  /** Dirty pages above the target put the pool below its watermark, and go after their write. */
  private void shrinkToTarget() {
    allocator.setCapacityBytes(Math.clamp(permanentBytes + pinnedBytes, targetBytes, maxPoolBytes));
    if (allocator.getResidentBytes() > targetBytes && !closed) {
      tryEvict(Math.min(0, getObtainableBytes()));
      allocator.decommitExcessRanges();
    }
  }

  /** Each iteration serves, evicts or fails one frame. The loop exits early only if I/O is due. */
  private void serveWaitingFrames() {
    shrinkToTarget();
    while (!waitingFrames.isEmpty()) {
      Frame frame = waitingFrames.getFirst();
      ageRecentFrames();
      boolean needsReserve =
          getObtainableBytes() < frame.sizeBytes() + writeBackBytes / RESERVE_DIVISOR;
      if (!(needsReserve && writingBytes > 0) && tryEvict(frame.sizeBytes())) {
        frame.leaveQueue();
        assignBlock(frame);
      } else if (writingBytes > 0 || (!dirtyFrames.isEmpty() && writeFailure == null)) {
        callerWaited = true;
        break;
      } else if (!recentFrames.isEmpty() || !prefetchedFrames.isEmpty()) {
        releaseFrame((recentFrames.isEmpty() ? prefetchedFrames : recentFrames).getFirst());
      } else if (readingBytes > 0) {
        break;
      } else {
        failLoad(frame, describeShortage(frame));
        writeFailure = null;
      }
    }
    startWriteBack();
  }

  private RuntimeException describeShortage(Frame frame) {
    if (writeFailure == null) {
      return new IllegalStateException("pinnedBytes=" + pinnedBytes + " exceeds the pool");
    }
    return new SpillDiskFullException(
        "Cannot evict pages for an allocation of %d bytes: %s"
            .formatted(frame.sizeBytes(), writeFailure.getMessage()));
  }

  private void assignBlock(Frame frame) {
    PoolPage page = frame.page;
    frame.address = allocator.allocate(frame.sizeBytes());
    if (stress) {
      StressChecks.poisonBlock(frame);
    }
    if (page.isOnDisk()) {
      readingBytes += frame.sizeBytes();
      spillStore.read(
          page.createRead(frame.address, failure -> lock.run(() -> finishRead(frame, failure))),
          /* urgent= */ frame.pinCount > 0);
    } else {
      completeLoad(frame);
    }
  }

  private void finishRead(Frame frame, @Nullable Throwable failure) {
    readingBytes -= frame.sizeBytes();
    if (frame.page.isDiskSpaceReleased()) {
      failLoad(frame, new IllegalStateException("A source of the gather page was freed"));
    } else if (failure == null) {
      completeLoad(frame);
      enqueueIfIdle(frame, prefetchedFrames);
    } else {
      failLoad(frame, new PageLostException(failure));
    }
    serveWaitingFrames();
  }

  private void completeLoad(Frame frame) {
    CompletableFuture<@Nullable Void> loaded = Objects.requireNonNull(frame.loaded);
    frame.loaded = null;
    lock.deferWakeup(() -> loaded.complete(null));
  }

  /** Drops the frame with all its pins; each pinning caller receives {@code failure}. */
  private void failLoad(Frame frame, RuntimeException failure) {
    if (frame.pinCount > 0) {
      pinnedBytes -= frame.sizeBytes();
    }
    releaseFrame(frame);
    CompletableFuture<?> loaded = Objects.requireNonNull(frame.loaded);
    lock.deferWakeup(() -> loaded.completeExceptionally(failure));
  }

  private boolean isBelowWatermark() {
    return getObtainableBytes() + writingBytes
        < writeBackBytes + allocator.getRetainedBytes() + waitingFrames.totalBytes();
  }

  /** Recent frames get as much room as dirty ones, up to the same limit as prefetches. */
  private void ageRecentFrames() {
    while (recentFrames.totalBytes() > maxPrefetchBytes
        || (recentFrames.totalBytes() > dirtyFrames.totalBytes() && isBelowWatermark())) {
      Frame frame = recentFrames.getFirst();
      frame.leaveQueue();
      cleanFrames.addLast(frame);
    }
  }

  /** Unless a caller waits, dirty pages accumulate until they fill a batch. */
  private boolean isBatchDue() {
    return !closed
        && !dirtyFrames.isEmpty()
        && writeFailure == null
        && isBelowWatermark()
        && (!waitingFrames.isEmpty() || dirtyFrames.totalBytes() >= writeBackBytes / 4);
  }

  private void startWriteBack() {
    ageRecentFrames();
    if (isBatchDue()) {
      spillStore.requestWrites();
    }
  }

  /** Hands dirty frames to the spill writers. */
  private final class WriteBack implements WriteSource<Frame> {
    @Override
    public List<PageWrite<Frame>> takeBatch(int maxBytes) {
      return lock.call(() -> takeDirtyFrames(maxBytes));
    }

    private List<PageWrite<Frame>> takeDirtyFrames(int maxBytes) {
      List<PageWrite<Frame>> batch = new ArrayList<>();
      if (!isBatchDue()) {
        return batch;
      }
      long batchBytes = 0;
      while (!dirtyFrames.isEmpty()) {
        Frame frame = dirtyFrames.getFirst();
        batchBytes += DiskCopy.alignToBlock(frame.page.usedBytes());
        if (batchBytes > maxBytes && !batch.isEmpty()) {
          break;
        }
        frame.leaveQueue();
        frame.writeInProgress = true;
        frame.modified = false;
        writingBytes += frame.sizeBytes();
        batch.add(
            new PageWrite<>(frame, frame.address, frame.page.usedBytes(), frame.page.compressible));
      }
      startWriteBack();
      return batch;
    }

    @Override
    public void finishBatch(
        List<PageWrite<Frame>> batch, List<DiskCopy> copies, @Nullable Throwable failure) {
      lock.run(() -> recordCopies(batch, copies, failure));
    }

    private void recordCopies(
        List<PageWrite<Frame>> batch, List<DiskCopy> copies, @Nullable Throwable failure) {
      writeFailure = failure;
      for (int index = 0; index < batch.size(); index++) {
        Frame frame = batch.get(index).owner();
        frame.writeInProgress = false;
        writingBytes -= frame.sizeBytes();
        if (index < copies.size()) {
          frame.page.setDiskCopy(copies.get(index));
          frame.page.spilledBytesCounter.addAndGet(batch.get(index).usedBytes());
          if (frame.modified) {
            // Pins do not wait for writes, so this copy may be torn.
            dropDiskCopy(frame.page);
          }
        }
        enqueueIfIdle(frame, cleanFrames);
      }
      serveWaitingFrames();
    }

    @Override
    public boolean pollCallersWaited() {
      return lock.call(
          () -> {
            boolean waited = callerWaited;
            callerWaited = false;
            return waited;
          });
    }
  }

  public MemoryStatistics.Pages getPageStatistics() {
    return lock.call(this::collectPageStatistics);
  }

  private MemoryStatistics.Pages collectPageStatistics() {
    long unpinnedBytes =
        discardableFrames.totalBytes()
            + cleanFrames.totalBytes()
            + dirtyFrames.totalBytes()
            + recentFrames.totalBytes()
            + prefetchedFrames.totalBytes()
            + writingBytes;
    return new MemoryStatistics.Pages(
        livePageCount, pinnedBytes, unpinnedBytes, allocator.getPeakResidentBytes());
  }

  /** The budget includes the limit on the page count, at the current mean size of a page. */
  public MemoryStatistics.Spill getSpillStatistics() {
    return lock.call(this::collectSpillStatistics);
  }

  private MemoryStatistics.Spill collectSpillStatistics() {
    MemoryStatistics.Spill spill = spillStore.getStatistics();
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
        spill.writeBytesPerSecond());
  }

  /** Returns unused spill file space to the file system, in the background. */
  public void trimSpillFiles() {
    spillStore.trimFiles();
  }

  /** Deletes the spill files and, unless a page is still pinned and so in use, unmaps the pool. */
  @Override
  public void close() {
    lock.run(
        () -> {
          closed = true;
          while (!waitingFrames.isEmpty()) {
            failLoad(
                waitingFrames.getFirst(), new IllegalStateException("The page pool is closed"));
          }
        });
    spillStore.close();
    lock.run(
        () -> {
          if (pinnedBytes == 0) {
            allocator.close();
          }
        });
  }
}
