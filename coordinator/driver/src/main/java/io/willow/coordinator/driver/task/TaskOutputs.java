package io.willow.coordinator.driver.task;

import static java.util.Objects.requireNonNull;

import io.willow.coordinator.driver.commit.UncommittedBlockRepairs;
import io.willow.coordinator.driver.preparation.PreparedStage;
import io.willow.coordinator.driver.shuffle.OutputReplicas;
import io.willow.coordinator.driver.shuffle.PushMerges;
import io.willow.coordinator.driver.shuffle.ShuffleRetention;
import io.willow.coordinator.driver.stage.StageExecution;
import io.willow.coordinator.driver.stage.StageGraph;
import io.willow.coordinator.driver.stage.Task;
import io.willow.coordinator.driver.stage.TaskPhases;
import io.willow.coordinator.driver.stage.WorkerLinks;
import io.willow.coordinator.membership.WorkerRegistry;
import io.willow.coordinator.membership.WorkerSession;
import io.willow.coordinator.runtime.EventLoop;
import io.willow.coordinator.state.ClusterState;
import io.willow.plan.node.InputCoverage;
import io.willow.plan.node.InputRange;
import io.willow.rpc.BlockId;
import io.willow.rpc.TaskAttemptId;
import io.willow.rpc.control.TaskFailure;
import io.willow.rpc.control.WorkerEvent;
import io.willow.rpc.control.WrittenBlock;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Accepts at most one output for each range of a task, and keeps it until it is lost or freed. */
public final class TaskOutputs {
  private static final int MAX_LONE_PART_DISK_FULL_COUNT = 2;

  private final EventLoop loop;
  private final ClusterState state;
  private final WorkerRegistry workers;
  private final long jobId;
  private final StageGraph graph;
  private final WorkerLinks links;
  private final PushMerges merges;
  private final CrashIsolation isolation;
  private final TaskDivision division;
  private final RunningAttempts attempts;
  private final UncommittedBlockRepairs repairs;
  private final OutputReplicas replicas;
  private final Set<String> replicaWorkerIds = new HashSet<>();
  private final Set<TaskAttemptId> unreadableAttempts = new HashSet<>();
  private final Set<TaskAttemptId> corruptAttempts = new HashSet<>();

  public TaskOutputs(
      EventLoop loop,
      ClusterState state,
      WorkerRegistry workers,
      long jobId,
      StageGraph graph,
      WorkerLinks links,
      PushMerges merges,
      CrashIsolation isolation,
      TaskDivision division,
      RunningAttempts attempts,
      OutputReplicas replicas) {
    this.loop = loop;
    this.state = state;
    this.workers = workers;
    this.jobId = jobId;
    this.graph = graph;
    this.links = links;
    this.merges = merges;
    this.isolation = isolation;
    this.division = division;
    this.attempts = attempts;
    repairs = new UncommittedBlockRepairs(workers);
    this.replicas = replicas;
  }

  /** The first success for a range of a task becomes its output. Other attempts are cancelled. */
  public void onTaskSucceeded(
      WorkerSession worker, WorkerEvent.TaskSucceeded result, ShuffleRetention retention) {
    TaskAttemptId id = result.attemptId();
    Task owner = graph.findTask(id);
    Task.Attempt attempt = owner == null ? null : owner.findAttempt(id);
    if (attempt == null && (graph.listParts(id).isEmpty() || !links.isAdoptable(worker, id))) {
      return;
    }
    StageExecution stage = graph.getStage(id.stageId());
    if (attempt == null && owner != null) {
      replicas.adoptReplica(stage, owner, worker);
      return;
    }
    if (attempt != null) {
      attempts.removeAttempt(stage, requireNonNull(owner), attempt);
      isolation.onTaskSucceeded(stage, attempt);
    }
    InputCoverage coverage = result.coverage();
    Task uncovered = division.findUncoveredPart(id, coverage.range());
    List<WrittenBlock> blocks =
        keepDurableCopies(result.blocks(), worker, getEarliestStartMillis(attempt));
    if (uncovered == null || corruptAttempts.contains(id) || blocks == null) {
      freeUnusedOutput(worker, id, coverage.range());
      return;
    }
    discardInconsistentParts(stage, id, coverage);
    attempts.cancelAttempts(stage, uncovered);
    Task task = requireNonNull(division.extractPart(stage, uncovered, coverage));
    stage.setOutput(
        task, new Task.Output(id, worker, blocks, task.range.start(), coverage.fingerprint()));
    task.isOutputAdopted = attempt == null || attempt.isAdopted();
    task.outputMillis = TimeUnit.NANOSECONDS.toMillis(result.statistics().getActiveNanos());
    if (task.range.isIntermediate()) {
      task.outputSizes = result.partitionSizes();
      task.outputRowCount = result.rowCount();
      stage.statistics.addIntermediatePart(result.statistics());
    }
    replicas.onOutputAccepted(stage, task, coverage.intervalCount());
    freeConsumedPhases(stage, task.index);
    if (task.range.isIntermediate()) {
      return;
    }
    if (stage.plan.isNondeterministic()) {
      invalidateReaders(stage, new HashSet<>());
    }
    blocks.forEach(block -> replicaWorkerIds.addAll(block.workerIds()));
    if (!task.isCounted) {
      task.isCounted = true;
      stage.statistics.addTask(
          task.getSizedSlice(), attempt == null ? 0 : attempt.demand().getPeakBytes(), result);
    }
    retention.onTaskFinished(stage, task);
  }

  /**
   * Discards the outputs of the phase whose positions stood for other rows, because an earlier
   * phase was recomputed in between.
   */
  private void discardInconsistentParts(
      StageExecution stage, TaskAttemptId id, InputCoverage coverage) {
    for (Task part : stage.listAllParts(id.taskIndex())) {
      if (part.output != null
          && part.range.getPhaseNumber() == coverage.range().getPhaseNumber()
          && part.output.fingerprint() != coverage.fingerprint()) {
        RepeatedWork.logLostOutput(part, "an earlier phase was recomputed");
        discardOutput(part.output.id());
      }
    }
  }

  /** Whatever has read an earlier evaluation of {@code stage}, even indirectly, runs again. */
  private void invalidateReaders(StageExecution stage, Set<StageExecution> visited) {
    for (StageExecution reader : stage.consumers) {
      if (visited.add(reader)) {
        if (reader.hasLayout()) {
          reader.invalidationCount++;
          releaseStage(reader);
        }
        invalidateReaders(reader, visited);
      }
    }
  }

  /** Waits for copies, since losing an output without one would then repeat the earlier phases. */
  private void freeConsumedPhases(StageExecution stage, int taskIndex) {
    if (stage.findPhases(taskIndex) instanceof TaskPhases phases
        && stage.listAllParts(taskIndex).stream().noneMatch(replicas::isCopying)) {
      discardParts(stage, phases.listConsumedParts());
    }
  }

  private void discardParts(StageExecution stage, List<Task> parts) {
    for (Task part : parts) {
      attempts.cancelAttempts(stage, part);
      if (part.output != null) {
        discardOutput(part.output.id());
      }
    }
  }

  public void onAttemptAbandoned(
      StageExecution stage, Task task, Task.Attempt attempt, TaskFailure.Abandoned.Reason reason) {
    attempts.removeAttempt(stage, task, attempt);
    task.startCount = 0; // The next attempt is no retry.
    switch (reason) {
      case LONG_TASK -> {
        attempts.cancelAttempts(stage, task);
        stage.startPhases(task.index);
      }
      case DISPLACED -> task.failedWorkerId = attempt.worker().getId();
      case WIDE_ROW -> restartUndivided(stage, task);
      case SOURCE_LOST -> {}
    }
  }

  private void restartUndivided(StageExecution stage, Task task) {
    stage.isDivisible = false;
    discardParts(stage, stage.listAllParts(task.index));
    stage.mergeParts(task.index);
  }

  /**
   * Phases store their rows, and each part of a window its whole partition. So if a disk is full,
   * fewer parts run at a time, and at last the whole task does, which needs the least space.
   */
  public void reduceDiskUse(StageExecution stage, Task task) {
    replicas.stopReplicating();
    if (stage.findPhases(task.index) == null) {
      return;
    }
    stage.maxRunningPartCount =
        Math.max(1, Math.min(stage.maxRunningPartCount, stage.getRunningTasks().size() + 1) / 2);
    if (stage.getRunningTasks().isEmpty()
        && ++stage.lonePartDiskFullCount > MAX_LONE_PART_DISK_FULL_COUNT) {
      restartUndivided(stage, task);
    }
  }

  /** An adopted attempt may have started at any time since the job's admission. */
  private long getEarliestStartMillis(Task.@Nullable Attempt attempt) {
    if (attempt != null && !attempt.isAdopted()) {
      return attempt.startedAtMillis();
    }
    long admittedAtMillis = state.getJobs().getJob(jobId).startedAtMillis();
    return loop.getElapsedMillis() - (loop.getWallClockMillis() - admittedAtMillis);
  }

  /**
   * Returns {@code blocks} without the copies that may be lost, or null if too few remain. A
   * replica that reconnected after {@code sinceMillis} may have lost its copy with its disk.
   */
  private @Nullable List<WrittenBlock> keepDurableCopies(
      List<WrittenBlock> blocks, WorkerSession writer, long sinceMillis) {
    List<WrittenBlock> durableBlocks = new ArrayList<>(blocks.size());
    for (WrittenBlock block : blocks) {
      List<WorkerSession> holders =
          block.workerIds().stream()
              .map(workers::findAvailable)
              .filter(Objects::nonNull)
              .filter(worker -> worker.equals(writer) || worker.getOpenedAtMillis() <= sinceMillis)
              .filter(worker -> !worker.hasDiskFaultSince(sinceMillis))
              .toList();
      if (block.externalFile() != null) {
        durableBlocks.add(block);
      } else if (workers.getPlacementPolicy().hasMinCopyCount(holders)) {
        durableBlocks.add(block.withWorkerIds(holders.stream().map(WorkerSession::getId).toList()));
      } else {
        return null;
      }
    }
    return durableBlocks;
  }

  /**
   * Running readers may still name a replaced output, so it then stays until a drain or until its
   * stage is released.
   */
  private void freeUnusedOutput(WorkerSession worker, TaskAttemptId id, InputRange range) {
    if (range.isIntermediate()
        || graph.getStage(id.stageId()).consumers.stream()
            .flatMap(consumer -> consumer.listAllParts().stream())
            .allMatch(reader -> reader.attempts.isEmpty())) {
      links.cancelAttempt(worker, id);
    } else {
      replicas.retireOutput(worker, id);
    }
  }

  /** Frees the stage's attempts and outputs. They are recomputed if a consumer needs them again. */
  public void releaseStage(StageExecution stage) {
    attempts.removeAttempts(stage);
    for (Task task : stage.listAllParts()) {
      task.failureCount = 0;
      if (task.output != null) {
        stage.setOutput(task, null);
      }
    }
    releaseOnWorkers(stage);
  }

  /** Makes the workers drop the stage, and leaves the records of its tasks as they are. */
  public void releaseOnWorkers(StageExecution stage) {
    replicas.forgetStage(stage.plan.id());
    merges.releaseStage(stage.plan.id());
    links.releaseStage(stage.plan.id());
  }

  /** Replaces an output that a reader could not get from {@code workerId}, unless it has moved. */
  public void onOutputUnreadable(TaskAttemptId id, String workerId) {
    merges.discardMerge(id);
    Task task = graph.findTask(id);
    if (task != null
        && task.output instanceof Task.Output output
        && output.id().equals(id)
        && output.worker().getId().equals(workerId)) {
      // A copy lacks the partitions that its source had freed, and so would every copy of it.
      if (unreadableAttempts.add(id)
          && replicas.tryPromoteReplica(graph.getStage(id.stageId()), task)) {
        replicas.retireOutput(output.worker(), id);
        replicas.restoreReplicas();
      } else {
        RepeatedWork.logLostOutput(task, "its output is unreadable");
        discardOutput(id);
      }
    }
  }

  /** Discards an output with its copy, unless it was replaced already. */
  public void discardOutput(TaskAttemptId id) {
    Task task = graph.findTask(id);
    if (task != null && task.output != null && task.output.id().equals(id)) {
      freeUnusedOutput(task.output.worker(), id, task.range);
      replicas.removeReplica(id);
      task.failedWorkerId = task.output.worker().getId();
      graph.getStage(id.stageId()).setOutput(task, null);
    }
  }

  public void onOutputCopied(
      WorkerSession worker, WorkerEvent.OutputCopied event, ShuffleRetention retention) {
    replicas.onOutputCopied(worker, event);
    if (graph.findStage(event.attemptId().stageId()) instanceof StageExecution stage) {
      freeConsumedPhases(stage, event.attemptId().taskIndex());
      retention.onOutputCopied(stage);
    }
  }

  public void evacuateDrainingWorkers() {
    replicas.evacuateDrainingWorkers(this::discardOutput);
  }

  /** The other copy may be corrupt too, so the task writes the block again. */
  public void onBlockCorrupt(BlockId blockId) {
    corruptAttempts.add(blockId.writer());
    discardOutput(blockId.writer());
  }

  public void onBlockReplicated(WorkerSession source, WorkerEvent.BlockReplicated event) {
    if (repairs.endCopy(source, event)) {
      discardOutput(event.blockId().writer());
    }
  }

  /**
   * Starts a copy of each finished table file that is in one rack although two are up, because its
   * replicas failed or a rack has come up since.
   */
  public void addSecondRacks() {
    if (!workers.getPlacementPolicy().canSpanRacks()) {
      return;
    }
    for (StageExecution stage : graph.getStages()) {
      for (Task task : stage.getTasks()) {
        if (task.output instanceof Task.Output output && !output.blocks().isEmpty()) {
          if (repairs.addSecondRack(output) instanceof Task.Output spread) {
            stage.setOutput(task, spread);
            spread.blocks().forEach(block -> replicaWorkerIds.addAll(block.workerIds()));
          } else {
            RepeatedWork.logLostOutput(task, "its files cannot be copied to a second rack");
            discardOutput(output.id());
          }
        }
      }
    }
  }

  /** Returns whether the job has files on the workers, and their second rack may return soon. */
  public boolean isWaitingForSecondRack() {
    return workers.getPlacementPolicy().isWaitingForSecondRack()
        && graph.getStages().stream()
            .flatMap(stage -> stage.getTasks().stream())
            .anyMatch(
                task -> task.output instanceof Task.Output output && !output.blocks().isEmpty());
  }

  /** Returns whether the outputs name copies that are still being made. */
  public boolean hasPendingCopies() {
    return repairs.hasPendingCopies();
  }

  public boolean hasReplicaOn(WorkerSession worker) {
    return replicaWorkerIds.contains(worker.getId());
  }

  /**
   * Repeats the attempts and the shuffle output of {@code worker} elsewhere, and restarts the
   * readers of that output. Its table files stay, since they have their copies.
   */
  public void onWorkerSlow(WorkerSession worker) {
    for (StageExecution stage : graph.getStages()) {
      for (Task task : List.copyOf(stage.getRunningTasks())) {
        if (task.attempts.stream().allMatch(attempt -> attempt.worker().equals(worker))) {
          attempts.cancelAttempts(stage, task);
        }
      }
      List<TaskAttemptId> outputIds =
          stage.listAllParts().stream()
              .filter(part -> !stage.consumers.isEmpty() || part.range.isIntermediate())
              .map(part -> part.output)
              .filter(output -> output != null && output.worker().equals(worker))
              .map(output -> requireNonNull(output).id())
              .toList();
      if (!outputIds.isEmpty()) {
        for (StageExecution consumer : stage.consumers) {
          List.copyOf(consumer.getRunningTasks())
              .forEach(reader -> attempts.cancelAttempts(consumer, reader));
        }
        outputIds.forEach(id -> onOutputUnreadable(id, worker.getId()));
      }
    }
  }

  public void onWorkerUnavailable(WorkerSession worker) {
    replicaWorkerIds.remove(worker.getId());
    repairs.abandonCopies(worker.getId());
    replicas.onWorkerUnavailable(worker);
    for (StageExecution stage : graph.getStages()) {
      for (Task task : stage.listAllParts()) {
        if (task.output != null
            && task.output.dependsOn(worker.getId())
            && !replicas.tryPromoteReplica(stage, task)) {
          replicas.removeReplica(task.output.id());
          Task.Output repaired =
              stage.plan.output() == PreparedStage.Output.TABLE && !task.range.isIntermediate()
                  ? repairs.repairOutput(task.output, worker.getId())
                  : null;
          if (repaired == null) {
            RepeatedWork.logLostOutput(task, "its output was on " + worker.getId());
          }
          stage.setOutput(task, repaired);
          if (repaired != null) {
            repaired.blocks().forEach(block -> replicaWorkerIds.addAll(block.workerIds()));
          }
        }
      }
    }
    replicas.restoreReplicas();
  }
}
