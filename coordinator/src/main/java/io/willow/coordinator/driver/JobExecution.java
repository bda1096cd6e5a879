package io.willow.coordinator.driver;

import static java.util.Objects.requireNonNull;

import io.willow.coordinator.membership.WorkerSession;
import io.willow.coordinator.state.JobOutcome;
import io.willow.memory.TaskDemand;
import io.willow.plan.InputCoverage;
import io.willow.plan.InputRange;
import io.willow.rpc.BlockId;
import io.willow.rpc.TaskAttemptId;
import io.willow.rpc.WorkerAddress;
import io.willow.rpc.control.TaskAssignment;
import io.willow.rpc.control.TaskInput;
import io.willow.rpc.control.TaskResources;
import io.willow.rpc.control.WorkerEvent;
import io.willow.rpc.control.WrittenBlock;
import io.willow.scheduler.JobRank;
import io.willow.scheduler.QueueShares;
import io.willow.scheduler.TaskPlacement;
import io.willow.scheduler.TaskSlice;
import io.willow.scheduler.WorkerSlots;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Starts the task attempts of one prepared job and tracks their outputs. An unavailable worker is
 * forgotten entirely; if it returns, its work is adopted exactly as after a driver failover.
 */
final class JobExecution {
  private static final int ATTEMPT_COUNTER_BITS = 24;
  private static final int REPLICA_CANDIDATE_COUNT = 3;
  private static final long BLOCKED_RETRY_MILLIS = 250;
  private static final long MIN_STRAGGLER_MILLIS = 3_000;

  /**
   * With few finished siblings, a slow worker cannot be told from a long task. A copy with a large
   * minimum keeps other tasks from a second worker.
   */
  private static final long MIN_LONE_STRAGGLER_MILLIS = 40_000;

  private static final int STRAGGLER_FACTOR = 4;
  private static final int LARGE_MINIMUM_DIVISOR = 4;

  private static final String NO_REPLICA_REASON =
      "A commit needs two copies, but no worker in a second failure domain is up with free"
          + " disk space";

  private final DriverContext context;
  private final long jobId;
  private final long epoch;
  private final long firstAttemptNumber;
  private final JobRank rank;
  private final QueueShares.Share<?> share;
  private final StageGraph graph;
  private final JobAffinity affinity;
  private final WorkerLinks links;
  private final PushMerges merges;
  private final Set<String> replicaWorkerIds = new HashSet<>();
  private final TaskInputs taskInputs;
  private final Forwarding forwarding;
  private final TaskLocality locality;
  private final CrashIsolation isolation;
  private final TaskDivision division;
  private final ShuffleRetention retention;
  private final TaskPlacement placement;
  private final Runnable changeListener;
  private final Set<TaskAttemptId> corruptAttempts = new HashSet<>();
  private @Nullable String waitReason;
  private int runningAttemptCount;
  private long startedTaskCount;
  private long taskRetryCount;
  private long speculativeTaskCount;

  JobExecution(
      DriverContext context,
      long jobId,
      long epoch,
      JobRank rank,
      QueueShares.Share<?> share,
      StageGraph graph,
      JobAffinity affinity,
      Runnable changeListener) {
    this.context = context;
    this.jobId = jobId;
    this.epoch = epoch;
    // The random session id keeps block ids unique even if a restored catalog reuses job ids.
    firstAttemptNumber = ((context.sessionId() + epoch) << ATTEMPT_COUNTER_BITS) & Long.MAX_VALUE;
    this.rank = rank;
    this.share = share;
    this.graph = graph;
    this.affinity = affinity;
    this.changeListener = changeListener;
    links = new WorkerLinks(jobId, epoch);
    merges = new PushMerges(context.pushMergePolicy(), links, jobId, firstAttemptNumber);
    taskInputs = new TaskInputs(context.workers(), context.locator());
    forwarding = new Forwarding(context.workers(), context.pushMergePolicy(), jobId);
    locality = new TaskLocality(context.state(), context.workers(), taskInputs, forwarding);
    isolation = new CrashIsolation(context.loop(), context.workers(), graph);
    division = new TaskDivision(context.loop(), context.state(), context.workers(), graph, links);
    retention =
        new ShuffleRetention(context.workers(), context.sizingOptions(), links, this::releaseStage);
    placement = context.workers().getPlacement();
  }

  StageGraph getGraph() {
    return graph;
  }

  JobAffinity getAffinity() {
    return affinity;
  }

  Forwarding getForwarding() {
    return forwarding;
  }

  PushMerges getMerges() {
    return merges;
  }

  ShuffleRetention getRetention() {
    return retention;
  }

  TaskDivision getDivision() {
    return division;
  }

  CrashIsolation getIsolation() {
    return isolation;
  }

  boolean hasStartedTask() {
    return startedTaskCount > 0;
  }

  int getAdoptingWorkerCount() {
    return links.getAdoptingCount();
  }

  @Nullable String getWaitReason() {
    return waitReason;
  }

  boolean isWaitingForDiskSpace() {
    return NO_REPLICA_REASON.equals(waitReason) && context.workers().hasFullDisk();
  }

  JobOutcome.Counters getCounters() {
    return new JobOutcome.Counters(
        startedTaskCount,
        taskRetryCount,
        speculativeTaskCount,
        sumStages(statistics -> statistics.spilledBytes),
        sumStages(statistics -> statistics.shrinkCount),
        sumStages(statistics -> statistics.pauseCount),
        sumStages(statistics -> statistics.profile.cpuNanos()),
        StageTiming.computeCriticalPathNanos(
            graph.getStages(), stage -> stage.statistics.maxActiveNanos));
  }

  private long sumStages(ToLongFunction<StageStatistics> getter) {
    return graph.streamAllStages().mapToLong(stage -> getter.applyAsLong(stage.statistics)).sum();
  }

  boolean shouldHoldBack(StageExecution stage) {
    return locality.shouldHoldBack(stage, runningAttemptCount);
  }

  /** Starts the stage's next pending task, or delays it if no worker can run it now. */
  void startNextTask(StageExecution stage, boolean mayExceedSlots) {
    Task task = stage.getNextPendingTask();
    TaskLocality.Choice local =
        locality.chooseTask(
            stage,
            () ->
                affinity.chooseWorker(
                    predictDemand(stage, task),
                    List.of(),
                    slots -> isEligible(getSession(slots), stage)));
    if (local != null
        && tryStartAttempt(stage, local.task(), false, local.worker(), _ -> true) == null) {
      waitReason = null;
      return;
    }
    waitReason =
        tryStartAttempt(
            stage,
            task,
            mayExceedSlots,
            null,
            worker -> !worker.getId().equals(task.failedWorkerId));
    if (waitReason != null) {
      task.failedWorkerId = null;
      delayTask(stage, task, BLOCKED_RETRY_MILLIS);
    }
  }

  /** Returns null on success, and otherwise the reason why the attempt cannot start. */
  private @Nullable String tryStartAttempt(
      StageExecution stage,
      Task task,
      boolean mayExceedSlots,
      @Nullable WorkerSlots chosen,
      Predicate<WorkerSession> filter) {
    Map<Integer, TaskInput> inputs = taskInputs.createInputs(stage, task.slice);
    if (task.slice instanceof TaskSlice.Partitions) {
      inputs.replaceAll((_, input) -> merges.redirectInput(input));
    }
    BlockId unavailable = TaskInputs.findUnavailableBlock(inputs);
    if (unavailable != null) {
      context.locator().checkBlockExists(unavailable);
      return "No worker that is up has a copy of file " + unavailable;
    }
    TaskDemand demand = predictDemand(stage, task);
    Predicate<WorkerSlots> eligible =
        candidate -> isEligible(getSession(candidate), stage) && filter.test(getSession(candidate));
    WorkerSlots slots =
        chosen != null
            ? chosen
            : affinity.chooseWorker(
                demand, taskInputs.findPreferredWorkers(stage, task.slice, inputs), eligible);
    if (slots == null && mayExceedSlots) {
      slots =
          TaskPlacement.chooseOverflowWorker(
              context.workers().chooseReplicaTargets(Set.of(), REPLICA_CANDIDATE_COUNT).stream()
                  .map(WorkerSession::getSlots)
                  .toList(),
              eligible);
    }
    if (slots == null) {
      return "No worker that can run stage " + stage.plan.id() + " has a free task slot";
    }
    WorkerSession worker = getSession(slots);
    List<WorkerAddress> replicaCandidates = List.of();
    if (stage.plan.output() == PreparedStage.Output.TABLE
        && context.state().getMembers().getCommitCopyCount() > 1) {
      replicaCandidates =
          context
              .workers()
              .chooseReplicaTargets(
                  worker, Set.of(worker.getInfo().failureDomain()), REPLICA_CANDIDATE_COUNT)
              .stream()
              .map(target -> target.getInfo().address())
              .toList();
      if (replicaCandidates.isEmpty()) {
        return NO_REPLICA_REASON;
      }
    }

    TaskAttemptId id =
        new TaskAttemptId(
            jobId, stage.plan.id(), task.index, firstAttemptNumber + stage.takeAttemptIndex(task));
    long maxRowBytes =
        stage.producers.stream()
            .mapToLong(producer -> producer.statistics.maxRowBytes)
            .max()
            .orElse(0);
    links.startTask(
        worker,
        stage,
        new TaskAssignment(
            id,
            inputs,
            task.range,
            stage.isDivisible,
            TaskInputs.estimateRowCounts(stage, task.slice),
            new TaskResources(
                share.isNextTaskGuaranteed()
                    ? QueueShares.GUARANTEED_TASK_RANK
                    : rank.getTaskRank(task.slice.inputBytes(), stage.getMeanInputBytes()),
                maxRowBytes,
                demand,
                isolation.mustIsolate(stage, task)),
            replicaCandidates));
    startedTaskCount++;
    if (!task.attempts.isEmpty()) {
      speculativeTaskCount++;
    } else if (task.startCount > 0) {
      taskRetryCount++;
    }
    task.startCount++;
    addAttempt(stage, task, id, worker, /* isAdopted= */ false);
    return null;
  }

  private TaskDemand predictDemand(StageExecution stage, Task task) {
    return context
        .predictor()
        .predictDemand(
            stage.statistics.profile,
            context.state().getProfiles().getProfile(stage.profileKey),
            task.getSizedSlice());
  }

  private WorkerSession getSession(WorkerSlots slots) {
    return requireNonNull(context.workers().findAvailable(slots.getWorkerId()));
  }

  private boolean isEligible(WorkerSession worker, StageExecution stage) {
    // Tasks that wait for a large minimum would otherwise take the slots of tasks that can run.

    return !links.isAdopting(worker)
        && stage.plan.fitsWorker(worker.getInfo())
        && (worker.getSlots().getMinimumBytes() <= worker.getInfo().maxMinimumBytes()
            || !hasLargeMinimum(stage, worker));
  }

  private static boolean hasLargeMinimum(StageExecution stage, WorkerSession worker) {
    return stage.plan.getMinimumBytes(worker.getInfo())
        > worker.getInfo().maxMinimumBytes() / LARGE_MINIMUM_DIVISOR;
  }

  private void addAttempt(
      StageExecution stage, Task task, TaskAttemptId id, WorkerSession worker, boolean isAdopted) {
    TaskDemand demand = predictDemand(stage, task);
    task.attempts.add(
        new Task.Attempt(
            id,
            worker,
            context.loop().getElapsedMillis(),
            demand,
            isAdopted,
            !isAdopted && isolation.mustIsolate(stage, task)));
    runningAttemptCount++;
    placement.addTask(worker.getSlots(), demand);
    share.addTask(id);
    worker.getSlots().addMinimumBytes(stage.plan.getMinimumBytes(worker.getInfo()));
    stage.updatePending(task);
  }

  void removeAttempt(StageExecution stage, Task task, Task.Attempt attempt) {
    task.attempts.remove(attempt);
    runningAttemptCount--;
    placement.removeTask(attempt.worker().getSlots(), attempt.demand());
    share.removeTask(attempt.id());
    attempt
        .worker()
        .getSlots()
        .addMinimumBytes(-stage.plan.getMinimumBytes(attempt.worker().getInfo()));
    stage.updatePending(task);
  }

  void removeFailedAttempt(StageExecution stage, Task task, Task.Attempt attempt) {
    links.markPlanLost(attempt.worker(), stage.plan.id());
    removeAttempt(stage, task, attempt);
  }

  private void cancelAttempts(StageExecution stage, Task task) {
    while (!task.attempts.isEmpty()) {
      Task.Attempt attempt = task.attempts.getLast();
      links.cancelAttempt(attempt.worker(), attempt.id());
      removeAttempt(stage, task, attempt);
    }
  }

  void delayTask(StageExecution stage, Task task, long delayMillis) {
    task.isBackingOff = true;
    stage.updatePending(task);
    context
        .loop()
        .schedule(
            delayMillis,
            () -> {
              task.isBackingOff = false;
              stage.updatePending(task);
              changeListener.run();
            });
  }

  /** The first success for a range of a task becomes its output. Other attempts are cancelled. */
  void onTaskSucceeded(WorkerSession worker, WorkerEvent.TaskSucceeded result) {
    TaskAttemptId id = result.attemptId();
    Task owner = graph.findTask(id);
    Task.Attempt attempt = owner == null ? null : owner.findAttempt(id);
    if (attempt == null
        && (owner != null || graph.listParts(id).isEmpty() || !links.isAdoptable(worker, id))) {
      return;
    }
    StageExecution stage = graph.getStage(id.stageId());
    if (attempt != null) {
      removeAttempt(stage, requireNonNull(owner), attempt);
      isolation.onTaskSucceeded(stage, attempt);
    }
    InputCoverage coverage = result.coverage();
    Task uncovered = division.findUncoveredPart(id, coverage.range());
    if (uncovered == null
        || corruptAttempts.contains(id)
        || !result.blocks().stream()
            .allMatch(
                block ->
                    block.externalFile() != null
                        || isDurable(block, worker, getEarliestStartMillis(attempt)))
        || !checkRowOrder(stage, id, coverage)) {
      freeUnusedOutput(worker, id);
      return;
    }
    cancelAttempts(stage, uncovered);
    Task task = requireNonNull(division.extractPart(stage, uncovered, coverage));
    stage.setOutput(
        task,
        new Task.Output(id, worker, result.blocks(), task.range.start(), coverage.orderHash()));
    result.blocks().forEach(block -> replicaWorkerIds.addAll(block.workerIds()));
    if (!task.isCounted) {
      task.isCounted = true;
      stage.statistics.addTask(
          task.getSizedSlice(), attempt == null ? 0 : attempt.demand().getPeakBytes(), result);
    }
    retention.onTaskFinished(stage, task);
  }

  /**
   * Returns whether the other parts of the task saw the same rows at the same positions. If not, a
   * recomputed input may differ in its partial aggregates, and the task starts again undivided.
   */
  private boolean checkRowOrder(StageExecution stage, TaskAttemptId id, InputCoverage coverage) {
    List<Task> parts = List.copyOf(stage.getParts(id.taskIndex()));
    if (parts.stream()
        .allMatch(part -> part.output == null || part.output.orderHash() == coverage.orderHash())) {
      return true;
    }
    for (Task part : parts) {
      cancelAttempts(stage, part);
      if (part.output != null) {
        discardOutput(part.output.id());
      }
    }
    stage.isDivisible = false;
    stage.replaceParts(
        parts, List.of(new Task(id.taskIndex(), parts.getFirst().slice, InputRange.ALL, 1)));
    return false;
  }

  /** Replaces an attempt that had no positions to end at by parts of its whole range. */
  void onTaskDivided(
      StageExecution stage, Task task, Task.Attempt attempt, InputCoverage coverage) {
    removeAttempt(stage, task, attempt);
    if (coverage.cutPositions().isEmpty()) {
      stage.isDivisible = false;
    } else {
      cancelAttempts(stage, task);
      division.extractPart(stage, task, coverage);
    }
  }

  /** An adopted attempt may have started at any time since the job's admission. */
  private long getEarliestStartMillis(Task.@Nullable Attempt attempt) {
    if (attempt != null && !attempt.isAdopted()) {
      return attempt.startedAtMillis();
    }
    long admittedAtMillis = context.state().getJobs().getJob(jobId).startedAtMillis();
    return context.loop().getElapsedMillis()
        - (context.loop().getWallClockMillis() - admittedAtMillis);
  }

  /** A replica that reconnected after {@code sinceMillis} may have lost its copy with its disk. */
  private boolean isDurable(WrittenBlock block, WorkerSession writer, long sinceMillis) {
    long domainCount =
        block.workerIds().stream()
            .map(context.workers()::findAvailable)
            .filter(Objects::nonNull)
            .filter(worker -> worker.equals(writer) || worker.getOpenedAtMillis() <= sinceMillis)
            .filter(worker -> !worker.hasDiskFaultSince(sinceMillis))
            .map(worker -> worker.getInfo().failureDomain())
            .distinct()
            .count();
    return domainCount >= context.state().getMembers().getCommitCopyCount();
  }

  /**
   * Running readers may still name a replaced output, so it then stays until its stage is released.
   */
  private void freeUnusedOutput(WorkerSession worker, TaskAttemptId id) {
    if (graph.getStage(id.stageId()).consumers.stream()
        .flatMap(consumer -> consumer.getTasks().stream())
        .allMatch(reader -> reader.attempts.isEmpty())) {
      links.cancelAttempt(worker, id);
    }
  }

  /** Frees the stage's attempts and outputs. They are recomputed if a consumer needs them again. */
  void releaseStage(StageExecution stage) {
    removeAttemptsAndOutputs(stage, _ -> true, _ -> true);
    stage.getTasks().forEach(task -> task.failureCount = 0);
    merges.releaseStage(stage.plan.id());
    links.releaseStage(stage.plan.id());
  }

  /** Keeps finished table files: they stay on disk until the job ends, even if forgotten. */
  void releaseIntermediateData() {
    waitReason = null;
    for (StageExecution stage : graph.getStages()) {
      if (stage.plan.output() != PreparedStage.Output.TABLE) {
        releaseStage(stage);
        continue;
      }
      for (Task task : stage.getTasks()) {
        cancelAttempts(stage, task);
        task.failureCount = 0;
      }
    }
  }

  /** Discards an output that a consumer could not read, unless it was replaced already. */
  void discardOutput(TaskAttemptId id) {
    merges.discardMerge(id);
    Task task = graph.findTask(id);
    if (task != null && task.output != null && task.output.id().equals(id)) {
      freeUnusedOutput(task.output.worker(), id);
      task.failedWorkerId = task.output.worker().getId();
      graph.getStage(id.stageId()).setOutput(task, null);
    }
  }

  /** Repair covers only committed blocks, so the task writes this one again. */
  void onBlockCorrupt(BlockId blockId) {
    corruptAttempts.add(blockId.writer());
    discardOutput(blockId.writer());
  }

  /** A worker can hold replicas of written blocks without having run a task. */
  boolean usesWorker(WorkerSession worker) {
    return links.hasWorker(worker) || replicaWorkerIds.contains(worker.getId());
  }

  void onWorkerUnavailable(WorkerSession worker) {
    isolation.onWorkerUnavailable(worker, changeListener);
    merges.onWorkerUnavailable(worker);
    links.removeWorker(worker);
    replicaWorkerIds.remove(worker.getId());
    for (StageExecution stage : graph.getStages()) {
      removeAttemptsAndOutputs(
          stage,
          attempt -> attempt.worker().equals(worker),
          output -> output.dependsOn(worker.getId()));
    }
  }

  private void removeAttemptsAndOutputs(
      StageExecution stage,
      Predicate<Task.Attempt> attemptFilter,
      Predicate<Task.Output> outputFilter) {
    for (Task task : stage.getTasks()) {
      for (int index = task.attempts.size() - 1; index >= 0; index--) {
        if (attemptFilter.test(task.attempts.get(index))) {
          removeAttempt(stage, task, task.attempts.get(index));
        }
      }
      if (task.output != null && outputFilter.test(task.output)) {
        stage.setOutput(task, null);
      }
    }
  }

  void onWorkerAvailable(WorkerSession worker) {
    if (links.needsAdoption(worker)) {
      links.beginAdoption(worker);
    }
  }

  void onStageHeld(WorkerSession worker, WorkerEvent.StageHeld held) {
    if (held.epoch() == epoch && links.isAdopting(worker)) {
      links.adoptStage(worker, held, graph.findStage(held.stageId()));
    }
  }

  void onJobAdopted(WorkerSession worker, WorkerEvent.JobAdopted adopted) {
    if (adopted.epoch() != epoch || !links.isAdopting(worker)) {
      return;
    }
    adopted.unfinishedAttempts().forEach((id, range) -> adoptAttempt(worker, id, range));
    links.endAdoption(worker);
  }

  private void adoptAttempt(WorkerSession worker, TaskAttemptId id, InputRange range) {
    Task task = division.findUncoveredPart(id, range);
    if (task == null
        || !links.isAdoptable(worker, id)
        || (!task.range.equals(range) && !task.attempts.isEmpty())) {
      links.cancelAttempt(worker, id);
      return;
    }
    StageExecution stage = graph.getStage(id.stageId());
    Task part =
        division.extractPart(
            stage, task, new InputCoverage(range, task.share / 2, 0, List.of(), 0));
    addAttempt(stage, requireNonNull(part), id, worker, /* isAdopted= */ true);
  }

  /** Duplicates attempts that take far longer than their siblings, using only idle cores. */
  void speculateStragglers() {
    long nowMillis = context.loop().getElapsedMillis();
    for (StageExecution stage : graph.getStages()) {
      if (stage.hasUnstartedTasks()
          || stage.isComplete()
          || !stage.areInputsComplete()
          || !isolation.mayStartTask(stage)) {
        continue;
      }
      for (Task task : stage.getTasks()) {
        if (task.attempts.size() != 1) {
          continue;
        }
        Task.Attempt attempt = task.attempts.getFirst();
        long expectedMillis =
            TimeUnit.NANOSECONDS.toMillis(
                stage.statistics.predictActiveNanos(task.getSizedSlice()));
        long minMillis =
            stage.getOutputCount() * 2 < stage.getTasks().size()
                    || hasLargeMinimum(stage, attempt.worker())
                ? MIN_LONE_STRAGGLER_MILLIS
                : MIN_STRAGGLER_MILLIS;
        if (nowMillis - attempt.startedAtMillis()
            > Math.max(minMillis, STRAGGLER_FACTOR * expectedMillis)) {
          String refusal =
              tryStartAttempt(
                  stage,
                  task,
                  false,
                  null,
                  worker ->
                      !worker.equals(attempt.worker())
                          && worker.getSlots().hasIdleCore()
                          && !context.workers().isHostOverloaded(worker));
          if (refusal != null) {
            return;
          }
        }
      }
    }
  }

  /** Returns all task slots. Workers keep the job's state for its next driver unless it ended. */
  void close(boolean hasJobEnded) {
    graph.getStages().forEach(stage -> removeAttemptsAndOutputs(stage, _ -> true, _ -> false));
    if (hasJobEnded) {
      // One log entry may end many jobs, each with hundreds of workers.
      context.background().addAction(links::endJob);
    }
  }
}
