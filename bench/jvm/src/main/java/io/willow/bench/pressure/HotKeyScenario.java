package io.willow.bench.pressure;

import io.willow.memory.MemoryManager;
import io.willow.memory.TaskContext;
import io.willow.memory.TaskHandle;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Random;

/**
 * F1: with the pool 90% granted to sorts, aggregations and joins, one task grows 20-fold.
 *
 * <p>The other tasks each run their operator several times, so they release memory that the hot
 * task takes and must then revoke it. The hot task has a priority that gives it a core, and repeats
 * its growth, with each operator in turn, until the others finish. In a baseline trial it runs the
 * same operators at its initial size.
 */
final class HotKeyScenario {
  private static final int GROWTH_FACTOR = 20;
  private static final double GRANTED_FRACTION = 0.9;
  private static final double CALIBRATION_TOLERANCE = 0.015;
  private static final int MAX_CALIBRATION_STEPS = 20;
  private static final List<Workload> WORKLOADS =
      List.of(Workload.SORT, Workload.AGGREGATE, Workload.JOIN);

  /** Aggregations and joins hold their whole table during all passes but the first. */
  private static final int PASS_COUNT = 8;

  private static final long HOT_TASK_AGE = Integer.MIN_VALUE;
  private static final int SAMPLE_INTERVAL_MILLIS = 20;

  private final MemoryManager manager;
  private final PressureBenchmark options;
  private final long poolBytes;
  private long meanRowCount;

  HotKeyScenario(MemoryManager manager, PressureBenchmark options) {
    this.manager = manager;
    this.options = options;
    poolBytes = manager.getStatistics().grants().poolBytes();
    meanRowCount = poolBytes / options.taskCount / RowSource.ROW_BYTES / 4;
  }

  void measure(Report report, int repeatCount) throws InterruptedException {
    calibrateRowCount();
    long grownRowCount =
        (long)
            (GROWTH_FACTOR
                * GRANTED_FRACTION
                * poolBytes
                / options.taskCount
                / RowSource.ROW_BYTES);
    for (int repeat = 1; repeat <= repeatCount; repeat++) {
      LongSummaryStatistics baseline = new Trial(meanRowCount).runToCompletion();
      Trial trial = new Trial(grownRowCount);
      LongSummaryStatistics growth = trial.runToCompletion();
      report.addPercent(
          "mean_slowdown_" + repeat, growth.getSum() - baseline.getSum(), baseline.getSum());
      report.addPercent(
          "last_slowdown_" + repeat, growth.getMax() - baseline.getMax(), baseline.getMax());
      if (repeat == repeatCount) {
        report.addPercent("granted_at_start", trial.grantedBytesAtStart, poolBytes);
        report.addPercent("mean_granted", (long) trial.grantedBytes.getAverage(), poolBytes);
        report.add("trial_seconds", growth.getMax() / 1e9);
        report.addCount("trial_growth", trial.hotTask.result().join());
      }
    }
  }

  /** Finds the input size at which the tasks' states fill the pool to {@link #GRANTED_FRACTION}. */
  private void calibrateRowCount() throws InterruptedException {
    double fraction = 0;
    for (int step = 0; step < MAX_CALIBRATION_STEPS; step++) {
      Trial trial = new Trial(meanRowCount);
      trial.cancelTasks();
      fraction = (double) trial.grantedBytesAtStart / poolBytes;
      if (fraction >= GRANTED_FRACTION && fraction <= GRANTED_FRACTION + CALIBRATION_TOLERANCE) {
        return;
      }
      meanRowCount =
          (long) (meanRowCount * (GRANTED_FRACTION + CALIBRATION_TOLERANCE / 2) / fraction);
    }
    throw new IllegalStateException(
        "The tasks hold a fraction of %.2f of the pool, expected %.2f; raise --memory-mib"
            .formatted(fraction, GRANTED_FRACTION));
  }

  /** One set of tasks, which hold their initial states when the constructor returns. */
  private final class Trial {
    private final StartBarrier barrier = new StartBarrier(options.taskCount);
    private final List<TaskHandle<Long>> otherTasks = new ArrayList<>();
    private final LongSummaryStatistics grantedBytes = new LongSummaryStatistics();
    private final TaskHandle<Long> hotTask;
    private final long grantedBytesAtStart;
    private volatile boolean othersFinished;

    Trial(long hotRowCount) throws InterruptedException {
      hotTask =
          manager.submit(
              Workload.JOIN.createSpec(manager, HOT_TASK_AGE),
              task -> runHotTask(task, hotRowCount));
      Random random = new Random(options.seed);
      for (int index = 1; index < options.taskCount; index++) {
        Workload workload = WORKLOADS.get(index % WORKLOADS.size());
        long rowCount = (long) (meanRowCount * random.nextDouble(0.5, 1.5));
        long seed = random.nextLong();
        otherTasks.add(
            manager.submit(
                workload.createSpec(manager, 0),
                task -> runOtherTask(task, workload, seed, rowCount)));
      }
      barrier.awaitTasks();
      grantedBytesAtStart = manager.getStatistics().grants().grantedBytes();
    }

    /** Returns the nanoseconds until each task other than the hot one finishes. */
    LongSummaryStatistics runToCompletion() throws InterruptedException {
      long startNanos = System.nanoTime();
      barrier.releaseTasks();
      while (otherTasks.stream().noneMatch(handle -> handle.result().isDone())) {
        grantedBytes.accept(manager.getStatistics().grants().grantedBytes());
        Thread.sleep(SAMPLE_INTERVAL_MILLIS);
      }
      LongSummaryStatistics elapsedNanos =
          otherTasks.stream()
              .mapToLong(handle -> handle.result().join() - startNanos)
              .summaryStatistics();
      othersFinished = true;
      hotTask.result().join();
      return elapsedNanos;
    }

    void cancelTasks() {
      List<TaskHandle<Long>> handles = new ArrayList<>(otherTasks);
      handles.add(hotTask);
      handles.forEach(TaskHandle::cancel);
      handles.forEach(handle -> handle.result().exceptionally(_ -> 0L).join());
    }

    /** Returns how many operators it ran. */
    private long runHotTask(TaskContext task, long hotRowCount) {
      int runCount = 0;
      while (!othersFinished) {
        RowSource source =
            new RowSource(
                task,
                options.seed + runCount,
                hotRowCount,
                1,
                meanRowCount,
                () -> barrier.awaitOpening(task));
        WORKLOADS.get(runCount++ % WORKLOADS.size()).runAndVerify(source);
      }
      return runCount;
    }

    /** Returns the time at which it finished. */
    private long runOtherTask(TaskContext task, Workload workload, long seed, long rowCount) {
      int passCount = workload == Workload.SORT ? 1 : PASS_COUNT;
      // Sorting a row costs about as much as half of the other operators' passes.
      int roundCount = (workload == Workload.SORT ? 2 : 1) * options.roundCount;
      for (int round = 0; round < roundCount; round++) {
        workload.runAndVerify(
            new RowSource(
                task, seed, rowCount, passCount, rowCount, () -> barrier.awaitOpening(task)),
            new RowSource(task, seed, rowCount, 1, 0, () -> {}));
      }
      return System.nanoTime();
    }
  }
}
