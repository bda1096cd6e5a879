package io.willow.coordinator.service;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.willow.api.ApiException;
import io.willow.api.JobStatus;
import io.willow.api.RunAnalysis;
import io.willow.api.RunReport;
import io.willow.api.RunSummary;
import io.willow.coordinator.history.RunHistory;
import io.willow.coordinator.history.RunRecord;
import io.willow.coordinator.planning.JobTextLimit;
import io.willow.coordinator.request.Caller;
import io.willow.coordinator.request.EventLoopClient;
import io.willow.coordinator.state.ClusterState;
import io.willow.coordinator.state.Command;
import io.willow.coordinator.state.Identity;
import io.willow.coordinator.state.Job;
import io.willow.coordinator.state.JobTable;
import io.willow.coordinator.state.Run;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.stream.Stream;

/** Reports runs from their replicated records, their jobs' drivers and the history. */
final class RunReporter {
  private static final int MAX_LISTED_RUNS = 1_000;

  /** Bounds the jobs of previous nights that are kept for the estimates of unfinished runs. */
  private static final int MAX_CACHED_JOBS =
      JobTable.MAX_UNFINISHED_JOBS + JobTextLimit.MAX_RUN_JOBS;

  private static final int MIN_SHARED_JOB_COUNT = 2_000;

  /** A shared analysis never hides the end or the retry of its run. */
  private record AnalysisKey(long firstJobId, String runId, int attempt, boolean isFinished) {}

  private final SharedResults<AnalysisKey, RunAnalysis> analyses =
      new SharedResults<>(MIN_SHARED_JOB_COUNT);
  private final EventLoopClient access;
  private final ClusterState state;
  private final ProgressCollector collector;
  private final WorkerTelemetry telemetry;
  private final RunHistory history;

  /** By the first job id of the unfinished run, whose client polls every second. */
  @GuardedBy("this")
  private final SequencedMap<Long, Map<String, JobStatus>> previousJobs = new LinkedHashMap<>();

  @GuardedBy("this")
  private int cachedJobCount;

  RunReporter(
      EventLoopClient access,
      ClusterState state,
      ProgressCollector collector,
      WorkerTelemetry telemetry,
      RunHistory history) {
    this.state = state;
    this.access = access;
    this.collector = collector;
    this.telemetry = telemetry;
    this.history = history;
  }

  RunReport getRun(String runId, long waitMillis) {
    // Another coordinator may already have confirmed the run's submission or its retry.
    access.commit(new Command.Barrier());
    Identity user = Caller.getUser();
    if (!access.pollUntil(
        () -> findRun(runId).filter(run -> isVisible(run, user)).map(Run::isFinished).orElse(true),
        waitMillis)) {
      // Another coordinator may already have reported the run as finished.
      access.commit(new Command.Barrier());
    }
    return loadRecord(runId).report();
  }

  RunAnalysis analyzeRun(String runId) {
    Identity user = Caller.getUser();
    return access
        .readLatest(() -> findRun(runId))
        .filter(run -> isVisible(run, user))
        .map(
            run ->
                analyses.getResult(
                    new AnalysisKey(run.firstJobId(), runId, run.attempt(), run.isFinished()),
                    run.earlierJobIds().size() + run.jobCount(),
                    () -> createAnalysis(runId)))
        .orElseGet(() -> createAnalysis(runId));
  }

  private RunAnalysis createAnalysis(String runId) {
    RunRecord run = loadRecord(runId);
    return run.compareWith(
        history
            .findPreviousRun(runId, run.summary().submittedAtMillis(), run.report().jobs())
            .orElse(null));
  }

  List<RunSummary> listRuns(int requestedLimit, long beforeMillis) {
    int limit = Math.min(requestedLimit, MAX_LISTED_RUNS);
    Identity user = Caller.getUser();
    // The history lags the state by a moment, and has no unfinished runs.
    List<Run> retained =
        access.readLatest(() -> state.getJobs().getRuns()).stream()
            .filter(
                run -> !run.spec().isInteractive() && run.getFirstSubmissionMillis() < beforeMillis)
            .filter(run -> isVisible(run, user))
            .sorted(Comparator.comparingLong(Run::getFirstSubmissionMillis).reversed())
            .toList();
    List<Run> latest =
        Stream.concat(
                retained.stream().limit(limit),
                retained.stream().skip(limit).filter(run -> !run.isFinished()).limit(limit))
            .toList();
    Map<String, RunSummary> summaries = new HashMap<>();
    history
        .listRuns(limit, beforeMillis, run -> user.canAccessJobsOf(run.user()))
        .forEach(summary -> summaries.put(summary.id(), summary));
    LiveStatus live = collector.collectStatus();
    for (Run run : latest) {
      RunSummary stored = summaries.get(run.spec().id());
      if (stored == null || stored.attempt() != run.attempt()) {
        findCurrentRecord(run.spec().id(), live)
            .ifPresent(record -> summaries.put(run.spec().id(), record.summary()));
      }
    }
    List<RunSummary> sorted =
        summaries.values().stream()
            .sorted(Comparator.comparingLong(RunSummary::submittedAtMillis).reversed())
            .toList();
    return Stream.concat(
            sorted.stream().skip(limit).filter(run -> !run.finished()),
            sorted.stream().limit(limit))
        .toList();
  }

  private RunRecord loadRecord(String runId) {
    Run run = access.callOnLoop(() -> findRun(runId)).orElse(null);
    boolean isFinished = run == null || run.isFinished();
    return (isFinished ? history.findRun(runId) : Optional.<RunRecord>empty())
        .filter(
            stored ->
                run == null
                    || stored.isAttempt(
                        run.attempt(),
                        run.getFirstSubmissionMillis(),
                        JobView.toSeconds(run.getFirstSubmissionMillis(), run.endedAtMillis())))
        .or(
            () ->
                findCurrentRecord(
                    runId,
                    isFinished ? collector.createStatus(Map.of()) : collector.collectStatus()))
        .filter(record -> Caller.getUser().canAccessJobsOf(record.summary().user()))
        .orElseThrow(
            () ->
                new ApiException(
                    ApiException.Kind.NOT_FOUND,
                    "Run " + runId + " does not exist, or its report has expired"));
  }

  private Optional<RunRecord> findCurrentRecord(String runId, LiveStatus live) {
    record Capture(Run run, List<Job> jobs, WorkerTelemetry.RunUsage usage, List<JobView> views) {}
    JobTable table = state.getJobs();
    return access
        .callOnLoop(
            () ->
                findRun(runId)
                    .map(
                        run -> {
                          List<Job> jobs = table.listRunJobs(run);
                          // A small run is reported as of one moment.
                          List<JobView> views =
                              jobs.stream()
                                  .limit(run.isFinished() ? 0 : JobView.MAX_VIEWS_PER_TURN)
                                  .map(job -> JobView.of(table, job))
                                  .toList();
                          return new Capture(run, jobs, telemetry.getUsage(runId), views);
                        }))
        .map(
            capture ->
                new RunView(
                        capture.run(),
                        completeViews(capture.run(), capture.jobs(), capture.views()),
                        capture.usage(),
                        live)
                    .createRecord(jobs -> loadPreviousJobs(capture.run(), jobs)));
  }

  /** The jobs are as of one moment. Only the reasons why they wait may be later. */
  private List<JobView> completeViews(Run run, List<Job> jobs, List<JobView> firstViews) {
    if (run.isFinished()) {
      return JobView.listFinishedJobs(run, jobs);
    }
    List<JobView> views = new ArrayList<>(firstViews);
    views.addAll(
        access.mapOnLoop(
            List.copyOf(jobs.subList(views.size(), jobs.size())),
            JobView.MAX_VIEWS_PER_TURN,
            job -> JobView.of(state.getJobs(), run, job)));
    return views;
  }

  private synchronized Map<String, JobStatus> loadPreviousJobs(Run run, List<JobStatus> jobs) {
    Map<String, JobStatus> previous = previousJobs.get(run.firstJobId());
    if (previous == null) {
      previous =
          history
              .findPreviousRun(run.spec().id(), run.getFirstSubmissionMillis(), jobs)
              .map(record -> record.matchJobs(jobs))
              .orElse(Map.of());
      previousJobs.put(run.firstJobId(), previous);
      cachedJobCount += previous.size() + 1;
      while (cachedJobCount > MAX_CACHED_JOBS || previousJobs.size() > MAX_LISTED_RUNS) {
        cachedJobCount -= previousJobs.pollFirstEntry().getValue().size() + 1;
      }
    }
    return previous;
  }

  private static boolean isVisible(Run run, Identity user) {
    return user.canAccessJobsOf(run.spec().owner().userName());
  }

  private Optional<Run> findRun(String runId) {
    return Optional.ofNullable(state.getJobs().findRun(runId));
  }
}
