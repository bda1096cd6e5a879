package io.willow.memory.pool;

import java.util.List;
import java.util.function.Consumer;

/**
 * Lets tasks pin and unpin resident pages without the pool's lock while the pool has so much free
 * memory that it evicts nothing. A frame with such pins stays in its eviction queue and counts as
 * unpinned, so they become ordinary pins before the pool examines that frame, or evicts or writes
 * any. Guarded by the pool's lock. See journal/five-nights.md.
 */
final class LockFreePins {
  /** Exceeds the write-back watermark of any pool. */
  private static final long MIN_SPARE_BYTES = 512 << 20;

  private final long minSpareBytes;
  private final List<FrameQueue> queues;
  private final Consumer<Frame> pinListener;
  private boolean isEnabled;

  /**
   * @param queues hold all frames that can have lock-free pins
   * @param pinListener receives each frame that turns out to be pinned, after it left its queue
   */
  LockFreePins(long poolBytes, List<FrameQueue> queues, Consumer<Frame> pinListener) {
    this.minSpareBytes = Math.max(MIN_SPARE_BYTES, poolBytes / 8);
    this.queues = queues;
    this.pinListener = pinListener;
  }

  /** The thresholds are far apart, because disabling visits every queued frame. */
  void updateMode(long spareBytes) {
    if (spareBytes < minSpareBytes) {
      disableAll();
    } else if (spareBytes > 2 * minSpareBytes) {
      isEnabled = true;
    }
  }

  /**
   * {@code frame} has just lost its last pin. A pin of a page on disk may have to drop its copy.
   */
  void enableIfPossible(Frame frame) {
    if (isEnabled
        && frame.queue != null
        && queues.contains(frame.queue)
        && frame.externalReleaser == null
        && !frame.page.isOnDisk()) {
      frame.enableLockFreePins();
    }
  }

  void disableFrame(Frame frame) {
    if (frame.disableLockFreePins()) {
      frame.leaveQueue();
      pinListener.accept(frame);
    }
  }

  void disableAll() {
    if (!isEnabled) {
      return;
    }
    isEnabled = false;
    for (FrameQueue queue : queues) {
      for (Frame frame = queue.isEmpty() ? null : queue.getFirst(), next;
          frame != null;
          frame = next) {
        next = frame.next;
        disableFrame(frame);
      }
    }
  }
}
