package io.willow.memory.executor;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.willow.memory.Page;
import io.willow.memory.ProcessLimit;
import io.willow.memory.pool.PagePool;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;

/**
 * Enforces a {@link ProcessLimit}: samples the process's resident size and resizes the pool. See
 * journal/resident-size.md.
 *
 * @param poolResizer receives each new pool size
 */
record ResidentSizeMonitor(
    ProcessLimit limit,
    long maxPoolBytes,
    PagePool pool,
    LongConsumer poolResizer,
    BooleanSupplier isStopped)
    implements Runnable {
  private static final long NEAR_LIMIT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final long DEFAULT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  @Override
  public void run() {
    ResidentSizeController controller =
        new ResidentSizeController(limit, maxPoolBytes, System.nanoTime());
    long poolBytes = maxPoolBytes;
    long committedHeapBytes = Runtime.getRuntime().totalMemory();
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
        LockSupport.parkNanos(isNearLimit ? NEAR_LIMIT_INTERVAL_NANOS : DEFAULT_INTERVAL_NANOS);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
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
