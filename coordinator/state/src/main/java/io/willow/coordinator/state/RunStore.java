package io.willow.coordinator.state;

import static java.util.Objects.requireNonNull;

import io.willow.api.JobState;
import io.willow.api.RunIds;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The records of the retained runs by id. A finished run stays or expires with all its jobs. */
final class RunStore {
  private static final int MIN_LARGE_RUN_JOB_COUNT = 10_000;

  private final JobStore jobs;
  private final ApplySteps steps;
  private final Map<String, Supplier<Run>> runs = new LinkedHashMap<>();
  private final NavigableSet<String> unfinishedRunIds = new TreeSet<>();
  private final Map<RunRetention.Category, RecordCompressor<Run>> compressors =
      new EnumMap<>(RunRetention.Category.class);
  private final RunRetention retention = new RunRetention();
  private long unfinishedCharacterCount;

  RunStore(JobStore jobs, ApplySteps steps) {
    this.steps = steps;
    this.jobs = jobs;
  }

  @Nullable Run findRun(String runId) {
    Supplier<Run> run = runs.get(runId);
    return run == null ? null : run.get();
  }

  Run getRun(String runId) {
    return requireNonNull(findRun(runId));
  }

  List<Run> listRuns() {
    return new LazyList<>(runs.values());
  }

  List<Run> listUnfinishedRuns() {
    return unfinishedRunIds.stream().map(this::getRun).toList();
  }

  RunRetention getRetention() {
    return retention;
  }

  boolean isIdUsed(String runId) {
    return runs.containsKey(runId) || retention.isExpired(runId);
  }

  void putRun(Run run) {
    Supplier<Run> previous = runs.put(run.spec().id(), () -> run);
    // The parameters change only while the run is finished.
    if (run.isFinished()) {
      if (unfinishedRunIds.remove(run.spec().id())) {
        unfinishedCharacterCount -=
            requireNonNull(previous).get().spec().countCharacters(List.of());
      }
    } else if (unfinishedRunIds.add(run.spec().id())) {
      unfinishedCharacterCount += run.spec().countCharacters(List.of());
    }
  }

  /** Returns the length of the unfinished runs' parameters. */
  long getUnfinishedCharacterCount() {
    return unfinishedCharacterCount;
  }

  /** Shrinks a finished run, and makes it the newest of its category. */
  void retainRun(Run finished) {
    Run run = finished.withSpec(finished.spec().shrinkParameters());
    if (run.getTotalJobCount() == 1 && run.spec().isInteractive()) {
      putRun(run);
      // After a restore, the job shares a compressed batch with jobs that expire earlier.
      run.getJobIds().forEach(jobId -> jobs.putJob(jobs.getJob(jobId)));
      retention.addFinishedRun(run, RunRetention.Category.INTERACTIVE);
    } else if (run.isSealed() && run.getTotalJobCount() >= MIN_LARGE_RUN_JOB_COUNT) {
      retainCompressedRun(run, RunRetention.Category.LARGE);
    } else if (run.getJobIds().allMatch(this::isCommitted)) {
      retainCompressedRun(run, RunRetention.Category.COMMITTED);
    } else {
      retainCompressedRun(run, RunRetention.Category.RETRYABLE);
    }
  }

  /** A category takes hours or days to fill. */
  private void retainCompressedRun(Run run, RunRetention.Category category) {
    runs.put(
        run.spec().id(),
        compressors
            .computeIfAbsent(category, _ -> new RecordCompressor<>(Run.class))
            .addRecord(run));
    retention.addFinishedRun(run, category);
    steps.deferForEach(
        run.getJobIds().iterator(), jobId -> jobs.putCompressedJob(jobs.getJob(jobId), category));
  }

  private boolean isCommitted(long jobId) {
    return jobs.getJob(jobId).getState() == JobState.COMMITTED;
  }

  /** Removes the oldest runs beyond the budgets, after a job of {@code endedRunId} has ended. */
  void expireRuns(long timeMillis, String endedRunId) {
    retention.expireRuns(
        timeMillis, runId -> isWriteOfRunningScript(runId, endedRunId), this::removeRun);
  }

  /**
   * A script that fails over passes through its finished writes again. Between two statements it
   * has no unfinished run, so {@code endedRunId} counts as one.
   */
  private boolean isWriteOfRunningScript(String runId, String endedRunId) {
    String prefix = RunIds.getStatementPrefix(RunIds.getRequestId(runId));
    return (endedRunId.startsWith(prefix)
            || (unfinishedRunIds.ceiling(prefix) instanceof String next && next.startsWith(prefix)))
        // A replay must expire the runs of earlier releases, which have no origin, as they did.
        && getRun(runId).getJobIds().anyMatch(jobId -> jobs.getJob(jobId).spec().origin() != null);
  }

  private Run removeRun(String runId) {
    Run run = requireNonNull(runs.remove(runId)).get();
    run.getJobIds().forEach(jobs::removeJob);
    return run;
  }

  /**
   * The caller then adds the snapshot's jobs, and passes its finished runs to {@link #retainRun}.
   */
  void restoreRuns(List<Run> restored, RunRetention.Snapshot retained) {
    runs.clear();
    unfinishedRunIds.clear();
    unfinishedCharacterCount = 0;
    retention.restoreExpiredIds(retained);
    for (Supplier<Run> stored : LazyList.listSuppliers(restored)) {
      Run run = stored.get();
      if (run.isFinished()) {
        runs.put(run.spec().id(), stored);
      } else {
        putRun(run);
      }
    }
  }
}
