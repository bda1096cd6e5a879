package io.willow.memory.executor;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.willow.memory.Page;
import io.willow.memory.ProcessLimit;
import io.willow.memory.pool.PagePool;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * Enforces a {@link ProcessLimit}: samples the process's resident size and resizes the pool. If
 * minimums keep the pool from shrinking, it trims the JVM, and at last reports the exhaustion. See
 * journal/resident-size.md.
 *
 * @param poolResizer receives each new pool size
 * @param irrevocableBytes the part of the pool that cannot shrink: fixed buffers and minimums
 * @param isIdle whether the process has no task
 * @param wakeups released when a task arrives at an idle process
 */
record ResidentSizeMonitor(
    ProcessLimit limit,
    long maxPoolBytes,
    PagePool pool,
    LongConsumer poolResizer,
    LongSupplier irrevocableBytes,
    BooleanSupplier isIdle,
    Semaphore wakeups,
    BooleanSupplier isStopped)
    implements Runnable {
  private static final long WITHIN_SLACK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
  private static final long NEAR_LIMIT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final long DEFAULT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Applies while there is no task and the resident size is constant. */
  private static final long IDLE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final long TRIM_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long COMPACT_HEAP_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** The part of the slack that is left for the growth between a sample and the handler's end. */
  private static final int EXHAUSTION_MARGIN_DIVISOR = 4;

  @Override
  public void run() {
    ResidentSizeController controller =
        new ResidentSizeController(limit, maxPoolBytes, System.nanoTime());
    long poolBytes = maxPoolBytes;
    long committedHeapBytes = Runtime.getRuntime().totalMemory();
    long lastOverheadBytes = 0;
    long targetBytes = limit.limitBytes() - limit.slackBytes();
    long exhaustionBytes = limit.limitBytes() - limit.slackBytes() / EXHAUSTION_MARGIN_DIVISOR;
    CompletableFuture<JvmTrimmer> trimmer = null;
    long lastTrimNanos = System.nanoTime() - TRIM_INTERVAL_NANOS;
    try (RandomAccessFile statm = new RandomAccessFile("/proc/self/statm", "r")) {
      while (!isStopped.getAsBoolean()) {
        long overheadBytes = pool.measureOverheadBytes(() -> readResidentBytes(statm));
        long newPoolBytes = controller.updatePoolBytes(overheadBytes, System.nanoTime());
        if (newPoolBytes != poolBytes) {
          poolBytes = newPoolBytes;
          poolResizer.accept(poolBytes);
        }
        // A minimum counts from its grant, because its task can make it resident within
        // milliseconds. Those of several tasks can fill the pool, beyond its guaranteed part.
        long requiredBytes =
            overheadBytes + maxPoolBytes > targetBytes
                ? overheadBytes + irrevocableBytes.getAsLong()
                : 0;
        long sinceTrimNanos = System.nanoTime() - lastTrimNanos;
        if (trimmer == null
            && Math.max(requiredBytes, overheadBytes + limit.guaranteedPoolBytes()) > targetBytes) {
          // Its creation takes too long for the moment at which it is first needed.
          trimmer =
              CompletableFuture.supplyAsync(
                  JvmTrimmer::new, Thread.ofPlatform().name("jvm-trimmer").daemon()::start);
        }
        boolean isUrgent =
            requiredBytes > targetBytes
                && overheadBytes + getIrrevocableResidentBytes()
                    > targetBytes + limit.slackBytes() / 2;
        if (trimmer != null
            && (isUrgent
                || (requiredBytes > targetBytes && sinceTrimNanos > TRIM_INTERVAL_NANOS))) {
          trimmer.join().trimMemory();
          lastTrimNanos = System.nanoTime();
          checkExhaustion(statm, trimmer.join(), exhaustionBytes);
        } else if (trimmer != null && trimmer.isDone() && sinceTrimNanos > COMPACT_HEAP_NANOS) {
          trimmer.join().restoreHeapSizing();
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
        long busyIntervalNanos =
            requiredBytes > targetBytes
                ? WITHIN_SLACK_INTERVAL_NANOS
                : isNearLimit ? NEAR_LIMIT_INTERVAL_NANOS : DEFAULT_INTERVAL_NANOS;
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

  private long getIrrevocableResidentBytes() {
    return Math.min(pool.getResidentBytes(), irrevocableBytes.getAsLong());
  }

  private void checkExhaustion(RandomAccessFile statm, JvmTrimmer trimmer, long exhaustionBytes) {
    LongSupplier overhead = () -> pool.measureOverheadBytes(() -> readResidentBytes(statm));
    if (overhead.getAsLong() + getIrrevocableResidentBytes() <= exhaustionBytes) {
      return;
    }
    System.gc();
    trimmer.trimMemory();
    long overheadBytes = overhead.getAsLong();
    long minimumBytes = getIrrevocableResidentBytes();
    if (overheadBytes + minimumBytes > exhaustionBytes) {
      limit
          .exhaustionHandler()
          .accept(
              "The JVM needs %d MB and the minimum reservations %d MB, of a limit of %d MB"
                  .formatted(overheadBytes >> 20, minimumBytes >> 20, limit.limitBytes() >> 20));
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
