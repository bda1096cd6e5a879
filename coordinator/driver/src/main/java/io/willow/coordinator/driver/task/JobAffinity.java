package io.willow.coordinator.driver.task;

import static java.util.Objects.requireNonNull;

import io.willow.coordinator.membership.WorkerRegistry;
import io.willow.coordinator.membership.WorkerSession;
import io.willow.coordinator.state.ClusterState;
import io.willow.memory.TaskDemand;
import io.willow.scheduler.TaskPlacement;
import io.willow.scheduler.WorkerSlots;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a small job on a busy cluster in the worker group of its first task, so that its shuffles
 * cost the same at any cluster size. It never leaves a core idle. See journal/job-affinity.md.
 */
public final class JobAffinity {
  /** With fewer running jobs per group, each job spreads over the whole cluster. */
  public static final int MIN_JOBS_PER_GROUP = 2;

  /** Some seconds of work, which bounds the delay that affinity can cause a job. */
  private static final long MAX_SCAN_BYTES_PER_CORE = 256L << 20;

  private final ClusterState state;
  private final WorkerRegistry workers;
  private final long scanBytes;
  private final int priority;
  private @Nullable String firstWorkerId;

  public JobAffinity(ClusterState state, WorkerRegistry workers, long scanBytes, int priority) {
    this.state = state;
    this.workers = workers;
    this.scanBytes = scanBytes;
    this.priority = priority;
  }

  private boolean isEnabled() {
    int groupCount = workers.getTopology().getGroupCount();
    return groupCount > 1
        && mayWaitForWorker()
        && isClusterBusy()
        && scanBytes <= MAX_SCAN_BYTES_PER_CORE * workers.getCapacity().coreCount() / groupCount;
  }

  /** Returns whether other jobs can use the workers that this job leaves out. */
  boolean isClusterBusy() {
    return state.getJobs().getRunningJobCount()
        >= MIN_JOBS_PER_GROUP * workers.getTopology().getGroupCount();
  }

  /** Returns about how many workers a wide stage of the job would use. */
  public int getWorkerCount() {
    return workers.getCapacity().workerCount()
        / (isEnabled() ? workers.getTopology().getGroupCount() : 1);
  }

  boolean mayWaitForWorker() {
    return priority <= 0;
  }

  /** Returns whether the job prefers a group that has no free slot. */
  public boolean isGroupFull() {
    if (firstWorkerId == null || !isEnabled()) {
      return false;
    }
    for (WorkerSession worker : workers.getTopology().getGroup(firstWorkerId)) {
      if (worker.getSlots().hasFreeSlot()) {
        return false;
      }
    }
    return true;
  }

  /** Like {@link TaskPlacement#chooseWorker}; {@code inputWorkers} store the task's input. */
  @Nullable WorkerSlots chooseWorker(
      TaskDemand demand, List<WorkerSlots> inputWorkers, Predicate<WorkerSlots> eligible) {
    TaskPlacement placement = workers.getPlacement();
    WorkerSlots sampled = placement.chooseWorker(demand, inputWorkers, eligible);
    if (sampled == null) {
      return null;
    }
    WorkerSlots anyWorker = preferInputRack(sampled, demand, inputWorkers, eligible);
    if (firstWorkerId == null || !isEnabled()) {
      firstWorkerId = firstWorkerId == null ? anyWorker.getWorkerId() : firstWorkerId;
      return anyWorker;
    }
    if (inputWorkers.contains(anyWorker)) {
      return anyWorker;
    }
    List<WorkerSlots> group = new ArrayList<>();
    for (WorkerSession worker : workers.getTopology().getGroup(firstWorkerId)) {
      group.add(worker.getSlots());
    }
    WorkerSlots groupWorker = TaskPlacement.chooseWorkerAmong(demand, group, eligible);
    return chooseNearUnlessBusier(groupWorker, anyWorker);
  }

  /** Replaces {@code chosen} by a worker in a rack that stores the input, if it is in none. */
  private WorkerSlots preferInputRack(
      WorkerSlots chosen,
      TaskDemand demand,
      List<WorkerSlots> inputWorkers,
      Predicate<WorkerSlots> eligible) {
    if (inputWorkers.isEmpty() || !state.getMembers().hasSeveralRacks()) {
      return chosen;
    }
    List<String> rackKeys = inputWorkers.stream().map(this::getRackKey).distinct().toList();
    if (rackKeys.contains(getRackKey(chosen))) {
      return chosen;
    }
    List<WorkerSlots> neighbors =
        rackKeys.stream()
            .flatMap(key -> workers.getTopology().getRacks().getOrDefault(key, List.of()).stream())
            .map(WorkerSession::getSlots)
            .toList();
    return chooseNearUnlessBusier(
        TaskPlacement.chooseWorkerAmong(demand, neighbors, eligible), chosen);
  }

  private String getRackKey(WorkerSlots worker) {
    return requireNonNull(workers.findAvailable(worker.getWorkerId())).getInfo().getRackKey();
  }

  private static WorkerSlots chooseNearUnlessBusier(@Nullable WorkerSlots near, WorkerSlots other) {
    return near == null || (other.hasIdleCore() && !near.hasIdleCore()) ? other : near;
  }
}
