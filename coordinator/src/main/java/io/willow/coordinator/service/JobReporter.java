package io.willow.coordinator.service;

import io.willow.api.ApiException;
import io.willow.api.JobDetail;
import io.willow.api.JobStatus;
import io.willow.api.RunReport;
import io.willow.coordinator.ControlPlane;
import io.willow.coordinator.driver.JobProgress;
import io.willow.coordinator.peer.PeerNetwork;
import io.willow.coordinator.peer.PeerReply;
import io.willow.coordinator.peer.PeerRequest;
import io.willow.coordinator.state.Command;
import io.willow.coordinator.state.Job;
import io.willow.coordinator.state.JobOutcome;
import io.willow.coordinator.state.JobTable;
import io.willow.coordinator.state.Run;
import io.willow.scheduler.AdmissionQueue;
import io.willow.scheduler.ClusterCapacity;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Combines replicated job records with the progress that their drivers hold. */
final class JobReporter {
  private final ControlAccess access;
  private final PeerNetwork peers;
  private final WorkerTelemetry telemetry;
  private final TaskInspector inspector;

  JobReporter(
      ControlAccess access, PeerNetwork peers, WorkerTelemetry telemetry, TaskInspector inspector) {
    this.access = access;
    this.peers = peers;
    this.telemetry = telemetry;
    this.inspector = inspector;
  }

  RunReport getRun(String runId, long waitMillis) {
    if (access.call(control -> control.getState().getJobs().findRun(runId) == null)) {
      access.commit(new Command.Barrier());
    }
    if (!access.waitUntil(control -> requireRun(control, runId).isFinished(), waitMillis)) {
      // Another coordinator may already have reported the run as finished.
      access.commit(new Command.Barrier());
    }
    Map<Long, JobProgress> progress = collectProgress();
    return access.call(control -> createReport(control, requireRun(control, runId), progress));
  }

  private static Run requireRun(ControlPlane control, String runId) {
    Run run = control.getState().getJobs().findRun(runId);
    if (run == null) {
      throw new ApiException(
          ApiException.Kind.NOT_FOUND,
          "Run " + runId + " does not exist, or its report has expired");
    }
    return run;
  }

  private RunReport createReport(ControlPlane control, Run run, Map<Long, JobProgress> progress) {
    List<Job> jobs = run.getJobIds().mapToObj(control.getState().getJobs()::getJob).toList();
    long endMillis =
        run.isFinished() ? run.endedAtMillis() : control.getContext().loop().getWallClockMillis();
    WorkerTelemetry.RunUsage usage = telemetry.getUsage(run.spec().id());
    List<JobOutcome.Counters> counters =
        jobs.stream().map(job -> getCounters(job, progress.get(job.id()))).toList();
    return new RunReport(
        run.spec().id(),
        run.isFinished(),
        toSeconds(run.submittedAtMillis(), endMillis),
        jobs.stream().map(job -> createStatus(control, job, progress.get(job.id()))).toList(),
        usage.workers(),
        usage.total().spilledBytes(),
        usage.total().shrinkCount(),
        usage.total().pauseCount(),
        counters.stream().mapToLong(JobOutcome.Counters::taskRetryCount).sum(),
        counters.stream().mapToLong(JobOutcome.Counters::speculativeTaskCount).sum());
  }

  List<JobStatus> listJobs(int limit) {
    Map<Long, JobProgress> progress = collectProgress();
    return access.readLatest(
        control ->
            control.getState().getJobs().getJobs().stream()
                .limit(Math.max(0, limit))
                .map(job -> createStatus(control, job, progress.get(job.id())))
                .toList());
  }

  JobDetail getJob(String idOrName) {
    Job job = access.readLatest(control -> findJob(control.getState().getJobs(), idOrName));
    JobProgress progress =
        access
            .call(control -> Optional.ofNullable(control.getDrivers().findProgress(job.id())))
            .or(() -> requestProgress(new PeerRequest.GetProgress(job.id())).findFirst())
            .orElse(null);
    return new JobDetail(
        access.call(control -> createStatus(control, job, progress)),
        job.spec().describeStatement(),
        job.spec().inputs(),
        progress == null ? List.of() : inspector.addWaitReasons(progress));
  }

  static Job findJob(JobTable jobs, String idOrName) {
    return Optional.ofNullable(
            idOrName.matches("\\d{1,18}") ? jobs.findJob(Long.parseLong(idOrName)) : null)
        .or(
            () ->
                jobs.getJobs().stream()
                    .filter(job -> job.spec().name().equalsIgnoreCase(idOrName))
                    .findFirst())
        .orElseThrow(
            () ->
                new ApiException(
                    ApiException.Kind.NOT_FOUND, "No job has the id or name " + idOrName));
  }

  private Map<Long, JobProgress> collectProgress() {
    Map<Long, JobProgress> progress = new HashMap<>();
    access
        .call(control -> control.getDrivers().listProgress())
        .forEach(job -> progress.put(job.jobId(), job));
    if (access.call(control -> control.getState().getJobs().getUnfinishedJobCount())
        > progress.size()) {
      requestProgress(new PeerRequest.ListProgress())
          .forEach(job -> progress.putIfAbsent(job.jobId(), job));
    }
    return progress;
  }

  private Stream<JobProgress> requestProgress(PeerRequest request) {
    return peers.broadcastRequest(request, PeerReply.Progress.class).stream()
        .flatMap(reply -> reply.jobs().stream());
  }

  static JobStatus createStatus(ControlPlane control, Job job, @Nullable JobProgress progress) {
    JobOutcome outcome = job.outcome();
    Run run = control.getState().getJobs().getRun(job);
    long endMillis =
        outcome != null ? job.endedAtMillis() : control.getContext().loop().getWallClockMillis();
    double fraction = progress == null ? 0 : progress.fraction();
    JobOutcome.Counters counters = getCounters(job, progress);
    return new JobStatus(
        Long.toString(job.id()),
        job.runId(),
        job.spec().name(),
        job.getState(),
        run.submittedAtMillis(),
        toSeconds(
            run.submittedAtMillis(),
            job.startedAtMillis() == 0 ? endMillis : job.startedAtMillis()),
        job.startedAtMillis() == 0 ? 0 : toSeconds(job.startedAtMillis(), endMillis),
        outcome != null ? 1 : fraction,
        counters.startedTaskCount(),
        counters.spilledBytes(),
        outcome == null ? null : outcome.error(),
        outcome == null ? findWaitReason(control, job, run, progress) : null);
  }

  private static @Nullable String findWaitReason(
      ControlPlane control, Job job, Run run, @Nullable JobProgress progress) {
    ClusterCapacity capacity = control.getContext().workers().getCapacity();
    if (job.execution() != null) {
      if (capacity.workerCount() == 0) {
        return "No worker is up";
      }
      return progress == null ? null : progress.waitReason();
    }
    Job blocker = control.getState().getJobs().findBlocker(job);
    if (blocker != null) {
      return "Waiting for job " + blocker.id() + " (" + blocker.spec().name() + ")";
    }
    return run.spec().maxJobs() > 0
        ? "The run executes at most " + run.spec().maxJobs() + " jobs at once"
        : "The cluster executes at most " + AdmissionQueue.getJobLimit(capacity) + " jobs at once";
  }

  private static JobOutcome.Counters getCounters(Job job, @Nullable JobProgress progress) {
    if (job.outcome() != null) {
      return job.outcome().counters();
    }
    return progress == null ? JobOutcome.Counters.ZERO : progress.counters();
  }

  /** The two times may come from the clocks of different coordinators. */
  private static double toSeconds(long startMillis, long endMillis) {
    return Math.max(0, endMillis - startMillis) / 1e3;
  }
}
