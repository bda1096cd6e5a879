package io.willow.memory;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A small real manager per test. The timeout only turns a deadlock into a failure. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
abstract class ManagerTestBase {
  static final int PAGE_BYTES = 64 << 10;
  static final long POOL_BYTES = 32 << 20;

  @TempDir Path directory;
  MemoryManager manager;

  MemoryConfig.Builder newConfig() {
    return MemoryConfig.builder(POOL_BYTES, directory).cores(2);
  }

  void startManager(MemoryConfig.Builder config) {
    manager = MemoryManager.create(config.build());
  }

  @AfterEach
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void closeManager() {
    if (manager != null) {
      manager.close();
    }
  }

  static void waitUntil(BooleanSupplier condition) {
    while (!condition.getAsBoolean()) {
      LockSupport.parkNanos(1_000_000);
    }
  }

  static void waitForState(TaskHandle<?> handle, TaskState state) {
    waitUntil(() -> handle.getStatistics().state() == state);
  }

  /** Allocates until the reservation is refused. */
  static List<Page> allocateAll(Reservation reservation) {
    List<Page> pages = new ArrayList<>();
    while (reservation.tryEnsureAvailable(PAGE_BYTES)) {
      pages.add(reservation.allocate(PAGE_BYTES));
    }
    return pages;
  }
}
