package io.willow.memory.executor;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.willow.memory.Page;
import io.willow.memory.ProcessLimit;
import io.willow.memory.pool.PagePool;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;

/**
 * Enforces a {@link ProcessLimit}: samples the process's resident size and resizes the pool. See
 * journal/resident-size.md.
 *
 * @param poolResizer receives each new pool size
 * @param isIdle whether the process has no task
 * @param wakeups released when a task arrives at an idle process
 */
record ResidentSizeMonitor(
    ProcessLimit limit,
    long maxPoolBytes,
    PagePool pool,
    LongConsumer poolResizer,
    BooleanSupplier isIdle,
    Semaphore wakeups,
    BooleanSupplier isStopped)
    implements Runnable {
  private static final long NEAR_LIMIT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final long DEFAULT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Applies while there is no task and the resident size is constant. */
  private static final long IDLE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  @Override
  public void run() {
    ResidentSizeController controller =
        new ResidentSizeController(limit, maxPoolBytes, System.nanoTime());
    long poolBytes = maxPoolBytes;
    long committedHeapBytes = Runtime.getRuntime().totalMemory();
    long lastOverheadBytes = 0;
    try (RandomAccessFile statm = new RandomAccessFile("/proc/self/statm", "r")) {
      while (!isStopped.getAsBoolean()) {
        long overheadBytes = pool.measureOverheadBytes(() -> readResidentBytes(statm));
        long newPoolBytes = controller.updatePoolBytes(overheadBytes, System.nanoTime());
        if (newPoolBytes != poolBytes) {
          poolBytes = newPoolBytes;
          poolResizer.accept(poolBytes);
        }
        if (Runtime.getRuntime().totalMemory() > committedHeapBytes) {
          // The serial collector expands the old generation to its maximum before it collects it.
          // A full collection returns the memory that garbage would otherwise take from the pool.
          System.gc();
          committedHeapBytes = Runtime.getRuntime().totalMemory();
          continue;
        }
        boolean isNearLimit =
            overheadBytes + pool.getResidentBytes() > limit.limitBytes() - 3 * limit.slackBytes();
        long busyIntervalNanos = isNearLimit ? NEAR_LIMIT_INTERVAL_NANOS : DEFAULT_INTERVAL_NANOS;
        boolean isQuiet = isIdle.getAsBoolean() && overheadBytes <= lastOverheadBytes;
        lastOverheadBytes = overheadBytes;
        if (wakeups.tryAcquire(
            isQuiet ? IDLE_INTERVAL_NANOS : busyIntervalNanos, TimeUnit.NANOSECONDS)) {
          wakeups.drainPermits();
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private static long readResidentBytes(RandomAccessFile statm) {
    byte[] content = new byte[48];
    try {
      statm.seek(0);
      String[] pageCounts = new String(content, 0, statm.read(content), US_ASCII).split(" ", 3);
      return Long.parseLong(pageCounts[1]) * Page.MIN_BYTES;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
