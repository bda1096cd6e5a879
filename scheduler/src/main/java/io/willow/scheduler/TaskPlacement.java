package io.willow.scheduler;

import io.willow.memory.TaskDemand;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Places a task on the worker where it is predicted to finish first, among its preferred workers
 * and a random sample of those with a free slot. Placing a task takes constant time.
 */
public final class TaskPlacement {
  private static final int SAMPLE_SIZE = 4;
  private static final int UNDERLOADED_SAMPLE_SIZE = 16;
  private static final int BACKLOG_TASKS_PER_CORE = 2;

  /** The assumed slowdown of a task that reads its input from another worker. */
  private static final double REMOTE_READ_FACTOR = 1.2;

  private final RandomGenerator random;
  private final WorkerSet freeWorkers = new WorkerSet();
  private final WorkerSet underloadedWorkers = new WorkerSet();
  private long backlogCount;
  private long overflowRoom;

  public TaskPlacement(RandomGenerator random) {
    this.random = random;
  }

  public boolean hasFreeSlot() {
    return !freeWorkers.isEmpty();
  }

  /** Returns whether the workers have enough tasks to stay busy while some wait for I/O. */
  public boolean isBacklogged() {
    return backlogCount >= 0;
  }

  /**
   * Returns whether {@link #chooseOverflowWorker} is likely to find one, and to have half of its
   * room left afterwards. That half is rounded up, like the guaranteed tasks of a second queue.
   */
  public boolean hasOverflowSlot() {
    return overflowRoom > 0;
  }

  public int countIdleCores() {
    return freeWorkers.stream()
        .mapToInt(
            worker -> Math.max(0, worker.coreCount - worker.taskCount - worker.foreignTaskCount))
        .sum();
  }

  /** Returns a view of the workers that have a free slot. */
  public List<WorkerSlots> getFreeWorkers() {
    return freeWorkers;
  }

  /** Returns a random worker that has a free slot, or null. */
  public @Nullable WorkerSlots sampleFreeWorker() {
    return freeWorkers.isEmpty() ? null : freeWorkers.get(random.nextInt(freeWorkers.size()));
  }

  /** Returns whether a worker with a free slot has fewer than two tasks for each core. */
  public boolean hasUnderloadedWorker() {
    return !underloadedWorkers.isEmpty();
  }

  /**
   * Returns the least loaded of a sample of the underloaded workers that are {@code eligible}, or
   * null. One that {@code isNear} the task's input goes first, unless that leaves a core idle.
   */
  public @Nullable WorkerSlots chooseUnderloadedWorker(
      Predicate<WorkerSlots> eligible, Predicate<WorkerSlots> isNear) {
    return underloadedWorkers.drawSample(random, UNDERLOADED_SAMPLE_SIZE, eligible).stream()
        .min(
            Comparator.<WorkerSlots, Boolean>comparing(worker -> !worker.hasIdleCore())
                .thenComparing(worker -> !isNear.test(worker))
                .thenComparingDouble(WorkerSlots::getTasksPerCore))
        .orElse(null);
  }

  /** Returns the best sampled worker that is {@code eligible}, or null. */
  public @Nullable WorkerSlots chooseWorker(
      TaskDemand demand, List<WorkerSlots> preferred, Predicate<WorkerSlots> eligible) {
    List<WorkerSlots> candidates = filterCandidates(preferred, eligible);
    int preferredCount = candidates.size();
    candidates.addAll(freeWorkers.drawSample(random, SAMPLE_SIZE, eligible));
    return chooseFastest(demand, candidates, preferredCount);
  }

  /** Returns the best of {@code workers} that is free and {@code eligible}, or null. */
  public static @Nullable WorkerSlots chooseWorkerAmong(
      TaskDemand demand, List<WorkerSlots> workers, Predicate<WorkerSlots> eligible) {
    return chooseFastest(demand, filterCandidates(workers, eligible), workers.size());
  }

  private static List<WorkerSlots> filterCandidates(
      List<WorkerSlots> workers, Predicate<WorkerSlots> eligible) {
    List<WorkerSlots> candidates = new ArrayList<>(workers);
    candidates.removeIf(worker -> !worker.hasFreeSlot || !eligible.test(worker));
    return candidates;
  }

  private static @Nullable WorkerSlots chooseFastest(
      TaskDemand demand, List<WorkerSlots> candidates, int preferredCount) {
    WorkerSlots best = null;
    double bestNanos = Double.POSITIVE_INFINITY;
    for (int index = 0; index < candidates.size(); index++) {
      WorkerSlots worker = candidates.get(index);
      double finishNanos =
          worker.load.predictFinishNanos(
              demand,
              index < preferredCount ? 1 : REMOTE_READ_FACTOR,
              worker.taskCount + worker.foreignTaskCount);
      if (finishNanos < bestNanos) {
        best = worker;
        bestNanos = finishNanos;
      }
    }
    return best;
  }

  /**
   * Returns a worker whose queue a task of raised priority may join although its slots are taken,
   * or null. The worker starts it ahead of the others. Even one core has room for two, since a
   * starved or overtaking task may have taken the first.
   */
  public static @Nullable WorkerSlots chooseOverflowWorker(
      List<WorkerSlots> sample, Predicate<WorkerSlots> eligible) {
    return sample.stream()
        .filter(
            worker ->
                worker.isAccepting
                    && worker.taskCount < worker.slotCount + Math.max(2, worker.coreCount))
        .filter(eligible)
        .min(Comparator.comparingInt(worker -> worker.taskCount))
        .orElse(null);
  }

  public void setAccepting(WorkerSlots worker, boolean isAccepting) {
    worker.isAccepting = isAccepting;
    updateFreeWorkers(worker);
  }

  public void addTask(WorkerSlots worker, TaskDemand demand) {
    worker.taskCount++;
    worker.load.addTask(demand);
    updateFreeWorkers(worker);
  }

  public void removeTask(WorkerSlots worker, TaskDemand demand) {
    worker.taskCount--;
    worker.load.removeTask(demand);
    updateFreeWorkers(worker);
  }

  public void applyReport(WorkerSlots worker, WorkerReport report) {
    worker.foreignTaskCount = Math.max(0, report.taskCount() - worker.taskCount);
    worker.load.applyReport(report);
    updateFreeWorkers(worker);
  }

  private void updateFreeWorkers(WorkerSlots worker) {
    backlogCount -= worker.backlogCount;
    overflowRoom -= worker.overflowRoom;
    worker.overflowRoom =
        worker.isAccepting
            ? Math.max(1, worker.coreCount / 2) - Math.max(0, worker.taskCount - worker.slotCount)
            : 0;
    overflowRoom += worker.overflowRoom;
    worker.backlogCount =
        worker.isAccepting
            ? worker.taskCount
                + worker.foreignTaskCount
                - Math.min(worker.slotCount, BACKLOG_TASKS_PER_CORE * worker.coreCount)
            : 0;
    backlogCount += worker.backlogCount;
    worker.hasFreeSlot = worker.isAccepting && worker.taskCount < worker.slotCount;
    freeWorkers.setMember(worker, worker.hasFreeSlot);
    underloadedWorkers.setMember(worker, worker.hasFreeSlot && worker.backlogCount < 0);
  }
}
