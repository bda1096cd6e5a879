package io.willow.bench.pressure;

import io.willow.memory.MemoryManager;
import io.willow.memory.MemoryStatistics;
import io.willow.memory.TaskContext;
import io.willow.memory.TaskHandle;
import io.willow.memory.TaskSpec;
import java.util.List;
import java.util.stream.IntStream;

/**
 * F1: with the pool 90% granted, the oldest task grows 20-fold. Runs with and without the growth
 * alternate. Growth alone revokes nothing from the other tasks, so a last run also cuts the budget
 * repeatedly, to measure revocation latency.
 */
final class HotKeyScenario {
  private static final int GROWTH_FACTOR = 20;
  private static final long TOTAL_UPDATE_BYTES = 100L << 30;

  private final MemoryManager manager;
  private final int taskCount;
  private final long poolBytes;
  private final long totalPageCount;
  private long grantedBytesAtStart;

  HotKeyScenario(MemoryManager manager, int taskCount) {
    this.manager = manager;
    this.taskCount = taskCount;
    MemoryStatistics.Grants grants = manager.getStatistics().grants();
    poolBytes = grants.poolBytes();
    totalPageCount =
        Math.ceilDiv(poolBytes * 9 / 10 - grants.grantedBytes(), manager.pageBytes()) - taskCount;
  }

  void measure(Report report) throws InterruptedException {
    // Warms up the JIT compiler.
    runTasks(true, false);
    for (int run = 1; run <= 3; run++) {
      long baselineNanos = runTasks(false, false);
      report.addPercent("slowdown_" + run, runTasks(true, false) - baselineNanos, baselineNanos);
    }
    report.addPercent("granted_at_start", grantedBytesAtStart, poolBytes);
    report.addCount("refusal", manager.getStatistics().grants().refusalCount());
    report.addCount("growth_revocation", manager.getStatistics().grants().revocationCount());
    runTasks(true, true);
  }

  /** Returns the time until the last task other than the hot one finishes. */
  private long runTasks(boolean grow, boolean cutBudget) throws InterruptedException {
    StartBarrier barrier = new StartBarrier(taskCount);
    List<TaskHandle<Long>> handles =
        IntStream.range(0, taskCount)
            .mapToObj(
                index ->
                    manager.submit(
                        TaskSpec.of("task-" + index, manager.pageBytes()),
                        task -> runTask(task, index, grow && index == 0, barrier)))
            .toList();
    barrier.awaitTasks();
    grantedBytesAtStart = manager.getStatistics().grants().grantedBytes();
    long startNanos = System.nanoTime();
    barrier.releaseTasks();
    while (cutBudget && !handles.getLast().result().isDone()) {
      manager.setBudgetBytes(manager.getMaxMinimumBytes() * 3 / 4);
      Thread.sleep(20);
      manager.setBudgetBytes(Long.MAX_VALUE);
      Thread.sleep(80);
    }
    handles.getFirst().result().join();
    return handles.stream().skip(1).mapToLong(handle -> handle.result().join()).max().orElseThrow()
        - startNanos;
  }

  private long runTask(TaskContext task, int index, boolean grow, StartBarrier barrier) {
    try (CounterTable table = new CounterTable(task)) {
      int pageCount = (int) ((totalPageCount + taskCount - 1 - index) / taskCount);
      table.addPages(pageCount);
      barrier.awaitOpening(task);
      if (grow) {
        table.addPages((GROWTH_FACTOR - 1) * pageCount);
      }
      for (long bytes = 0; bytes < TOTAL_UPDATE_BYTES / taskCount; bytes += task.pageBytes()) {
        table.updateNextPage();
      }
      table.verifyCounters();
      return System.nanoTime();
    }
  }
}
