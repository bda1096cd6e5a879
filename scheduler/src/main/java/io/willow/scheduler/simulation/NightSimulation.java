package io.willow.scheduler.simulation;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Replays jobs through the production admission, sizing, prediction, placement and arbiter.
 *
 * <p>Each worker has its own event queue, and exchanges messages with the coordinator only between
 * steps. A step therefore stands for the latency of dispatch. Within it the workers run in
 * parallel, and the result does not depend on the number of threads.
 */
public final class NightSimulation {
  private static final long MIN_STEP_NANOS = 2_000_000;

  /** The time in which a coordinator handles one worker's messages. */
  private static final long STEP_NANOS_PER_WORKER = 50_000;

  private static final int MIN_PARALLEL_WORKER_COUNT = 64;
  private static final int LAST_JOB_COUNT = 3;

  private final ClusterModel cluster;
  private final List<SimulatedWorker> workers;
  private final SimulatedCoordinator coordinator;
  private final BacklogMeter backlog;
  private long nowNanos;

  private NightSimulation(ClusterModel cluster, List<JobModel> jobs, long seed) {
    this.cluster = cluster;
    workers =
        IntStream.range(0, cluster.workerCount())
            .mapToObj(index -> new SimulatedWorker("worker-" + index, cluster))
            .toList();
    coordinator =
        new SimulatedCoordinator(cluster, workers, new SplittableRandom(seed), () -> nowNanos);
    coordinator.submitJobs(jobs);
    backlog = new BacklogMeter(workers);
  }

  /** All jobs are submitted at time 0. */
  public static SimulationResult simulateNight(
      ClusterModel cluster, List<JobModel> jobs, long seed) {
    NightSimulation night = new NightSimulation(cluster, jobs, seed);
    if (cluster.createPredictor().policy().reservesPeaks()) {
      // This baseline reserves the peaks that it observed on the same cluster, under pressure.
      NightSimulation previousNight = new NightSimulation(cluster, jobs, seed + 1);
      previousNight.runJobs(jobs.size());
      night.coordinator.learnProfiles(previousNight.coordinator);
    }
    night.runJobs(jobs.size());
    return night.createResult();
  }

  private void runJobs(int jobCount) {
    while (coordinator.getFinishedJobs().size() < jobCount) {
      runStep();
    }
  }

  private void runStep() {
    coordinator.startTasks();
    backlog.setBacklog(coordinator.hasBacklog(), nowNanos);
    nowNanos =
        findNextEventNanos() + Math.max(MIN_STEP_NANOS, STEP_NANOS_PER_WORKER * workers.size());
    List<EventQueue> dueQueues = new ArrayList<>();
    for (SimulatedWorker worker : workers) {
      if (worker.events.getNextEventNanos() <= nowNanos) {
        dueQueues.add(worker.events);
      }
    }
    if (dueQueues.size() >= MIN_PARALLEL_WORKER_COUNT) {
      dueQueues.parallelStream().forEach(events -> events.runUntil(nowNanos));
    }
    workers.forEach(worker -> worker.events.runUntil(nowNanos));
    workers.forEach(worker -> worker.deliverMessages(coordinator));
  }

  private long findNextEventNanos() {
    long nextNanos = EventQueue.NO_EVENT;
    for (SimulatedWorker worker : workers) {
      nextNanos = Math.min(nextNanos, worker.events.getNextEventNanos());
    }
    if (nextNanos == EventQueue.NO_EVENT) {
      throw new IllegalStateException(
          "Jobs are unfinished, but no event is pending at nowNanos=" + nowNanos);
    }
    return nextNanos;
  }

  private SimulationResult createResult() {
    backlog.setBacklog(false, nowNanos);
    List<SimulationResult.Job> jobs = coordinator.getFinishedJobs();
    double seconds = nowNanos / 1e9;
    return new SimulationResult(
        seconds,
        jobs.size() * 3600 / seconds,
        jobs.get(jobs.size() / 2).completionSeconds(),
        jobs.get(jobs.size() * 99 / 100).completionSeconds(),
        workers.stream().mapToDouble(SimulatedWorker::getBusyCoreNanos).sum()
            / nowNanos
            / cluster.getCapacity().coreCount(),
        coordinator.getStartedTaskCount(),
        coordinator.getScannedBytes(),
        workers.stream().mapToLong(worker -> worker.spilledBytes).sum(),
        backlog.createResult(cluster.worker().cores()),
        jobs.reversed().stream().limit(LAST_JOB_COUNT).toList());
  }
}
