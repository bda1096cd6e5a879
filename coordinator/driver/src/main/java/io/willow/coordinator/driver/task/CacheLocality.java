package io.willow.coordinator.driver.task;

import static java.util.Objects.requireNonNull;

import io.willow.coordinator.driver.stage.StageExecution;
import io.willow.coordinator.driver.stage.Task;
import io.willow.coordinator.membership.WorkerRegistry;
import io.willow.coordinator.membership.WorkerSession;
import io.willow.scheduler.TaskSlice;
import io.willow.scheduler.WorkerSlots;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Gives each range of a Parquet file to the same worker in all jobs, so that its pages are
 * decompressed and cached once. No worker reports its cache: a hash of the range selects it. See
 * journal/scan-cache.md.
 */
final class CacheLocality {
  private static final double MAX_LOAD_RATIO = 2;

  /** Bounds the wait for a worker whose slots do not free up. */
  private static final int MAX_DECLINED_SLOTS_PER_WORKER = 16;

  /** Among more workers, nearly every job would decline every slot at the end of its scan. */
  private static final int MAX_DELAYING_WORKER_COUNT = 16;

  private final WorkerRegistry workers;
  private final TaskInputs inputs;
  private final JobAffinity affinity;
  private final Map<StageExecution, LocalTasks> tasksByStage = new HashMap<>();

  /** The slots that were declined since a task last started on the worker that caches its input. */
  private int declinedSlotCount;

  CacheLocality(WorkerRegistry workers, TaskInputs inputs, JobAffinity affinity) {
    this.workers = workers;
    this.inputs = inputs;
    this.affinity = affinity;
  }

  /** A job that stays in one group of workers has too few of the caches to choose from. */
  boolean isEnabled(StageExecution stage) {
    return stage.plan.benefitsFromCacheLocality(workers.getCapacity())
        && affinity.getWorkerCount() == workers.getCapacity().workerCount();
  }

  /** Returns whether the stage may wait for the workers that cache its input. */
  boolean isDelaying(StageExecution stage) {
    return workers.getCapacity().workerCount() <= MAX_DELAYING_WORKER_COUNT && isEnabled(stage);
  }

  /**
   * Returns false if the slot of {@code freeWorker} should go to another job, while the stage waits
   * for the workers that cache its input. This is delay scheduling.
   */
  boolean acceptsWorker(StageExecution stage, WorkerSlots freeWorker) {
    int workerCount = workers.getCapacity().workerCount();
    return !isDelaying(stage)
        || freeWorker.hasIdleCore()
        || stage.getNextPendingTask().startCount > 0
        || findChoice(stage, freeWorker, _ -> true) != null
        || ++declinedSlotCount > MAX_DECLINED_SLOTS_PER_WORKER * workerCount;
  }

  /**
   * Returns a task whose input {@code freeWorker} caches. Without one, the next task queues at its
   * own worker unless that is far busier.
   */
  TaskLocality.@Nullable Choice chooseTask(
      StageExecution stage, WorkerSlots freeWorker, Predicate<WorkerSlots> eligible) {
    TaskLocality.Choice choice = findChoice(stage, freeWorker, eligible);
    declinedSlotCount = choice == null ? declinedSlotCount : 0;
    return choice;
  }

  private TaskLocality.@Nullable Choice findChoice(
      StageExecution stage, WorkerSlots freeWorker, Predicate<WorkerSlots> eligible) {
    LocalTasks tasks =
        tasksByStage.computeIfAbsent(
            stage, _ -> new LocalTasks(stage, task -> findOwner(stage, task)));
    tasks.extendIndex();
    if (tasks.findTask(freeWorker.getWorkerId()) instanceof Task task) {
      return new TaskLocality.Choice(task, freeWorker);
    }
    if (freeWorker.hasIdleCore()) {
      return null;
    }
    Task task = stage.getNextPendingTask();
    return findOwner(stage, task).stream()
        .map(ownerId -> requireNonNull(workers.findAvailable(ownerId)).getSlots())
        .filter(WorkerSlots::hasFreeSlot)
        .filter(owner -> owner.getTasksPerCore() < MAX_LOAD_RATIO * freeWorker.getTasksPerCore())
        .filter(eligible)
        .map(owner -> new TaskLocality.Choice(task, owner))
        .findFirst()
        .orElse(null);
  }

  /** Returns at most one worker, which also stores the input if any worker does. */
  private List<String> findOwner(StageExecution stage, Task task) {
    if (!(task.slice instanceof TaskSlice.Splits splits)) {
      return List.of();
    }
    int rangeId = stage.plan.findRangeId(splits);
    List<String> holderIds =
        inputs.findPreferredWorkers(stage, splits, inputs.createInputs(stage, splits)).stream()
            .map(WorkerSlots::getWorkerId)
            .sorted()
            .toList();
    List<WorkerSession> ring = workers.getTopology().getRing();
    return List.of(
        holderIds.isEmpty()
            ? ring.get(Math.floorMod(rangeId, ring.size())).getId()
            : holderIds.get(Math.floorMod(rangeId, holderIds.size())));
  }
}
