package io.willow.coordinator.runtime;

import io.willow.coordinator.state.ClusterState;
import io.willow.coordinator.state.Command;
import io.willow.coordinator.state.Job;
import io.willow.coordinator.state.RunSpec;

/**
 * Decides how long after the previous log entry a command may wait for others. An entry costs the
 * coordinators more than planning a small job, so the commands that start and end jobs share
 * entries. By Little's law, an interval in proportion to the running jobs is a fixed part of their
 * mean duration: 5% at 100 jobs a second. See journal/job-cost.md.
 */
public record EntryIntervals(ClusterState state) {
  private static final int RUNNING_JOBS_PER_MILLISECOND = 2;
  private static final long MAX_INTERVAL_MILLIS = 100;

  public long getIntervalMillis(Command command) {
    boolean mayWait =
        switch (command) {
          case Command.AssignDriver assignment -> isBatchJob(assignment.jobId());
          case Command.EndJob end -> isBatchJob(end.jobId());
          case Command.SaveProfiles _ -> true;
          default -> false;
        };
    return mayWait
        ? Math.min(
            MAX_INTERVAL_MILLIS,
            state.getJobs().getRunningJobCount() / RUNNING_JOBS_PER_MILLISECOND)
        : 0;
  }

  private boolean isBatchJob(long jobId) {
    if (!(state.getJobs().findJob(jobId) instanceof Job job) || job.outcome() != null) {
      return false;
    }
    RunSpec run = state.getJobs().getRun(job).spec();
    return !run.isInteractive() && run.priority() <= 0;
  }
}
