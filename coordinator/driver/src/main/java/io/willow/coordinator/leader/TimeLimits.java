package io.willow.coordinator.leader;

import io.willow.coordinator.state.ClusterState;
import io.willow.coordinator.state.Command;
import io.willow.coordinator.state.Job;
import io.willow.coordinator.state.JobTable;
import io.willow.coordinator.state.Members;
import io.willow.coordinator.state.Run;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Cancels the runs that pass their deadline and the jobs that exceed their timeout. Restored jobs
 * have no limits: the time has passed in the backup, and they may have the last copy of their
 * input.
 */
public final class TimeLimits {
  private record Limit(long atMillis, long firstJobId, Command cancellation) {}

  private final JobTable jobs;
  private final Members members;
  private final Consumer<Command> proposer;
  private final Map<String, Limit> deadlinesByRunId = new LinkedHashMap<>();
  private final Map<Long, Limit> timeoutsByJobId = new LinkedHashMap<>();

  public TimeLimits(ClusterState state, Consumer<Command> proposer) {
    members = state.getMembers();
    jobs = state.getJobs();
    this.proposer = proposer;
    jobs.listUnfinishedRuns().forEach(this::onRunChanged);
    jobs.listRunningJobs().forEach(this::onJobChanged);
  }

  /** A run is tracked from its submission, since all its jobs may wait for other runs. */
  public void onRunChanged(Run run) {
    long deadlineMillis = run.spec().scheduling().deadlineMillis();
    if (run.isFinished()) {
      deadlinesByRunId.remove(run.spec().id());
    } else if (deadlineMillis > 0) {
      deadlinesByRunId.put(
          run.spec().id(),
          new Limit(
              deadlineMillis,
              run.firstJobId(),
              new Command.CancelRun(
                  run.spec().id(), run.attempt(), run.spec().scheduling().formatDeadlineError())));
    }
  }

  public void onJobChanged(Job job) {
    long timeoutMillis = jobs.getRun(job).spec().scheduling().jobTimeoutMillis();
    if (job.execution() == null) {
      timeoutsByJobId.remove(job.id());
    } else if (timeoutMillis > 0) {
      timeoutsByJobId.put(
          job.id(),
          new Limit(
              job.startedAtMillis() + Math.min(timeoutMillis, Long.MAX_VALUE / 2),
              job.id(),
              new Command.CancelJob(
                  job.id(), "The job exceeded its timeout of " + timeoutMillis / 1e3 + " s")));
    }
  }

  public void cancelOverdueJobs(long wallClockMillis) {
    for (Collection<Limit> limits : List.of(deadlinesByRunId.values(), timeoutsByJobId.values())) {
      limits.stream()
          .filter(
              limit ->
                  limit.atMillis <= wallClockMillis
                      && !members.getRestoreEpochs().isRestoredJob(limit.firstJobId))
          .forEach(limit -> proposer.accept(limit.cancellation));
      limits.removeIf(limit -> limit.atMillis <= wallClockMillis);
    }
  }
}
