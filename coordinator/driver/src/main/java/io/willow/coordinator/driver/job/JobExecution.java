package io.willow.coordinator.driver.job;

import io.willow.coordinator.driver.commit.TableFileRelease;
import io.willow.coordinator.driver.preparation.PreparedStage;
import io.willow.coordinator.driver.shuffle.Forwarding;
import io.willow.coordinator.driver.shuffle.PushMerges;
import io.willow.coordinator.driver.shuffle.ShuffleRetention;
import io.willow.coordinator.driver.stage.StageExecution;
import io.willow.coordinator.driver.stage.StageGraph;
import io.willow.coordinator.driver.stage.Task;
import io.willow.coordinator.driver.stage.WorkerLinks;
import io.willow.coordinator.driver.task.AttemptLauncher;
import io.willow.coordinator.driver.task.CrashIsolation;
import io.willow.coordinator.driver.task.JobAffinity;
import io.willow.coordinator.driver.task.RunningAttempts;
import io.willow.coordinator.driver.task.TaskDivision;
import io.willow.coordinator.driver.task.TaskOutputs;
import io.willow.coordinator.driver.task.WorkerExclusions;
import io.willow.coordinator.membership.WorkerSession;
import io.willow.coordinator.runtime.BackgroundQueue;
import io.willow.coordinator.state.JobOutcome;
import io.willow.rpc.BlockId;
import io.willow.rpc.control.WorkerEvent;
import io.willow.scheduler.WorkerSlots;
import org.jspecify.annotations.Nullable;

/**
 * Connects the parts that run one prepared job. An unavailable worker is forgotten entirely; if it
 * returns, its work is adopted exactly as after a driver failover.
 */
public final class JobExecution {
  private static final int MAX_RETURNED_SLOTS_PER_TURN = 4_096;

  private final BackgroundQueue background;
  private final StageGraph graph;
  private final JobAffinity affinity;
  private final WorkerLinks links;
  private final PushMerges merges;
  private final Forwarding forwarding;
  private final CrashIsolation isolation;
  private final TaskDivision division;
  private final RunningAttempts attempts;
  private final AttemptLauncher launcher;
  private final TaskOutputs outputs;
  private final JobReattachment adoption;
  private final ShuffleRetention retention;
  private final @Nullable TableFileRelease tableFiles;
  private final Runnable changeListener;
  private boolean isWaitingForSecondRack;

  /** {@code tableFiles} is null if the job writes its files outside the cluster. */
  public JobExecution(
      BackgroundQueue background,
      StageGraph graph,
      JobAffinity affinity,
      WorkerLinks links,
      PushMerges merges,
      Forwarding forwarding,
      CrashIsolation isolation,
      TaskDivision division,
      RunningAttempts attempts,
      AttemptLauncher launcher,
      TaskOutputs outputs,
      JobReattachment adoption,
      ShuffleRetention retention,
      @Nullable TableFileRelease tableFiles,
      Runnable changeListener) {
    this.background = background;
    this.graph = graph;
    this.affinity = affinity;
    this.links = links;
    this.merges = merges;
    this.forwarding = forwarding;
    this.isolation = isolation;
    this.division = division;
    this.attempts = attempts;
    this.launcher = launcher;
    this.outputs = outputs;
    this.adoption = adoption;
    this.retention = retention;
    this.tableFiles = tableFiles;
    this.changeListener = changeListener;
  }

  StageGraph getGraph() {
    return graph;
  }

  public JobAffinity getAffinity() {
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

  public TaskDivision getDivision() {
    return division;
  }

  CrashIsolation getIsolation() {
    return isolation;
  }

  RunningAttempts getAttempts() {
    return attempts;
  }

  WorkerExclusions getExclusions() {
    return launcher.getExclusions();
  }

  public TaskOutputs getOutputs() {
    return outputs;
  }

  public int getAdoptingWorkerCount() {
    return links.getAdoptingCount();
  }

  public boolean hasRunningTask() {
    return attempts.getCount() > 0;
  }

  public boolean hasStartedTask() {
    return launcher.hasStartedTask();
  }

  public @Nullable String getWaitReason() {
    if (isWaitingForSecondRack) {
      return "Its commit waits up to 15 s for a worker in a second rack";
    }
    return launcher.getWaitReason() == null && !hasRunningTask() && isWaitingForSharedStage()
        ? "It waits to copy an equal stage of another job of its run"
        : launcher.getWaitReason();
  }

  private boolean isWaitingForSharedStage() {
    return graph.getStages().stream()
        .anyMatch(
            stage ->
                stage.sharing.getSource() instanceof StageExecution source && !source.isComplete());
  }

  public boolean isWaitingForDiskSpace() {
    return launcher.isWaitingForDiskSpace();
  }

  public JobOutcome.Counters getCounters() {
    return launcher.getCounters(graph);
  }

  boolean shouldHoldBack(StageExecution stage) {
    return launcher.shouldHoldBack(stage);
  }

  public boolean acceptsWorker(StageExecution stage, WorkerSlots worker) {
    return launcher.acceptsWorker(stage, worker);
  }

  public boolean isDelayed(StageExecution stage) {
    return launcher.isDelayed(stage);
  }

  public void startNextTask(StageExecution stage, boolean mayExceedSlots, long inheritedRank) {
    launcher.startNextTask(stage, mayExceedSlots, inheritedRank);
  }

  public void speculateStragglers() {
    launcher.speculateStragglers(graph);
  }

  void onTaskSucceeded(WorkerSession worker, WorkerEvent.TaskSucceeded result) {
    outputs.onTaskSucceeded(worker, result, retention);
  }

  /** Frees a stage that the plan no longer has. It may have 100,000 running attempts. */
  void releaseReplacedStage(StageExecution stage) {
    outputs.releaseOnWorkers(stage);
    returnSlots(stage);
  }

  private void returnSlots(StageExecution stage) {
    attempts.removeAttempts(stage, MAX_RETURNED_SLOTS_PER_TURN);
    if (!stage.getRunningTasks().isEmpty()) {
      background.addAction(
          () -> {
            returnSlots(stage);
            changeListener.run();
          });
    }
  }

  void releaseStage(StageExecution stage) {
    outputs.releaseStage(stage);
  }

  public void evacuateDrainingWorkers() {
    division.evacuateDrainingWorkers();
    outputs.evacuateDrainingWorkers();
  }

  void onBlockReplicated(WorkerSession source, WorkerEvent.BlockReplicated event) {
    outputs.onBlockReplicated(source, event);
  }

  /** Starts the copies that the commit lacks, and returns whether there is nothing to wait for. */
  public boolean prepareCommit() {
    if (isReadyToCommit()) {
      outputs.addSecondRacks();
    }
    isWaitingForSecondRack = isReadyToCommit() && outputs.isWaitingForSecondRack();
    return isReadyToCommit() && !isWaitingForSecondRack;
  }

  /** Returns whether {@link #prepareCommit} must be repeated without an event. */
  public boolean isWaitingForSecondRack() {
    return isWaitingForSecondRack;
  }

  private boolean isReadyToCommit() {
    return graph.isComplete() && !outputs.hasPendingCopies();
  }

  void onBlockCorrupt(BlockId blockId) {
    outputs.onBlockCorrupt(blockId);
  }

  public void onWorkerAvailable(WorkerSession worker) {
    adoption.onWorkerAvailable(worker);
  }

  void onStageHeld(WorkerSession worker, WorkerEvent.StageHeld held) {
    adoption.onStageHeld(worker, held);
  }

  public void onJobAdopted(WorkerSession worker, WorkerEvent.JobAdopted adopted) {
    adoption.onJobAdopted(worker, adopted);
  }

  /** Keeps only the finished files outside the cluster, which take none of the workers' disks. */
  public void releaseIntermediateData() {
    launcher.clearWaitReason();
    for (StageExecution stage : graph.getStages()) {
      if (stage.plan.output() != PreparedStage.Output.TABLE) {
        releaseStage(stage);
        continue;
      }
      if (tableFiles != null) {
        tableFiles.startDeletion(stage, launcher.takeTableAttempts(stage));
        releaseStage(stage);
        continue;
      }
      for (Task task : stage.listAllParts()) {
        attempts.cancelAttempts(stage, task);
        task.failureCount = 0;
        if (task.range.isIntermediate() && task.output != null) {
          outputs.discardOutput(task.output.id());
        }
      }
    }
  }

  /** A worker can hold replicas of written blocks without having run a task. */
  public boolean usesWorker(WorkerSession worker) {
    return links.hasWorker(worker) || outputs.hasReplicaOn(worker);
  }

  public void onWorkerUnavailable(WorkerSession worker) {
    isolation.onWorkerUnavailable(worker, changeListener);
    merges.onWorkerUnavailable(worker);
    links.removeWorker(worker);
    if (!getExclusions().isExcluded(worker.getId())) {
      getExclusions().clearExclusions();
    }
    graph.streamAllStages().forEach(stage -> attempts.onWorkerUnavailable(stage, worker));
    outputs.onWorkerUnavailable(worker);
  }

  public void onWorkerSlow(WorkerSession worker) {
    merges.onWorkerUnavailable(worker);
    outputs.onWorkerSlow(worker);
  }

  /** Returns all task slots. Workers keep the job's state for its next driver unless it ended. */
  public void close(boolean hasJobEnded) {
    graph.streamAllStages().forEach(attempts::removeAttempts);
    if (hasJobEnded) {
      // One log entry may end many jobs, each with hundreds of workers.
      background.addAction(links::endJob);
    }
  }
}
