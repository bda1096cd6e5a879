package io.willow.coordinator.state;

import io.willow.api.JobState;
import io.willow.columnar.Schema;
import io.willow.columnar.Since;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The life cycle of runs and jobs, with a bounded history of finished ones. */
public final class JobTable {
  /** A run that would take the number of unfinished jobs above this limit is not accepted. */
  public static final int MAX_UNFINISHED_JOBS = 25_000;

  public record Snapshot(
      long nextJobId,
      List<Run> runs,
      List<Job> jobs,
      RunRetention.Snapshot retention,
      Map<String, Integer> queueWeights,
      Map<Long, Long> fences,
      Map<String, Schema> formerSchemas,
      @Since(8) List<Long> heldJobIds,
      @Since(8) Map<Long, List<String>> stagedListings) {}

  private final Catalog catalog;
  private final StateListener listener;
  private final JobStore jobs = new JobStore();
  private final RunStore runs = new RunStore(jobs);
  private final QueueTable queues = new QueueTable();
  private final FenceTable fences = new FenceTable();
  private final FormerSchemas formerSchemas = new FormerSchemas();
  private final JobExecutions executions = new JobExecutions(jobs, formerSchemas);
  private final ReadyQueue readyQueue;

  JobTable(Catalog catalog, StateListener listener) {
    this.catalog = catalog;
    this.listener = listener;
    readyQueue = new ReadyQueue(jobs, runs, listener);
  }

  public @Nullable Job findJob(long jobId) {
    return jobs.findJob(jobId);
  }

  public Job getJob(long jobId) {
    return jobs.getJob(jobId);
  }

  /** Returns the retained jobs, newest first. */
  public Collection<Job> getJobs() {
    return jobs.listJobs(0).reversed();
  }

  /** Returns the queued and running jobs, newest first. */
  public List<Job> listUnfinishedJobs() {
    return jobs.getUnfinishedIds().reversed().stream().map(this::getJob).toList();
  }

  public @Nullable Run findRun(String runId) {
    return runs.findRun(runId);
  }

  public Run getRun(Job job) {
    return runs.getRun(job.runId());
  }

  /** Returns an immutable copy, which any thread may read. */
  public Collection<Run> getRuns() {
    return runs.listRuns();
  }

  public List<Run> listUnfinishedRuns() {
    return runs.listUnfinishedRuns();
  }

  public RunRetention getRetention() {
    return runs.getRetention();
  }

  public QueueTable getQueues() {
    return queues;
  }

  public FenceTable getFences() {
    return fences;
  }

  public FormerSchemas getFormerSchemas() {
    return formerSchemas;
  }

  JobExecutions getExecutions() {
    return executions;
  }

  public long getNextJobId() {
    return jobs.getNextId();
  }

  public boolean isOldestRunningJob(long jobId, Set<Long> ignoredJobIds) {
    return ignoredJobIds.containsAll(jobs.getRunningIds().headSet(jobId));
  }

  public List<Job> listRunningJobs() {
    return jobs.getRunningIds().stream().map(this::getJob).toList();
  }

  public int getRunningJobCount() {
    return jobs.getRunningIds().size();
  }

  public int getUnfinishedJobCount() {
    return jobs.getUnfinishedIds().size();
  }

  /** Sums the statements and parameters of the unfinished runs, in time linear in their jobs. */
  public long countUnfinishedCharacters() {
    return listUnfinishedRuns().stream()
        .mapToLong(
            run ->
                run.spec()
                    .countCharacters(
                        run.getAttemptJobIds().mapToObj(jobId -> getJob(jobId).spec()).toList()))
        .sum();
  }

  /** Returns whether the job is known to have ended. A lagging replica errs towards false. */
  public boolean hasEnded(long jobId) {
    return jobs.hasEnded(jobId);
  }

  /** Returns whether the job is running under the driver of {@code epoch}. */
  public boolean isCurrentDriver(long jobId, long epoch) {
    return executions.isCurrentDriver(jobId, epoch);
  }

  /** See {@link Command.SetJobsHeld}. */
  public boolean isHeld(long jobId) {
    return executions.isHeld(jobId);
  }

  /** Returns an earlier job for which the queued {@code job} waits, or null. */
  public @Nullable Job findBlocker(Job job) {
    return readyQueue.findBlocker(job);
  }

  public List<Job> listUnfinishedWriters(String table) {
    return readyQueue.getLocks().getWriters(table).stream().map(this::getJob).toList();
  }

  public boolean hasUnfinishedCompaction(String table) {
    return readyQueue.getLocks().hasCompaction(table);
  }

  public boolean isReady(Job job) {
    return job.getState() == JobState.QUEUED && findBlocker(job) == null;
  }

  void submitRun(Command.Submission command, long timeMillis) {
    List<JobSpec> jobSpecs = command.jobs();
    if (!runs.isIdUsed(command.run().id())
        && (canQueueJobs(jobSpecs.size())
            || jobSpecs.stream().anyMatch(JobSpec::isExemptFromJobLimit))) {
      startAttempt(command, 1, List.of(), timeMillis);
    }
  }

  /** Returns whether a job from {@code firstJobId} on may write a name that {@code specs} use. */
  boolean hasWriterSince(long firstJobId, List<JobSpec> specs) {
    Collection<Job> later = jobs.listJobs(firstJobId);
    Set<String> targets =
        later.stream()
            .flatMap(job -> job.spec().listTargets().stream())
            .collect(Collectors.toSet());
    return later.size() < getNextJobId() - firstJobId
        || specs.stream()
            .flatMap(spec -> Stream.concat(spec.inputs().stream(), spec.listTargets().stream()))
            .anyMatch(targets::contains);
  }

  public boolean canQueueJobs(int jobCount) {
    return getUnfinishedJobCount() + jobCount <= MAX_UNFINISHED_JOBS;
  }

  /** The attempt number fences a selection that was made before another retry committed jobs. */
  void retryRun(Command.RetryRun command, long timeMillis) {
    Run run = findRun(command.run().id());
    if (run == null
        || !run.isFinished()
        || command.attempt() != run.attempt() + 1
        || !canQueueJobs(command.jobs().size())) {
      return;
    }
    List<FinishedJob> committed =
        FinishedJob.listJobs(run, this).stream().filter(FinishedJob::isCommitted).toList();
    runs.reopenRun(run);
    startAttempt(command, command.attempt(), committed, timeMillis);
  }

  private void startAttempt(
      Command.Submission command, int attempt, List<FinishedJob> committed, long timeMillis) {
    RunSpec spec = command.run();
    List<JobSpec> jobSpecs = command.jobs();
    List<Long> textHashes =
        command.textHashes().isEmpty() ? FinishedJob.hashTexts(jobSpecs) : command.textHashes();
    List<Long> committedJobIds = committed.stream().map(FinishedJob::id).toList();
    Run run =
        new Run(
            spec,
            getNextJobId(),
            jobSpecs.size(),
            jobSpecs.size(),
            timeMillis,
            timeMillis,
            attempt,
            committedJobIds,
            Stream.concat(committed.stream().map(FinishedJob::textHash), textHashes.stream())
                .toList(),
            findRun(spec.id()) instanceof Run previous
                ? previous.listKeptAttempts(committedJobIds)
                : List.of());
    runs.putRun(run);
    for (JobSpec job : jobSpecs) {
      JobSpec expanded =
          job.expandViews(catalog::getViewInputs).withSubmission(timeMillis, spec.owner());
      addJob(new Job(jobs.allocateId(), spec.id(), expanded, null, null, 0, 0));
    }
    listener.onRunSubmitted(run);
    if (run.isFinished()) {
      finishRun(run);
    }
    List<Long> jobIds = run.getAttemptJobIds().boxed().toList();
    if (spec.scheduling().isPastDeadline(timeMillis)) {
      JobOutcome outcome =
          JobOutcome.ofError(JobState.CANCELLED, spec.scheduling().formatDeadlineError());
      // Jobs without an origin are from an earlier release's log, which may go on to commit them.
      jobIds.reversed().stream()
          .filter(jobId -> getJob(jobId).spec().origin() != null)
          .forEach(jobId -> endJob(jobId, outcome, timeMillis));
    }
    for (long jobId : jobIds) {
      if (getJob(jobId).spec().statement() instanceof JobSpec.Invalid invalid) {
        endJob(jobId, JobOutcome.ofError(JobState.FAILED, invalid.error()), timeMillis);
      } else if (spec.hasResultSession()) {
        assignDriver(new Command.AssignDriver(jobId, 1, spec.resultSessionId()), timeMillis);
      }
    }
    readyQueue.notifyReadyJobs(jobIds);
  }

  private void addJob(Job job) {
    jobs.putJob(job);
    if (job.outcome() == null) {
      queues.countJobs(getRun(job), job.getState(), 1);
      readyQueue.getLocks().enqueueJob(job);
      if (job.execution() != null) {
        readyQueue.getLocks().releaseReadLocks(job);
      }
    }
  }

  void assignDriver(Command.AssignDriver command, long timeMillis) {
    Job job = findJob(command.jobId());
    if (job == null) {
      return;
    }
    Job.Execution previous = job.execution();
    if (command.epoch() == 1 && isReady(job)) {
      List<String> tables = new ArrayList<>(job.spec().inputs());
      tables.addAll(job.spec().listTargets());
      Job.Execution execution =
          new Job.Execution(
              1,
              command.sessionId(),
              catalog.retainVersions(tables),
              0,
              Map.of(),
              ExternalUse.NONE);
      job = new Job(job.id(), job.runId(), job.spec(), execution, null, timeMillis, 0);
      queues.countJobs(getRun(job), JobState.QUEUED, -1);
      queues.countJobs(getRun(job), JobState.RUNNING, 1);
    } else if (previous != null && command.epoch() == previous.epoch() + 1) {
      executions.onDriverReplaced(job.id());
      catalog.discardStagedFiles(job.id());
      job =
          job.withExecution(
              new Job.Execution(
                  command.epoch(),
                  command.sessionId(),
                  previous.snapshot(),
                  previous.planFingerprint(),
                  previous.layouts(),
                  previous.externalUse()));
    } else {
      return;
    }
    jobs.putJob(job);
    listener.onJobChanged(job);
    readyQueue.notifyReadyJobs(readyQueue.getLocks().releaseReadLocks(job));
  }

  /** Ends a job unless it has ended, and skips the transitive dependents of an unsuccessful one. */
  void endJob(long jobId, JobOutcome outcome, long timeMillis) {
    SequencedMap<Long, JobOutcome> ending = new TreeMap<>(Map.of(jobId, outcome));
    String endedRunId = hasEnded(jobId) ? "" : getJob(jobId).runId();
    List<Long> candidates = new ArrayList<>();
    while (!ending.isEmpty()) {
      Map.Entry<Long, JobOutcome> next = ending.pollFirstEntry();
      // Only its driver, which first settles the commit, ends a job that has a pending one.
      if (hasEnded(next.getKey()) || catalog.findPendingCommit(next.getKey()) != null) {
        continue;
      }
      Job job = getJob(next.getKey());
      JobState state = next.getValue().state();
      if (state != JobState.COMMITTED) {
        String reason =
            "It depends on %s, whose job %d ended as %s"
                .formatted(job.spec().target(), job.id(), state.name().toLowerCase(Locale.ROOT));
        for (long dependentId : readyQueue.listDependents(job)) {
          ending.putIfAbsent(dependentId, JobOutcome.ofError(JobState.SKIPPED, reason));
        }
      }
      candidates.addAll(readyQueue.getLocks().releaseAllLocks(job));
      recordOutcome(job, next.getValue(), timeMillis);
    }
    readyQueue.notifyReadyJobs(candidates);
    runs.expireRuns(timeMillis, endedRunId);
  }

  private void recordOutcome(Job job, JobOutcome outcome, long timeMillis) {
    Job ended = jobs.putOutcome(job, outcome, timeMillis);
    queues.countJobs(getRun(job), job.getState(), -1);
    if (job.execution() != null) {
      executions.onJobEnded(job.id());
      catalog.discardStagedFiles(job.id());
      job.execution().snapshot().values().forEach(catalog::releaseVersion);
      if (outcome.isUncommitted()
          && job.execution().externalUse().outputDirectory() instanceof String directory) {
        listener.onOutputAbandoned(job, directory);
      }
    }
    Run run = getRun(job).withJobEnded(timeMillis);
    runs.putRun(run);
    listener.onJobChanged(ended);
    if (run.isFinished()) {
      finishRun(run);
    }
  }

  private void finishRun(Run run) {
    runs.retainRun(run);
    listener.onRunFinished(run);
  }

  void saveCounters(long jobId, JobOutcome.Counters counters) {
    if (findJob(jobId) instanceof Job job && job.outcome() instanceof JobOutcome outcome) {
      JobOutcome counted =
          new JobOutcome(outcome.state(), outcome.errorCode(), outcome.error(), counters);
      Job updated =
          new Job(
              jobId,
              job.runId(),
              job.spec(),
              null,
              counted,
              job.startedAtMillis(),
              job.endedAtMillis());
      Run run = getRun(job);
      if (run.isFinished() && !run.spec().isInteractive()) {
        jobs.putCompressedJob(updated, RunRetention.Category.RETRYABLE);
        listener.onFinishedRunChanged(run);
      } else {
        jobs.putJob(updated);
      }
    }
  }

  Snapshot createSnapshot() {
    return new Snapshot(
        getNextJobId(),
        runs.listRuns(),
        jobs.listJobs(0),
        getRetention().createSnapshot(),
        queues.createSnapshot(),
        fences.createSnapshot(),
        formerSchemas.getSchemas(),
        executions.listHeldJobIds(),
        executions.copyStagedListings());
  }

  void restoreSnapshot(Snapshot snapshot) {
    queues.restoreWeights(snapshot.queueWeights());
    fences.restoreSnapshot(snapshot.fences());
    formerSchemas.restoreSnapshot(snapshot.formerSchemas());
    executions.restoreSnapshot(snapshot.heldJobIds(), snapshot.stagedListings());
    readyQueue.clearLocks();
    jobs.clearJobs(snapshot.nextJobId());
    runs.restoreRuns(snapshot.runs(), snapshot.retention());
    snapshot.jobs().forEach(this::addJob);
    snapshot.jobs().stream()
        .filter(job -> job.getState() == JobState.QUEUED)
        .forEach(readyQueue::waitForBlocker);
    snapshot.retention().finishedRunIds().forEach(runId -> runs.retainRun(runs.getRun(runId)));
  }
}
