package io.willow.coordinator.driver;

import io.willow.coordinator.membership.WorkerRegistry;
import io.willow.coordinator.membership.WorkerSession;
import io.willow.coordinator.membership.WorkerTopology;
import io.willow.coordinator.state.ClusterState;
import io.willow.memory.PageCache;
import io.willow.memory.TaskDemand;
import io.willow.plan.FileFormat;
import io.willow.plan.ScanSplit;
import io.willow.rpc.control.TaskInput;
import io.willow.scheduler.TaskPlacement;
import io.willow.scheduler.WorkerSlots;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a small job on a busy cluster in the worker group of its first task, so that its shuffles
 * cost the same at any cluster size. It never leaves a core idle. See journal/job-affinity.md.
 */
final class JobAffinity {
  /** With fewer running jobs per group, each job spreads over the whole cluster. */
  static final int MIN_JOBS_PER_GROUP = 2;

  /** Some seconds of work, which bounds the delay that affinity can cause a job. */
  private static final long MAX_SCAN_BYTES_PER_CORE = 256L << 20;

  private static final long CACHED_REGION_BYTES = 256L << 20;

  private final ClusterState state;
  private final WorkerRegistry workers;
  private final long scanBytes;
  private final int priority;
  private @Nullable String firstWorkerId;

  JobAffinity(ClusterState state, WorkerRegistry workers, long scanBytes, int priority) {
    this.state = state;
    this.workers = workers;
    this.scanBytes = scanBytes;
    this.priority = priority;
  }

  private boolean isEnabled() {
    int groupCount = workers.getTopology().getGroupCount();
    return groupCount > 1
        && priority <= 0
        && state.getJobs().getRunningJobCount() >= MIN_JOBS_PER_GROUP * groupCount
        && scanBytes <= MAX_SCAN_BYTES_PER_CORE * workers.getCapacity().coreCount() / groupCount;
  }

  /** Returns about how many workers a wide stage of the job would use. */
  int getWorkerCount() {
    return workers.getCapacity().workerCount()
        / (isEnabled() ? workers.getTopology().getGroupCount() : 1);
  }

  /**
   * Returns the worker to which all jobs send the largest outside file among {@code inputs}, so
   * that they share its cached pages. Returns none if the job is alone or keeps to its group.
   */
  List<WorkerSlots> findCachingWorkers(Map<Integer, TaskInput> inputs) {
    List<WorkerSession> ring = workers.getTopology().getRing();
    if (state.getJobs().getRunningJobCount() < 2
        || isEnabled()
        || workers.getCapacity().poolBytes() <= ring.size() * PageCache.MIN_POOL_BYTES) {
      return List.of();
    }
    return inputs.values().stream()
        .flatMap(
            input -> input instanceof TaskInput.Scan scan ? scan.splits().stream() : Stream.empty())
        .filter(split -> !(split.format() instanceof FileFormat.Range))
        .max(Comparator.comparingLong(ScanSplit::estimatedBytes))
        .map(split -> ring.get(Math.floorMod(hashSplit(split), ring.size())).getSlots())
        .stream()
        .toList();
  }

  /** The regions of a large file go to consecutive workers. */
  private static long hashSplit(ScanSplit split) {
    return split.file().location().hashCode()
        + (split.offset() + split.length() / 2) / CACHED_REGION_BYTES;
  }

  /** Returns false if the job prefers another group than that of {@code worker}. */
  boolean acceptsWorker(WorkerSlots worker) {
    WorkerTopology topology = workers.getTopology();
    return firstWorkerId == null
        || !isEnabled()
        || topology.getGroupIndex(worker.getWorkerId()) == topology.getGroupIndex(firstWorkerId);
  }

  /** Like {@link TaskPlacement#chooseWorker}; {@code inputWorkers} store the task's input. */
  @Nullable WorkerSlots chooseWorker(
      TaskDemand demand, List<WorkerSlots> inputWorkers, Predicate<WorkerSlots> eligible) {
    TaskPlacement placement = workers.getPlacement();
    WorkerSlots anyWorker = placement.chooseWorker(demand, inputWorkers, eligible);
    if (anyWorker == null) {
      return null;
    }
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
    return groupWorker == null || (anyWorker.hasIdleCore() && !groupWorker.hasIdleCore())
        ? anyWorker
        : groupWorker;
  }
}
