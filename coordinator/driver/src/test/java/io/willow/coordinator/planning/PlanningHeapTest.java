package io.willow.coordinator.planning;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

class PlanningHeapTest {
  @Test
  void onlyLongStatementsWaitForTheBudget() throws InterruptedException {
    PlanningHeap heap = new PlanningHeap(1 << 20);
    String longSql = " ".repeat(1 << 20);
    List<String> order = new CopyOnWriteArrayList<>();
    Thread second = new Thread(() -> heap.callWithinBudget(longSql, () -> order.add("second")));

    heap.callWithinBudget(
        longSql,
        () -> {
          second.start();
          while (second.isAlive() && second.getState() != Thread.State.WAITING) {
            Thread.onSpinWait();
          }
          return heap.callWithinBudget("SELECT 1", () -> order.add("short"));
        });

    second.join();
    assertThat(order).containsExactly("short", "second");
  }
}
