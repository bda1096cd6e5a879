package io.willow.coordinator.state;

import io.willow.api.JobState;
import io.willow.columnar.Schema;
import io.willow.columnar.Since;
import io.willow.sql.DatabaseTargets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The life cycle of runs and jobs, with a bounded history of finished ones. */
public final class JobTable {
  /** A run that would take the number of unfinished jobs above this limit is not accepted. */
  public static final int MAX_UNFINISHED_JOBS = 25_000;

  /** Sealed runs have a limit of their own, so a large one never keeps out a query. */
  public static final int MAX_UNFINISHED_SEALED_JOBS = 125_000;

  public record Snapshot(
      long nextJobId,
      List<Run> runs,
      List<Job> jobs,
      RunRetention.Snapshot retention,
      Map<String, Integer> queueWeights,
      Map<Long, Long> fences,
      Map<String, Schema> formerSchemas,
      @Since(8) List<Long> heldJobIds,
      @Since(8) Map<Long, List<String>> stagedListings,
      @Since(8) List<BlobTable.Blob> blobs,
      @Since(8) Map<String, Integer> queueCaps,
      @Since(9) List<DefinitionHistory.Entry> definitions) {}

  private final Catalog catalog;
  private final StateListener listener;
  private final IntSupplier featureLevel;
  private final JobStore jobs = new JobStore();
  private final RunStore runs;
  private final ApplySteps steps;
  private final BlobTable blobs;
  private final QueueTable queues = new QueueTable();
  private final FenceTable fences = new FenceTable();
  private final DefinitionHistory definitions = new DefinitionHistory();
  private final FormerSchemas formerSchemas = new FormerSchemas();
  private final JobExecutions executions = new JobExecutions(jobs, formerSchemas);
  private final ReadyQueue readyQueue;
  private final JobSubmissions submissions;
  private LockPool lockPool = new LockPool();
  private int sealedJobCount;

  /**
   * The unfinished jobs above this id have only the locks of their targets. No command is applied
   * unless it is {@link Long#MAX_VALUE}.
   */
  private long lastLockedJobId = Long.MAX_VALUE;

  JobTable(
      Catalog catalog,
      BlobReader blobReader,
      ApplySteps steps,
      StateListener listener,
      IntSupplier featureLevel) {
    this.featureLevel = featureLevel;
    this.catalog = catalog;
    this.listener = listener;
    this.steps = steps;
    runs = new RunStore(jobs, steps);
    blobs = new BlobTable(blobReader);
    readyQueue = new ReadyQueue(jobs, runs, listener);
    submissions = new JobSubmissions(this, jobs, runs, readyQueue, catalog, steps, listener);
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

  /** See {@link JobStore#listNameCandidates}. Any thread may read the result. */
  public List<Job> listNameCandidates(String name) {
    return jobs.listNameCandidates(name);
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

  /** Returns an immutable copy of the jobs of {@code run}, which any thread may read. */
  public List<Job> listRunJobs(Run run) {
    return jobs.listRunJobs(run);
  }

  /** Returns at most {@code limit} queued or running jobs after {@code jobId}, oldest first. */
  public List<Job> listUnfinishedJobsAfter(long jobId, int limit) {
    List<Job> page = new ArrayList<>();
    for (Long id = jobId;
        page.size() < limit && (id = jobs.getUnfinishedIds().higher(id)) != null; ) {
      page.add(getJob(id));
    }
    return page;
  }

  public BlobTable getBlobs() {
    return blobs;
  }

  public QueueTable getQueues() {
    return queues;
  }

  public FenceTable getFences() {
    return fences;
  }

  public DefinitionHistory getDefinitions() {
    return definitions;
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

  /** The table must be empty. */
  void skipJobIds(long nextJobId) {
    jobs.clearJobs(nextJobId);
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

  public int countRunningJobs(Run run) {
    return jobs.countRunningJobs(run.spec().id());
  }

  public int getUnfinishedJobCount() {
    return jobs.getUnfinishedIds().size();
  }

  /** Sums the parameters of the unfinished runs, and the statements that are on the heap. */
  public long countUnfinishedCharacters() {
    return jobs.getUnfinishedCharacterCount() + runs.getUnfinishedCharacterCount();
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
    return listUnfinishedWritersAfter(table, 0);
  }

  public List<Job> listUnfinishedWritersAfter(String table, long jobId) {
    return readyQueue.getLocks().getWriters(table).streamIds(jobId).mapToObj(this::getJob).toList();
  }

  public boolean hasUnfinishedWriter(String table) {
    return !readyQueue.getLocks().getWriters(table).isEmpty();
  }

  /** Returns whether an unfinished, earlier job of another user may create a name in a database. */
  boolean hasEarlierCreatorOfOtherUser(Job job, String database) {
    return readyQueue
        .getLocks()
        .streamDatabaseWriters(DatabaseTargets.formatDropTarget(database))
        .filter(id -> id < job.id())
        .map(id -> getJob(id).spec())
        .anyMatch(
            spec ->
                spec.locks().getOrdering().definesTarget()
                    && !spec.owner().equals(job.spec().owner()));
  }

  public boolean hasUnfinishedCompaction(String table) {
    return readyQueue.getLocks().hasCompaction(table);
  }

  public boolean isReady(Job job) {
    return job.getState() == JobState.QUEUED
        && job.id() <= lastLockedJobId
        && findBlocker(job) == null;
  }

  public boolean canQueueJobs(int jobCount) {
    return getUnfinishedJobCount() - sealedJobCount + jobCount <= MAX_UNFINISHED_JOBS;
  }

  /** Returns the number of unfinished jobs of sealed runs. */
  public int getSealedJobCount() {
    return sealedJobCount;
  }

  JobSubmissions getSubmissions() {
    return submissions;
  }

  /** Returns the estimated heap of the inputs and locks of the unfinished jobs. */
  public long estimateLockBytes() {
    return lockPool.getSizeBytes();
  }

  /** Adds the queued {@code job}. */
  void addJob(Job job) {
    addRecord(job);
    enqueueLocks(job);
  }

  private void addRecord(Job job) {
    jobs.putJob(job);
    if (job.outcome() == null) {
      queues.countJobs(getRun(job), job.getState(), 1);
      sealedJobCount += getRun(job).isSealed() ? 1 : 0;
      blobs.retainStatement(job.spec());
      readyQueue.getLocks().enqueueTargets(job);
    }
  }

  private void enqueueLocks(Job unshared) {
    Job job = unshared.withSpec(lockPool.retainLocks(unshared.spec()));
    jobs.putJob(job);
    readyQueue.getLocks().enqueueOtherLocks(job);
    if (job.execution() != null) {
      readyQueue.getLocks().releaseReadLocks(job);
    }
  }

  /** Frees the heap of the lock queues. No job is ready until {@link #restoreLocks}. */
  void discardLocks() {
    readyQueue.getLocks().clearOtherLocks();
    lockPool = new LockPool();
    lastLockedJobId = 0;
  }

  /**
   * Undoes {@link #discardLocks} with one step for each job, and announces the ready jobs. A job
   * waits only for earlier ones, so its own step can tell.
   */
  void restoreLocks() {
    if (lastLockedJobId == Long.MAX_VALUE) {
      return;
    }
    steps.deferStep(
        () -> {
          if (jobs.getUnfinishedIds().higher(lastLockedJobId) instanceof Long jobId) {
            enqueueLocks(getJob(jobId));
            lastLockedJobId = jobId;
            readyQueue.notifyIfReady(jobId);
            restoreLocks();
          } else {
            lastLockedJobId = Long.MAX_VALUE;
          }
        });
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
      JobSpec spec = blobs.releaseStatement(job.spec());
      job = new Job(job.id(), job.runId(), spec, execution, null, timeMillis, 0);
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
    steps.deferForEach(
        readyQueue.getLocks().releaseReadLocks(job).iterator(), readyQueue::notifyIfReady);
  }

  /** Ends a job unless it has ended, and skips the transitive dependents of an unsuccessful one. */
  void endJob(long jobId, JobOutcome outcome, long timeMillis) {
    SequencedMap<Long, JobOutcome> ending = new TreeMap<>(Map.of(jobId, outcome));
    String endedRunId = hasEnded(jobId) ? "" : getJob(jobId).runId();
    List<Long> candidates = new ArrayList<>();
    endNextJob(ending, candidates, timeMillis);
    steps.deferStep(() -> steps.deferForEach(candidates.iterator(), readyQueue::notifyIfReady));
    steps.deferStep(() -> runs.expireRuns(timeMillis, endedRunId));
  }

  private void endNextJob(
      SequencedMap<Long, JobOutcome> ending, List<Long> candidates, long timeMillis) {
    Map.Entry<Long, JobOutcome> next = ending.pollFirstEntry();
    // Only its driver, which first settles the commit, ends a job that has a pending one.
    if (!hasEnded(next.getKey()) && catalog.findPendingCommit(next.getKey()) == null) {
      Job job = getJob(next.getKey());
      JobState state = next.getValue().state();
      if (state != JobState.COMMITTED) {
        String reason =
            "It depends on %s, whose job %d ended as %s"
                .formatted(job.spec().target(), job.id(), state.name().toLowerCase(Locale.ROOT));
        JobOutcome skipped = JobOutcome.ofError(JobState.SKIPPED, reason);
        readyQueue.visitDependents(
            job,
            dependentId -> {
              ending.putIfAbsent(dependentId, skipped);
              return catalog.findPendingCommit(dependentId) == null;
            });
      }
      candidates.addAll(readyQueue.getLocks().releaseAllLocks(job));
      recordOutcome(job, next.getValue(), timeMillis);
    }
    if (!ending.isEmpty()) {
      steps.deferStep(() -> endNextJob(ending, candidates, timeMillis));
    }
  }

  private void recordOutcome(Job job, JobOutcome outcome, long timeMillis) {
    Job ended =
        jobs.putOutcome(
            job, blobs.releaseStatement(job.spec()), outcome, timeMillis, featureLevel.getAsInt());
    lockPool.releaseLocks(job.spec());
    sealedJobCount -= getRun(job).isSealed() ? 1 : 0;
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
      blobs.expireBlobs(timeMillis);
    }
  }

  void finishRun(Run run) {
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
              job.endedAtMillis(),
              job.writes());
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
        queues.copyWeights(),
        fences.createSnapshot(),
        formerSchemas.getSchemas(),
        executions.listHeldJobIds(),
        executions.copyStagedListings(),
        blobs.createSnapshot(),
        queues.copyCaps(),
        definitions.createSnapshot());
  }

  void restoreSnapshot(Snapshot snapshot) {
    queues.restoreSettings(snapshot.queueWeights(), snapshot.queueCaps());
    fences.restoreSnapshot(snapshot.fences());
    definitions.restoreSnapshot(snapshot.definitions());
    formerSchemas.restoreSnapshot(snapshot.formerSchemas());
    executions.restoreSnapshot(snapshot.heldJobIds(), snapshot.stagedListings());
    readyQueue.clearLocks();
    discardLocks();
    blobs.restoreSnapshot(snapshot.blobs());
    sealedJobCount = 0;
    jobs.clearJobs(snapshot.nextJobId());
    runs.restoreRuns(snapshot.runs(), snapshot.retention());
    for (Supplier<Job> job : LazyList.listSuppliers(snapshot.jobs())) {
      if (!jobs.tryPutDecodedJob(job)) {
        addRecord(job.get());
      }
    }
    steps.deferForEach(jobs.listJobs(0).iterator(), catalog::inferRemoval);
    steps.deferForEach(
        snapshot.retention().finishedRunIds().iterator(),
        runId -> runs.retainRun(runs.getRun(runId)));
    restoreLocks();
  }
}
