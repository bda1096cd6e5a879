package io.willow.coordinator.state;

import static java.util.Objects.requireNonNull;

import io.willow.api.JobState;
import io.willow.sql.script.Script;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A job of a finished run, as a retry sees it.
 *
 * @param textHash the only identity of a job without an {@link JobSpec.Origin}
 * @param writtenLocations see {@link Job#writes}
 */
public record FinishedJob(
    long id,
    JobSpec spec,
    JobOutcome outcome,
    long textHash,
    long startedAtMillis,
    @Nullable List<String> writtenLocations) {
  private static final Pattern WHITESPACE = Pattern.compile("\\s+");

  /** {@code jobs} are those of the finished {@code run}. Any thread may read the stream. */
  public static Stream<FinishedJob> streamJobs(Run run, List<Job> jobs) {
    return IntStream.range(0, jobs.size())
        .mapToObj(
            index -> {
              Job job = jobs.get(index);
              long textHash =
                  index < run.statementHashes().size()
                      ? run.statementHashes().get(index)
                      : run.isSealed() ? 0 : hashText(job.spec().describeStatement());
              return new FinishedJob(
                  job.id(),
                  job.spec(),
                  requireNonNull(job.outcome()),
                  textHash,
                  job.startedAtMillis(),
                  job.writes() instanceof Job.Writes writes ? writes.locations() : null);
            });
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
