package io.willow.scheduler.simulation;

import static java.util.Objects.requireNonNull;

import io.willow.memory.TaskDemand;
import io.willow.memory.TaskSpec;
import io.willow.scheduler.AdmissionQueue;
import io.willow.scheduler.ClusterCapacity;
import io.willow.scheduler.DemandPredictor;
import io.willow.scheduler.JobQueue;
import io.willow.scheduler.JobRank;
import io.willow.scheduler.Packing;
import io.willow.scheduler.ShuffleAdmission;
import io.willow.scheduler.StageSizing;
import io.willow.scheduler.TaskPlacement;
import io.willow.scheduler.TaskSlice;
import io.willow.scheduler.WorkerReport;
import io.willow.scheduler.WorkerSlots;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Admits jobs and places their tasks. Every decision is that of a production class. */
final class SimulatedCoordinator {
  private static final String RUN_ID = "simulation";
  private static final long TICK_NANOS = 250_000_000;
  private static final long CLAIM_CACHE_NANOS_PER_JOB = 62_500;

  private final ClusterModel cluster;
  private final ClusterCapacity capacity;
  private final SplittableRandom random;
  private final LongSupplier clock;
  private final DemandPredictor predictor;
  private final TaskPlacement placement;
  private final ShuffleAdmission<SimulatedJob> shuffles;
  private final AdmissionQueue admission = new AdmissionQueue();
  private final JobQueue<SimulatedJob> runningJobs = new JobQueue<>();
  private final Map<WorkerSlots, SimulatedWorker> workers = new HashMap<>();
  private final List<SimulationResult.Job> finishedJobs = new ArrayList<>();
  private final List<SimulatedJob> jobs = new ArrayList<>();
  private int runningJobCount;
  private int unfinishedTaskCount;
  private long startedTaskCount;
  private long scannedBytes;
  private long lastTickNanos;
  private long lastUpdateNanos;
  private boolean isWaitingForMemory;

  SimulatedCoordinator(
      ClusterModel cluster,
      List<SimulatedWorker> workers,
      SplittableRandom random,
      LongSupplier clock) {
    this.cluster = cluster;
    this.random = random;
    this.clock = clock;
    capacity = cluster.getCapacity();
    predictor = cluster.createPredictor();
    placement = new TaskPlacement(random.split());
    shuffles = new ShuffleAdmission<>(placement::isBacklogged);
    for (SimulatedWorker worker : workers) {
      this.workers.put(worker.slots, worker);
      placement.setAccepting(worker.slots, true);
    }
  }

  void submitJobs(List<JobModel> models) {
    StageSizing previousSizing =
        createSizing(Math.min(models.size(), AdmissionQueue.getJobLimit(capacity)));
    for (JobModel model : models) {
      jobs.add(new SimulatedJob(jobs.size(), model, previousSizing, cluster, random));
    }
    for (SimulatedJob job : jobs.reversed()) {
      models
          .get(job.index)
          .predecessorIndexes()
          .forEach(index -> jobs.get(index).addDependent(job));
    }
    jobs.forEach(this::queueIfReady);
  }

  void learnProfiles(SimulatedCoordinator previousNight) {
    jobs.forEach(job -> job.learnProfiles(previousNight.jobs.get(job.index)));
  }

  private StageSizing createSizing(int jobCount) {
    return new StageSizing(capacity.getJobShare(jobCount));
  }

  private void queueIfReady(SimulatedJob job) {
    if (job.unfinishedPredecessorCount == 0) {
      admission.addCandidate(
          new AdmissionQueue.Candidate(
              job.index,
              job.rank,
              job.getRemainingWork(capacity.coreCount()),
              job.downstreamBytes,
              0,
              RUN_ID,
              0));
    }
  }

  void startTasks() {
    List<SimulatedJob> admittedJobs = new ArrayList<>();
    for (AdmissionQueue.Candidate next; (next = admission.admitNext(capacity)) != null; ) {
      admittedJobs.add(jobs.get((int) next.jobId()));
    }
    // Planning takes longer than admission, so each job is sized with all of these running.
    runningJobCount += admittedJobs.size();
    for (SimulatedJob job : admittedJobs) {
      job.rank =
          JobRank.ofStartedJob(
              0,
              0,
              job.ownWork,
              TimeUnit.NANOSECONDS.toMillis(clock.getAsLong()),
              jobs.size(),
              capacity);
      job.choosePartitionCount(createSizing(runningJobCount));
      advanceJob(job);
    }
    updateShuffleAdmission();
    isWaitingForMemory = false;
    while (!isWaitingForMemory
        && !runningJobs.getRunnableJobs().isEmpty()
        && placement.hasFreeSlot()) {
      SimulatedJob job = chooseJob();
      isWaitingForMemory = job == null;
      if (job != null) {
        shuffles.onStartingTask(job);
        startTask(job);
      }
    }
  }

  private void updateShuffleAdmission() {
    long nowNanos = clock.getAsLong();
    if (nowNanos - lastTickNanos >= TICK_NANOS) {
      int idleCoreCount = isWaitingForMemory ? placement.countIdleCores() : 0;
      shuffles.addIdleTime(idleCoreCount * (nowNanos - lastTickNanos));
      lastTickNanos = nowNanos;
    }
    if (cluster.usesPacking(Packing.ADMIT)
        && nowNanos - lastUpdateNanos >= runningJobCount * CLAIM_CACHE_NANOS_PER_JOB) {
      shuffles.updateClaims(cluster.createShuffleBudget());
      lastUpdateNanos = nowNanos;
    }
  }

  private @Nullable SimulatedJob chooseJob() {
    SimulatedJob next = runningJobs.getNextJob(capacity.coreCount());
    return shuffles.admitsTask(next)
        ? next
        : runningJobs.getRunnableJobs().stream()
            .filter(shuffles::admitsBackfill)
            .findFirst()
            .orElse(null);
  }

  private void startTask(SimulatedJob job) {
    SimulatedStage stage = requireNonNull(job.findRunnableStage());
    TaskSlice slice = stage.takeNextSlice();
    TaskWork work =
        new TaskWork(stage, slice, stage.drawDemand(slice), stage.computeTransfers(slice));
    TaskDemand predicted = predictDemand(work);
    SimulatedWorker worker =
        requireNonNull(workers.get(placement.chooseWorker(predicted, List.of(), _ -> true)));
    placement.addTask(worker.slots, predicted);
    stage.addWorker(worker);
    long inheritedRank = runningJobs.getInheritedRank(job, capacity.coreCount());
    updateQueue(job);
    unfinishedTaskCount++;
    startedTaskCount++;
    scannedBytes += work.isScan() ? slice.inputBytes() : 0;
    long rank =
        Math.min(inheritedRank, job.rank.getTaskRank(slice.inputBytes(), stage.meanInputBytes));
    worker.startTask(
        new TaskSpec(job.getName(), rank, stage.model.minimumBytes(), 0, predicted),
        work,
        observation -> {
          unfinishedTaskCount--;
          placement.removeTask(worker.slots, predicted);
          job.recordFinishedTask(stage, observation);

          if (stage.isComplete()) {
            advanceJob(job);
          }
        });
  }

  /** Perfect knowledge covers time, memory and output. The slowdown is always a learned one. */
  private TaskDemand predictDemand(TaskWork work) {
    TaskDemand learned =
        predictor.predictDemand(work.stage().profile, work.stage().history, work.slice());
    TaskDemand real = work.demand();
    return cluster.prediction() == ClusterModel.Prediction.PERFECT
            && !predictor.policy().reservesPeaks()
        ? new TaskDemand(
            real.cpuNanos(), real.memory(), learned.spillSlowdown(), real.outputBytes())
        : learned;
  }

  private void advanceJob(SimulatedJob job) {
    job.advanceStages(capacity.getJobShare(runningJobCount), capacity.coreCount());
    if (!job.isComplete()) {
      updateQueue(job);
      return;
    }
    runningJobCount--;
    runningJobs.removeJob(job.index);
    shuffles.removeJob(job);
    admission.removeJob(job.index, RUN_ID);
    finishedJobs.add(job.createResult(clock.getAsLong() / 1e9));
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

  void applyReport(WorkerSlots worker, WorkerReport report) {
    placement.applyReport(worker, report);
  }

  /** Returns whether a ready task waits for a slot or a core. */
  boolean hasBacklog() {
    return unfinishedTaskCount > capacity.coreCount() || !runningJobs.getRunnableJobs().isEmpty();
  }

  /** Returns the finished jobs in the order of their completion. */
  List<SimulationResult.Job> getFinishedJobs() {
    return finishedJobs;
  }

  long getStartedTaskCount() {
    return startedTaskCount;
  }

  long getScannedBytes() {
    return scannedBytes;
  }
}
