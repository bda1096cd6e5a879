package io.willow.memory.pool;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.willow.memory.MemoryConfig;
import io.willow.memory.NativeMemory;
import io.willow.memory.Page;
import io.willow.memory.pool.PagePool.Retention;
import io.willow.memory.spill.SpillBuffers;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The pool is large enough for lock-free pins, but the tests touch only a few megabytes of it. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LockFreePinsTest {
  private static final long POOL_BYTES = 2L << 30;
  private static final int PAGE_BYTES = 4 << 10;

  @AutoClose private PagePool pool;

  @BeforeEach
  void createPool(@TempDir Path spillDirectory) {
    pool =
        new PagePool(
            MemoryConfig.builder(POOL_BYTES, spillDirectory).build(),
            SpillBuffers.forPool(32 << 20),
            1 << 20,
            CompletableFuture::join);
  }

  private Page createUnpinnedPage(long value, Retention retention) {
    Page page = pool.allocate(PAGE_BYTES, new AtomicLong());
    NativeMemory.putLong(page.address(), value);
    pool.unpin(page, retention);
    return page;
  }

  private long getPinnedBytes() {
    return pool.getPageStatistics().pinnedBytes();
  }

  @Test
  void pinnedPagesSurviveAShrinkThatEvictsTheOthers() {
    Page dirtyPage = createUnpinnedPage(1, Retention.KEEP);
    Page cachedPage = createUnpinnedPage(2, Retention.DISCARDABLE);
    Page unusedPage = createUnpinnedPage(3, Retention.DISCARDABLE);
    pool.pin(dirtyPage, /* writable= */ true);
    assertThat(pool.pinIfResident(cachedPage)).isTrue();
    assertThat(getPinnedBytes()).isZero();

    pool.setTargetBytes(0);

    assertThat(getPinnedBytes()).isEqualTo(2 * PAGE_BYTES);
    assertThat(pool.pinIfResident(unusedPage)).isFalse();
    assertThat(NativeMemory.getLong(dirtyPage.address())).isEqualTo(1);
    assertThat(NativeMemory.getLong(cachedPage.address())).isEqualTo(2);
    pool.unpin(dirtyPage, Retention.FREE);
    pool.unpin(cachedPage, Retention.DISCARDABLE);
    assertThat(getPinnedBytes()).isZero();
  }

  @Test
  void freedPageKeepsItsAllocationUntilItsLastPinIsDropped() {
    Page page = createUnpinnedPage(1, Retention.KEEP);
    long freeBytes = pool.getFreeBytes();
    pool.pin(page, /* writable= */ false);

    page.free();

    assertThat(pool.getFreeBytes()).isEqualTo(freeBytes);
    assertThat(NativeMemory.getLong(page.address())).isEqualTo(1);
    assertThatIllegalStateException().isThrownBy(() -> pool.pin(page, /* writable= */ false));
    pool.unpin(page, Retention.KEEP);
    assertThat(page.isPinned()).isFalse();
    assertThat(pool.getFreeBytes()).isEqualTo(freeBytes + PAGE_BYTES);
  }

  @Test
  void concurrentWritesSurviveAlternatingPoolSizes() {
    int threadCount = 4;
    List<Page> pages =
        Stream.generate(() -> createUnpinnedPage(0, Retention.KEEP)).limit(8).toList();
    Page sharedPage = createUnpinnedPage(-1, Retention.KEEP);
    AtomicBoolean isStopped = new AtomicBoolean();
    List<CompletableFuture<Long>> writeCounts =
        IntStream.range(0, threadCount)
            .mapToObj(
                index ->
                    CompletableFuture.supplyAsync(
                        () ->
                            incrementUntilStopped(
                                pages.subList(2 * index, 2 * index + 2), sharedPage, isStopped),
                        action -> Thread.ofPlatform().start(action)))
            .toList();

    for (int round = 0; round < 200; round++) {
      pool.setTargetBytes(0);
      Page page = createUnpinnedPage(round, Retention.KEEP);
      pool.setTargetBytes(POOL_BYTES);
      page.free();
    }
    isStopped.set(true);

    long expectedTotal = writeCounts.stream().mapToLong(CompletableFuture::join).sum();
    long total = 0;
    for (Page page : pages) {
      pool.pin(page, /* writable= */ false);
      total += NativeMemory.getLong(page.address());
      pool.unpin(page, Retention.FREE);
    }
    sharedPage.free();
    assertThat(total).isEqualTo(expectedTotal);
    assertThat(getPinnedBytes()).isZero();
    assertThat(pool.getPageStatistics().liveCount()).isZero();
  }

  /** Returns the number of increments. */
  private long incrementUntilStopped(List<Page> pages, Page sharedPage, AtomicBoolean isStopped) {
    SplittableRandom random = new SplittableRandom(1);
    long count = 0;
    for (; !isStopped.get() || count < 1_000; count++) {
      Page page = pages.get(random.nextInt(pages.size()));
      pool.pin(page, /* writable= */ true);
      pool.pin(sharedPage, /* writable= */ false);
      long increment = -NativeMemory.getLong(sharedPage.address());
      NativeMemory.putLong(page.address(), NativeMemory.getLong(page.address()) + increment);
      pool.unpin(sharedPage, Retention.KEEP);
      pool.unpin(page, Retention.KEEP);
    }
    return count;
  }
}
