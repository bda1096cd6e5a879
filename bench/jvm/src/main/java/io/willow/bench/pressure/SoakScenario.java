package io.willow.bench.pressure;

import io.willow.memory.MemoryManager;
import io.willow.memory.TaskCancelledException;
import io.willow.memory.TaskHandle;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;

/** F3: keeps every slot busy while the budget changes and tasks are cancelled. */
final class SoakScenario {
  private static final int STEP_MILLIS = 50;

  private final MemoryManager manager;
  private final PressureBenchmark options;
  private final Random random;
  private long verifiedCount;
  private long cancelledCount;

  SoakScenario(MemoryManager manager, PressureBenchmark options) {
    this.manager = manager;
    this.options = options;
    random = new Random(options.seed);
  }

  void measure(Report report) throws InterruptedException {
    long endNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(options.durationSeconds);
    long capacityBytes = manager.getMaxMinimumBytes();
    long budgetChangeCount = 0;
    // Tasks arrive in waves, so that an idle manager admits many of them before they grow.
    while (endNanos - System.nanoTime() > 0) {
      List<TaskHandle<Long>> handles = new ArrayList<>();
      while (handles.size() < options.taskCount) {
        handles.add(submitTask(capacityBytes));
      }
      while (!handles.isEmpty()) {
        Thread.sleep(STEP_MILLIS);
        if (manager.getStatistics().tasks().watchdogReportCount() > 0) {
          throw new IllegalStateException("The watchdog reported a stall");
        }
        if (random.nextInt(10) == 0) {
          manager.setBudgetBytes(
              random.nextBoolean() ? capacityBytes : random.nextLong(capacityBytes));
          budgetChangeCount++;
        }
        if (random.nextInt(20) == 0) {
          handles.get(random.nextInt(handles.size())).cancel();
        }
        handles.removeIf(this::collectIfDone);
      }
    }
    report.addCount("verified_task", verifiedCount);
    report.addCount("cancelled_task", cancelledCount);
    report.addCount("budget_change", budgetChangeCount);
  }

  private TaskHandle<Long> submitTask(long capacityBytes) {
    Workload workload = Workload.values()[random.nextInt(Workload.values().length)];
    long rowCount = random.nextLong(1, (capacityBytes >> random.nextInt(8)) / RowSource.ROW_BYTES);
    long seed = random.nextLong();
    long inputDelayMillis = random.nextInt(600);
    return manager.submit(
        workload.createSpec(manager, random.nextInt(8)),
        task ->
            workload.runAndVerify(
                new RowSource(
                    task,
                    seed,
                    rowCount,
                    1,
                    rowCount / 64,
                    () ->
                        task.await(
                            new CompletableFuture<Boolean>()
                                .completeOnTimeout(
                                    true, inputDelayMillis, TimeUnit.MILLISECONDS)))));
  }

  private boolean collectIfDone(TaskHandle<Long> handle) {
    if (!handle.result().isDone()) {
      return false;
    }
    try {
      handle.result().join();
      verifiedCount++;
    } catch (CompletionException e) {
      if (!(e.getCause() instanceof TaskCancelledException)) {
        throw e;
      }
      cancelledCount++;
    }
    return true;
  }
}
