package io.willow.coordinator.driver.task;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElseGet;

import io.willow.coordinator.driver.stage.StageExecution;
import io.willow.coordinator.driver.stage.Task;
import io.willow.coordinator.membership.WorkerRegistry;
import io.willow.coordinator.membership.WorkerSession;
import io.willow.coordinator.runtime.EventLoop;
import io.willow.scheduler.WorkerSlots;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Places the tasks of one stage on the workers that hold their input. On a large cluster most
 * workers hold none of it, so a scan may wait for a slot on one that does, while later jobs take
 * the other slots. This is delay scheduling; see journal/placement.md. The holder that starts a
 * task reserves its other local ones, so that the stage's output is on few workers; see
 * journal/shuffle-locality.md.
 */
final class HolderLocality {
  /** Bounds the wait for workers that are down, or whose slots do not free up. */
  private static final long MAX_PREFERENCE_MILLIS = 3_000;

  /** A scan then waits for any of its holders, behind the backlog of earlier jobs. */
  private static final long MAX_SCAN_DELAY_MILLIS = 15_000;

  /** No worker ID has a space. */
  private static final String RACK_KEY_PREFIX = "rack ";

  private final EventLoop loop;
  private final WorkerRegistry workers;
  private final StageExecution stage;
  private final boolean hasRacks;
  private final LocalTasks tasks;
  private final Set<String> reservingWorkerIds = new HashSet<>();

  /** When a task last started on a preferred worker, or else when the stage began to wait. */
  private long lastStartMillis;

  HolderLocality(
      EventLoop loop,
      WorkerRegistry workers,
      StageExecution stage,
      boolean hasRacks,
      Function<Task, List<String>> holderFinder) {
    this.loop = loop;
    this.workers = workers;
    this.stage = stage;
    this.hasRacks = hasRacks;
    tasks = new LocalTasks(stage, task -> addRackKeys(holderFinder.apply(task)));
    tasks.extendIndex();
    lastStartMillis = loop.getElapsedMillis();
  }

  private List<String> addRackKeys(List<String> holderIds) {
    List<String> keys = new ArrayList<>(holderIds);
    for (String holderId : holderIds) {
      if (findRackKey(holderId) instanceof String key && !keys.contains(key)) {
        keys.add(key);
      }
    }
    return keys;
  }

  private @Nullable String findRackKey(String workerId) {
    return hasRacks && workers.findAvailable(workerId) instanceof WorkerSession worker
        ? RACK_KEY_PREFIX + worker.getInfo().getRackKey()
        : null;
  }

  boolean hasHolders() {
    return tasks.hasHolders();
  }

  /** Returns a task whose input is on {@code worker}, or else in its rack, or else null. */
  @Nullable Task chooseTaskFor(WorkerSlots worker) {
    tasks.extendIndex();
    return findNearTask(worker);
  }

  private @Nullable Task findNearTask(WorkerSlots worker) {
    Task task = tasks.findTask(worker.getWorkerId());
    return task == null && findRackKey(worker.getWorkerId()) instanceof String key
        ? tasks.findTask(key)
        : task;
  }

  /** Reserves a local task for each slot of {@code worker}, once. */
  void reserveTasks(WorkerSlots worker) {
    if (reservingWorkerIds.add(worker.getWorkerId())) {
      tasks.reserveTasks(worker.getWorkerId(), worker.getSlotCount());
    }
  }

  /** Returns whether the stage waits for a slot on a worker that holds its pending input. */
  boolean isDelayed() {
    long delayMillis = loop.getElapsedMillis() - lastStartMillis;
    if (delayMillis < MAX_PREFERENCE_MILLIS) {
      return tasks.hasHolders()
          && findFreeHolder(worker -> tasks.findPreferredTask(worker.getWorkerId()) != null)
              == null;
    }
    return stage.scansStoredFiles
        && delayMillis < MAX_SCAN_DELAY_MILLIS
        && tasks.hasHolders()
        && findFreeHolder(worker -> tasks.findTask(worker.getWorkerId()) != null) == null;
  }

  /**
   * Returns a task for the least loaded worker that holds its input, unless that would leave a core
   * idle. Otherwise returns one for an underloaded worker, or else null.
   */
  TaskLocality.@Nullable Choice chooseTask(Predicate<WorkerSlots> eligible) {
    tasks.extendIndex();
    WorkerSlots holder =
        findFreeHolder(
            worker ->
                tasks.findPreferredTask(worker.getWorkerId()) != null && eligible.test(worker));
    if (holder == null || !holder.hasIdleCore()) {
      WorkerSlots other = chooseOtherWorker(eligible);
      if (other != null && (holder == null || other.hasIdleCore())) {
        return new TaskLocality.Choice(
            requireNonNullElseGet(findNearTask(other), stage::getNextPendingTask), other);
      }
    }
    if (holder == null) {
      return null;
    }
    lastStartMillis = loop.getElapsedMillis();
    return new TaskLocality.Choice(
        requireNonNull(tasks.findPreferredTask(holder.getWorkerId())), holder);
  }

  /** Returns a holder despite the reservations of others, or else an underloaded worker. */
  private @Nullable WorkerSlots chooseOtherWorker(Predicate<WorkerSlots> eligible) {
    WorkerSlots holder =
        findFreeHolder(
            worker -> tasks.findTask(worker.getWorkerId()) != null && eligible.test(worker));
    if (holder != null && holder.hasIdleCore()) {
      return holder;
    }
    WorkerSlots underloaded =
        workers
            .getPlacement()
            .chooseUnderloadedWorker(eligible, worker -> findNearTask(worker) != null);
    return holder == null || (underloaded != null && underloaded.hasIdleCore())
        ? underloaded
        : holder;
  }

  /** Returns the least loaded worker with a free slot that {@code hasTask}, or null. */
  private @Nullable WorkerSlots findFreeHolder(Predicate<WorkerSlots> hasTask) {
    WorkerSlots best = null;
    // Every delayed job repeats this for each free slot, so it reads the smaller of the two sets.
    List<WorkerSlots> freeWorkers = workers.getPlacement().getFreeWorkers();
    if (freeWorkers.size() <= tasks.getHolderKeys().size()) {
      for (WorkerSlots worker : freeWorkers) {
        best = isLessLoaded(worker, best) && hasTask.test(worker) ? worker : best;
      }
    } else {
      for (String key : tasks.getHolderKeys()) {
        if (workers.findAvailable(key) instanceof WorkerSession session) {
          WorkerSlots worker = session.getSlots();
          if (worker.hasFreeSlot() && isLessLoaded(worker, best) && hasTask.test(worker)) {
            best = worker;
          }
        }
      }
    }
    return best;
  }

  private static boolean isLessLoaded(WorkerSlots worker, @Nullable WorkerSlots other) {
    return other == null || worker.getTasksPerCore() < other.getTasksPerCore();
  }
}
