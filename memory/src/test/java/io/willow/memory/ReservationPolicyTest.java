package io.willow.memory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The baselines that reserve a peak for each task. */
class ReservationPolicyTest extends ManagerTestBase {
  private static final long BUDGET_BYTES = POOL_BYTES / 2;

  private void startManager(MemoryPolicy policy) {
    startManager(newConfig().policy(policy));
    manager.setBudgetBytes(BUDGET_BYTES);
  }

  private static TaskSpec createSpec(TaskDemand demand) {
    return new TaskSpec("task", 0, PAGE_BYTES, 0, demand);
  }

  /** Restarts a task until it succeeds, and returns the reservation of each run, in pages. */
  private List<Long> runWithRestarts(int pageCount, int reservedPageCount) {
    List<Long> reservedPageCounts = new ArrayList<>();
    TaskDemand demand = new TaskDemand(0, (long) reservedPageCount * PAGE_BYTES);
    while (true) {
      TaskHandle<Long> handle =
          manager.submit(createSpec(demand), new ReverseSequenceTask(pageCount));
      reservedPageCounts.add(handle.getStatistics().minimumBytes() / PAGE_BYTES);
      if (handle.result().handle((_, failure) -> failure).join()
          instanceof TaskKilledException killed) {
        demand = killed.doubleReservation(demand);
      } else {
        assertThat(handle.result().join())
            .isEqualTo(ReverseSequenceTask.computeExpectedSum(pageCount, PAGE_BYTES));
        return reservedPageCounts;
      }
    }
  }

  @Test
  void taskWithinItsReservationIsNotKilled() {
    startManager(MemoryPolicy.KILL);
    assertThat(runWithRestarts(20, 20)).containsExactly(20L);
    assertThat(manager.getStatistics().tasks().killCount()).isZero();
  }

  @Test
  void taskIsKilledUntilItsReservationSufficesAlthoughMemoryIsFree() {
    startManager(MemoryPolicy.KILL);
    assertThat(runWithRestarts(50, 10)).containsExactly(10L, 20L, 40L, 80L);
    MemoryStatistics statistics = manager.getStatistics();
    assertThat(statistics.tasks().killCount()).isEqualTo(3);
    assertThat(statistics.tasks().admissionCount()).isEqualTo(4);
    assertThat(statistics.pages().liveCount()).isZero();
  }

  @Test
  void taskWithTheLargestReservationSpills() {
    startManager(MemoryPolicy.KILL);
    assertThat(runWithRestarts(1_000, 100)).containsExactly(100L, 200L, 248L);
    assertThat(manager.getStatistics().spill().spilledBytes()).isPositive();
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "KILL")
  void otherPoliciesNeverKill(MemoryPolicy policy) {
    startManager(policy);
    assertThat(runWithRestarts(1_000, 10)).hasSize(1);
    assertThat(manager.getStatistics().tasks().killCount()).isZero();
  }

  @ParameterizedTest
  @EnumSource(names = {"PEAK", "KILL"})
  void sharedTableCanGrowBesideTheLargestReservation(MemoryPolicy policy) {
    startManager(policy);
    CompletableFuture<Long> input = new CompletableFuture<>();
    TaskHandle<Long> holder =
        manager.submit(createSpec(new TaskDemand(0, POOL_BYTES)), task -> task.await(input));
    waitForState(holder, TaskState.WAITING_FOR_INPUT);
    try (Reservation table = manager.newReservation("table", 0)) {
      assertThat(table.tryReserve(BUDGET_BYTES / 32)).isTrue();
    }
    input.complete(1L);
    assertThat(holder.result().join()).isEqualTo(1);
  }

  @ParameterizedTest
  @EnumSource(names = {"PEAK", "KILL"})
  void secondReservationWaitsInsteadOfDisplacingASharedTable(MemoryPolicy policy) {
    startManager(policy);
    CompletableFuture<Long> input = new CompletableFuture<>();
    TaskSpec spec = createSpec(new TaskDemand(0, BUDGET_BYTES / 3));
    try (Reservation table = manager.newReservation("table", 0)) {
      table.setRevocable(_ -> {});
      assertThat(table.tryReserve(BUDGET_BYTES / 2)).isTrue();
      TaskHandle<Long> first = manager.submit(spec, task -> task.await(input));
      TaskHandle<Long> second = manager.submit(spec, _ -> 2L);
      waitForState(first, TaskState.WAITING_FOR_INPUT);
      assertThat(second.getStatistics().state()).isEqualTo(TaskState.QUEUED);
      input.complete(1L);
      assertThat(second.result().join()).isEqualTo(2);
      assertThat(table.reservedBytes()).isEqualTo(BUDGET_BYTES / 2);
    }
  }
}
