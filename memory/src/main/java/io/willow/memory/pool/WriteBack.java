package io.willow.memory.pool;

import io.willow.memory.spill.DiskCopy;
import io.willow.memory.spill.PageWrite;
import io.willow.memory.spill.WriteSource;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Hands dirty frames to the spill writers while the pool is below its watermark. A written frame
 * stays resident until its memory is needed. Guarded by the pool's lock, which the {@link
 * WriteSource} methods acquire.
 */
final class WriteBack implements WriteSource<Frame> {
  private static final int MAX_SEARCH_STEPS = 64;

  private final PoolLock lock;
  private final FrameTable frames;
  private final FrameQueue dirtyFrames;
  private long writingBytes;
  private boolean callerWaited;

  /** Suspends write-back until disk space is freed or the failure is reported to a caller. */
  private @Nullable Throwable failure;

  WriteBack(PoolLock lock, FrameTable frames, FrameQueue dirtyFrames) {
    this.lock = lock;
    this.frames = frames;
    this.dirtyFrames = dirtyFrames;
  }

  long getWritingBytes() {
    return writingBytes;
  }

  boolean canWrite() {
    return !dirtyFrames.isEmpty() && failure == null;
  }

  void recordCallerWait() {
    callerWaited = true;
  }

  @Nullable Throwable getFailure() {
    return failure;
  }

  void clearFailure() {
    failure = null;
  }

  @Override
  public List<PageWrite<Frame>> takeBatch(int maxBytes) {
    return lock.call(() -> frames.isWriteDue() ? takeDirtyFrames(maxBytes) : List.of());
  }

  private List<PageWrite<Frame>> takeDirtyFrames(int maxBytes) {
    List<PageWrite<Frame>> batch = new ArrayList<>();
    long batchBytes = 0;
    for (Frame frame = dirtyFrames.getFirst(), next; frame != null; frame = next) {
      batchBytes += DiskCopy.alignToBlock(frame.page.usedBytes());
      if (batchBytes > maxBytes && !batch.isEmpty()) {
        break;
      }
      next = findSuccessor(frame);
      frame.leaveQueue();
      next = next != null || dirtyFrames.isEmpty() ? next : dirtyFrames.getFirst();
      frame.writeInProgress = true;
      frame.modified = false;
      writingBytes += frame.sizeBytes();
      batch.add(
          new PageWrite<>(frame, frame.address, frame.page.usedBytes(), frame.page.compressible));
    }
    frames.startWriteBack();
    return batch;
  }

  /**
   * Returns the frame that is read after {@code frame} if it is dirty. Without that hint, returns a
   * nearby later frame of the same task, because a task's pages are read together.
   */
  private @Nullable Frame findSuccessor(Frame frame) {
    if (frame.successor instanceof PoolPage page) {
      return page.frame instanceof Frame next && dirtyFrames.equals(next.queue) ? next : null;
    }
    Frame next = frame.next;
    for (int step = 0; next != null && step < MAX_SEARCH_STEPS; step++, next = next.next) {
      if (next.page.spilledBytesCounter.equals(frame.page.spilledBytesCounter)) {
        return next;
      }
    }
    return null;
  }

  @Override
  public void finishBatch(
      List<PageWrite<Frame>> batch, List<DiskCopy> copies, @Nullable Throwable writeFailure) {
    lock.run(
        () -> {
          failure = writeFailure;
          for (int index = 0; index < batch.size(); index++) {
            finishWrite(batch.get(index), index < copies.size() ? copies.get(index) : null);
          }
          frames.serveWaitingFrames();
        });
  }

  private void finishWrite(PageWrite<Frame> write, @Nullable DiskCopy copy) {
    Frame frame = write.owner();
    frame.writeInProgress = false;
    writingBytes -= frame.sizeBytes();
    if (copy != null) {
      frame.page.setDiskCopy(copy);
      frame.page.spilledBytesCounter.addAndGet(write.usedBytes());
      if (frame.modified) {
        // Pins do not wait for writes, so this copy may be torn.
        frames.dropDiskCopy(frame.page);
      }
    }
    frames.enqueueIfIdle(frame, EvictionQueues.LastUse.WRITE);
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
