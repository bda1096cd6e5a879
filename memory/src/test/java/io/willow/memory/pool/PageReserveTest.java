package io.willow.memory.pool;

import static org.assertj.core.api.Assertions.assertThat;

import io.willow.memory.MemoryConfig;
import io.willow.memory.spill.SpillBuffers;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class PageReserveTest {
  private static final long POOL_BYTES = 8 << 20;
  private static final int PAGE_BYTES = 64 << 10;
  private static final int RESERVE_PAGE_COUNT = 4;

  @AutoClose private PagePool pool;
  private int waitCount;
  private int expeditedCount;

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void victimAllocatesFromTheReserveWhileOthersWaitForWrites(@TempDir Path spillDirectory) {
    pool =
        new PagePool(
            MemoryConfig.builder(POOL_BYTES, spillDirectory)
                .pageBytes(PAGE_BYTES)
                .spillBytesPerSecond(512 << 10)
                .build(),
            SpillBuffers.forPool(POOL_BYTES),
            (long) FrameTable.RESERVE_DIVISOR * RESERVE_PAGE_COUNT * PAGE_BYTES,
            this::awaitAsVictim);

    for (long bytes = 0; bytes < POOL_BYTES * 7 / 8; bytes += PAGE_BYTES) {
      pool.unpin(pool.allocate(PAGE_BYTES, new AtomicLong()), PagePool.Retention.KEEP);
    }
    // The reserve is kept only once a writer thread has taken a batch.
    while (pool.getSpillStatistics().usedBytes() == 0) {
      Thread.onSpinWait();
    }

    while (waitCount < RESERVE_PAGE_COUNT) {
      pool.unpin(pool.allocate(PAGE_BYTES, new AtomicLong()), PagePool.Retention.KEEP);
    }

    assertThat(expeditedCount).isEqualTo(RESERVE_PAGE_COUNT);
  }

  private void awaitAsVictim(CompletableFuture<?> load) {
    waitCount++;
    pool.expedite(load);
    expeditedCount += load.isDone() ? 1 : 0;
    load.join();
  }
}
