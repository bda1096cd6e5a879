package io.willow.coordinator.history;

import io.willow.api.JobStatus;
import io.willow.api.RunAnalysis;
import io.willow.api.RunReport;
import io.willow.api.RunSummary;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.UnaryOperator;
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
      String name = removeDates(job.name());
      keys.add(name + " " + occurrenceCounts.merge(name, 1, Integer::sum));
    }
    return keys;
  }

  /**
   * Returns this run's counterparts of {@code laterJobs}, by the {@link #listJobKeys} of those.
   * Jobs of equal name are paired first, and the others in their order if only their dates differ.
   */
  public Map<String, JobStatus> matchJobs(List<JobStatus> laterJobs) {
    List<String> keys = listJobKeys(laterJobs);
    Map<String, JobStatus> matches = new HashMap<>();
    Set<String> matchedIds = new HashSet<>();
    for (UnaryOperator<String> normalizer :
        List.<UnaryOperator<String>>of(name -> name, RunRecord::removeDates)) {
      Map<String, Queue<JobStatus>> unmatchedJobs =
          report.jobs().stream()
              .filter(job -> !matchedIds.contains(job.id()))
              .collect(
                  Collectors.groupingBy(
                      job -> normalizer.apply(job.name()),
                      Collectors.toCollection(ArrayDeque::new)));
      for (int index = 0; index < keys.size(); index++) {
        Queue<JobStatus> candidates =
            unmatchedJobs.get(normalizer.apply(laterJobs.get(index).name()));
        if (candidates != null
            && !matches.containsKey(keys.get(index))
            && candidates.poll() instanceof JobStatus match) {
          matches.put(keys.get(index), match);
          matchedIds.add(match.id());
        }
      }
    }
    return matches;
  }

  private static String removeDates(String jobName) {
    return DATE.matcher(jobName).replaceAll("");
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
      Map<String, JobStatus> matches = previous.matchJobs(report.jobs());
      Iterator<String> keys = listJobKeys(report.jobs()).iterator();
      report
          .jobs()
          .forEach(job -> changes.add(new RunAnalysis.JobChange(job, matches.get(keys.next()))));
      Set<JobStatus> matchedJobs = new HashSet<>(matches.values());
      previous.report.jobs().stream()
          .filter(job -> !matchedJobs.contains(job))
          .forEach(job -> changes.add(new RunAnalysis.JobChange(null, job)));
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
