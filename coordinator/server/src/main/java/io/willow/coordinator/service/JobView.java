package io.willow.coordinator.service;

import io.willow.api.JobState;
import io.willow.api.JobStatus;
import io.willow.coordinator.driver.JobProgress;
import io.willow.coordinator.state.Identity;
import io.willow.coordinator.state.Job;
import io.willow.coordinator.state.JobOutcome;
import io.willow.coordinator.state.JobTable;
import io.willow.coordinator.state.Run;
import io.willow.scheduler.AdmissionQueue;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A job with what its status needs from the replicated state. It is immutable, so reports on many
 * jobs are built off the event loop.
 *
 * @param blocker an earlier job for which the queued job waits
 * @param predecessor the job of the file's preceding statement
 * @param isRunAtLimit as many jobs of the run are running as it allows
 */
record JobView(
    Job job,
    Run run,
    @Nullable Job blocker,
    @Nullable Job predecessor,
    boolean isHeld,
    boolean isRunAtLimit) {
  static final int MAX_VIEWS_PER_TURN = 512;

  static JobView of(JobTable jobs, Job job) {
    return of(jobs, jobs.getRun(job), job);
  }

  /** {@code job} may be from an earlier turn of the loop. */
  static JobView of(JobTable jobs, Run run, Job job) {
    return new JobView(
        job,
        run,
        job.getState() == JobState.QUEUED && !jobs.hasEnded(job.id())
            ? jobs.findBlocker(job)
            : null,
        jobs.findJob(job.getPredecessorId()),
        jobs.isHeld(job.id()),
        run.spec().maxJobs() > 0 && jobs.countRunningJobs(run) >= run.spec().maxJobs());
  }

  /** {@code jobs} are those of the finished {@code run}. Needs no event loop. */
  static List<JobView> listFinishedJobs(Run run, List<Job> jobs) {
    Map<Long, Job> jobsById = new LinkedHashMap<>();
    jobs.forEach(job -> jobsById.put(job.id(), job));
    return jobsById.values().stream()
        .map(
            job ->
                new JobView(
                    job,
                    run,
                    null,
                    jobsById.get(job.getPredecessorId()),
                    /* isHeld= */ false,
                    /* isRunAtLimit= */ false))
        .toList();
  }

  /** Returns the tables that the job reads, and the name of its file's preceding job. */
  List<String> listDependencies() {
    return Stream.concat(
            job.spec().inputs().stream(),
            Stream.ofNullable(predecessor).map(earlier -> earlier.spec().name()))
        .distinct()
        .toList();
  }

  JobOutcome.Counters getCounters(@Nullable JobProgress progress) {
    if (job.outcome() != null && (progress == null || job.getState() != JobState.CANCELLED)) {
      return job.outcome().counters();
    }
    return progress == null ? JobOutcome.Counters.ZERO : progress.counters();
  }

  JobStatus createStatus(LiveStatus live) {
    JobProgress progress = live.progressByJobId().get(job.id());
    JobOutcome outcome = job.outcome();
    long endMillis = outcome != null ? job.endedAtMillis() : live.nowMillis();
    JobOutcome.Counters counters = getCounters(progress);
    long submittedAtMillis = run.findAttempt(job.id()).submittedAtMillis();
    return new JobStatus(
        Long.toString(job.id()),
        job.runId(),
        job.spec().name(),
        job.getState(),
        submittedAtMillis,
        toSeconds(
            submittedAtMillis, job.startedAtMillis() == 0 ? endMillis : job.startedAtMillis()),
        job.startedAtMillis() == 0 ? 0 : toSeconds(job.startedAtMillis(), endMillis),
        outcome != null ? 1 : progress == null ? 0 : progress.fraction(),
        counters.startedTaskCount(),
        counters.spilledBytes(),
        outcome == null ? null : outcome.error(),
        outcome == null ? findWaitReason(live, progress) : null,
        counters.cpuNanos() / 1e9,
        counters.criticalPathNanos() / 1e9,
        job.spec().owner().userName());
  }

  private @Nullable String findWaitReason(LiveStatus live, @Nullable JobProgress progress) {
    if (isHeld) {
      return "Held: it was running in a restored backup, and may have committed since. Check its target, then run 'job resume %d' or 'job cancel %d'. A cancellation can delete the last copy of its input"
          .formatted(job.id(), job.id());
    }
    if (blocker != null) {
      Identity owner = blocker.spec().owner();
      return "Waiting for job %d (%s)"
          .formatted(
              blocker.id(),
              job.spec().owner().canAccessJobsOf(owner.userName())
                  ? blocker.spec().name()
                  : "of user " + owner.userName());
    }
    if (live.capacity().workerCount() == 0) {
      return "No worker is up, or all are draining";
    }
    if (job.execution() != null) {
      return progress == null ? null : progress.waitReason();
    }
    return isRunAtLimit
        ? "The run executes at most " + run.spec().maxJobs() + " jobs at once"
        : "The cluster executes at most "
            + AdmissionQueue.getJobLimit(live.capacity())
            + " jobs at once";
  }

  /** The two times may come from the clocks of different coordinators. */
  static double toSeconds(long startMillis, long endMillis) {
    return Math.max(0, endMillis - startMillis) / 1e3;
  }
}
