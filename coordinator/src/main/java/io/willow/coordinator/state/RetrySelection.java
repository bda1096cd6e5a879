package io.willow.coordinator.state;

import io.willow.api.ApiException;
import io.willow.api.JobState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Decides which jobs a retry runs. The user may have corrected, added or removed statements. */
public final class RetrySelection {
  private static final Pattern WHITESPACE = Pattern.compile("\\s+");

  /** {@code hash} identifies the job's statement. */
  record CommittedJob(long id, String name, long hash) {}

  private final List<CommittedJob> committedJobs = new ArrayList<>();
  private final int jobCount;

  /** Copies what it needs of the finished {@code run}, so that any thread may use the selection. */
  public RetrySelection(Run run, JobTable jobs) {
    long[] jobIds = run.getJobIds().toArray();
    jobCount = jobIds.length;
    for (int index = 0; index < jobIds.length; index++) {
      Job job = jobs.getJob(jobIds[index]);
      if (job.getState() == JobState.COMMITTED) {
        long hash =
            run.statementHashes().isEmpty()
                ? hashStatement(job.spec())
                : run.statementHashes().get(index);
        committedJobs.add(new CommittedJob(job.id(), job.spec().name(), hash));
      }
    }
  }

  public boolean hasEveryJobCommitted() {
    return committedJobs.size() == jobCount;
  }

  List<CommittedJob> getCommittedJobs() {
    return committedJobs;
  }

  /** Ignores whitespace, with which a job's text is padded to its line in the script. */
  static long hashStatement(JobSpec job) {
    return TextHash.computeHash(
        WHITESPACE.matcher(job.describeStatement()).replaceAll(" ").strip());
  }

  /**
   * Returns {@code jobs} without those that have committed. Equal statements are counted.
   *
   * @throws ApiException if one of the others may be an edited form of a committed job
   */
  public List<JobSpec> selectJobs(List<JobSpec> jobs) {
    Map<Long, Deque<CommittedJob>> unmatchedByHash = new HashMap<>();
    committedJobs.forEach(
        job -> unmatchedByHash.computeIfAbsent(job.hash, _ -> new ArrayDeque<>(1)).add(job));
    List<JobSpec> selected = new ArrayList<>();
    for (JobSpec job : jobs) {
      Deque<CommittedJob> matches = unmatchedByHash.get(hashStatement(job));
      if (matches == null || matches.poll() == null) {
        selected.add(job);
      }
    }
    Set<String> unmatchedNames =
        unmatchedByHash.values().stream()
            .flatMap(Deque::stream)
            .map(CommittedJob::name)
            .collect(Collectors.toSet());
    for (JobSpec job : selected) {
      if (unmatchedNames.contains(job.name())) {
        throw new ApiException(
            ApiException.Kind.CONFLICT,
            "The run has committed a statement for "
                + job.name()
                + " that is now changed or missing, so a retry could repeat it."
                + " Restore that statement and the settings before it, or submit the remaining jobs under a new id");
      }
    }
    return selected;
  }
}
