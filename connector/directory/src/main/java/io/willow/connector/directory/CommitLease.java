package io.willow.connector.directory;

import io.willow.filesystem.FileStore;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;

/**
 * Lets the jobs of one coordinator attempt their commits to one directory in turn, because all but
 * one of the attempts for a version are wasted. Only the {@link DirectoryLog} provides exclusion: a
 * lease expires, so a job that hangs stops no other.
 */
final class CommitLease implements AutoCloseable {
  private static final Duration DURATION = Duration.ofSeconds(2);

  /** A coordinator has one {@code store}. */
  private record Key(FileStore store, String directory) {}

  private static final ConcurrentMap<Key, CommitLease> LAST_LEASES = new ConcurrentHashMap<>();

  private final Key key;
  private final CountDownLatch acquired = new CountDownLatch(1);
  private final CountDownLatch released = new CountDownLatch(1);
  private boolean hasWaited;

  private CommitLease(Key key) {
    this.key = key;
  }

  /** Waits until the lease of the preceding caller is released or has expired. */
  static CommitLease acquire(FileStore store, String directory) throws InterruptedIOException {
    CommitLease lease = new CommitLease(new Key(store, directory));
    try {
      if (LAST_LEASES.put(lease.key, lease) instanceof CommitLease previous) {
        lease.hasWaited = true;
        previous.acquired.await();
        var _ = previous.released.await(DURATION.toMillis(), TimeUnit.MILLISECONDS);
      }
      return lease;
    } catch (InterruptedException _) {
      lease.close();
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("Interrupted before the commit to " + directory);
    } finally {
      lease.acquired.countDown();
    }
  }

  /** Returns whether another job held a lease when this one was requested. */
  boolean hasWaited() {
    return hasWaited;
  }

  /** May be called again. */
  void release() {
    LAST_LEASES.remove(key, this);
    released.countDown();
  }

  @Override
  public void close() {
    release();
  }
}
