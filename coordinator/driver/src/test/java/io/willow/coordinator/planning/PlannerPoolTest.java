package io.willow.coordinator.planning;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class PlannerPoolTest {
  private static final int BACKLOG_COUNT = 1_000;

  @Test
  void jobOfAnotherQueueDoesNotWaitForTheBacklogOfTheFirst() throws Exception {
    Semaphore permits = new Semaphore(0);
    AtomicInteger startedCount = new AtomicInteger();
    CompletableFuture<Integer> precedingCount = new CompletableFuture<>();
    try (PlannerPool pool = new PlannerPool("planner-")) {
      for (int index = 0; index < BACKLOG_COUNT; index++) {
        pool.execute(
            0,
            "night",
            () -> {
              startedCount.incrementAndGet();
              permits.acquireUninterruptibly();
            });
      }
      pool.execute(0, "other", () -> precedingCount.complete(startedCount.get()));
      permits.release(PlannerPool.THREAD_COUNT);

      assertThat(precedingCount.get(2, TimeUnit.MINUTES)).isLessThan(BACKLOG_COUNT / 2);
    } finally {
      permits.release(BACKLOG_COUNT);
    }
  }

  @Test
  void stalledThreadsAreReplaced() throws Exception {
    Semaphore permits = new Semaphore(0);
    CompletableFuture<Boolean> hasStarted = new CompletableFuture<>();
    try (PlannerPool pool = new PlannerPool("planner-")) {
      for (int index = 0; index < PlannerPool.THREAD_COUNT; index++) {
        pool.execute(0, "night", permits::acquireUninterruptibly);
      }
      pool.execute(0, "night", () -> hasStarted.complete(true));

      assertThat(hasStarted.get(2, TimeUnit.MINUTES)).isTrue();
    } finally {
      permits.release(PlannerPool.THREAD_COUNT);
    }
  }
}
