package io.willow.memory.spill;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Supplies pages to write. Writers pull a batch only when they can write it, so a page that is
 * pinned or freed in the meantime costs no I/O, and a faster disk takes more batches.
 */
public interface WriteSource<T> {
  /** Returns pages of at most {@code maxBytes} in total, one larger page, or none. */
  List<PageWrite<T>> takeBatch(int maxBytes);

  /**
   * Ends a batch.
   *
   * @param copies the copies of a prefix of {@code batch}; the other pages were not written
   * @param failure set if no disk can take the other pages
   */
  void finishBatch(List<PageWrite<T>> batch, List<DiskCopy> copies, @Nullable Throwable failure);

  /** Returns whether an allocation has waited for writes since the previous call. */
  boolean pollCallersWaited();
}
