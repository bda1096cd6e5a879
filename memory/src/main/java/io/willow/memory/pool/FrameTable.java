package io.willow.memory.pool;

import io.willow.memory.GatherPage;
import io.willow.memory.MemoryConfig;
import io.willow.memory.MemoryStatistics;
import io.willow.memory.Page;
import io.willow.memory.PageLostException;
import io.willow.memory.SpillDiskFullException;
import io.willow.memory.pool.EvictionQueues.LastUse;
import io.willow.memory.pool.PagePool.Retention;
import io.willow.memory.spill.DiskRead;
import io.willow.memory.spill.SpillBuffers;
import io.willow.memory.spill.SpillStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The life cycle of frames: a pin or a prefetch creates one, which receives memory and then its
 * content, and an eviction or a free releases it. Write-back starts once less than {@code
 * writeBackBytes} is obtainable without a write. Guarded by the pool's lock.
 */
final class FrameTable {
  /**
   * While writes are in progress, this fraction of their share is kept for {@link #expediteLoad}.
   */
  static final int RESERVE_DIVISOR = 16;

  private static final long READ_AHEAD_RESERVE_NANOS = 5_000_000_000L;

  private final PoolLock lock;
  private final PoolAllocator allocator;
  private final EvictionQueues queues;
  private final LockFreePins lockFreePins;
  private final WriteBack writeBack;
  private final SpillStore<Frame> spillStore;
  private final long maxPoolBytes;
  private final long writeBackBytes;
  private final boolean stress;

  /** Pinned frames without memory. Served in order, so small pages cannot starve a large one. */
  private final FrameQueue waitingFrames = new FrameQueue();

  private long targetBytes;
  private long permanentBytes;
  private long livePageCount;
  private long pinnedBytes;
  private long readingBytes;

  /** Raises the write-back watermark, so that the next read-ahead finds room. */
  private long readAheadReserveBytes;

  private long lastReadAheadNanos;
  private boolean closed;

  FrameTable(
      MemoryConfig config,
      SpillBuffers spillBuffers,
      long writeBackBytes,
      PoolLock lock,
      PoolAllocator allocator) {
    this.lock = lock;
    this.allocator = allocator;
    this.writeBackBytes = writeBackBytes;
    maxPoolBytes = config.poolBytes();
    targetBytes = maxPoolBytes;
    stress = config.stress();
    queues = new EvictionQueues(maxPoolBytes / 8);
    lockFreePins =
        new LockFreePins(
            maxPoolBytes,
            List.of(queues.getDirtyFrames(), queues.getDiscardableFrames()),
            frame -> pinnedBytes += frame.sizeBytes());
    writeBack = new WriteBack(lock, this, queues.getDirtyFrames());
    spillStore =
        new SpillStore<>(
            config.spill(),
            spillBuffers,
            this::allocatePermanentMemory,
            writeBack,
            lock::deferWakeup);
  }

  SpillStore<Frame> getSpillStore() {
    return spillStore;
  }

  long getLivePageCount() {
    return livePageCount;
  }

  MemoryStatistics.Pages getStatistics() {
    return new MemoryStatistics.Pages(
        livePageCount - queues.getCachedFrameCount(),
        pinnedBytes,
        queues.getRetainedBytes() + writeBack.getWritingBytes(),
        allocator.getPeakResidentBytes());
  }

  long allocatePermanentMemory(long bytes) {
    permanentBytes += bytes;
    return allocator.allocate(bytes);
  }

  void setTargetBytes(long targetBytes) {
    this.targetBytes = targetBytes;
    serveWaitingFrames();
  }

  /** Counts the new page of {@code frame} and pins it like {@link #addPin}. */
  @Nullable CompletableFuture<?> addPage(Frame frame) {
    if (tryAddPage(frame)) {
      return null;
    }
    livePageCount++;
    return addPin(frame.page);
  }

  /** Does {@link #addPage} if memory is plentiful, and otherwise nothing. */
  boolean tryAddPage(Frame frame) {
    int bytes = frame.sizeBytes();
    if (closed
        || stress
        || !waitingFrames.isEmpty()
        || allocator.getFreeBytes() < bytes + writeBackBytes
        || allocator.lacksSmallRange(bytes)) {
      return false;
    }
    livePageCount++;
    // The usual case needs no queue, future or wakeup, each of which lengthens the lock's hold.
    frame.address = allocator.allocateUnpopulated(bytes);
    frame.originalAddress = frame.address;
    frame.pinCount = 1;
    frame.page.frame = frame;
    pinnedBytes += bytes;
    startWriteBack();
    return true;
  }

  /** Returns the future to wait for, or null if the page is usable now. */
  @Nullable CompletableFuture<?> addPin(PoolPage page) {
    if (closed) {
      throw new IllegalStateException("The page pool is closed");
    }
    Frame frame = page.frame;
    if (frame != null) {
      lockFreePins.disableFrame(frame);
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

  void convertToExternal(PoolPage page, Runnable releaser) {
    Frame frame = Objects.requireNonNull(page.frame);
    frame.originalAddress = 0;
    allocator.convertToExternal(frame.address, frame.sizeBytes());
    frame.address = 0;
    frame.externalReleaser = releaser;
    page.discardable = true;
  }

  void dropPin(PoolPage page, Retention retention) {
    Frame frame = Objects.requireNonNull(page.frame);
    lockFreePins.disableFrame(frame);
    page.discardable |= retention == Retention.DISCARDABLE;
    if (retention == Retention.FREE) {
      markFreed(page);
    }
    if (--frame.pinCount > 0) {
      return;
    }
    pinnedBytes -= frame.sizeBytes();
    if (stress && !page.freed && !frame.writeInProgress && frame.externalReleaser == null) {
      StressChecks.verifyReadOnlyContent(frame);
      StressChecks.relocateMemory(frame, allocator);
    }
    enqueueIfIdle(frame, LastUse.PIN);
    lockFreePins.enableIfPossible(frame);
    serveWaitingFrames();
  }

  void evictFirst(PoolPage page) {
    if (page.frame instanceof Frame frame) {
      queues.moveToFront(frame);
    }
  }

  void startPrefetches(List<Page> pages) {
    long nowNanos = System.nanoTime();
    queues.expirePrefetches(nowNanos);
    for (Page page : pages) {
      startPrefetch((PoolPage) page, nowNanos);
    }
  }

  private void startPrefetch(PoolPage page, long nowNanos) {
    if (closed
        || !page.isOnDisk()
        || page.freed
        || !queues.canPrefetch(readingBytes + page.sizeBytes())) {
      return;
    }
    Frame frame = page.frame;
    if (frame == null) {
      startPrefetchRead(page, nowNanos);
    } else {
      queues.protectFrame(frame, nowNanos);
      startWriteBack();
    }
  }

  private void startPrefetchRead(PoolPage page, long nowNanos) {
    if (!waitingFrames.isEmpty() || !tryEvict(page.sizeBytes())) {
      return;
    }
    startUnpinnedRead(page, nowNanos, /* isReadAhead= */ false);
    startWriteBack();
  }

  private void startUnpinnedRead(PoolPage page, long nowNanos, boolean isReadAhead) {
    Frame frame = new Frame(page);
    page.frame = frame;
    frame.prefetchNanos = nowNanos;
    frame.isReadAhead = isReadAhead;
    frame.loaded = new CompletableFuture<>();
    assignMemory(frame);
  }

  /** Leaves a third of the unpinned memory to write-back, prefetches and the growth of tasks. */
  long getReadAheadBudgetBytes() {
    return Math.max(0, targetBytes - permanentBytes - pinnedBytes) / 3 * 2;
  }

  /** See {@link io.willow.memory.MemoryManager#readAhead}. */
  int readAhead(List<Page> offeredPages, int minCount) {
    long nowNanos = System.nanoTime();
    queues.expirePrefetches(nowNanos);
    long unusedBytes = getReadAheadBudgetBytes() - queues.getReadAheadBytes() - readingBytes;
    long fittingCount =
        Math.min(unusedBytes, getObtainableBytes()) / offeredPages.getFirst().sizeBytes();
    List<Page> pages =
        offeredPages.subList(0, Math.clamp(fittingCount, minCount, offeredPages.size()));
    pages = pages.subList(0, findLastExtentEnd(pages, minCount));
    List<PoolPage> missingPages = new ArrayList<>();
    for (Page handle : pages) {
      PoolPage page = (PoolPage) handle;
      if (page.frame != null) {
        queues.protectReadAheadFrame(page.frame, nowNanos);
      } else if (page.isOnDisk() && !page.freed) {
        missingPages.add(page);
      }
    }
    long bytes = missingPages.stream().mapToLong(Page::sizeBytes).sum();
    boolean isStarted =
        bytes == 0
            || (!closed && bytes <= unusedBytes && waitingFrames.isEmpty() && tryEvict(bytes));
    if (isStarted) {
      missingPages.forEach(page -> startUnpinnedRead(page, nowNanos, /* isReadAhead= */ true));
    }
    long offeredBytes = (long) offeredPages.size() * offeredPages.getFirst().sizeBytes();
    long reserveBytes =
        isStarted
            ? Math.max(2 * offeredBytes, readAheadReserveBytes - bytes)
            : readAheadReserveBytes + offeredBytes;
    readAheadReserveBytes = Math.min(reserveBytes, Math.max(0, unusedBytes));
    lastReadAheadNanos = nowNanos;
    startWriteBack();
    return isStarted ? pages.size() : 0;
  }

  /** Returns the last index from {@code minIndex} on at which a seek is due anyway, or the size. */
  private static int findLastExtentEnd(List<Page> pages, int minIndex) {
    for (int index = pages.size() - 1; index >= minIndex; index--) {
      if (!((PoolPage) pages.get(index)).followsOnDisk((PoolPage) pages.get(index - 1))) {
        return index;
      }
    }
    return pages.size();
  }

  void freePage(PoolPage page) {
    markFreed(page);
    Frame frame = page.frame;
    if (frame == null) {
      dropDiskCopy(page);
    } else {
      lockFreePins.disableFrame(frame);
      if (frame.pinCount == 0) {
        frame.leaveQueue();
        enqueueIfIdle(frame, LastUse.PIN);
      }
    }
    serveWaitingFrames();
  }

  void markModified(PoolPage page) {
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

  void dropDiskCopy(PoolPage page) {
    if (page.hasDiskCopy()) {
      spillStore.free(page.getDiskCopy());
      page.clearDiskCopy();
      writeBack.clearFailure();
    }
  }

  /** Queues or releases a frame, unless a pin or an I/O operation still uses it. */
  void enqueueIfIdle(Frame frame, LastUse lastUse) {
    if (frame.pinCount > 0 || frame.writeInProgress || frame.loaded != null) {
      return;
    }
    if (frame.page.freed) {
      releaseFrame(frame);
    } else {
      queues.addFrame(frame, lastUse);
    }
  }

  private void releaseFrame(Frame frame) {
    PoolPage page = frame.page;
    frame.leaveQueue();
    page.frame = null;
    frame.originalAddress = 0;
    if (frame.address != 0) {
      if (stress && !closed) {
        StressChecks.poisonMemory(frame);
      }
      allocator.free(frame.address, frame.sizeBytes());
    } else if (frame.externalReleaser != null) {
      frame.externalReleaser.run();
      allocator.freeExternal(frame.sizeBytes());
    }
    if (page.discardable) {
      markFreed(page);
    }
    if (page.freed) {
      dropDiskCopy(page);
    }
  }

  private long getObtainableBytes() {
    return allocator.getFreeBytes() + queues.getEvictableBytes();
  }

  /** Evicts until {@code bytes} are free, if that is possible without a write. */
  private boolean tryEvict(long bytes) {
    if (allocator.getFreeBytes() < bytes || allocator.lacksSmallRange(bytes)) {
      lockFreePins.disableAll();
    }
    if (getObtainableBytes() < bytes) {
      return false;
    }
    while (allocator.getFreeBytes() < bytes
        || (allocator.lacksSmallRange(bytes) && getObtainableBytes() > allocator.getFreeBytes())) {
      releaseFrame(queues.getFirstEvictableFrame());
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
  void serveWaitingFrames() {
    updatePinMode();
    shrinkToTarget();
    while (!waitingFrames.isEmpty()) {
      Frame frame = waitingFrames.getFirst();
      queues.ageRecentFrames(getShortfallBytes());
      boolean isWriting = writeBack.getWritingBytes() > 0;
      boolean needsReserve =
          getObtainableBytes() < frame.sizeBytes() + writeBackBytes / RESERVE_DIVISOR;
      if (!(needsReserve && isWriting) && tryEvict(frame.sizeBytes())) {
        frame.leaveQueue();
        assignMemory(frame);
      } else if (isWriting || writeBack.canWrite()) {
        writeBack.recordCallerWait();
        break;
      } else if (queues.hasProtectedFrames()) {
        releaseFrame(queues.getFirstProtectedFrame());
      } else if (readingBytes > 0) {
        break;
      } else {
        failLoad(frame, describeShortage(frame));
        writeBack.clearFailure();
      }
    }
    startWriteBack();
  }

  private RuntimeException describeShortage(Frame frame) {
    Throwable writeFailure = writeBack.getFailure();
    if (writeFailure == null) {
      return new IllegalStateException("pinnedBytes=" + pinnedBytes + " exceeds the pool");
    }
    return new SpillDiskFullException(
        "Cannot evict pages for an allocation of %d bytes: %s"
            .formatted(frame.sizeBytes(), writeFailure.getMessage()));
  }

  private void assignMemory(Frame frame) {
    PoolPage page = frame.page;
    frame.address =
        page.isOnDisk()
            ? allocator.allocate(frame.sizeBytes())
            : allocator.allocateUnpopulated(frame.sizeBytes());
    if (stress) {
      StressChecks.poisonMemory(frame);
    }
    if (page.isOnDisk()) {
      readingBytes += frame.sizeBytes();
      spillStore.read(
          page.createRead(frame.address, new FrameRead(frame)), /* urgent= */ frame.pinCount > 0);
    } else {
      completeLoad(frame);
    }
  }

  private final class FrameRead implements DiskRead.Callback {
    private final Frame frame;
    private final long address;
    private boolean hasOutcome;

    FrameRead(Frame frame) {
      this.frame = frame;
      this.address = frame.address;
    }

    @Override
    public void finishRead(@Nullable Throwable failure) {
      lock.run(
          () -> {
            if (hasOutcome) {
              permanentBytes -= frame.sizeBytes();
              allocator.free(address, frame.sizeBytes());
              serveWaitingFrames();
            } else {
              hasOutcome = true;
              applyReadOutcome(frame, failure);
            }
          });
    }

    @Override
    public void abandonRead(Throwable failure) {
      lock.run(
          () -> {
            if (!hasOutcome) {
              hasOutcome = true;
              // The memory stays allocated until the read finishes.
              frame.address = 0;
              permanentBytes += frame.sizeBytes();
              applyReadOutcome(frame, failure);
            }
          });
    }
  }

  private void applyReadOutcome(Frame frame, @Nullable Throwable failure) {
    readingBytes -= frame.sizeBytes();
    if (frame.page.isDiskSpaceReleased()) {
      failLoad(frame, new IllegalStateException("A source of the gather page was freed"));
    } else if (failure == null) {
      completeLoad(frame);
      enqueueIfIdle(frame, LastUse.READ);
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

  @SuppressWarnings("UndefinedEquals") // Futures are compared by identity.
  void expediteLoad(CompletableFuture<?> load) {
    Frame frame = waitingFrames.isEmpty() ? null : waitingFrames.getFirst();
    while (frame != null && !load.equals(frame.loaded)) {
      frame = frame.next;
    }
    if (frame != null && tryEvict(frame.sizeBytes())) {
      frame.leaveQueue();
      assignMemory(frame);
      serveWaitingFrames();
    }
  }

  /** Returns the distance below the write-back watermark, which is negative above it. */
  private long getShortfallBytes() {
    if (readAheadReserveBytes > 0
        && System.nanoTime() - lastReadAheadNanos > READ_AHEAD_RESERVE_NANOS) {
      readAheadReserveBytes = 0;
    }
    long watermarkBytes =
        writeBackBytes
            + readAheadReserveBytes
            + allocator.getRetainedBytes()
            + waitingFrames.getTotalBytes();
    return watermarkBytes - getObtainableBytes() - writeBack.getWritingBytes();
  }

  /** Unless a caller waits, dirty pages accumulate; see {@link #getMinDirtyBytes}. */
  boolean isWriteDue() {
    return !closed
        && writeBack.canWrite()
        && getShortfallBytes() > 0
        && (!waitingFrames.isEmpty()
            || queues.getDirtyFrames().getTotalBytes() >= getMinDirtyBytes());
  }

  /**
   * Returns the size of a few batches, or more if only a read-ahead lacks room. Its budget leaves
   * space for its readers' small outputs, each of which would cost a seek.
   */
  private long getMinDirtyBytes() {
    return readAheadReserveBytes > 0 && getObtainableBytes() >= writeBackBytes
        ? Math.max(writeBackBytes / 4, getReadAheadBudgetBytes() / 8)
        : writeBackBytes / 4;
  }

  private void updatePinMode() {
    long claimedBytes =
        allocator.getAllocatedBytes() + readAheadReserveBytes + waitingFrames.getTotalBytes();
    lockFreePins.updateMode(closed || stress ? 0 : targetBytes - claimedBytes);
  }

  void startWriteBack() {
    updatePinMode();
    queues.ageRecentFrames(getShortfallBytes());
    if (isWriteDue()) {
      spillStore.requestWrites();
    }
  }

  /** Fails the waiting pins and all later ones. */
  void rejectPins() {
    closed = true;
    updatePinMode();
    while (!waitingFrames.isEmpty()) {
      failLoad(waitingFrames.getFirst(), new IllegalStateException("The page pool is closed"));
    }
  }
}
