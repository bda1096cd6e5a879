package io.willow.memory.pool;

import static org.assertj.core.api.Assertions.assertThat;

import io.willow.memory.MemoryConfig;
import io.willow.memory.spill.SpillBuffers;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OverheadMeasurementTest {
  private static final long POOL_BYTES = 32 << 20;
  private static final int ALLOCATION_BYTES = 2 << 20;
  private static final long OVERHEAD_BYTES = 100 << 20;

  @ParameterizedTest
  @CsvSource({"0, 0", "2, 0", "100, 1"})
  void anotherThreadAllocatesDuringTheReading(
      int allocationCount, long expectedExcessAllocations, @TempDir Path spillDirectory) {
    try (PagePool pool =
        new PagePool(
            MemoryConfig.builder(POOL_BYTES, spillDirectory).build(),
            SpillBuffers.forPool(POOL_BYTES),
            ALLOCATION_BYTES,
            CompletableFuture::join)) {
      Runnable allocation =
          () ->
              pool.unpin(
                  pool.allocate(ALLOCATION_BYTES, new AtomicLong()), PagePool.Retention.KEEP);
      AtomicInteger readingCount = new AtomicInteger();

      long overheadBytes =
          pool.measureOverheadBytes(
              () -> {
                if (readingCount.getAndIncrement() < allocationCount) {
                  CompletableFuture.runAsync(allocation).join();
                }
                return OVERHEAD_BYTES + pool.getResidentBytes();
              });

      assertThat(overheadBytes)
          .isEqualTo(OVERHEAD_BYTES + expectedExcessAllocations * ALLOCATION_BYTES);
    }
  }
}
