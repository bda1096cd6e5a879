package io.willow.memory;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * A handle to a contiguous pool buffer, aligned to 4 KB.
 *
 * <p>A pinned page is resident and charged to the {@link Reservation} that pinned it. An unpinned
 * page is charged to nobody: the pool may write it to disk and read it back at another address, so
 * pages hold offsets, never addresses. A page may outlive the task that allocated it, and must be
 * freed explicitly. Reading up to 512 bytes past a pinned page is safe; writing there is not.
 */
public interface Page {
  /** The smallest page size. */
  int MIN_BYTES = 4096;

  /** The largest page size. */
  int MAX_BYTES = 1 << 30;

  /**
   * Returns the size of the page that an allocation of {@code bytes} gets and is charged for: a
   * power of two up to 256 KB, and above that at most 32 KB or 3% more than requested.
   */
  static long roundUpSize(long bytes) {
    long powerOfTwo = roundUpToPowerOfTwo(bytes);
    long stepBytes = powerOfTwo <= 256 << 10 ? powerOfTwo : Math.max(32 << 10, powerOfTwo / 64);
    return Math.max(MIN_BYTES, (bytes + stepBytes - 1) & -stepBytes);
  }

  /**
   * Returns the largest page size of at most {@code bytes}, which is at least {@link #MIN_BYTES}.
   */
  static long roundDownSize(long bytes) {
    long powerOfTwo = Long.highestOneBit(bytes);
    return Math.min(MAX_BYTES, bytes & -(roundUpSize(powerOfTwo + 1) - powerOfTwo));
  }

  /** Returns the smallest page size of at least {@code bytes} that is a power of two. */
  static long roundUpToPowerOfTwo(long bytes) {
    return bytes <= MIN_BYTES ? MIN_BYTES : Long.highestOneBit(bytes - 1) << 1;
  }

  /** Returns the buffer's address, which is valid only until the caller unpins the page. */
  long address();

  /** Returns the buffer's capacity. */
  int sizeBytes();

  /** Returns the length of the prefix that survives eviction; initially {@link #sizeBytes()}. */
  int usedBytes();

  /** Sets {@link #usedBytes()}. The page must be pinned for writing. */
  void setUsedBytes(int usedBytes);

  /**
   * Excludes the page from spill compression, so that a {@link GatherPage} can read parts of it.
   */
  void disableCompression();

  /**
   * Hints that {@code next}, a page of the same pool, is read right after this one, so that they
   * are written to adjacent ranges of a disk. The hint lasts while both stay resident.
   */
  void setSuccessor(Page next);

  /**
   * Copies a range of a page that is no longer modified, without a pin and so without the pool's
   * lock. Returns false, leaving {@code target} undefined, if the caller must pin the page instead.
   * Only for tasks, since the pool outlives them.
   */
  boolean tryCopyUnpinned(int offset, long target, int bytes);

  /** Returns whether any reservation has this page pinned. */
  boolean isPinned();

  /** Returns whether the content is in memory now. Only a hint, unless the page is pinned. */
  boolean isResident();

  /** Hints that the page will be pinned soon. Never waits, and needs no reservation. */
  void prefetch();

  /** Prefetches {@code pages} of one pool, with one wakeup and one submission to the disk. */
  static void prefetchAll(List<Page> pages) {
    if (!pages.isEmpty()) {
      pages.getFirst().prefetchInPool(pages);
    }
  }

  /**
   * Hints that the unpinned {@code pages} of one pool stay unread for long, so that they are
   * written before all others. Under LRU, a lasting excess of any size would send every page to the
   * disk.
   */
  static void evictFirst(List<Page> pages) {
    if (!pages.isEmpty()) {
      pages.getFirst().evictFirstInPool(pages);
    }
  }

  /** Does {@link #evictFirst} for {@code pages} of this page's pool. */
  void evictFirstInPool(List<Page> pages);

  /** Does {@link #prefetchAll} for {@code pages} of this page's pool. */
  void prefetchInPool(List<Page> pages);

  /**
   * Returns a future that completes when the read in progress, if any, ends. Unlike a pin, awaiting
   * it can be a safe point.
   */
  CompletableFuture<?> getReadCompletion();

  /**
   * Frees a page that the caller has not pinned; see {@link Reservation#free} otherwise. If readers
   * have it pinned, it is freed when the last one unpins it. Idempotent and thread-safe.
   */
  void free();
}
