package io.willow.cli;

import io.willow.api.CoordinatorApi;
import io.willow.api.JobState;
import io.willow.api.JobStatus;
import io.willow.api.Json;
import io.willow.api.RunReport;
import io.willow.cli.launcher.ByteSizes;
import java.util.HashSet;
import java.util.Locale;
import java.util.Set;
import java.util.function.Consumer;

/** Follows a run and prints its progress to standard error. */
final class RunProgress {
  private static final int MIN_POLL_MILLIS = 1_000;

  /** Each report lists all jobs, so a large run is polled less often. Its end is seen at once. */
  private static final int REPORTED_JOBS_PER_SECOND = 4_000;

  private static final int SUMMARY_MILLIS = 5_000;

  private RunProgress() {}

  /** Calls {@code endListener} once for each job, in the first poll that shows its end. */
  static RunReport awaitRun(CoordinatorApi client, String runId, Consumer<JobStatus> endListener) {
    Set<String> endedIds = new HashSet<>();
    long pollMillis = MIN_POLL_MILLIS;
    for (int pollCount = 1; ; pollCount++) {
      RunReport report = client.getRun(runId, pollMillis);
      pollMillis = computePollMillis(report.jobs().size());
      for (JobStatus job : report.jobs()) {
        if (job.state().isTerminal() && endedIds.add(job.id())) {
          System.err.printf(
              Locale.ROOT,
              "[%d/%d] %s %s (%.1f s)%s%n",
              endedIds.size(),
              report.jobs().size(),
              job.name(),
              Json.formatEnum(job.state()),
              job.seconds(),
              job.error() == null ? "" : ": " + job.error());
          endListener.accept(job);
        }
      }
      if (report.finished()) {
        System.err.printf(
            Locale.ROOT,
            "%d of %d jobs committed in %.1f s: %d shrinks, %s spilled, %d pauses, %d task"
                + " retries, %d speculative tasks%n",
            countJobs(report, JobState.COMMITTED),
            report.jobs().size(),
            report.seconds(),
            report.shrinkCount(),
            ByteSizes.formatSize(report.spilledBytes()),
            report.pauseCount(),
            report.taskRetryCount(),
            report.speculativeTaskCount());
        return report;
      }
      if (pollCount % Math.ceilDiv(SUMMARY_MILLIS, pollMillis) == 0) {
        System.err.printf(
            Locale.ROOT,
            "%.0f s: %d running, %d queued, %s spilled%s%n",
            report.seconds(),
            countJobs(report, JobState.RUNNING),
            countJobs(report, JobState.QUEUED),
            ByteSizes.formatSize(report.spilledBytes()),
            report.remainingSeconds() == null
                ? ""
                : "; about " + Math.round(report.remainingSeconds()) + " s left");
      }
    }
  }

  /** Waits 1 ms for each job up to the summary's interval, and longer only to bound the rate. */
  private static long computePollMillis(long jobCount) {
    return Math.max(
        Math.clamp(jobCount, MIN_POLL_MILLIS, SUMMARY_MILLIS),
        1_000 * jobCount / REPORTED_JOBS_PER_SECOND);
  }

  static long countJobs(RunReport report, JobState state) {
    return report.jobs().stream().filter(job -> job.state() == state).count();
  }
}
