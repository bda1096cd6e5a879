package io.willow.coordinator.runtime;

import com.google.errorprone.annotations.concurrent.GuardedBy;

/**
 * Bounds the decoded entries that wait for the event loop. The later ones stay in the log's files,
 * so a replay or a busy loop needs no more heap than usual. Thread-safe.
 */
public final class ApplyBacklog implements AutoCloseable {
  /** Of compressed entries, whose objects may take twenty times as much. */
  static final int MAX_BYTES = 2 << 20;

  @GuardedBy("this")
  private long sizeBytes;

  @GuardedBy("this")
  private boolean isClosed;

  /** Waits until the backlog is below its limit. Never call this on the event loop. */
  public synchronized void addEntry(int entryBytes) {
    try {
      while (sizeBytes >= MAX_BYTES && !isClosed) {
        wait();
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
    sizeBytes += entryBytes;
  }

  /** Call once the entry is wholly applied. */
  public synchronized void removeEntry(int entryBytes) {
    sizeBytes -= entryBytes;
    notifyAll();
  }

  /** Ends all waiting, since the log must close cleanly even if the event loop has failed. */
  @Override
  public synchronized void close() {
    isClosed = true;
    notifyAll();
  }
}
