package io.willow.coordinator.driver.task;

import io.willow.coordinator.driver.shuffle.Forwarding;
import io.willow.coordinator.driver.stage.StageExecution;
import io.willow.coordinator.driver.stage.Task;
import io.willow.coordinator.membership.PlacementPolicy;
import io.willow.coordinator.membership.WorkerRegistry;
import io.willow.coordinator.runtime.EventLoop;
import io.willow.coordinator.state.ClusterState;
import io.willow.scheduler.ClusterCapacity;
import io.willow.scheduler.QueueShares;
import io.willow.scheduler.WorkerSlots;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Pairs free workers with the pending tasks of a job whose input they store or cache. */
final class TaskLocality {
  private static final int LAST_TASKS_PER_CORE = 6;
  private static final double LAST_ATTEMPTS_PER_CORE = 1.5;

  record Choice(Task task, WorkerSlots worker) {}

  private final EventLoop loop;
  private final ClusterState state;
  private final WorkerRegistry workers;
  private final TaskInputs inputs;
  private final Forwarding forwarding;
  private final JobAffinity affinity;
  private final QueueShares.Share<?> share;
  private final CacheLocality caches;
  private final Map<StageExecution, HolderLocality> holdersByStage = new HashMap<>();

  TaskLocality(
      EventLoop loop,
      ClusterState state,
      WorkerRegistry workers,
      TaskInputs inputs,
      Forwarding forwarding,
      JobAffinity affinity,
      QueueShares.Share<?> share) {
    this.loop = loop;
    this.state = state;
    this.workers = workers;
    this.inputs = inputs;
    this.forwarding = forwarding;
    this.caches = new CacheLocality(workers, inputs, affinity);
    this.affinity = affinity;
    this.share = share;
  }

  /**
   * Returns whether the stage may wait for the workers that store its input. Within one host a
   * remote read crosses no network, and a guaranteed task would wait for its siblings on the same
   * workers.
   */
  private boolean mayDelay(StageExecution stage) {
    return stage.scansStoredFiles
        && affinity.mayWaitForWorker()
        && !share.isNextTaskGuaranteed()
        && !state.getMembers().isSingleHost()
        && workers.getCapacity().workerCount() > PlacementPolicy.MAX_COPY_COUNT
        && (stage.getTasks().size() < workers.getCapacity().coreCount()
            || state.getJobs().getRunningJobCount() > 1)
        && !stage.sharing.isCopying()
        && !caches.isDelaying(stage)
        && stage.getNextPendingTask().startCount == 0;
  }

  /** See {@link HolderLocality#isDelayed}. */
  boolean isDelayed(StageExecution stage) {
    return mayDelay(stage) && getHolders(stage).isDelayed();
  }

  /**
   * Unless the stage may wait, chooses the worker first, by its load alone, so that locality never
   * leaves a core idle. Returns null if the next task in order should be placed instead.
   */
  @Nullable Choice chooseTask(
      StageExecution stage,
      Supplier<@Nullable WorkerSlots> workerChooser,
      Predicate<WorkerSlots> eligible) {
    if (mayDelay(stage)) {
      return getHolders(stage).chooseTask(eligible);
    }
    ClusterCapacity capacity = workers.getCapacity();
    // Two workers both hold every table file.
    boolean prefersHolders =
        (capacity.workerCount() > 2 || Forwarding.hasForwardedInput(stage))
            && stage.getTasks().size() >= capacity.coreCount();
    boolean prefersCaches = caches.isEnabled(stage);
    // A task that runs again holds up its readers.
    if (!(prefersHolders || prefersCaches)
        || stage.getNextPendingTask().startCount > 0
        || !(workerChooser.get() instanceof WorkerSlots worker)) {
      return null;
    }
    if (prefersCaches && caches.chooseTask(stage, worker, eligible) instanceof Choice choice) {
      return choice;
    }
    Task task = prefersHolders ? getHolders(stage).chooseTaskFor(worker) : null;
    return task == null ? null : new Choice(task, worker);
  }

  /** Returns false if the next task of {@code stage} prefers to wait for another worker. */
  boolean acceptsWorker(StageExecution stage, WorkerSlots freeWorker) {
    if (mayDelay(stage)) {
      return !getHolders(stage).isDelayed();
    }
    return affinity.acceptsWorker(freeWorker)
        && (!affinity.mayWaitForWorker()
            || stage.sharing.isCopying()
            || caches.acceptsWorker(stage, freeWorker));
  }

  private HolderLocality getHolders(StageExecution stage) {
    return holdersByStage.computeIfAbsent(
        stage,
        _ ->
            new HolderLocality(
                loop,
                workers,
                stage,
                state.getMembers().hasSeveralRacks(),
                task -> findHolders(stage, task)));
  }

  /**
   * Returns whether the last tasks of a job that runs alone should wait for a core, not only for a
   * slot. They rarely wait for their local input, and would otherwise queue on the slowest workers.
   */
  boolean shouldHoldBack(StageExecution stage, int runningAttemptCount) {
    HolderLocality holders = holdersByStage.get(stage);
    int coreCount = workers.getCapacity().coreCount();
    return holders != null
        && holders.hasHolders()
        && runningAttemptCount >= LAST_ATTEMPTS_PER_CORE * coreCount
        && stage.getPendingTasks().size() < LAST_TASKS_PER_CORE * coreCount
        && state.getJobs().getRunningJobCount() == 1;
  }

  private List<String> findHolders(StageExecution stage, Task task) {
    String targetId = forwarding.findTargetId(stage, task.slice);
    return targetId != null
        ? List.of(targetId)
        : inputs
            .findPreferredWorkers(stage, task.slice, inputs.createInputs(stage, task.slice))
            .stream()
            .map(WorkerSlots::getWorkerId)
            .toList();
  }
}
