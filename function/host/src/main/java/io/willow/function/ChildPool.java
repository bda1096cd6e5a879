package io.willow.function;

import io.willow.filesystem.FileStore;
import io.willow.memory.Page;
import io.willow.memory.Reservation;
import io.willow.plan.sizing.FunctionMinimums.ProcessKey;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A worker's child processes. The memory of each is a set of external pages, which the task that
 * uses it pins. Those of an idle child are discardable, so the pool ends it before it evicts or
 * refuses anything else. Thread-safe.
 */
public final class ChildPool {
  private static final long SESSION_IDLE_SECONDS = 60;

  /** Most idle children of a job are never used again. */
  private static final long JOB_IDLE_SECONDS = 10;

  /** The JVM optimizes from about this size on, and fewer functions need a second start. */
  private static final long PREFERRED_BYTES = 256 << 20;

  /** The children of one task per core take at most this fraction of the pool for speed alone. */
  private static final int PREFERRED_SHARE_DIVISOR = 3;

  /** A process and the pages that account for it. */
  static final class PooledChild {
    final ProcessKey key;
    final long jobId;
    final List<Page> pages = new ArrayList<>();
    volatile @Nullable ChildProcess process;
    boolean isPrepared;
    boolean hasPandas;
    volatile long idleSinceNanos;

    PooledChild(ProcessKey key, long jobId) {
      this.key = key;
      this.jobId = jobId;
    }

    /** User code keeps state in its process, which must not reach the rows of another program. */
    boolean canServe(ProcessKey otherKey, long otherJobId) {
      return key.equals(otherKey) && (key.hasSession() || jobId == otherJobId);
    }

    long getMemoryBytes() {
      return pages.stream().mapToLong(Page::sizeBytes).sum();
    }

    void kill() {
      if (process instanceof ChildProcess running) {
        running.kill();
      }
    }

    /** {@code reservation} may have some of the pages pinned. */
    void free(Reservation reservation) {
      kill();
      pages.forEach(reservation::free);
      reservation.releaseUnused();
    }
  }

  private final FunctionConfig config;
  private final ChildLauncher launcher;
  private final long preferredBytes;

  /** The most recently used first, so that the others time out. */
  private final Deque<PooledChild> idleChildren = new ConcurrentLinkedDeque<>();

  /** {@code bytesPerCore} is the worker's pool divided by its cores. */
  public ChildPool(FunctionConfig config, FileStore storage, long bytesPerCore) {
    this.config = config;
    launcher = new ChildLauncher(config, new JarCache(storage, config.directory().resolve("jars")));
    preferredBytes = Math.min(PREFERRED_BYTES, bytesPerCore / PREFERRED_SHARE_DIVISOR);
  }

  FunctionConfig getConfig() {
    return config;
  }

  ChildLauncher getLauncher() {
    return launcher;
  }

  long getPreferredBytes() {
    return preferredBytes;
  }

  /** Returns an idle child of at least {@code minBytes}, pinned by {@code reservation}, or null. */
  @Nullable PooledChild takeChild(
      ProcessKey key, long jobId, long minBytes, Reservation reservation) {
    List<PooledChild> candidates =
        idleChildren.stream()
            .filter(child -> child.canServe(key, jobId) && child.getMemoryBytes() >= minBytes)
            .sorted(Comparator.comparingLong(PooledChild::getMemoryBytes))
            .toList();
    for (PooledChild child : candidates) {
      if (!reservation.tryEnsureAvailable(child.getMemoryBytes())) {
        break;
      }
      if (idleChildren.remove(child)) {
        if (child.pages.stream().allMatch(reservation::pinIfResident)
            && Objects.requireNonNull(child.process).isAlive()) {
          return child;
        }
        child.free(reservation);
      }
    }
    reservation.releaseUnused();
    return null;
  }

  void returnChild(PooledChild child, Reservation reservation) {
    long nowNanos = System.nanoTime();
    child.idleSinceNanos = nowNanos;
    child.pages.forEach(reservation::unpinDiscardable);
    idleChildren.addFirst(child);
    long idleSeconds = child.key.hasSession() ? SESSION_IDLE_SECONDS : JOB_IDLE_SECONDS;
    CompletableFuture.delayedExecutor(idleSeconds, TimeUnit.SECONDS, ChildProcess.IO_THREADS)
        .execute(
            () -> {
              if (child.idleSinceNanos == nowNanos && idleChildren.remove(child)) {
                child.kill();
                child.pages.forEach(Page::free);
              }
            });
  }
}
