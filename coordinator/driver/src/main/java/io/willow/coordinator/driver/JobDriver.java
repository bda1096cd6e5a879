package io.willow.coordinator.driver;

import static java.util.Objects.requireNonNull;

import io.willow.api.StageStatus;
import io.willow.coordinator.driver.commit.JobCommit;
import io.willow.coordinator.driver.job.QueryOutput;
import io.willow.coordinator.driver.job.RunningJob;
import io.willow.coordinator.driver.preparation.PreparationAttempts;
import io.willow.coordinator.driver.preparation.PreparedJob;
import io.willow.coordinator.driver.preparation.PreparedStage;
import io.willow.coordinator.driver.stage.StageExecution;
import io.willow.coordinator.driver.stage.StageTiming;
import io.willow.coordinator.membership.WorkerRegistry;
import io.willow.coordinator.membership.WorkerSession;
import io.willow.coordinator.runtime.EventLoop;
import io.willow.coordinator.state.Job;
import io.willow.coordinator.state.JobOutcome;
import io.willow.coordinator.state.JobSpec;
import io.willow.coordinator.state.RunSpec;
import io.willow.rpc.TaskAttemptId;
import io.willow.rpc.control.WorkerEvent;
import io.willow.scheduler.JobQueue;
import io.willow.scheduler.JobRank;
import io.willow.scheduler.QueueShares;
import io.willow.scheduler.ShuffleAdmission;
import io.willow.scheduler.ShuffleClaim;
import io.willow.scheduler.WorkEstimate;
import io.willow.scheduler.WorkerSlots;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Drives one job in one epoch: an event-driven state machine with no threads, I/O or clock.
 *
 * <pre>
 * PREPARING -> ADOPTING -> RUNNING <-> SUSPENDED
 *   any of these -> ENDING (the commit or failure has begun) -> CLOSED (the job ended or has a new driver)
 * </pre>
 */
public final class JobDriver implements ShuffleAdmission.Job {
  private static final int MAX_REPORTED_SQL_LENGTH = 64 << 10;
  private static final long SHORT_STATEMENT_CPU_NANOS = 10_000_000_000L;

  private enum Phase {
    PREPARING,
    ADOPTING,
    RUNNING,
    SUSPENDED,
    ENDING,
    CLOSED
  }

  private final EventLoop loop;
  private final WorkerRegistry workers;
  private final Job job;
  private final RunSpec run;
  private final QueueShares.Share<JobDriver> share;
  private final PreparationAttempts preparation;
  private final RunningJob.Factory jobFactory;
  private final Consumer<JobDriver> changeListener;
  private final JobCommit commit;
  private final StageTiming timing = new StageTiming();
  private Phase phase = Phase.PREPARING;
  private boolean wasSuspended;
  private @Nullable RunningJob prepared;
  private List<StageExecution> runnableStages = List.of();
  private @Nullable String waitReason = "Not planned yet";

  JobDriver(
      EventLoop loop,
      WorkerRegistry workers,
      Job job,
      RunSpec run,
      QueueShares.Share<JobDriver> share,
      PreparationAttempts preparation,
      RunningJob.Factory jobFactory,
      Function<Supplier<JobOutcome.Counters>, JobCommit> commitFactory,
      Consumer<JobDriver> changeListener) {
    this.loop = loop;
    this.workers = workers;
    this.job = job;
    this.run = run;
    this.share = share;
    this.preparation = preparation;
    this.jobFactory = jobFactory;
    this.changeListener = changeListener;
    commit = commitFactory.apply(this::getCounters);
  }

  long getJobId() {
    return job.id();
  }

  String getRunId() {
    return job.runId();
  }

  QueueShares.Share<JobDriver> getShare() {
    return share;
  }

  long getEpoch() {
    return requireNonNull(job.execution()).epoch();
  }

  /** Constant once the job is prepared. */
  @Override
  public long getRank() {
    return prepared == null ? 0 : prepared.rank().millis();
  }

  /** Records the job's remaining work, and whether it has a runnable task, in {@code queue}. */
  void updateQueue(JobQueue<JobDriver> queue) {
    if (phase == Phase.RUNNING) {
      WorkEstimate work =
          requireNonNull(prepared)
              .getGraph()
              .getRemainingWork()
              .addDependents(job.spec().downstreamBytes(), workers.getCapacity().coreCount());
      boolean isRunnable = hasRunnableTask();
      long boost =
          isRunnable
              ? prepared
                  .rank()
                  .getBoost(
                      runnableStages.getFirst().getTasks().size(),
                      workers.getCapacity().coreCount())
              : 0;
      // A copy is short, and must precede the end of the job that holds its source.
      JobRank rank =
          isRunnable && runnableStages.getFirst().sharing.isCopying()
              ? prepared.rank().moveToStartOfRun()
              : prepared.rank();
      queue.putJob(job.id(), this, rank.subtractBoost(boost), work, isRunnable);
    } else {
      queue.removeJob(job.id());
    }
  }

  @Override
  public ShuffleClaim getShuffleClaim(long maxStateBytes) {
    return phase == Phase.RUNNING
        ? requireNonNull(prepared).getGraph().getShuffleClaim(maxStateBytes)
        : ShuffleClaim.ZERO;
  }

  @Override
  public boolean isNextTaskGrowing() {
    return runnableStages.getFirst().isGrowing();
  }

  @Override
  public long getRemainingCpuNanos() {
    return requireNonNull(prepared).getGraph().getRemainingWork().cpuNanos();
  }

  /** Returns how many outputs the stages that have a layout hold, or will. */
  int countOutputs() {
    int outputCount = 0;
    for (StageExecution stage : requireNonNull(prepared).getGraph().getStages()) {
      outputCount += stage.isNeeded || stage.getOutputCount() > 0 ? stage.getTasks().size() : 0;
    }
    return outputCount;
  }

  boolean isQuery() {
    return run.hasResultSession();
  }

  void prepareJob() {
    commit.settleEarlierCommit(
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
    loop.schedule(retry.delayMillis(), () -> applyEvent(this::prepareJob));
  }

  private void onPrepared(PreparedJob preparedJob) {
    waitReason = null;
    String refusal = preparation.findRefusal(preparedJob);
    if (refusal != null) {
      phase = Phase.ENDING;
      commit.refuseJob(refusal);
      return;
    }
    if (commit.mayDelayWriters()) {
      commit.logPlannedQuery(
          preparedJob.externalUse(),
          () -> loop.execute(() -> applyEvent(() -> startJob(preparedJob))));
    } else {
      commit.logExternalUse(preparedJob.externalUse());
      startJob(preparedJob);
    }
  }

  private void startJob(PreparedJob preparedJob) {
    prepared = jobFactory.startJob(preparedJob, () -> applyEvent(() -> {}));
    phase = Phase.ADOPTING;
  }

  /** Applies an event and derives the next steps. An exception fails this job and no other. */
  private void applyEvent(Runnable event) {
    if (phase == Phase.ENDING || phase == Phase.CLOSED) {
      return;
    }
    try {
      event.run();
      if (prepared != null) {
        advance(prepared);
        timing.recordTransitions(prepared.getGraph().getStages(), loop.getElapsedMillis());
      }
    } catch (RuntimeException | StackOverflowError e) {
      failJob(e);
    }
    changeListener.accept(this);
  }

  private void applyIfPrepared(Consumer<RunningJob> event) {
    RunningJob current = prepared;
    if (current != null) {
      applyEvent(() -> event.accept(current));
    }
  }

  private void advance(RunningJob current) {
    if (phase == Phase.ADOPTING && current.adoption().tryOpen()) {
      phase = Phase.RUNNING;
    }
    if (phase != Phase.RUNNING) {
      return;
    }
    if (!isQuery() && current.execution().prepareCommit()) {
      phase = Phase.ENDING;
      commit.commitJob(current.plan(), current.getGraph());
    } else {
      runnableStages = current.sequencer().advanceStages();
    }
  }

  private void failJob(Throwable failure) {
    phase = Phase.ENDING;
    if (prepared != null) {
      prepared.sharedStages().close();
    }
    commit.failJob(failure);
  }

  boolean hasRunnableTask() {
    return phase == Phase.RUNNING && !runnableStages.isEmpty();
  }

  /** Returns whether the job could start a task, and has none on a worker. */
  boolean isWaitingForSlot() {
    return hasRunnableTask() && !requireNonNull(prepared).execution().hasRunningTask();
  }

  /** A small stage of raised priority does not wait for the tasks of other jobs to free slots. */
  boolean mayExceedSlots() {
    return hasRaisedPriority() && isNextStageSmall();
  }

  /** Returns whether the job is interactive, has used little CPU time, and has no running task. */
  boolean isStalledShortStatement() {
    return run.priority() >= JobRank.INTERACTIVE_PRIORITY
        && !requireNonNull(prepared).execution().hasRunningTask()
        && isNextStageSmall()
        && getCounters().cpuNanos() < SHORT_STATEMENT_CPU_NANOS;
  }

  boolean isNextStageSmall() {
    return runnableStages.getFirst().getTasks().size() <= workers.getCapacity().coreCount();
  }

  boolean hasRaisedPriority() {
    return run.priority() > 0;
  }

  boolean acceptsWorker(WorkerSlots worker) {
    return requireNonNull(prepared).execution().acceptsWorker(runnableStages.getFirst(), worker);
  }

  /** Returns whether the next task waits for a slot on a worker that stores its input. */
  boolean isDelayed() {
    return requireNonNull(prepared).execution().isDelayed(runnableStages.getFirst());
  }

  boolean isGroupFull() {
    return requireNonNull(prepared).execution().getAffinity().isGroupFull();
  }

  /** If {@code overtakes}, the task joins a worker whose slots are all taken. */
  void startNextTask(boolean overtakes, long inheritedRank) {
    applyIfPrepared(
        current ->
            current
                .execution()
                .startNextTask(
                    runnableStages.getFirst(),
                    overtakes || mayExceedSlots() || share.isNextTaskGuaranteed(),
                    inheritedRank));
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
    applyIfPrepared(current -> current.onWorkerEvent(worker, event));
  }

  void onWorkerAvailable(WorkerSession worker) {
    applyIfPrepared(current -> current.execution().onWorkerAvailable(worker));
  }

  void onWorkerUnavailable(WorkerSession worker) {
    if (prepared != null && prepared.execution().usesWorker(worker)) {
      applyIfPrepared(current -> current.execution().onWorkerUnavailable(worker));
    }
  }

  void onWorkerSlow(WorkerSession worker) {
    if (phase == Phase.RUNNING && requireNonNull(prepared).execution().usesWorker(worker)) {
      applyIfPrepared(current -> current.execution().onWorkerSlow(worker));
    }
  }

  void abandonStalledSources() {
    if (phase == Phase.RUNNING) {
      requireNonNull(prepared).sharedStages().abandonStalledSources();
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

  void retryDelayedCommit() {
    if (prepared != null && prepared.execution().isWaitingForSecondRack()) {
      applyEvent(() -> {});
    }
  }

  void evacuateDrainingWorkers() {
    if (phase == Phase.RUNNING) {
      applyIfPrepared(current -> current.execution().evacuateDrainingWorkers());
    }
  }

  /** Returns whether the job is running and has started a task. */
  boolean isActive() {
    return phase == Phase.RUNNING && requireNonNull(prepared).execution().hasStartedTask();
  }

  /** Returns whether files of earlier drivers, of unknown size, may be on the workers' disks. */
  boolean mayHoldEarlierFiles() {
    return phase == Phase.RUNNING && getEpoch() > 1 && !wasSuspended;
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

  /** Gives up all that the job has on the workers' disks, and returns its measured need. */
  long suspend() {
    applyIfPrepared(
        current -> {
          phase = Phase.SUSPENDED;
          wasSuspended = true;
          current.sharedStages().close();
          current.execution().releaseIntermediateData();
        });
    return sumOutputBytes();
  }

  /** Estimates from its finished tasks how much of the workers' disks the job can occupy. */
  long getProducedBytes() {
    return sumOutputBytes() + getCounters().spilledBytes();
  }

  private long sumOutputBytes() {
    boolean isManaged = requireNonNull(prepared).plan().committer() == null;
    return prepared.getGraph().getStages().stream()
        .mapToLong(
            stage ->
                isManaged && stage.plan.output() == PreparedStage.Output.TABLE
                    ? stage.statistics.outputBytes
                    : stage.statistics.encodedBytes)
        .sum();
  }

  boolean isCompaction() {
    return job.spec().statement() instanceof JobSpec.Compact;
  }

  void refuseJob(String reason) {
    applyEvent(
        () -> {
          phase = Phase.ENDING;
          commit.refuseJob(reason);
        });
  }

  void setWaitReason(String reason) {
    waitReason = reason;
  }

  void resume() {
    waitReason = null;
    applyEvent(() -> phase = Phase.RUNNING);
  }

  boolean hasQueryOutput() {
    return isQuery()
        && phase == Phase.RUNNING
        && prepared != null
        && prepared.getGraph().isComplete();
  }

  /** Returns a query's result, or null while any part of it is missing. */
  public @Nullable QueryOutput findQueryOutput() {
    return hasQueryOutput() ? requireNonNull(prepared).getQueryOutput() : null;
  }

  /** Recomputes a part of the query's result that could not be read. */
  public void discardQueryPart(QueryOutput.Part part) {
    applyIfPrepared(
        current ->
            current
                .execution()
                .getOutputs()
                .onOutputUnreadable(part.attemptId(), part.worker().id()));
  }

  /** Ends a query whose result has been delivered. */
  public void completeQuery() {
    applyEvent(
        () -> {
          phase = Phase.ENDING;
          commit.proposeCommitted();
        });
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
          job.id(), 0, 0, getCounters(), findWaitReason(), List.of(), List.of(), statement);
    }
    long nowMillis = loop.getElapsedMillis();
    List<StageStatus> stages =
        includeStages
            ? prepared
                .getGraph()
                .listStatuses(stage -> timing.getStatus(stage, nowMillis, describePendingTasks()))
            : List.of();
    return new JobProgress(
        job.id(),
        timing.computeFraction(prepared.getGraph().getStages(), nowMillis),
        timing.predictRemainingPathSeconds(prepared.getGraph().getStages(), nowMillis),
        getCounters(),
        findWaitReason(),
        stages,
        includeStages ? prepared.getGraph().listBusyWorkerIds() : List.of(),
        statement);
  }

  private @Nullable String findWaitReason() {
    if (commit.getWaitReason() instanceof String reason) {
      return reason;
    }
    String reason =
        waitReason != null || prepared == null ? waitReason : prepared.execution().getWaitReason();
    if (reason != null || !isWaitingForSlot()) {
      return reason;
    }
    return share.isAtCap()
        ? "The queue " + run.scheduling().queue() + " runs as many tasks as its --max-cores allows"
        : "Jobs that rank earlier occupy every task slot, or the memory for shuffle output";
  }

  /** Returns why a task with complete inputs has not started, or null if none will start. */
  private @Nullable String describePendingTasks() {
    if (phase == Phase.ENDING || phase == Phase.CLOSED) {
      return null;
    }
    return share.isAtCap() ? "their queue is at its --max-cores" : "no free task slot";
  }

  void close(boolean hasJobEnded) {
    phase = Phase.CLOSED;
    preparation.cancelAttempt();
    if (prepared != null) {
      prepared.sharedStages().close();
      prepared.execution().close(hasJobEnded);
    }
    commit.close(prepared == null ? null : prepared.plan().committer());
    changeListener.accept(this);
  }
}
