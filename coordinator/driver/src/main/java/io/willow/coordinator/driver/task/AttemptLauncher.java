package io.willow.coordinator.driver.task;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.willow.coordinator.driver.preparation.PreparedStage;
import io.willow.coordinator.driver.shuffle.Forwarding;
import io.willow.coordinator.driver.shuffle.PushMerges;
import io.willow.coordinator.driver.stage.StageExecution;
import io.willow.coordinator.driver.stage.StageGraph;
import io.willow.coordinator.driver.stage.StageStatistics;
import io.willow.coordinator.driver.stage.StageTiming;
import io.willow.coordinator.driver.stage.Task;
import io.willow.coordinator.driver.stage.TaskPhases;
import io.willow.coordinator.driver.stage.WorkerLinks;
import io.willow.coordinator.membership.BlockLocator;
import io.willow.coordinator.membership.PlacementPolicy;
import io.willow.coordinator.membership.WorkerRegistry;
import io.willow.coordinator.membership.WorkerSession;
import io.willow.coordinator.runtime.EventLoop;
import io.willow.coordinator.state.ClusterState;
import io.willow.coordinator.state.JobOutcome;
import io.willow.coordinator.state.Members;
import io.willow.memory.TaskDemand;
import io.willow.rpc.BlockId;
import io.willow.rpc.TaskAttemptId;
import io.willow.rpc.WorkerAddress;
import io.willow.rpc.control.TaskAssignment;
import io.willow.rpc.control.TaskInput;
import io.willow.rpc.control.TaskResources;
import io.willow.rpc.control.WorkerInfo;
import io.willow.scheduler.ClusterCapacity;
import io.willow.scheduler.JobRank;
import io.willow.scheduler.QueueShares;
import io.willow.scheduler.TaskPlacement;
import io.willow.scheduler.TaskSlice;
import io.willow.scheduler.WorkerSlots;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Chooses a worker for each attempt of one job, and sends it the assignment. */
public final class AttemptLauncher {
  private static final int OVERFLOW_CANDIDATE_COUNT = 3;
  private static final long BLOCKED_RETRY_MILLIS = 250;
  private static final long MIN_STRAGGLER_MILLIS = 3_000;

  /**
   * With few finished siblings and no earlier run, a slow worker cannot be told from a long task. A
   * copy with a large minimum keeps other tasks from a second worker.
   */
  private static final long MIN_LONE_STRAGGLER_MILLIS = 40_000;

  /** Building the table takes about as long as a task. */
  private static final long MIN_SLOW_BROADCAST_BYTES = 64 << 20;

  private static final int CORES_PER_WAITING_TASK = 4;

  private static final int STRAGGLER_FACTOR = 4;
  private static final int MAX_SPECULATIONS_PER_TICK = 32;
  private static final int LARGE_MINIMUM_DIVISOR = 4;

  private static final String NO_REPLICA_REASON =
      "A commit needs two copies, but no worker in a second failure domain is up with free"
          + " disk space";

  private final EventLoop loop;
  private final ClusterState state;
  private final WorkerRegistry workers;
  private final BlockLocator locator;
  private final long jobId;
  private final long firstAttemptNumber;
  private final JobRank rank;
  private final QueueShares.Share<?> share;
  private final JobAffinity affinity;
  private final WorkerLinks links;
  private final PushMerges merges;
  private final CrashIsolation isolation;
  private final RunningAttempts attempts;
  private final TaskDivision division;
  private final TaskInputs taskInputs;
  private final TaskLocality locality;
  private final WorkerExclusions exclusions;

  /** The attempts of table stages that were started since {@link #takeTableAttempts}. */
  private final Map<StageExecution, List<TaskAttemptId>> tableAttempts = new HashMap<>();

  private @Nullable String waitReason;

  /** See {@link io.willow.scheduler.JobQueue#getInheritedRank}. */
  private long inheritedRank = Long.MAX_VALUE;

  private long startedTaskCount;
  private long taskRetryCount;
  private long speculativeTaskCount;

  public AttemptLauncher(
      EventLoop loop,
      ClusterState state,
      WorkerRegistry workers,
      BlockLocator locator,
      long jobId,
      long firstAttemptNumber,
      JobRank rank,
      QueueShares.Share<?> share,
      JobAffinity affinity,
      WorkerLinks links,
      PushMerges merges,
      Forwarding forwarding,
      CrashIsolation isolation,
      RunningAttempts attempts,
      TaskDivision division) {
    this.loop = loop;
    this.state = state;
    this.workers = workers;
    this.locator = locator;
    this.jobId = jobId;
    this.firstAttemptNumber = firstAttemptNumber;
    this.rank = rank;
    this.share = share;
    this.affinity = affinity;
    this.links = links;
    this.merges = merges;
    this.isolation = isolation;
    this.attempts = attempts;
    this.division = division;
    taskInputs = new TaskInputs(workers, locator);
    locality = new TaskLocality(loop, state, workers, taskInputs, forwarding, affinity, share);
    exclusions = new WorkerExclusions(loop);
  }

  public WorkerExclusions getExclusions() {
    return exclusions;
  }

  public List<TaskAttemptId> takeTableAttempts(StageExecution stage) {
    return requireNonNullElse(tableAttempts.remove(stage), List.of());
  }

  public boolean hasStartedTask() {
    return startedTaskCount > 0;
  }

  public @Nullable String getWaitReason() {
    return waitReason;
  }

  public void clearWaitReason() {
    waitReason = null;
  }

  public boolean isWaitingForDiskSpace() {
    return NO_REPLICA_REASON.equals(waitReason) && workers.hasFullDisk();
  }

  public JobOutcome.Counters getCounters(StageGraph graph) {
    return new JobOutcome.Counters(
        startedTaskCount,
        taskRetryCount,
        speculativeTaskCount,
        sumStages(graph, statistics -> statistics.spilledBytes),
        sumStages(graph, statistics -> statistics.shrinkCount),
        sumStages(graph, statistics -> statistics.pauseCount),
        sumStages(graph, statistics -> statistics.getCpuNanos()),
        StageTiming.computeCriticalPathNanos(
            graph.getStages(), stage -> stage.statistics.maxActiveNanos));
  }

  private static long sumStages(StageGraph graph, ToLongFunction<StageStatistics> getter) {
    return graph.streamAllStages().mapToLong(stage -> getter.applyAsLong(stage.statistics)).sum();
  }

  public boolean shouldHoldBack(StageExecution stage) {
    // A part that waits here, and not in a worker's queue, goes to the first core that is free.
    // In a backlog its slot would only go to a later job, whose state takes more memory.
    int coreCount = workers.getCapacity().coreCount();
    int maxPartCount =
        Math.min(
            state.getJobs().getRunningJobCount() <= coreCount ? coreCount : Integer.MAX_VALUE,
            stage.maxRunningPartCount);
    return (stage.getNextPendingTask().isPart() && stage.getRunningTasks().size() >= maxPartCount)
        // Tasks whose function hangs must leave slots and memory to other jobs.
        || (stage.plan.callsUserCode() && stage.getRunningTasks().size() >= coreCount)
        || isWaitingForJoinTable(stage)
        || locality.shouldHoldBack(stage, attempts.getCount());
  }

  /** Returns false if the next task of {@code stage} prefers to wait for another worker. */
  public boolean acceptsWorker(StageExecution stage, WorkerSlots worker) {
    return locality.acceptsWorker(stage, worker);
  }

  /** Returns whether {@code stage} waits for a slot on a worker that stores its input. */
  public boolean isDelayed(StageExecution stage) {
    return locality.isDelayed(stage);
  }

  /**
   * While one task builds a large broadcast table, the others hold their slots without using a
   * core. The driver knows that a table exists only when a task has finished.
   */
  private boolean isWaitingForJoinTable(StageExecution stage) {
    ClusterCapacity capacity = workers.getCapacity();
    return stage.getOutputCount() == 0
        && stage.getRunningTasks().size()
            >= Math.max(capacity.workerCount(), capacity.coreCount() / CORES_PER_WAITING_TASK)
        && workers.getPlacement().isBacklogged()
        && stage.findLargestBroadcastBytes() >= MIN_SLOW_BROADCAST_BYTES;
  }

  /** Starts the stage's next pending task, or delays it if no worker can run it now. */
  public void startNextTask(StageExecution stage, boolean mayExceedSlots, long newInheritedRank) {
    inheritedRank = newInheritedRank;
    Task task = stage.getNextPendingTask();
    if (stage.sharing.isCopying() && !stage.sharing.canCopy(task)) {
      stage.sharing.stopCopying();
      return;
    }
    if (task.isPart()
        && tryStartAttempt(
                stage,
                task,
                false,
                null,
                worker -> worker.getSlots().hasIdleCore() && !shouldAvoid(task, worker))
            == null) {
      waitReason = null;
      return;
    }
    Predicate<WorkerSlots> eligible = slots -> isEligible(getSession(slots), stage);
    TaskLocality.Choice local =
        stage.sharing.isCopying()
            ? null
            : locality.chooseTask(
                stage,
                () ->
                    affinity.chooseWorker(attempts.predictDemand(stage, task), List.of(), eligible),
                eligible);
    if (local != null
        && !exclusions.isExcluded(local.worker().getWorkerId())
        && tryStartAttempt(stage, local.task(), false, local.worker(), _ -> true) == null) {
      waitReason = null;
      return;
    }
    waitReason =
        tryStartAttempt(stage, task, mayExceedSlots, null, worker -> !shouldAvoid(task, worker));
    if (waitReason != null) {
      task.failedWorkerId = null;
      attempts.delayTask(stage, task, BLOCKED_RETRY_MILLIS);
    }
  }

  /**
   * The rack of a lost worker may have failed too, although not all of it is suspected yet. Losing
   * the task there again would look like a task that crashes its workers; see {@link
   * CrashIsolation}.
   */
  private boolean shouldAvoid(Task task, WorkerSession worker) {
    return task.failedWorkerId instanceof String failedId
        && (worker.getId().equals(failedId)
            || (!workers.isAvailable(failedId)
                && state.getMembers().findWorker(failedId) instanceof WorkerInfo failed
                && failed.getRackKey().equals(worker.getInfo().getRackKey())
                && workers.getPlacementPolicy().canSpanRacks()));
  }

  /** Returns null on success, and otherwise the reason why the attempt cannot start. */
  private @Nullable String tryStartAttempt(
      StageExecution stage,
      Task task,
      boolean mayExceedSlots,
      @Nullable WorkerSlots chosen,
      Predicate<WorkerSession> filter) {
    Map<Integer, TaskInput> inputs =
        stage.sharing.canCopy(task)
            ? TaskInputs.createCopyInputs(stage.sharing.startCopy(), task.index)
            : taskInputs.createInputs(stage, task.slice);
    TaskPhases phases = stage.findPhases(task.index);
    // The positions of a phase count maps, which a merged input does not have.
    if (task.slice instanceof TaskSlice.Partitions && phases == null) {
      inputs.replaceAll((_, input) -> merges.redirectInput(input));
    }
    BlockId unavailable = TaskInputs.findUnavailableBlock(inputs);
    if (unavailable != null) {
      locator.checkBlockExists(unavailable);
      return "No worker that is up has a copy of file " + unavailable;
    }
    expireWaitForLargerWorker(stage, task);
    TaskDemand demand = attempts.predictDemand(stage, task);
    Predicate<WorkerSlots> eligible =
        candidate ->
            isEligible(getSession(candidate), stage)
                && hasEnoughMemory(getSession(candidate).getInfo(), stage, task)
                && filter.test(getSession(candidate));
    WorkerSlots slots =
        chosen != null && hasEnoughMemory(getSession(chosen).getInfo(), stage, task)
            ? chosen
            : affinity.chooseWorker(
                demand, taskInputs.findPreferredWorkers(stage, task.slice, inputs), eligible);
    if (slots == null && mayExceedSlots) {
      slots =
          TaskPlacement.chooseOverflowWorker(
              workers.getPlacementPolicy().chooseAnyTargets(OVERFLOW_CANDIDATE_COUNT).stream()
                  .map(WorkerSession::getSlots)
                  .toList(),
              eligible);
    }
    if (slots == null) {
      return describeMissingSlot(stage, task);
    }
    WorkerSession worker = getSession(slots);
    inputs.replaceAll((_, input) -> taskInputs.orderReplicas(input, worker));
    PlacementPolicy policy = workers.getPlacementPolicy();
    List<WorkerAddress> replicaCandidates = List.of();
    if (stage.plan.output() == PreparedStage.Output.TABLE && policy.getMinCopyCount() > 1) {
      replicaCandidates =
          affinity.isClusterBusy()
              ? policy.chooseReplicaCandidates(worker, jobId, task.index)
              : policy.chooseReplicaCandidates(worker);
      if (replicaCandidates.isEmpty()) {
        return NO_REPLICA_REASON;
      }
    }

    TaskAttemptId id =
        new TaskAttemptId(
            jobId, stage.plan.id(), task.index, firstAttemptNumber + stage.takeAttemptIndex(task));
    long maxRowBytes =
        Stream.concat(stage.producers.stream(), Stream.ofNullable(stage.sharing.getSource()))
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
            phases == null ? null : phases.collectInputs(task),
            stage.isDivisible && !stage.sharing.canCopy(task),
            TaskInputs.estimateExchangeSizes(stage, task.slice),
            new TaskResources(
                getTaskRank(stage, task), maxRowBytes, demand, isolation.mustIsolate(stage, task)),
            replicaCandidates,
            Math.min(replicaCandidates.size(), policy.getTargetCopyCount() - 1)));
    if (stage.plan.output() == PreparedStage.Output.TABLE) {
      tableAttempts.computeIfAbsent(stage, _ -> new ArrayList<>()).add(id);
    }
    startedTaskCount++;
    if (!task.attempts.isEmpty()) {
      speculativeTaskCount++;
    } else if (task.startCount > 0) {
      taskRetryCount++;
    }
    task.startCount++;
    attempts.addAttempt(stage, task, id, worker, /* isAdopted= */ false);
    if (phases != null) {
      division.divideIfCoresAreIdle(stage, task);
    }
    return null;
  }

  private long getTaskRank(StageExecution stage, Task task) {
    long taskRank =
        share.isNextTaskGuaranteed()
            ? QueueShares.GUARANTEED_TASK_RANK
            : rank.getTaskRank(task.slice.inputBytes(), stage.getMeanInputBytes());
    return Math.min(
        inheritedRank,
        taskRank - rank.getBoost(stage.getTasks().size(), workers.getCapacity().coreCount()));
  }

  /** The task then runs on a small worker again, whose error fails the job. */
  private void expireWaitForLargerWorker(StageExecution stage, Task task) {
    long nowMillis = loop.getElapsedMillis();
    Long memoryBytes = stage.insufficientMemoryBytes.get(task.index);
    if (memoryBytes == null || workers.hasLargerWorker(memoryBytes)) {
      stage.largerWorkerLossMillis.remove(task.index);
    } else if (nowMillis - stage.largerWorkerLossMillis.computeIfAbsent(task.index, _ -> nowMillis)
        >= WorkerRegistry.RESTART_TIMEOUT_MILLIS) {
      stage.insufficientMemoryBytes.remove(task.index);
    }
  }

  private static boolean hasEnoughMemory(WorkerInfo worker, StageExecution stage, Task task) {
    return stage.plan.fitsWorker(worker)
        && worker.memoryBytes() > stage.insufficientMemoryBytes.getOrDefault(task.index, -1L);
  }

  private String describeMissingSlot(StageExecution stage, Task task) {
    Members members = state.getMembers();
    if (members.getWorkers().isEmpty()
        || members.getWorkers().stream()
            .anyMatch(
                worker ->
                    !members.isDraining(worker.id()) && hasEnoughMemory(worker, stage, task))) {
      return "No worker that can run stage " + stage.plan.id() + " has a free task slot";
    }
    return "Every worker with enough memory for stage "
        + stage.plan.id()
        + " is drained. Undrain or add one, or cancel the job";
  }

  private WorkerSession getSession(WorkerSlots slots) {
    return requireNonNull(workers.findAvailable(slots.getWorkerId()));
  }

  private boolean isEligible(WorkerSession worker, StageExecution stage) {
    // Tasks that wait for a large minimum would otherwise take the slots of tasks that can run.

    return !links.isAdopting(worker)
        && !exclusions.isExcluded(worker.getId())
        && stage.plan.fitsWorker(worker.getInfo())
        && (worker.getSlots().getMinimumBytes() <= worker.getInfo().maxMinimumBytes()
            || !hasLargeMinimum(stage, worker));
  }

  private static boolean hasLargeMinimum(StageExecution stage, WorkerSession worker) {
    return stage.plan.getMinimumBytes(worker.getInfo())
        > worker.getInfo().maxMinimumBytes() / LARGE_MINIMUM_DIVISOR;
  }

  /** Returns the time after which {@code attempt} is worth a duplicate. */
  private static long computeStragglerMillis(
      StageExecution stage, Task task, Task.Attempt attempt) {
    long expectedNanos = stage.statistics.predictActiveNanos(task.getSizedSlice());
    long minMillis =
        hasLargeMinimum(stage, attempt.worker()) ? MIN_LONE_STRAGGLER_MILLIS : MIN_STRAGGLER_MILLIS;
    if (stage.getOutputCount() * 2 < stage.getTasks().size()) {
      // A profile has no time that user code spent in its own process.
      OptionalLong longestNanos =
          stage.plan.callsUserCode() ? OptionalLong.empty() : stage.findLongestTaskNanos();
      long historyMillis =
          longestNanos.isEmpty()
              ? MIN_LONE_STRAGGLER_MILLIS
              : STRAGGLER_FACTOR * TimeUnit.NANOSECONDS.toMillis(longestNanos.getAsLong());
      minMillis = Math.clamp(historyMillis, minMillis, MIN_LONE_STRAGGLER_MILLIS);
    }
    long expectedMillis =
        Math.max(task.predictedMillis, TimeUnit.NANOSECONDS.toMillis(expectedNanos));
    return Math.max(minMillis, STRAGGLER_FACTOR * expectedMillis);
  }

  /** Duplicates attempts that take far longer than their siblings, using only idle cores. */
  public void speculateStragglers(StageGraph graph) {
    int startCount = 0;
    long nowMillis = loop.getElapsedMillis();
    for (StageExecution stage : graph.getStages()) {
      if (stage.hasUnstartedTasks()
          || stage.isComplete()
          || !stage.areInputsComplete()
          || !isolation.mayStartTask(stage)) {
        continue;
      }
      for (Task task : stage.sampleRunningTasks()) {
        if (task.attempts.size() != 1 || !stage.isInCurrentPhase(task)) {
          continue;
        }
        Task.Attempt attempt = task.attempts.getFirst();
        if (nowMillis - attempt.startedAtMillis() > computeStragglerMillis(stage, task, attempt)) {
          String refusal =
              tryStartAttempt(
                  stage,
                  task,
                  false,
                  null,
                  worker ->
                      !worker.equals(attempt.worker())
                          && worker.getSlots().hasIdleCore()
                          && !workers.isHostOverloaded(worker));
          if (refusal != null || ++startCount == MAX_SPECULATIONS_PER_TICK) {
            return;
          }
        }
      }
    }
  }
}
