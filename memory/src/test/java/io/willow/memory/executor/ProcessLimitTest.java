package io.willow.memory.executor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.HotSpotDiagnosticMXBean;
import io.willow.memory.AdmissionRejectedException;
import io.willow.memory.MemoryConfig;
import io.willow.memory.MemoryManager;
import io.willow.memory.NativeMemory;
import io.willow.memory.Page;
import io.willow.memory.ProcessLimit;
import io.willow.memory.Reservation;
import io.willow.memory.TaskSpec;
import io.willow.memory.pool.PagePool;
import io.willow.memory.spill.SpillBuffers;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ProcessLimitTest {
  private static final long MEGABYTE = 1 << 20;
  private static final long SECOND_NANOS = 1_000_000_000;
  private static final int PAGE_BYTES = 64 << 10;

  @TempDir Path directory;

  @Test
  void poolSizeFallsAtOnceAndRisesAfterDelay() {
    var controller =
        new ResidentSizeController(
            new ProcessLimit(256 * MEGABYTE, 24 * MEGABYTE, 90 * MEGABYTE), 128 * MEGABYTE, 0);
    assertThat(controller.updatePoolBytes(80 * MEGABYTE, 1)).isEqualTo(128 * MEGABYTE);
    assertThat(controller.updatePoolBytes(121 * MEGABYTE, 2)).isEqualTo(110 * MEGABYTE);
    assertThat(controller.updatePoolBytes(200 * MEGABYTE, 3)).isEqualTo(32 * MEGABYTE);
    assertThat(controller.updatePoolBytes(112 * MEGABYTE, 4)).isEqualTo(32 * MEGABYTE);
    assertThat(controller.updatePoolBytes(80 * MEGABYTE, 2 * SECOND_NANOS))
        .isEqualTo(120 * MEGABYTE);
    assertThat(controller.updatePoolBytes(80 * MEGABYTE, 3 * SECOND_NANOS))
        .isEqualTo(128 * MEGABYTE);
  }

  @Test
  void shrinkingPoolKeepsContentAndHonorsPinsAboveTarget() throws InterruptedException {
    MemoryConfig config = MemoryConfig.builder(32 * MEGABYTE, directory).cores(1).build();
    try (PagePool pool =
        new PagePool(
            config, SpillBuffers.forPool(config.poolBytes()), MEGABYTE, CompletableFuture::join)) {
      List<Page> pages = new ArrayList<>();
      for (int index = 0; index < 24 * MEGABYTE / PAGE_BYTES; index++) {
        pages.add(pool.allocate(PAGE_BYTES, new AtomicLong()));
        NativeMemory.putInt(pages.getLast().address(), index);
        pool.unpin(pages.getLast(), PagePool.Retention.KEEP);
      }
      assertThat(pool.getResidentBytes()).isGreaterThan(24 * MEGABYTE);

      pool.setTargetBytes(8 * MEGABYTE);
      while (pool.getResidentBytes() > 8 * MEGABYTE) {
        Thread.sleep(1);
      }

      for (int index = 0; index < pages.size(); index++) {
        pool.pin(pages.get(index), false);
        assertThat(NativeMemory.getInt(pages.get(index).address())).isEqualTo(index);
      }
      pages.forEach(page -> pool.unpin(page, PagePool.Retention.FREE));
      assertThat(pool.getResidentBytes()).isLessThanOrEqualTo(8 * MEGABYTE);
    }
  }

  @Test
  void processAboveItsLimitReportsItAndGrantsNothingButAdmitsTheLargestMinimum() throws Exception {
    CompletableFuture<String> exhaustion = new CompletableFuture<>();
    MemoryConfig config =
        MemoryConfig.builder(64 * MEGABYTE, directory)
            .cores(1)
            .processLimit(new ProcessLimit(MEGABYTE, 0, 32 * MEGABYTE, exhaustion::complete))
            .build();
    try (MemoryManager manager = MemoryManager.create(config)) {
      assertThat(exhaustion.get(1, TimeUnit.MINUTES)).endsWith("of a limit of 1 MB");
      assertThat(isGrantable(manager, MEGABYTE)).isFalse();
      long maxBytes = manager.getMaxMinimumBytes();
      assertThat(maxBytes).isBetween(16 * MEGABYTE, 32 * MEGABYTE);
      assertThat(manager.submit(TaskSpec.of("largest", maxBytes), _ -> 1).result().join()).isOne();
      assertThatThrownBy(() -> manager.submit(TaskSpec.of("too large", maxBytes + 1), _ -> 1))
          .isInstanceOf(AdmissionRejectedException.class);
    }
  }

  @Test
  void jvmIsTrimmedWhileSeveralMinimumsExceedTheGuaranteedPool() throws InterruptedException {
    long limitBytes = 1L << 40;
    AtomicLong minimumBytes = new AtomicLong(limitBytes);
    MemoryConfig config = MemoryConfig.builder(32 * MEGABYTE, directory).cores(1).build();
    try (PagePool pool =
        new PagePool(
            config, SpillBuffers.forPool(config.poolBytes()), MEGABYTE, CompletableFuture::join)) {
      AtomicBoolean isStopped = new AtomicBoolean();
      HotSpotDiagnosticMXBean options =
          ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
      options.setVMOption("MaxHeapFreeRatio", "70");
      BooleanSupplier isTrimming =
          () -> !options.getVMOption("MaxHeapFreeRatio").getValue().equals("70");
      Thread monitor =
          Thread.ofPlatform()
              .daemon()
              .start(
                  new ResidentSizeMonitor(
                      new ProcessLimit(limitBytes, 0, MEGABYTE),
                      limitBytes,
                      pool,
                      _ -> {},
                      minimumBytes::get,
                      () -> false,
                      new Semaphore(0),
                      isStopped::get));
      try {
        while (!isTrimming.getAsBoolean()) {
          Thread.sleep(1);
        }
        minimumBytes.set(0);
        while (isTrimming.getAsBoolean()) {
          Thread.sleep(1);
        }
      } finally {
        isStopped.set(true);
        monitor.join();
      }
    }
  }

  private static boolean isGrantable(MemoryManager manager, long bytes) {
    try (Reservation reservation = manager.newReservation("probe", 0)) {
      return reservation.tryEnsureAvailable(bytes);
    }
  }
}
