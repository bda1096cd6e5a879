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
import io.willow.scheduler.TaskSlice;
import io.willow.scheduler.WorkerSlots;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Pairs free workers with the pending tasks of a job whose input they store or cache. */
final class TaskLocality {
  private static final int LAST_TASKS_PER_CORE = 6;
  private static final double LAST_ATTEMPTS_PER_CORE = 1.5;
  private static final int MAX_RECENT_WORKER_COUNT = 8;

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
  private final Map<StageExecution, List<String>> shuffleHolderIds = new HashMap<>();

  /** The last workers that started a task of a delaying stage, the latest first. */
  private final SequencedSet<WorkerSlots> recentWorkers = new LinkedHashSet<>();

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
    return (stage.scansStoredFiles ? mayDelayScan(stage) : mayDelayReader(stage))
        && affinity.mayWaitForWorker()
        && !share.isNextTaskGuaranteed()
        && !state.getMembers().isSingleHost()
        && !stage.sharing.isCopying()
        && stage.getNextPendingTask().startCount == 0;
  }

  private boolean mayDelayScan(StageExecution stage) {
    return workers.getCapacity().workerCount() > PlacementPolicy.MAX_COPY_COUNT
        && (stage.getTasks().size() < workers.getCapacity().coreCount()
            || state.getJobs().getRunningJobCount() > 1)
        && !caches.isDelaying(stage);
  }

  private boolean mayDelayReader(StageExecution stage) {
    return affinity.isClusterBusy() && !getShuffleHolderIds(stage).isEmpty();
  }

  private List<String> getShuffleHolderIds(StageExecution stage) {
    return shuffleHolderIds.computeIfAbsent(
        stage,
        _ ->
            stage.plan.scans().isEmpty() && !stage.sharing.isCopying()
                ? ShuffleHolders.findHolderIds(stage)
                : List.of());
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
      Choice choice = getHolders(stage).chooseTask(eligible);
      if (choice != null && affinity.isClusterBusy()) {
        getHolders(stage).reserveTasks(choice.worker());
        recentWorkers.addFirst(choice.worker());
        if (recentWorkers.size() > MAX_RECENT_WORKER_COUNT) {
          recentWorkers.removeLast();
        }
      }
      return choice;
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
    return !affinity.isGroupFull()
        && (!affinity.mayWaitForWorker()
            || stage.sharing.isCopying()
            || caches.acceptsWorker(stage, freeWorker));
  }

  private HolderLocality getHolders(StageExecution stage) {
    return holdersByStage.computeIfAbsent(stage, this::createHolders);
  }

  private HolderLocality createHolders(StageExecution stage) {
    HolderLocality holders =
        new HolderLocality(
            loop,
            workers,
            stage,
            state.getMembers().hasSeveralRacks(),
            task -> findHolders(stage, task));
    if (stage.scansStoredFiles) {
      recentWorkers.forEach(holders::reserveTasks);
    }
    return holders;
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
    if (!(task.slice instanceof TaskSlice.Maps) && mayDelayReader(stage)) {
      return getShuffleHolderIds(stage);
    }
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
