package io.willow.coordinator.state;

import static java.util.Objects.requireNonNull;

import io.willow.api.JobState;
import io.willow.sql.script.Script;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/**
 * A job of a finished run, as a retry sees it.
 *
 * @param textHash the only identity of a job without an {@link JobSpec.Origin}
 */
public record FinishedJob(
    long id, JobSpec spec, JobOutcome outcome, long textHash, long startedAtMillis) {
  private static final Pattern WHITESPACE = Pattern.compile("\\s+");

  public static List<FinishedJob> listJobs(Run run, JobTable jobs) {
    List<FinishedJob> finished = new ArrayList<>();
    for (long jobId : run.getJobIds().toArray()) {
      Job job = jobs.getJob(jobId);
      long textHash =
          run.statementHashes().isEmpty()
              ? hashText(job.spec().describeStatement())
              : run.statementHashes().get(finished.size());
      finished.add(
          new FinishedJob(
              jobId, job.spec(), requireNonNull(job.outcome()), textHash, job.startedAtMillis()));
    }
    return finished;
  }

  boolean hasUnknownOutcome() {
    return !isCommitted() && !outcome.isUncommitted();
  }

  public boolean isCommitted() {
    return outcome.state() == JobState.COMMITTED;
  }

  static List<Long> hashTexts(List<JobSpec> jobs) {
    return jobs.stream().map(job -> hashText(job.describeStatement())).toList();
  }

  /** Ignores the padding of a job's text. The values are stored, so this must never change. */
  public static long hashText(String text) {
    return TextHash.computeHash(
        WHITESPACE.matcher(Script.removePositionMarkers(text)).replaceAll(" ").strip());
  }
}
