package io.willow.coordinator.simulation;

import io.willow.api.JobState;
import io.willow.coordinator.ControlPlane;
import io.willow.coordinator.driver.preparation.DriverLog;
import io.willow.coordinator.driver.preparation.JobPreparer;
import io.willow.coordinator.driver.preparation.PreparedJob;
import io.willow.coordinator.runtime.Offloader;
import io.willow.coordinator.runtime.ReplicatedLog;
import io.willow.coordinator.state.BlobReader;
import io.willow.coordinator.state.ClusterState;
import io.willow.coordinator.state.Command;
import io.willow.coordinator.state.DiskStore;
import io.willow.coordinator.state.Job;
import io.willow.coordinator.state.JobSpec;
import io.willow.coordinator.state.LogEntry;
import io.willow.coordinator.state.Members;
import io.willow.coordinator.state.PendingCommit;
import io.willow.coordinator.state.RunSpec;
import io.willow.rpc.codec.FeatureLevels;
import io.willow.scheduler.DemandPredictor;
import io.willow.scheduler.PushMergePolicy;
import io.willow.scheduler.SizingOptions;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;

/**
 * Production control planes and {@link TimedWorker}s, without faults. Unlike {@link
 * SimulatedCluster} it models time and bytes instead of rows, to compare scheduling policies on
 * hundreds of hosts.
 */
final class TimedCluster {
  private static final long COMMIT_MILLIS = 10;
  private static final long LAZY_PROPOSAL_MILLIS = 500;
  private static final long RUN_TIMEOUT_MILLIS = 3_600_000;
  private static final int UNSHARDED_JOB_COUNT = 128;
  private static final String LEADER_ID = "coordinator-0";

  /**
   * @param planMillis the time for which each job occupies its coordinator's planner
   * @param taskEventMillis the time for which each task occupies its coordinator's event loop
   * @param slowHostFraction the fraction of the hosts that have half the speed
   */
  record Options(
      long seed,
      int hostCount,
      int coresPerHost,
      int coordinatorCount,
      double planMillis,
      double taskEventMillis,
      double slowHostFraction) {}

  /** A resource that serves one request at a time. */
  private final class SerialResource {
    private double busyUntilMillis;

    long reserveMillis(double durationMillis) {
      busyUntilMillis = Math.max(busyUntilMillis, (double) time.getMillis()) + durationMillis;
      return (long) busyUntilMillis - time.getMillis();
    }
  }

  final class Coordinator implements ReplicatedLog, JobPreparer {
    final ControlPlane controlPlane;
    private final SerialResource planner = new SerialResource();
    private final SerialResource eventLoop = new SerialResource();

    private Coordinator(String id) {
      SimulatedProcess process = new SimulatedProcess(time);
      controlPlane =
          new ControlPlane(
              new Members.Coordinator(
                  id,
                  random.nextLong(1, Long.MAX_VALUE),
                  0,
                  "",
                  FeatureLevels.SUPPORTED,
                  List.of(),
                  "UTC",
                  null),
              new ControlPlane.Environment(
                  process,
                  new Offloader(process, process, Long.MAX_VALUE),
                  random.split(),
                  this,
                  BlobReader.NONE,
                  DiskStore.Options.HEAP_ONLY,
                  LAZY_PROPOSAL_MILLIS,
                  this,
                  List.of(),
                  new ControlPlane.Observer() {}),
              UNSHARDED_JOB_COUNT,
              SizingOptions.DEFAULT,
              new PushMergePolicy(Integer.MAX_VALUE, Integer.MAX_VALUE),
              DemandPredictor.DEFAULT);
    }

    /** Runs {@code action} after the earlier events of workers. */
    void receiveEvent(boolean isTaskEvent, Runnable action) {
      time.schedule(
          1 + eventLoop.reserveMillis(isTaskEvent ? options.taskEventMillis() : 0), action);
    }

    @Override
    public CompletableFuture<PreparedJob> prepareJob(Request request) {
      return CompletableFuture.supplyAsync(
          () -> workload.prepareJob(request),
          action -> time.schedule(planner.reserveMillis(options.planMillis()), action));
    }

    @Override
    public CompletableFuture<Boolean> recoverCommit(Job job, PendingCommit commit, DriverLog log) {
      throw new UnsupportedOperationException("No job of a TimedCluster commits outside it");
    }

    @Override
    public void append(LogEntry entry) {
      time.schedule(
          COMMIT_MILLIS, () -> coordinators.forEach(node -> node.controlPlane.applyEntry(entry)));
    }

    @Override
    public String getLeaderId() {
      return LEADER_ID;
    }

    @Override
    public boolean isResponsive(String coordinatorId) {
      return true;
    }
  }

  final VirtualTime time = new VirtualTime();
  final Options options;
  final SplittableRandom random;
  final TenantWorkload workload;
  final List<Coordinator> coordinators = new ArrayList<>();
  final Map<String, TimedWorker> workers = new LinkedHashMap<>();
  TimedWorker.Counters counters = new TimedWorker.Counters();

  TimedCluster(Options options, TenantWorkload workload) {
    this.options = options;
    this.workload = workload;
    random = new SplittableRandom(options.seed());
    for (int index = 0; index < options.coordinatorCount(); index++) {
      coordinators.add(new Coordinator("coordinator-" + index));
    }
    coordinators.forEach(node -> node.controlPlane.start());
    time.runFor(1_000);
    for (int index = 0; index < options.hostCount(); index++) {
      boolean isSlow = index < options.slowHostFraction() * options.hostCount();
      TimedWorker worker = new TimedWorker(this, index, isSlow ? 0.5 : 1);
      workers.put(worker.info.id(), worker);
    }
    time.runFor(30_000);
  }

  ClusterState getState() {
    return coordinators.getFirst().controlPlane.getState();
  }

  /** Resets {@link #counters}, runs the jobs, and returns the makespan in milliseconds. */
  long runJobs(List<JobSpec> jobs) {
    counters = new TimedWorker.Counters();
    long startMillis = time.getMillis();
    RunSpec run =
        new RunSpec(
            "run-" + startMillis,
            0,
            0,
            0,
            Map.of(),
            RunSpec.NO_RESULT_SESSION,
            RunSpec.Scheduling.DEFAULT);
    coordinators.getFirst().controlPlane.getProposer().propose(new Command.SubmitRun(run, jobs));
    time.runFor(10 * COMMIT_MILLIS);
    if (!time.runUntil(() -> getState().getJobs().getUnfinishedJobCount() == 0, RUN_TIMEOUT_MILLIS)
        || getState().getJobs().getJobs().stream()
            .anyMatch(job -> job.getState() != JobState.COMMITTED)) {
      throw new AssertionError("Not every job committed");
    }
    return time.getMillis() - startMillis;
  }
}
