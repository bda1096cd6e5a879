package io.willow.coordinator.driver;

import static java.util.Objects.requireNonNull;

import io.willow.api.JobState;
import io.willow.api.StageStatus;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.coordinator.membership.WorkerSession;
import io.willow.coordinator.state.CatalogChange;
import io.willow.coordinator.state.Command;
import io.willow.coordinator.state.Job;
import io.willow.coordinator.state.JobOutcome;
import io.willow.coordinator.state.Manifest;
import io.willow.coordinator.state.Run;
import io.willow.coordinator.state.StageLayout;
import io.willow.rpc.TaskAttemptId;
import io.willow.rpc.control.WorkerEvent;
import io.willow.rpc.control.WrittenBlock;
import io.willow.scheduler.ClusterCapacity;
import io.willow.scheduler.JobQueue;
import io.willow.scheduler.JobRank;
import io.willow.scheduler.QueueShares;
import io.willow.scheduler.ShuffleBudget;
import io.willow.scheduler.WorkEstimate;
import io.willow.scheduler.WorkerSlots;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Drives one job in one epoch: an event-driven state machine with no threads, I/O or clock.
 *
 * <pre>
 * PREPARING -> ADOPTING -> RUNNING <-> SUSPENDED
 *   RUNNING -> COMMITTING (only for a target outside the cluster)
 *   any of these -> ENDING (the outcome is proposed) -> CLOSED (the job ended or has a new driver)
 * </pre>
 */
public final class JobDriver {
  private static final Logger LOG = LoggerFactory.getLogger(JobDriver.class);

  /** How long a new driver waits for workers to report their outputs before it starts tasks. */
  private static final long ADOPTION_TIMEOUT_MILLIS = 2_000;

  /** Fewer workers that miss the timeout are likelier to be frozen than busy. */
  private static final int MIN_LATE_ADOPTIONS = 8;

  private static final int MAX_REPORTED_SQL_LENGTH = 64 << 10;

  private enum Phase {
    PREPARING,
    ADOPTING,
    RUNNING,
    SUSPENDED,
    COMMITTING,
    ENDING,
    CLOSED
  }

  private record Prepared(PreparedJob job, JobExecution execution, RetryPolicy retryPolicy) {
    StageGraph getGraph() {
      return execution.getGraph();
    }
  }

  private final DriverContext context;
  private final PreparationAttempts preparation;
  private final ExternalCommit externalCommit;
  private final Consumer<JobDriver> changeListener;
  private final Job job;
  private final Job.Execution assignment;
  private final Run run;
  private final QueueShares.Share<JobDriver> share;
  private final StageTiming timing = new StageTiming();
  private Phase phase = Phase.PREPARING;
  private @Nullable Prepared prepared;
  private List<StageExecution> runnableStages = List.of();
  private @Nullable String waitReason = "Not planned yet";
  private JobRank rank = new JobRank(0, 0);

  JobDriver(
      DriverContext context,
      JobPreparer preparer,
      Job job,
      QueueShares.Share<JobDriver> share,
      Consumer<JobDriver> changeListener) {
    this.share = share;
    this.context = context;
    preparation = new PreparationAttempts(context.loop(), context.state(), preparer, job);
    this.job = job;
    this.changeListener = changeListener;
    assignment = requireNonNull(job.execution());
    run = context.state().getJobs().getRun(job);
    externalCommit =
        new ExternalCommit(
            context.loop(),
            context.state(),
            context.proposer(),
            preparer,
            job,
            this::setWaitReason,
            () -> endCommit(this::proposeCommitted));
  }

  long getJobId() {
    return job.id();
  }

  QueueShares.Share<JobDriver> getShare() {
    return share;
  }

  long getEpoch() {
    return assignment.epoch();
  }

  /** Constant once the job is prepared. */
  long getRank() {
    return rank.millis();
  }

  /** Records the job's remaining work, and whether it has a runnable task, in {@code queue}. */
  void updateQueue(JobQueue<JobDriver> queue) {
    if (phase == Phase.RUNNING) {
      WorkEstimate work =
          requireNonNull(prepared)
              .getGraph()
              .getRemainingWork()
              .addDependents(
                  job.spec().downstreamBytes(), context.workers().getCapacity().coreCount());
      queue.putJob(job.id(), this, rank, work, hasRunnableTask());
    } else {
      queue.removeJob(job.id());
    }
  }

  /** Returns the shuffle output that the job will hold, given what it has consumed. */
  ShuffleBudget.Claim getShuffleClaim() {
    StageGraph graph = requireNonNull(prepared).getGraph();
    return new ShuffleBudget.Claim(
        graph.predictPeakShuffleBytes(), graph.getRemainingWork().cpuNanos());
  }

  /** Returns how many outputs the stages that have a layout hold, or will. */
  int countOutputs() {
    return requireNonNull(prepared).getGraph().getStages().stream()
        .filter(stage -> stage.isNeeded || stage.getOutputCount() > 0)
        .mapToInt(stage -> stage.getTasks().size())
        .sum();
  }

  boolean isQuery() {
    return run.spec().hasOwner();
  }

  void prepareJob() {
    externalCommit.settleAttempts(
        () ->
            preparation.startAttempt(
                result -> applyEvent(() -> onPrepared(result)),
                failure -> applyEvent(() -> onPreparationFailed(failure))));
  }

  private void onPreparationFailed(Throwable failure) {
    PreparationAttempts.Retry retry = preparation.chooseRetry(failure);
    if (retry == null) {
      failJob(failure);
      return;
    }
    waitReason = retry.waitReason();
    context.loop().schedule(retry.delayMillis(), () -> applyEvent(this::prepareJob));
  }

  private void onPrepared(PreparedJob preparedJob) {
    waitReason = null;
    String refusal = preparation.findRefusal(preparedJob.stages());
    if (refusal != null) {
      proposeEnd(
          new JobOutcome(JobState.REFUSED, ErrorCode.LIMIT_EXCEEDED, refusal, getCounters()),
          new CatalogChange.None(),
          List.of());
      return;
    }
    StageGraph graph = new StageGraph(preparedJob);
    // A different fingerprint means that attached files changed: the job then starts afresh.
    if (assignment.planFingerprint() == preparedJob.fingerprint()) {
      graph.restoreLayouts(assignment.layouts());
    }
    graph.predictWork(context.predictor(), context.state().getProfiles());
    rank = JobRank.of(run.submittedAtMillis(), run.spec().priority(), graph.getRemainingWork());
    JobExecution execution =
        new JobExecution(
            context,
            job.id(),
            assignment.epoch(),
            rank,
            share,
            graph,
            new JobAffinity(
                context.state(), context.workers(), graph.getScanBytes(), run.spec().priority()),
            () -> applyEvent(() -> {}));
    prepared = new Prepared(preparedJob, execution, new RetryPolicy(context.workers(), execution));
    phase = Phase.ADOPTING;
    if (assignment.epoch() > 1) {
      context.workers().listAvailable().forEach(execution::onWorkerAvailable);
      scheduleAdoptionTimeout(execution);
    }
  }

  /**
   * After a failover each worker answers a thousand drivers, so the wait lasts while answers
   * arrive.
   */
  private void scheduleAdoptionTimeout(JobExecution execution) {
    int pendingCount = execution.getAdoptingWorkerCount();
    context
        .loop()
        .schedule(
            ADOPTION_TIMEOUT_MILLIS,
            () -> {
              int remainingCount = execution.getAdoptingWorkerCount();
              if (phase == Phase.ADOPTING
                  && remainingCount < pendingCount
                  && remainingCount >= MIN_LATE_ADOPTIONS) {
                scheduleAdoptionTimeout(execution);
              } else {
                applyEvent(this::endAdoption);
              }
            });
  }

  private void endAdoption() {
    if (phase == Phase.ADOPTING) {
      phase = Phase.RUNNING;
      if (assignment.epoch() > 1) {
        LOG.info(
            "Adopted job {} in epoch {} with {} finished tasks",
            job.id(),
            assignment.epoch(),
            requireNonNull(prepared).getGraph().getStages().stream()
                .mapToInt(StageExecution::getOutputCount)
                .sum());
      }
    }
  }

  /** Applies an event and derives the next steps. An exception fails this job and no other. */
  private void applyEvent(Runnable event) {
    if (phase == Phase.COMMITTING || phase == Phase.ENDING || phase == Phase.CLOSED) {
      return;
    }
    try {
      event.run();
      if (prepared != null) {
        advance(prepared);
        timing.recordTransitions(
            prepared.getGraph().getStages(), context.loop().getElapsedMillis());
      }
    } catch (RuntimeException e) {
      failJob(e);
    }
    changeListener.accept(this);
  }

  private void applyIfPrepared(Consumer<Prepared> event) {
    Prepared current = prepared;
    if (current != null) {
      applyEvent(() -> event.accept(current));
    }
  }

  private void advance(Prepared current) {
    if (current.execution().getAdoptingWorkerCount() == 0) {
      endAdoption();
    }
    if (phase != Phase.RUNNING) {
      return;
    }
    if (current.getGraph().isComplete() && !isQuery()) {
      proposeCommit(current);
      return;
    }
    ClusterCapacity capacity = context.workers().getCapacity().getJobShare(countCompetingJobs());
    for (StageExecution stage : current.getGraph().findStagesWithNewHotKey()) {
      if (capacity.workerCount() > 0 && trySwitchPlan(current, stage)) {
        break;
      }
    }
    current.getGraph().getStages().forEach(current.execution().getRetention()::startNextPassIfDue);
    for (StageExecution stage : current.getGraph().getStages()) {
      if (stage.hasIndivisibleStraggler && !stage.isComplete() && trySwitchPlan(current, stage)) {
        break;
      }
    }
    runnableStages =
        capacity.workerCount() == 0 ? List.of() : current.getGraph().findRunnableStages();
    for (StageExecution stage : runnableStages) {
      if (!stage.hasLayout()) {
        if (trySwitchPlan(current, stage)) {
          advance(current);
          return;
        }
        fixLayout(current, stage, capacity);
        if (!stage.hasUnstartedTasks()) { // Every task waits for another pass.
          advance(current);
          return;
        }
      }
    }
    runnableStages =
        runnableStages.stream()
            .filter(current.execution().getIsolation()::mayStartTask)
            .filter(current.execution().getMerges()::prepareInputs)
            .filter(stage -> !current.execution().shouldHoldBack(stage))
            .toList();
  }

  /** Returns the number of equal parts of the cluster of which this job gets one. */
  private int countCompetingJobs() {
    int queueJobCount =
        context
            .state()
            .getJobs()
            .getQueues()
            .getQueue(run.spec().scheduling().queue())
            .runningJobCount();
    return Math.min(
        context.state().getJobs().getRunningJobCount(),
        (int) Math.ceil(queueJobCount / share.getClusterFraction()));
  }

  private boolean trySwitchPlan(Prepared current, StageExecution stage) {
    // The decision is final, so a worker that is briefly suspected must not change it.
    ClusterCapacity capacity = context.workers().getTopology().getMemberCapacity();
    int jobCoreCount =
        capacity.getJobShare(context.state().getJobs().getRunningJobCount()).coreCount();
    PreparedJob.Fallback fallback =
        current.getGraph().findFallback(stage, jobCoreCount, capacity.coreCount()).orElse(null);
    if (fallback == null || preparation.findRefusal(fallback.stages()) != null) {
      return false;
    }
    LOG.info(
        "Job {} switches plans: stage {} has a {}", job.id(), stage.plan.id(), fallback.trigger());
    current.getGraph().getStages().forEach(current.execution().getRetention()::releaseIfTrimmed);
    current.getGraph().switchPlan(fallback).forEach(current.execution()::releaseStage);
    current.getGraph().predictWork(context.predictor(), context.state().getProfiles());
    return true;
  }

  private void fixLayout(Prepared current, StageExecution stage, ClusterCapacity capacity) {
    stage.setLayout(
        new StageLayout(
            assignment.epoch(),
            current
                .getGraph()
                .chooseShape(stage, stage.createSizing(context.sizingOptions(), capacity))));
    stage.mayBePushed =
        context
            .pushMergePolicy()
            .mayPush(
                stage.getLayout().shape(),
                current.execution().getAffinity().getWorkerCount(),
                capacity);
    // Among several jobs, some use the network while others use the cores.
    if (capacity.equals(context.workers().getCapacity())) {
      stage.forwardTargets = current.execution().getForwarding().chooseTargets(stage);
    }
    // Tasks start without waiting for the log. If the layout is never committed, the next
    // driver discards their output.
    context
        .proposer()
        .propose(
            new Command.FixLayout(
                job.id(), current.job().fingerprint(), stage.plan.id(), stage.getLayout()));
  }

  private void proposeCommit(Prepared current) {
    context
        .proposer()
        .propose(
            new Command.SaveProfiles(
                current.getGraph().collectProfiles(job.spec().getProfileKey())));
    List<WrittenBlock> blocks =
        current.getGraph().getFinalOutputs().stream()
            .flatMap(output -> output.blocks().stream())
            .toList();
    if (current.job().committer() instanceof Committer committer) {
      phase = Phase.COMMITTING;
      externalCommit.commitFiles(committer, blocks, failure -> endCommit(() -> failJob(failure)));
      return;
    }
    phase = Phase.ENDING;
    logFiles(current.job().change(), blocks);
  }

  /** Logs one manifest at a time. The entry with the last one is the commit. */
  private void logFiles(CatalogChange change, List<WrittenBlock> blocks) {
    if (blocks.size() <= Manifest.MAX_FILE_COUNT) {
      proposeEnd(new JobOutcome(JobState.COMMITTED, null, null, getCounters()), change, blocks);
      return;
    }
    context
        .proposer()
        .propose(
            new Command.StageFiles(
                job.id(), assignment.epoch(), blocks.subList(0, Manifest.MAX_FILE_COUNT)),
            () -> {
              if (phase == Phase.ENDING) {
                try {
                  logFiles(change, blocks.subList(Manifest.MAX_FILE_COUNT, blocks.size()));
                } catch (WillowException e) {
                  failJob(e);
                }
              }
            });
  }

  private void endCommit(Runnable proposal) {
    proposal.run();
    changeListener.accept(this);
  }

  private void proposeCommitted() {
    proposeEnd(
        new JobOutcome(JobState.COMMITTED, null, null, getCounters()),
        new CatalogChange.None(),
        List.of());
  }

  private void failJob(Throwable failure) {
    JobOutcome outcome;
    if (failure instanceof WillowException error) {
      outcome = new JobOutcome(JobState.FAILED, error.code(), error.getMessage(), getCounters());
    } else if (failure instanceof UncheckedIOException) {
      outcome =
          new JobOutcome(
              JobState.FAILED,
              null,
              PreparationAttempts.describeReadFailure(failure),
              getCounters());
    } else {
      LOG.error("Job {} failed", job.id(), failure);
      outcome = new JobOutcome(JobState.FAILED, null, "Internal error: " + failure, getCounters());
    }
    proposeEnd(outcome, new CatalogChange.None(), List.of());
  }

  private void proposeEnd(JobOutcome outcome, CatalogChange change, List<WrittenBlock> blocks) {
    context
        .proposer()
        .propose(new Command.EndJob(job.id(), assignment.epoch(), outcome, change, blocks));
    phase = Phase.ENDING;
  }

  boolean hasRunnableTask() {
    return phase == Phase.RUNNING && !runnableStages.isEmpty();
  }

  /** A small stage of raised priority does not wait for the tasks of other jobs to free slots. */
  boolean mayExceedSlots() {
    return hasRaisedPriority()
        && runnableStages.getFirst().getTasks().size()
            <= context.workers().getCapacity().coreCount();
  }

  boolean hasRaisedPriority() {
    return run.spec().priority() > 0;
  }

  boolean acceptsWorker(WorkerSlots worker) {
    return requireNonNull(prepared).execution().getAffinity().acceptsWorker(worker);
  }

  void startNextTask() {
    applyIfPrepared(
        current ->
            current
                .execution()
                .startNextTask(
                    runnableStages.getFirst(), mayExceedSlots() || share.isNextTaskGuaranteed()));
  }

  void onWorkerEvent(WorkerSession worker, WorkerEvent event) {
    if (event instanceof WorkerEvent.JobAdopted adopted
        && adopted.unfinishedAttempts().isEmpty()
        && prepared != null
        && prepared.execution().getAdoptingWorkerCount() > 1) {
      // A failover brings jobs x workers of these, and none of them changes the job's next step.
      prepared.execution().onJobAdopted(worker, adopted);
      return;
    }
    applyIfPrepared(
        current -> {
          switch (event) {
            case WorkerEvent.TaskSucceeded succeeded ->
                current.execution().onTaskSucceeded(worker, succeeded);
            case WorkerEvent.TaskFailed failed ->
                current.retryPolicy().handleFailure(worker, failed);
            case WorkerEvent.TaskCrashed crash ->
                current.execution().getIsolation().onTaskCrashed(worker, crash);
            case WorkerEvent.BlockCorrupt corrupt ->
                current.execution().onBlockCorrupt(corrupt.blockId());
            case WorkerEvent.MergeEvent merge ->
                current.execution().getMerges().onMergeEvent(merge);
            case WorkerEvent.StageHeld held -> current.execution().onStageHeld(worker, held);
            case WorkerEvent.JobAdopted adopted ->
                current.execution().onJobAdopted(worker, adopted);
            default -> throw new IllegalArgumentException("Not a job event: " + event);
          }
        });
  }

  void onWorkerAvailable(WorkerSession worker) {
    applyIfPrepared(current -> current.execution().onWorkerAvailable(worker));
  }

  void onWorkerUnavailable(WorkerSession worker) {
    if (prepared != null && prepared.execution().usesWorker(worker)) {
      applyIfPrepared(current -> current.execution().onWorkerUnavailable(worker));
    }
  }

  void speculateStragglers() {
    if (phase == Phase.RUNNING) {
      applyIfPrepared(current -> current.execution().speculateStragglers());
    }
  }

  /** Asks at most {@code maxCount} long attempts to end early, and returns how many it asked. */
  int divideStragglers(int maxCount) {
    return phase == Phase.RUNNING
        ? requireNonNull(prepared).execution().getDivision().divideStragglers(maxCount)
        : 0;
  }

  void evacuateDrainingWorkers() {
    if (phase == Phase.RUNNING) {
      requireNonNull(prepared).execution().getDivision().evacuateDrainingWorkers();
    }
  }

  /** Returns whether the job is running and has started a task. */
  boolean isActive() {
    return phase == Phase.RUNNING && requireNonNull(prepared).execution().hasStartedTask();
  }

  boolean isWaitingForDiskSpace() {
    return phase == Phase.RUNNING && requireNonNull(prepared).execution().isWaitingForDiskSpace();
  }

  int getFailureCount(TaskAttemptId attemptId) {
    return prepared == null
        ? 0
        : prepared.getGraph().listParts(attemptId).stream()
            .mapToInt(part -> part.failureCount)
            .max()
            .orElse(0);
  }

  /** Gives up all intermediate data, and returns its size as measured so far. */
  long suspend() {
    applyIfPrepared(
        current -> {
          phase = Phase.SUSPENDED;
          current.execution().releaseIntermediateData();
        });
    return requireNonNull(prepared).getGraph().getStages().stream()
        .mapToLong(stage -> stage.statistics.encodedBytes)
        .sum();
  }

  void setWaitReason(@Nullable String reason) {
    waitReason = reason;
  }

  void resume() {
    waitReason = null;
    applyEvent(() -> phase = Phase.RUNNING);
  }

  /** Returns a query's result, or null while any part of it is missing. */
  public @Nullable QueryOutput findQueryOutput() {
    if (phase != Phase.RUNNING || prepared == null || !prepared.getGraph().isComplete()) {
      return null;
    }
    // A client may now receive parts, which only this plan can continue.
    prepared.getGraph().discardFallbacks();
    return new QueryOutput(
        prepared.job().result(),
        prepared.getGraph().getFinalOutputs().stream()
            .map(
                output ->
                    new QueryOutput.Part(
                        output.worker().getInfo().address(),
                        output.id(),
                        output.startPosition(),
                        output.orderHash()))
            .toList());
  }

  /** Recomputes a part of the query's result that could not be read. */
  public void discardQueryPart(QueryOutput.Part part) {
    applyIfPrepared(current -> current.execution().discardOutput(part.attemptId()));
  }

  /** Ends a query whose result has been delivered. */
  public void completeQuery() {
    applyEvent(this::proposeCommitted);
  }

  private JobOutcome.Counters getCounters() {
    return prepared == null ? JobOutcome.Counters.ZERO : prepared.execution().getCounters();
  }

  JobProgress getProgress(boolean includeStages) {
    String text = includeStages ? job.spec().describeStatement() : "";
    String statement =
        text.length() > MAX_REPORTED_SQL_LENGTH
            ? text.substring(0, MAX_REPORTED_SQL_LENGTH) + " ..."
            : text;
    if (prepared == null) {
      return new JobProgress(
          job.id(), 0, 0, getCounters(), waitReason, List.of(), List.of(), statement);
    }
    long nowMillis = context.loop().getElapsedMillis();
    List<StageStatus> stages =
        includeStages
            ? prepared.getGraph().listStatuses(stage -> timing.getStatus(stage, nowMillis))
            : List.of();
    return new JobProgress(
        job.id(),
        timing.computeFraction(prepared.getGraph().getStages(), nowMillis),
        timing.predictRemainingPathSeconds(prepared.getGraph().getStages(), nowMillis),
        getCounters(),
        findWaitReason(prepared.execution()),
        stages,
        includeStages ? prepared.getGraph().listBusyWorkerIds() : List.of(),
        statement);
  }

  private @Nullable String findWaitReason(JobExecution execution) {
    String reason = waitReason != null ? waitReason : execution.getWaitReason();
    return reason == null && hasRunnableTask() && !isActive()
        ? "Jobs that rank earlier occupy every task slot, or the memory for shuffle output"
        : reason;
  }

  void close(boolean hasJobEnded) {
    phase = Phase.CLOSED;
    if (prepared != null) {
      prepared.execution().close(hasJobEnded);
      if (prepared.job().committer() instanceof Committer committer
          && context.state().getJobs().findJob(job.id()) instanceof Job current
          && current.outcome() != null
          && current.getState() != JobState.COMMITTED) {
        committer.deleteWrittenFiles();
      }
    }
    changeListener.accept(this);
  }
}
