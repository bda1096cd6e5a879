package io.willow.coordinator.planning;

import io.willow.api.RunRequest;
import io.willow.sql.script.Script;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The jobs of a run before their text is built, so it takes about as much heap as the request.
 *
 * @param scripts the jobs of each source of {@code request}
 * @param characterCount the total length of the jobs' text
 */
public record SplitRun(
    RunRequest request, List<List<Script.Job>> scripts, long jobCount, long characterCount) {
  /** Throws as soon as the jobs exceed the limits of one run. */
  public static SplitRun splitScripts(RunRequest request) {
    AtomicLong jobCount = new AtomicLong();
    AtomicLong characterCount = new AtomicLong();
    List<List<Script.Job>> scripts =
        request.jobs().parallelStream()
            .map(
                source -> {
                  List<Script.Job> jobs = splitScript(source.sql(), request.parameters());
                  JobTextLimit.checkRunFits(
                      jobCount.addAndGet(jobs.size()),
                      characterCount.addAndGet(
                          jobs.stream().mapToLong(Script.Job::getLength).sum()));
                  return jobs;
                })
            .toList();
    return new SplitRun(request, scripts, jobCount.get(), characterCount.get());
  }

  public static List<Script.Job> splitScript(String sql, Map<String, String> parameters) {
    return PlanningHeap.SHARED.callWithinBudget(sql, () -> Script.splitJobs(sql, parameters));
  }
}
