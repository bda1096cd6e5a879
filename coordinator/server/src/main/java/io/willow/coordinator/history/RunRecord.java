package io.willow.coordinator.history;

import io.willow.api.JobStatus;
import io.willow.api.RunAnalysis;
import io.willow.api.RunReport;
import io.willow.api.RunSummary;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** What the history keeps of a run. */
public record RunRecord(RunSummary summary, RunReport report, List<String> criticalPathJobIds) {
  /** A date in a table's name, as in {@code events_20270301} or {@code events_2027_03_01}. */
  private static final Pattern DATE =
      Pattern.compile("(?<!\\d)(19|20)\\d\\d[_.-]?[01]\\d[_.-]?[0-3]\\d(?!\\d)");

  /** Returns a key for each of {@code jobs} that is equal for the same job on another night. */
  public static List<String> listJobKeys(List<JobStatus> jobs) {
    Map<String, Integer> occurrenceCounts = new HashMap<>();
    List<String> keys = new ArrayList<>(jobs.size());
    for (JobStatus job : jobs) {
      String name = DATE.matcher(job.name()).replaceAll("");
      keys.add(name + " " + occurrenceCounts.merge(name, 1, Integer::sum));
    }
    return keys;
  }

  /** Returns the jobs, in their order, by the keys of {@link #listJobKeys}. */
  public Map<String, JobStatus> indexJobs() {
    Map<String, JobStatus> jobsByKey = new LinkedHashMap<>();
    Iterator<JobStatus> jobs = report.jobs().iterator();
    listJobKeys(report.jobs()).forEach(key -> jobsByKey.put(key, jobs.next()));
    return jobsByKey;
  }

  /** A catalog that was restored from a backup assigns attempt numbers again, hence the times. */
  public boolean isAttempt(int attempt, long submittedAtMillis, double seconds) {
    return summary.attempt() == attempt
        && summary.submittedAtMillis() == submittedAtMillis
        && summary.seconds() == seconds;
  }

  public RunAnalysis compareWith(@Nullable RunRecord previous) {
    List<RunAnalysis.JobChange> changes = new ArrayList<>();
    if (previous != null) {
      Map<String, JobStatus> previousJobs = previous.indexJobs();
      indexJobs()
          .forEach(
              (key, job) -> changes.add(new RunAnalysis.JobChange(job, previousJobs.remove(key))));
      previousJobs.values().forEach(job -> changes.add(new RunAnalysis.JobChange(null, job)));
    }
    Map<String, JobStatus> jobsById =
        report.jobs().stream().collect(Collectors.toMap(JobStatus::id, job -> job));
    return new RunAnalysis(
        summary,
        report.jobs(),
        criticalPathJobIds.stream().map(jobsById::get).toList(),
        previous == null ? null : previous.summary,
        changes);
  }
}
