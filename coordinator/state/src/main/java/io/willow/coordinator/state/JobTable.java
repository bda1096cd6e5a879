package io.willow.coordinator.state;

import static java.util.Objects.requireNonNull;

import io.willow.api.JobState;
import io.willow.api.RunIds;
import io.willow.columnar.Schema;
import io.willow.columnar.Since;
import io.willow.spi.RowScope;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The life cycle of runs and jobs, with a bounded history of finished ones. */
public final class JobTable {
  /** A run that would take the number of unfinished jobs above this limit is not accepted. */
  public static final int MAX_UNFINISHED_JOBS = 25_000;

  /** The history outside the log has the whole text of a finished job that had a driver. */
  private static final int MAX_FINISHED_SQL_LENGTH = 512;

  /** About 130 usual names. Only reports use the inputs of a finished job. */
  private static final int MAX_FINISHED_INPUT_BYTES = 8 << 10;

  private static final int STRING_OVERHEAD_BYTES = 40;

  record Snapshot(
      long nextJobId,
      List<Run> runs,
      List<Job> jobs,
      RunRetention.Snapshot retention,
      Map<String, Integer> queueWeights,
      Map<Long, Long> fences,
      Map<String, Schema> formerSchemas,
      @Since(8) List<Long> heldJobIds,
      @Since(8) Map<Long, List<String>> stagedListings) {}

  private record Compressors(RecordCompressor<Run> runs, RecordCompressor<Job> jobs) {
    Compressors() {
      this(new RecordCompressor<>(Run.class), new RecordCompressor<>(Job.class));
    }
  }

  private final Catalog catalog;
  private final StateListener listener;
  private final NavigableMap<Long, Supplier<Job>> jobs = new TreeMap<>();
  private final Map<String, Supplier<Run>> runs = new LinkedHashMap<>();
  private final Map<RunRetention.Category, Compressors> compressors =
      new EnumMap<>(RunRetention.Category.class);
  private final RunRetention retention = new RunRetention();
  private final QueueTable queues = new QueueTable();
  private final FenceTable fences = new FenceTable();
  private final FormerSchemas formerSchemas = new FormerSchemas();
  private final NavigableSet<String> unfinishedRunIds = new TreeSet<>();

  private TableLocks locks = new TableLocks();
  private long nextJobId = 1;
  private final NavigableSet<Long> unfinishedJobIds = new TreeSet<>();
  private final NavigableSet<Long> runningJobIds = new TreeSet<>();
  private final Set<Long> heldJobIds = new TreeSet<>();

  /** By job, the parts of {@link Command.StageListings}. The lists are immutable. */
  private final Map<Long, List<String>> stagedListings = new TreeMap<>();

  JobTable(Catalog catalog, StateListener listener) {
    this.catalog = catalog;
    this.listener = listener;
  }

  public @Nullable Job findJob(long jobId) {
    Supplier<Job> job = jobs.get(jobId);
    return job == null ? null : job.get();
  }

  public Job getJob(long jobId) {
    return requireNonNull(findJob(jobId));
  }

  /** Returns the retained jobs, newest first. */
  public Collection<Job> getJobs() {
    return copyLazily(jobs.descendingMap().values());
  }

  /** Returns the queued and running jobs, newest first. */
  public List<Job> listUnfinishedJobs() {
    return unfinishedJobIds.reversed().stream().map(this::getJob).toList();
  }

  public @Nullable Run findRun(String runId) {
    Supplier<Run> run = runs.get(runId);
    return run == null ? null : run.get();
  }

  public Run getRun(Job job) {
    return requireNonNull(findRun(job.runId()));
  }

  /** Returns an immutable copy, which any thread may read. */
  public Collection<Run> getRuns() {
    return copyLazily(runs.values());
  }

  public List<Run> listUnfinishedRuns() {
    return unfinishedRunIds.stream().map(runId -> requireNonNull(findRun(runId))).toList();
  }

  public RunRetention getRetention() {
    return retention;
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

  public long getNextJobId() {
    return nextJobId;
  }

  public boolean isOldestRunningJob(long jobId, Set<Long> ignoredJobIds) {
    return ignoredJobIds.containsAll(runningJobIds.headSet(jobId));
  }

  public List<Job> listRunningJobs() {
    return runningJobIds.stream().map(this::getJob).toList();
  }

  public int getRunningJobCount() {
    return runningJobIds.size();
  }

  public int getUnfinishedJobCount() {
    return unfinishedJobIds.size();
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
    return jobId < nextJobId && !unfinishedJobIds.contains(jobId);
  }

  /** Returns an earlier job for which the queued {@code job} waits, or null. */
  public @Nullable Job findBlocker(Job job) {
    if (findJob(job.getPredecessorId()) instanceof Job predecessor
        && predecessor.outcome() == null) {
      return predecessor;
    }
    // A query reads the current snapshot instead of waiting for queued writers.
    Long blockerId = getRun(job).spec().hasOwner() ? null : locks.findBlocker(job);
    return blockerId == null ? null : getJob(blockerId);
  }

  public List<Job> listUnfinishedWriters(String table) {
    return locks.getWriters(table).stream().map(this::getJob).toList();
  }

  public boolean hasUnfinishedCompaction(String table) {
    return locks.hasCompaction(table);
  }

  public boolean isReady(Job job) {
    return job.getState() == JobState.QUEUED && findBlocker(job) == null;
  }

  void submitRun(RunSpec spec, List<JobSpec> jobSpecs, long timeMillis) {
    if (!runs.containsKey(spec.id())
        && !retention.isExpired(spec.id())
        && (canQueueJobs(jobSpecs.size())
            || jobSpecs.stream().anyMatch(JobSpec::isExemptFromJobLimit))) {
      startAttempt(spec, 1, List.of(), jobSpecs, timeMillis);
    }
  }

  /** Returns whether a job from {@code firstJobId} on may write a name that {@code specs} use. */
  boolean hasWriterSince(long firstJobId, List<JobSpec> specs) {
    Collection<Job> later = copyLazily(jobs.tailMap(firstJobId, true).values());
    Set<String> targets =
        later.stream()
            .flatMap(job -> job.spec().listTargets().stream())
            .collect(Collectors.toSet());
    return later.size() < nextJobId - firstJobId
        || specs.stream()
            .flatMap(spec -> Stream.concat(spec.inputs().stream(), spec.listTargets().stream()))
            .anyMatch(targets::contains);
  }

  public boolean canQueueJobs(int jobCount) {
    return unfinishedJobIds.size() + jobCount <= MAX_UNFINISHED_JOBS;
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
    run.getJobIds()
        .filter(jobId -> getJob(jobId).getState() != JobState.COMMITTED)
        .forEach(jobs::remove);
    retention.removeFinishedRun(run.spec().id());
    startAttempt(command.run(), command.attempt(), committed, command.jobs(), timeMillis);
  }

  private void startAttempt(
      RunSpec spec,
      int attempt,
      List<FinishedJob> committed,
      List<JobSpec> jobSpecs,
      long timeMillis) {
    List<Long> committedJobIds = committed.stream().map(FinishedJob::id).toList();
    Run run =
        new Run(
            spec,
            nextJobId,
            jobSpecs.size(),
            jobSpecs.size(),
            timeMillis,
            timeMillis,
            attempt,
            committedJobIds,
            Stream.concat(
                    committed.stream().map(FinishedJob::textHash),
                    jobSpecs.stream().map(job -> FinishedJob.hashText(job.describeStatement())))
                .toList(),
            findRun(spec.id()) instanceof Run previous
                ? previous.listKeptAttempts(committedJobIds)
                : List.of());
    putRun(run);
    unfinishedRunIds.add(spec.id());
    for (JobSpec job : jobSpecs) {
      JobSpec expanded =
          job.expandViews(catalog::getViewInputs).withSubmission(timeMillis, spec.owner());
      addJob(new Job(nextJobId++, spec.id(), expanded, null, null, 0, 0));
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
      } else if (spec.hasOwner()) {
        assignDriver(new Command.AssignDriver(jobId, 1, spec.ownerSessionId()), timeMillis);
      }
    }
    notifyReadyJobs(jobIds);
  }

  private void addJob(Job job) {
    putJob(job);
    if (job.outcome() == null) {
      unfinishedJobIds.add(job.id());
      queues.countJobs(getRun(job), job.getState(), 1);
      locks.enqueueJob(job);
      if (job.execution() != null) {
        runningJobIds.add(job.id());
        locks.releaseReadLocks(job);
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
      runningJobIds.add(job.id());
      queues.countJobs(getRun(job), JobState.QUEUED, -1);
      queues.countJobs(getRun(job), JobState.RUNNING, 1);
    } else if (previous != null && command.epoch() == previous.epoch() + 1) {
      stagedListings.remove(job.id());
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
    putJob(job);
    listener.onJobChanged(job);
    notifyReadyJobs(locks.releaseReadLocks(job));
  }

  /** Returns whether the job is running under the driver of {@code epoch}. */
  public boolean isCurrentDriver(long jobId, long epoch) {
    Job job = findJob(jobId);
    return job != null && job.execution() != null && job.execution().epoch() == epoch;
  }

  /** See {@link Command.SetJobsHeld}. */
  public boolean isHeld(long jobId) {
    return heldJobIds.contains(jobId);
  }

  void setJobsHeld(Command.SetJobsHeld command) {
    if (command.isHeld()) {
      command.jobIds().stream().filter(runningJobIds::contains).forEach(heldJobIds::add);
    } else {
      command.jobIds().forEach(heldJobIds::remove);
    }
  }

  void fixLayout(Command.FixLayout command) {
    if (!isCurrentDriver(command.jobId(), command.layout().epoch())) {
      return;
    }
    Job job = getJob(command.jobId());
    Job.Execution execution = requireNonNull(job.execution());
    Map<Integer, StageLayout> layouts = new TreeMap<>();
    if (execution.planFingerprint() == command.planFingerprint()) {
      layouts.putAll(execution.layouts());
    }
    layouts.put(command.stageId(), command.layout());
    setLayouts(job, command.planFingerprint(), layouts);
  }

  void discardLayout(Command.DiscardLayout command) {
    if (isCurrentDriver(command.jobId(), command.epoch())) {
      Job job = getJob(command.jobId());
      Job.Execution execution = requireNonNull(job.execution());
      Map<Integer, StageLayout> layouts = new TreeMap<>(execution.layouts());
      layouts.remove(command.stageId());
      setLayouts(job, execution.planFingerprint(), layouts);
    }
  }

  private void setLayouts(Job job, long planFingerprint, Map<Integer, StageLayout> layouts) {
    Job.Execution execution = requireNonNull(job.execution());
    putJob(
        job.withExecution(
            new Job.Execution(
                execution.epoch(),
                execution.sessionId(),
                execution.snapshot(),
                planFingerprint,
                layouts,
                execution.externalUse())));
  }

  void stageListings(Command.StageListings command) {
    if (isCurrentDriver(command.jobId(), command.epoch())) {
      stagedListings.merge(
          command.jobId(),
          List.of(command.part()),
          (earlier, added) -> Stream.concat(earlier.stream(), added.stream()).toList());
    }
  }

  void setExternalUse(Command.SetExternalUse command) {
    if (isCurrentDriver(command.jobId(), command.epoch())) {
      ExternalUse use =
          stagedListings.remove(command.jobId()) instanceof List<String> parts
              ? command.use().withListings(String.join("", parts))
              : command.use();
      Job job = getJob(command.jobId());
      Job.Execution execution = requireNonNull(job.execution());
      putJob(
          job.withExecution(
              new Job.Execution(
                  execution.epoch(),
                  execution.sessionId(),
                  execution.snapshot(),
                  execution.planFingerprint(),
                  execution.layouts(),
                  use)));
      formerSchemas.addSchemas(command.use().formerSchemas());
    }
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
      // Compaction changes no row, so no job depends on it.
      if (state != JobState.COMMITTED && !(job.spec().statement() instanceof JobSpec.Compact)) {
        String reason =
            "It depends on %s, whose job %d ended as %s"
                .formatted(job.spec().target(), job.id(), state.name().toLowerCase(Locale.ROOT));
        // A dependent writer passes the failure on when it is skipped.
        LongPredicate endsDependency =
            writerId ->
                !getJob(writerId).spec().locks().keepsRows() || isDependent(getJob(writerId), job);
        for (long successorId : locks.findSuccessors(job, endsDependency)) {
          if (isDependent(getJob(successorId), job)) {
            ending.putIfAbsent(successorId, JobOutcome.ofError(JobState.SKIPPED, reason));
          }
        }
      }
      candidates.addAll(locks.releaseAllLocks(job));
      recordOutcome(job, next.getValue(), timeMillis);
    }
    notifyReadyJobs(candidates);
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
        && requireNonNull(findRun(runId))
            .getJobIds()
            .anyMatch(jobId -> getJob(jobId).spec().origin() != null);
  }

  /** A later writer depends on an earlier one only within a run, so that a rerun is not skipped. */
  private boolean isDependent(Job successor, Job writer) {
    return !getRun(successor).spec().hasOwner()
        && (successor.runId().equals(writer.runId())
            || !Collections.disjoint(successor.spec().inputs(), writer.spec().listTargets())
            || successor.spec().locks().readsFilesOf(writer.spec().locks()));
  }

  private void recordOutcome(Job job, JobOutcome outcome, long timeMillis) {
    Job ended =
        new Job(
            job.id(),
            job.runId(),
            shrinkSpec(job.spec()),
            null,
            outcome.shrinkError(),
            job.startedAtMillis(),
            timeMillis);
    putJob(ended);
    unfinishedJobIds.remove(job.id());
    queues.countJobs(getRun(job), job.getState(), -1);
    if (job.execution() != null) {
      runningJobIds.remove(job.id());
      heldJobIds.remove(job.id());
      stagedListings.remove(job.id());
      catalog.discardStagedFiles(job.id());
      job.execution().snapshot().values().forEach(catalog::releaseVersion);
      if (outcome.isUncommitted()
          && job.execution().externalUse().outputDirectory() instanceof String directory) {
        listener.onOutputAbandoned(job, directory);
      }
    }
    Run run = getRun(job).withJobEnded(timeMillis);
    putRun(run);
    listener.onJobChanged(ended);
    if (run.isFinished()) {
      finishRun(run);
    }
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
        jobs.put(jobId, getCompressors(RunRetention.Category.RETRYABLE).jobs().addRecord(updated));
        listener.onFinishedRunChanged(run);
      } else {
        putJob(updated);
      }
    }
  }

  /** Keeps only what reports and retries need, because up to 55,000 finished jobs are retained. */
  private static JobSpec shrinkSpec(JobSpec spec) {
    String text = spec.describeStatement();
    JobSpec.Statement statement = spec.statement();
    if (text.length() > MAX_FINISHED_SQL_LENGTH) {
      text = text.strip();
      statement =
          new JobSpec.Sql(
              text.length() > MAX_FINISHED_SQL_LENGTH
                  ? text.substring(0, MAX_FINISHED_SQL_LENGTH) + " ..."
                  : text);
    }
    return new JobSpec(
        spec.name(),
        statement,
        spec.target(),
        shrinkInputs(spec.inputs()),
        0,
        spec.locks().secondTarget() instanceof String name
            ? new JobSpec.Locks(Map.of(), RowScope.ALL, name, List.of())
            : JobSpec.Locks.WHOLE_TABLES,
        spec.origin(),
        spec.semanticsVersion(),
        spec.owner());
  }

  private static List<String> shrinkInputs(List<String> inputs) {
    int keptCount = 0;
    for (long bytes = 0; keptCount < inputs.size(); keptCount++) {
      bytes += inputs.get(keptCount).length() + STRING_OVERHEAD_BYTES;
      if (bytes > MAX_FINISHED_INPUT_BYTES) {
        break;
      }
    }
    return List.copyOf(inputs.subList(0, keptCount));
  }

  private void finishRun(Run run) {
    unfinishedRunIds.remove(run.spec().id());
    retainRun(run);
    listener.onRunFinished(run);
  }

  private void retainRun(Run finished) {
    Run run = finished.withSpec(finished.spec().shrinkParameters());
    if (run.getTotalJobCount() == 1 && run.spec().isInteractive()) {
      putRun(run);
      retention.addFinishedRun(run, RunRetention.Category.INTERACTIVE);
    } else if (run.getJobIds().allMatch(jobId -> getJob(jobId).getState() == JobState.COMMITTED)) {
      retainCompressedRun(run, RunRetention.Category.COMMITTED);
    } else {
      retainCompressedRun(run, RunRetention.Category.RETRYABLE);
    }
  }

  /** A category takes hours or days to fill, and a job takes about 1 KB as objects. */
  private void retainCompressedRun(Run run, RunRetention.Category category) {
    Compressors target = getCompressors(category);
    runs.put(run.spec().id(), target.runs().addRecord(run));
    run.getJobIds().forEach(jobId -> jobs.put(jobId, target.jobs().addRecord(getJob(jobId))));
    retention.addFinishedRun(run, category);
  }

  private Compressors getCompressors(RunRetention.Category category) {
    return compressors.computeIfAbsent(category, _ -> new Compressors());
  }

  private void putJob(Job job) {
    jobs.put(job.id(), () -> job);
  }

  private void putRun(Run run) {
    runs.put(run.spec().id(), () -> run);
  }

  /** Returns an immutable list that decompresses an element only when it is read. */
  private static <T> List<T> copyLazily(Collection<Supplier<T>> records) {
    List<Supplier<T>> copy = List.copyOf(records);
    return new AbstractList<>() {
      @Override
      public T get(int index) {
        return copy.get(index).get();
      }

      @Override
      public int size() {
        return copy.size();
      }
    };
  }

  private Run removeRun(String runId) {
    Run run = requireNonNull(runs.remove(runId)).get();
    run.getJobIds().forEach(jobs::remove);
    return run;
  }

  private void notifyReadyJobs(List<Long> candidateIds) {
    for (long jobId : candidateIds) {
      if (!hasEnded(jobId)
          && getJob(jobId).getState() == JobState.QUEUED
          && !waitForBlocker(getJob(jobId))) {
        listener.onJobChanged(getJob(jobId));
      }
    }
  }

  /** Returns false if the queued {@code job} is ready. */
  private boolean waitForBlocker(Job job) {
    Job blocker = findBlocker(job);
    if (blocker != null) {
      locks.addWaiter(blocker.id(), job.id());
    }
    return blocker != null;
  }

  Snapshot createSnapshot() {
    return new Snapshot(
        nextJobId,
        copyLazily(runs.values()),
        copyLazily(jobs.values()),
        retention.createSnapshot(),
        queues.createSnapshot(),
        fences.createSnapshot(),
        formerSchemas.getSchemas(),
        List.copyOf(heldJobIds),
        new TreeMap<>(stagedListings));
  }

  void restoreSnapshot(Snapshot snapshot) {
    jobs.clear();
    runs.clear();
    unfinishedRunIds.clear();
    retention.restoreExpiredIds(snapshot.retention());
    queues.restoreWeights(snapshot.queueWeights());
    fences.restoreSnapshot(snapshot.fences());
    formerSchemas.restoreSnapshot(snapshot.formerSchemas());
    locks = new TableLocks();
    unfinishedJobIds.clear();
    runningJobIds.clear();
    heldJobIds.clear();
    heldJobIds.addAll(snapshot.heldJobIds());
    stagedListings.clear();
    stagedListings.putAll(snapshot.stagedListings());

    nextJobId = snapshot.nextJobId();
    snapshot.runs().forEach(this::putRun);
    snapshot.jobs().forEach(this::addJob);
    snapshot.jobs().stream()
        .filter(job -> job.getState() == JobState.QUEUED)
        .forEach(this::waitForBlocker);
    snapshot.runs().stream()
        .filter(run -> !run.isFinished())
        .forEach(run -> unfinishedRunIds.add(run.spec().id()));
    snapshot
        .retention()
        .finishedRunIds()
        .forEach(runId -> retainRun(requireNonNull(findRun(runId))));
  }
}
