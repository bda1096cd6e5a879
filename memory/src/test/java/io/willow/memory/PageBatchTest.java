package io.willow.memory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The paths that avoid acquisitions of the pool's lock. */
class PageBatchTest extends ManagerTestBase {
  private long getPinnedBytes() {
    return manager.getStatistics().pages().pinnedBytes();
  }

  private void runTask(TaskBody<Boolean> body) {
    startManager(newConfig());
    manager.submit(TaskSpec.of("test", PAGE_BYTES), body).result().join();
    assertThat(manager.getStatistics().pages().liveCount()).isZero();
    assertThat(getPinnedBytes()).isZero();
  }

  @Test
  void sparePagesStayWithinTheGrantAndEndWithARevocation() {
    runTask(
        task -> {
          Reservation reservation = task.newReservation("test", PAGE_BYTES);
          List<Page> pages = new ArrayList<>();
          int spareStepCount = 0;
          while (spareStepCount < 50) {
            assertThat(reservation.tryEnsureAvailable(PAGE_BYTES)).isTrue();
            pages.add(reservation.allocate(PAGE_BYTES));
            assertThat(getPinnedBytes())
                .isLessThanOrEqualTo(manager.listTasks().getFirst().grantedBytes());
            spareStepCount += getPinnedBytes() > reservation.pinnedBytes() ? 1 : 0;
          }
          manager.setBudgetBytes(PAGE_BYTES);
          task.safePoint();
          assertThat(getPinnedBytes()).isEqualTo(reservation.pinnedBytes());
          reservation.freeAll(pages);
          return true;
        });
  }

  @Test
  void copyWithoutAPinNeverReturnsTheContentOfAReusedAllocation() {
    runTask(
        task -> {
          Reservation reservation = task.newReservation("test", PAGE_BYTES);
          long target = task.scratch().allocate(PAGE_BYTES);
          for (int round = 0; round < 500; round++) {
            Page page = allocateFilledPage(reservation, (byte) 1);
            assertThat(page.tryCopyUnpinned(0, target, PAGE_BYTES)).isTrue();
            CompletableFuture<?> reuse =
                CompletableFuture.runAsync(() -> overwriteAllocation(page));
            while (page.tryCopyUnpinned(0, target, PAGE_BYTES)) {
              assertThat(NativeMemory.getByte(target + PAGE_BYTES - 1)).isEqualTo((byte) 1);
            }
            reuse.join();
          }
          return true;
        });
  }

  private void overwriteAllocation(Page page) {
    try (Reservation reservation = manager.newReservation("other", PAGE_BYTES)) {
      page.free();
      allocateFilledPage(reservation, (byte) 2).free();
    }
  }

  private static Page allocateFilledPage(Reservation reservation, byte value) {
    Page page = reservation.allocate(PAGE_BYTES);
    NativeMemory.fill(page.address(), PAGE_BYTES, value);
    reservation.unpin(page);
    return page;
  }

  @Test
  void freeAllAcceptsUnpinnedFreedAndRepeatedlyPinnedPages() {
    runTask(
        task -> {
          Reservation reservation = task.newReservation("test", PAGE_BYTES);
          List<Page> pages = allocateAll(reservation);
          reservation.unpin(pages.get(1));
          reservation.free(pages.get(40));
          reservation.pin(pages.getLast());
          reservation.freeAll(pages);
          assertThat(reservation.pinnedBytes()).isZero();
          assertThat(pages).noneMatch(Page::isPinned);
          return true;
        });
  }
}
