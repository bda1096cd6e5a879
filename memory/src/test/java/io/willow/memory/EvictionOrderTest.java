package io.willow.memory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class EvictionOrderTest extends ManagerTestBase {
  private static final int POOL_PAGE_COUNT = (int) (POOL_BYTES / PAGE_BYTES);

  /** The pages are freed in the order of their creation, like the outputs of a series of jobs. */
  @Test
  void lastingSmallExcessOfOutputSpillsOnlyAPartOfIt() {
    startManager(newConfig().scratchBytes(PAGE_BYTES));
    Queue<Page> livePages = new ArrayDeque<>();
    int pageCount = 6 * POOL_PAGE_COUNT;
    try (Reservation reservation = manager.newReservation("output", PAGE_BYTES)) {
      for (int index = 0; index < pageCount; index++) {
        Page page = reservation.allocate(PAGE_BYTES);
        reservation.unpin(page);
        Page.evictFirst(List.of(page));
        livePages.add(page);
        if (livePages.size() > POOL_PAGE_COUNT) {
          livePages.remove().free();
        }
      }
      livePages.forEach(Page::free);
    }
    assertThat(manager.getStatistics().spill().spilledBytes())
        .isBetween(1L, (long) pageCount * PAGE_BYTES / 2);
  }
}
