package io.willow.bench.pressure;

import io.willow.memory.MemoryManager;
import io.willow.memory.MemoryStatistics;
import io.willow.memory.TaskHandle;
import java.util.List;
import java.util.stream.IntStream;

/** F2: tasks that each hold about half their share all continue at the same moment. */
record GrowthScenario(MemoryManager manager, PressureBenchmark options) {
  private static final int MAX_PAUSE_COUNT = 3;
  private static final double MAX_SPILLED_PER_INPUT = 1.5;

  void measure(Report report) throws InterruptedException {
    long poolBytes = manager.getStatistics().grants().poolBytes();
    long shareRowCount = poolBytes / options.taskCount / RowSource.ROW_BYTES;
    long rowCount = (long) (shareRowCount * options.demandFactor);
    StartBarrier barrier = new StartBarrier(options.taskCount);
    List<TaskHandle<Long>> handles =
        IntStream.range(0, options.taskCount)
            .mapToObj(
                index ->
                    manager.submit(
                        options.workload.createSpec(manager, 0),
                        task ->
                            options.workload.runAndVerify(
                                new RowSource(
                                    task,
                                    options.seed * options.taskCount + index,
                                    rowCount,
                                    1,
                                    shareRowCount / 3,
                                    () -> barrier.awaitOpening(task)))))
            .toList();
    barrier.awaitTasks();
    report.addPercent(
        "granted_at_start", manager.getStatistics().grants().grantedBytes(), poolBytes);
    long busyNanosAtStart = manager.getStatistics().tasks().busyCoreNanos();
    long startNanos = System.nanoTime();
    barrier.releaseTasks();
    long inputBytes = handles.stream().mapToLong(handle -> handle.result().join()).sum();
    long elapsedNanos = System.nanoTime() - startNanos;
    MemoryStatistics statistics = manager.getStatistics();
    MemoryStatistics.Spill spill = statistics.spill();
    report.add("seconds", elapsedNanos / 1e9);
    double spilledPerInput = (double) spill.spilledBytes() / inputBytes;
    report.add("spilled_per_input", spilledPerInput);
    report.add(
        "disk_mib_per_second",
        (spill.writtenBytes() + spill.readBytes()) / Report.MEBIBYTE / (elapsedNanos / 1e9));
    report.addPercent(
        "busy_core",
        statistics.tasks().busyCoreNanos() - busyNanosAtStart,
        elapsedNanos * options.cores);
    int maxPauseCount =
        handles.stream()
            .mapToInt(handle -> handle.getStatistics().pauseCount())
            .max()
            .orElseThrow();
    report.addCount("max_task_pause", maxPauseCount);
    if (maxPauseCount > MAX_PAUSE_COUNT || spilledPerInput > MAX_SPILLED_PER_INPUT) {
      throw new IllegalStateException("The tasks thrashed: " + report.toJson());
    }
  }
}
