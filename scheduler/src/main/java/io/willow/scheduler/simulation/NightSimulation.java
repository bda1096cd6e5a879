package io.willow.scheduler.simulation;

import static java.util.Objects.requireNonNull;

import io.willow.memory.MemoryPolicy;
import io.willow.memory.TaskDemand;
import io.willow.memory.TaskSpec;
import io.willow.scheduler.AdmissionQueue;
import io.willow.scheduler.ClusterCapacity;
import io.willow.scheduler.JobRank;
import io.willow.scheduler.TaskPlacement;
import io.willow.scheduler.WorkEstimate;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Replays independent jobs through the production ranking, admission, placement and arbiter. */
public final class NightSimulation {
  public record Result(
      double makespanSeconds,
      double jobsPerHour,
      double busyCoreFraction,
      long taskCount,
      long spilledBytes) {}

  private static final class StageState {
    final int jobIndex;
    final int index;
    final long rank;
    final StageModel model;
    final Map<WorkerModel, Long> residentOutputs = new LinkedHashMap<>();
    int startedCount;
    int finishedCount;

    StageState(int jobIndex, int index, long rank, StageModel model) {
      this.jobIndex = jobIndex;
      this.index = index;
      this.rank = rank;
      this.model = model;
    }

    boolean isComplete() {
      return finishedCount == model.taskCount();
    }
  }

  private static final String RUN_ID = "simulation";

  private final ClusterModel cluster;
  private final ClusterCapacity capacity;
  private final EventQueue events = new EventQueue();
  private final AdmissionQueue admission = new AdmissionQueue();
  private final TaskPlacement placement;
  private final Map<String, WorkerModel> workers = new LinkedHashMap<>();
  private final List<List<StageState>> jobs = new ArrayList<>();
  private final NavigableSet<StageState> runnableStages =
      new TreeSet<>(
          Comparator.<StageState>comparingLong(stage -> stage.rank)
              .thenComparingInt(stage -> stage.jobIndex)
              .thenComparingInt(stage -> -stage.index));
  private long taskCount;
  private long endNanos;

  private NightSimulation(ClusterModel cluster, RandomGenerator random) {
    this.cluster = cluster;
    capacity =
        new ClusterCapacity(
            cluster.workerCount(),
            cluster.workerCount() * cluster.cores(),
            cluster.workerCount() * cluster.poolBytes());
    placement = new TaskPlacement(random);
    for (int index = 0; index < cluster.workerCount(); index++) {
      WorkerModel worker = new WorkerModel("worker-" + index, cluster, events);
      workers.put(worker.slots.getWorkerId(), worker);
      placement.setAccepting(worker.slots, true);
    }
  }

  /** Each job lists its stages in dependency order. All jobs are submitted at time 0. */
  public static Result simulateNight(
      ClusterModel cluster, List<List<StageModel>> jobs, RandomGenerator random) {
    NightSimulation simulation = new NightSimulation(cluster, random);
    jobs.forEach(simulation::submitJob);
    simulation.startTasks();
    simulation.events.runEvents();
    Collection<WorkerModel> workers = simulation.workers.values();
    double seconds = simulation.endNanos / 1e9;
    return new Result(
        seconds,
        jobs.size() * 3600 / seconds,
        workers.stream().mapToDouble(worker -> worker.busyNanos / 1e9).sum()
            / seconds
            / simulation.capacity.coreCount(),
        simulation.taskCount,
        workers.stream().mapToLong(worker -> worker.spilledBytes).sum());
  }

  private void submitJob(List<StageModel> stages) {
    int jobIndex = jobs.size();
    WorkEstimate work =
        new WorkEstimate(
            stages.stream()
                .mapToLong(stage -> stage.taskCount() * stage.meanTask().cpuNanos())
                .sum(),
            0);
    JobRank rank = JobRank.of(0, 0, work);
    jobs.add(
        IntStream.range(0, stages.size())
            .mapToObj(index -> new StageState(jobIndex, index, rank.millis(), stages.get(index)))
            .toList());
    admission.addCandidate(new AdmissionQueue.Candidate(jobIndex, rank, work, 0, RUN_ID, 0));
  }

  private void startTasks() {
    for (var next = admission.admitNext(capacity);
        next != null;
        next = admission.admitNext(capacity)) {
      advanceJob(jobs.get((int) next.jobId()));
    }
    while (!runnableStages.isEmpty() && placement.hasFreeSlot()) {
      startTask(runnableStages.first());
    }
  }

  private void startTask(StageState stage) {
    TaskDemand demand = stage.model.getDemand(stage.startedCount++);
    if (stage.startedCount == stage.model.taskCount()) {
      runnableStages.remove(stage);
    }
    TaskDemand predicted =
        cluster.policy() == MemoryPolicy.PEAK
            ? new TaskDemand(
                stage.model.meanTask().cpuNanos(), stage.model.largestTask().getPeakBytes())
            : switch (cluster.prediction()) {
              case NONE -> new TaskDemand(1, 0);
              case PROFILES -> stage.model.meanTask();
              case PERFECT -> demand;
            };
    WorkerModel worker =
        requireNonNull(
            workers.get(
                requireNonNull(placement.chooseWorker(predicted, List.of(), _ -> true))
                    .getWorkerId()));
    placement.addTask(worker.slots, predicted);
    taskCount++;
    List<StageState> job = jobs.get(stage.jobIndex);
    long shuffleBytes =
        stage.index == job.size() - 1 ? 0 : stage.model.outputBytes() / stage.model.taskCount();
    new TaskModel(
            worker,
            new TaskSpec("task", stage.rank, TaskModel.MINIMUM_BYTES, 0, predicted.getPeakBytes()),
            demand,
            shuffleBytes,
            residentBytes -> {
              placement.removeTask(worker.slots, predicted);
              stage.residentOutputs.merge(worker, residentBytes, Long::sum);
              stage.finishedCount++;
              endNanos = events.getNanos();
              if (stage.isComplete()) {
                advanceJob(job);
              }
              startTasks();
            })
        .submitTask();
  }

  private void advanceJob(List<StageState> job) {
    for (StageState stage : job) {
      if (stage.startedCount == 0
          && stage.model.inputIndexes().stream().allMatch(index -> job.get(index).isComplete())) {
        runnableStages.add(stage);
      }
      if (job.stream()
          .allMatch(
              consumer ->
                  consumer.isComplete() || !consumer.model.inputIndexes().contains(stage.index))) {
        stage.residentOutputs.forEach((worker, bytes) -> worker.residentOutputBytes -= bytes);
        stage.residentOutputs.clear();
      }
    }
    if (job.getLast().isComplete()) {
      admission.removeJob(job.getLast().jobIndex, RUN_ID);
    }
  }
}
