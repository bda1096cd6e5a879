package io.willow.memory.pool;

import static org.assertj.core.api.Assertions.assertThat;

import io.willow.memory.MemoryConfig;
import io.willow.memory.MemoryManager;
import io.willow.memory.Page;
import io.willow.memory.Reservation;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class WriteOrderTest {
  private static final int PAGE_BYTES = 64 << 10;
  private static final int POOL_BYTES = 32 << 20;

  /** Two sequences alternate, as the partitions of an aggregation do. */
  @Test
  void pageIsWrittenNextToItsSuccessor(@TempDir Path directory) {
    List<Page> pages = new ArrayList<>();
    try (MemoryManager manager =
            MemoryManager.create(MemoryConfig.builder(POOL_BYTES, directory).cores(2).build());
        Reservation reservation = manager.newReservation("partitions", PAGE_BYTES)) {
      for (int index = 0; index < 2 * POOL_BYTES / PAGE_BYTES; index++) {
        pages.add(reservation.allocate(PAGE_BYTES));
        if (index >= 2) {
          pages.get(index - 2).setSuccessor(pages.getLast());
        }
        reservation.unpin(pages.getLast());
      }
      // The statistics take the pool's lock, which publishes the disk copies.
      while (manager.getStatistics().spill().usedBytes() == 0
          || !((PoolPage) pages.get(2)).hasDiskCopy()) {
        LockSupport.parkNanos(1_000_000);
      }
      assertThat(((PoolPage) pages.get(2)).followsOnDisk((PoolPage) pages.get(0))).isTrue();
      reservation.freeAll(pages);
    }
  }
}
