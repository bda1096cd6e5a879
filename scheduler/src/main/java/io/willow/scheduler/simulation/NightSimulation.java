package io.willow.scheduler.simulation;

import static java.util.Objects.requireNonNull;

import io.willow.memory.MemoryPolicy;
import io.willow.memory.TaskDemand;
import io.willow.memory.TaskSpec;
import io.willow.scheduler.AdmissionQueue;
import io.willow.scheduler.ClusterCapacity;
import io.willow.scheduler.DemandPredictor;
import io.willow.scheduler.JobQueue;
import io.willow.scheduler.StageSizing;
import io.willow.scheduler.TaskPlacement;
import io.willow.scheduler.TaskSlice;
import io.willow.scheduler.WorkerSlots;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/** Replays jobs through the production admission, sizing, prediction, placement and arbiter. */
public final class NightSimulation {
  /** The completion times are percentiles over the jobs, from the start of the night. */
  public record Result(
      double makespanSeconds,
      double jobsPerHour,
      double p50CompletionSeconds,
      double p99CompletionSeconds,
      double busyCoreFraction,
      long taskCount,
      long scannedBytes,
      long spilledBytes) {}

  private static final String RUN_ID = "simulation";

  /** Tasks with equal input differ by up to this fraction in time and in memory. */
  private static final double TASK_VARIATION = 0.15;

  private final ClusterModel cluster;
  private final ClusterCapacity capacity;
  private final RandomGenerator random;
  private final DemandPredictor predictor;
  private final TaskPlacement placement;
  private final EventQueue events = new EventQueue();
  private final AdmissionQueue admission = new AdmissionQueue();
  private final JobQueue<SimulatedJob> runningJobs = new JobQueue<>();
  private final Map<WorkerSlots, WorkerModel> workers = new LinkedHashMap<>();
  private final List<SimulatedJob> jobs = new ArrayList<>();
  private final List<Double> completionSeconds = new ArrayList<>();
  private int runningJobCount;
  private long taskCount;
  private long scannedBytes;

  private NightSimulation(ClusterModel cluster, RandomGenerator random) {
    this.cluster = cluster;
    this.random = random;
    capacity = cluster.getCapacity();
    predictor =
        new DemandPredictor(
            cluster.policy() == MemoryPolicy.PEAK,
            true,
            cluster.prediction() == ClusterModel.Prediction.NONE ? 0 : 1);
    placement = new TaskPlacement(random);
    for (int index = 0; index < cluster.workerCount(); index++) {
      WorkerModel worker = new WorkerModel("worker-" + index, cluster, events, placement);
      workers.put(worker.slots, worker);
    }
  }

  /** All jobs are submitted at time 0. */
  public static Result simulateNight(
      ClusterModel cluster, List<JobModel> jobs, RandomGenerator random) {
    NightSimulation simulation = new NightSimulation(cluster, random);
    simulation.submitJobs(jobs);
    simulation.startTasks();
    simulation.events.runEvents();
    return simulation.createResult();
  }

  private Result createResult() {
    double seconds = completionSeconds.get(jobs.size() - 1);
    return new Result(
        seconds,
        jobs.size() * 3600 / seconds,
        completionSeconds.get(jobs.size() / 2),
        completionSeconds.get(jobs.size() * 99 / 100),
        workers.values().stream().mapToDouble(worker -> worker.busyNanos / 1e9).sum()
            / seconds
            / capacity.coreCount(),
        taskCount,
        scannedBytes,
        workers.values().stream().mapToLong(worker -> worker.spilledBytes).sum());
  }

  private void submitJobs(List<JobModel> models) {
    StageSizing sizing = new StageSizing(capacity.getJobShare(models.size()));
    for (JobModel model : models) {
      SimulatedJob job = new SimulatedJob(jobs.size(), model, sizing, predictor);
      model.predecessorIndexes().forEach(index -> jobs.get(index).dependents.add(job));
      jobs.add(job);
    }
    jobs.forEach(this::queueIfReady);
  }

  private void queueIfReady(SimulatedJob job) {
    if (job.unfinishedPredecessorCount == 0) {
      admission.addCandidate(
          new AdmissionQueue.Candidate(
              job.index, job.rank, job.getRemainingWork(capacity.coreCount()), 0, RUN_ID, 0));
    }
  }

  private void startTasks() {
    for (AdmissionQueue.Candidate next; (next = admission.admitNext(capacity)) != null; ) {
      runningJobCount++;
      advanceJob(jobs.get((int) next.jobId()));
    }
    while (!runningJobs.getRunnableJobs().isEmpty() && placement.hasFreeSlot()) {
      startTask(runningJobs.getNextJob(capacity.coreCount()));
    }
  }

  private TaskDemand predictDemand(SimulatedStage stage) {
    return predictor.predictDemand(stage.profile, stage.history, stage.getNextSlice());
  }

  private TaskDemand drawDemand(SimulatedStage stage) {
    CostModel costs = cluster.costs();
    TaskDemand demand =
        stage
            .model
            .computeDemand(stage.getNextSlice())
            .scaleBy(
                costs.getCpuFactor(cluster.poolBytes(), cluster.cores()) * drawVariation(),
                drawVariation());
    return new TaskDemand(
        demand.cpuNanos() + (long) (stage.countSegments() * costs.segmentNanos()),
        demand.memory(),
        predictDemand(stage).spillSlowdown(),
        demand.outputBytes());
  }

  private double drawVariation() {
    return random.nextDouble(1 - TASK_VARIATION, 1 + TASK_VARIATION);
  }

  private void startTask(SimulatedJob job) {
    SimulatedStage stage = requireNonNull(job.findRunnableStage());
    TaskSlice slice = stage.getNextSlice();
    TaskDemand demand = drawDemand(stage);
    TaskDemand predicted =
        cluster.prediction() == ClusterModel.Prediction.PERFECT && !predictor.usesStagePeak()
            ? demand
            : predictDemand(stage);
    WorkerModel worker =
        requireNonNull(workers.get(placement.chooseWorker(predicted, List.of(), _ -> true)));
    placement.addTask(worker.slots, predicted);
    stage.markNextTaskStarted(worker);
    updateQueue(job);
    taskCount++;
    scannedBytes += stage.isScan() ? slice.inputBytes() : 0;
    TaskSpec spec =
        new TaskSpec(
            "task",
            job.rank.getTaskAge(slice.inputBytes(), stage.meanInputBytes),
            stage.model.minimumBytes(),
            0,
            predicted);
    new TaskModel(
            worker,
            stage,
            spec,
            slice,
            demand,
            observation -> {
              placement.removeTask(worker.slots, predicted);
              stage.recordFinishedTask(observation);
              if (stage.isComplete()) {
                advanceJob(job);
              }
              startTasks();
            })
        .submitTask();
  }

  private void advanceJob(SimulatedJob job) {
    job.advanceStages(new StageSizing(capacity.getJobShare(runningJobCount)));
    if (!job.isComplete()) {
      updateQueue(job);
      return;
    }
    runningJobCount--;
    runningJobs.removeJob(job.index);
    admission.removeJob(job.index, RUN_ID);
    completionSeconds.add(events.getNanos() / 1e9);
    for (SimulatedJob dependent : job.dependents) {
      dependent.unfinishedPredecessorCount--;
      queueIfReady(dependent);
    }
  }

  private void updateQueue(SimulatedJob job) {
    runningJobs.putJob(
        job.index,
        job,
        job.rank,
        job.getRemainingWork(capacity.coreCount()),
        job.findRunnableStage() != null);
  }
}
